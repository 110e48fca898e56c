#include "job/ending_model/model.h"

#include <absl/container/flat_hash_set.h>

#include <cstring>
#include <deque>
#include <vector>

#include "base/hash.h"
#include "job/ending_model/stepper.h"

namespace nearjoin::ending::model {
namespace {

// Among ten million states, the chance that any two share a fingerprint is 3 in a million.
uint64_t FingerprintOf(const State& state) {
  return Hash(std::string_view(reinterpret_cast<const char*>(&state), sizeof state));
}

// Breadth first. It keeps only how each state was reached, and tells the way to a breach by going it again.
class Searcher {
 public:
  explicit Searcher(const World& world) : world_(world) {}

  Finding Run() {
    Branch(State(), kNowhere, &Stepper::Begin);
    for (uint32_t number = 0; !open_.empty() && finding_.broken == Promise::kAllHold; ++number) {
      Branch(open_.front(), number, &Stepper::Step);
      Branch(open_.front(), number, &Stepper::CheckProgress);
      open_.pop_front();
    }
    finding_.states = origins_.size();
    return finding_;
  }

 private:
  using Action = void (Stepper::*)();
  struct Origin {
    uint32_t state;
    uint32_t branch;
  };
  static constexpr uint32_t kNowhere = ~uint32_t{0};

  void Branch(const State& from, uint32_t number, Action action) {
    Choices choices;
    for (Origin origin{number, 0}; finding_.broken == Promise::kAllHold; ++origin.branch) {
      Stepper stepper(world_, from, choices);
      (stepper.*action)();
      finding_.moves |= stepper.moves();
      finding_.broken = stepper.broken();
      if (finding_.broken != Promise::kAllHold) Retell(origin, action);
      const bool goes_on =
          action == &Stepper::Begin ||
          (action == &Stepper::Step && std::memcmp(&from, &stepper.state(), sizeof from) != 0);
      if (goes_on && seen_.insert(FingerprintOf(stepper.state())).second) {
        open_.push_back(stepper.state());
        origins_.push_back(origin);
      }
      if (!choices.Next()) break;
    }
  }

  State Retell(Origin origin, Action action) {
    const bool is_first = origin.state == kNowhere;
    const State from = is_first ? State() : Retell(origins_[origin.state], &Stepper::Step);
    Choices choices;
    for (uint32_t branch = 0;; ++branch, choices.Next()) {
      Stepper stepper(world_, from, choices, branch == origin.branch ? &finding_.steps : nullptr);
      (stepper.*(is_first ? &Stepper::Begin : action))();
      if (branch == origin.branch) return stepper.state();
    }
  }

  const World& world_;
  absl::flat_hash_set<uint64_t> seen_;
  std::deque<State> open_;
  std::vector<Origin> origins_;  // By state.
  Finding finding_;
};

}  // namespace

Finding Search(const World& world) { return Searcher(world).Run(); }

}  // namespace nearjoin::ending::model
