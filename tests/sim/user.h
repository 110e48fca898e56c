// A client of one job. It repeats each request to every coordinator until one answers.
#pragma once

#include <limits>

#include "sim/judge.h"
#include "sim/workload.h"

namespace nearjoin::sim {

class User : public Node {
 public:
  static constexpr double kNever = std::numeric_limits<double>::infinity();

  struct Habits {
    bool detaches = false;         // After the acknowledgement, it asks nothing until told to.
    bool resubmits = false;        // It learns the job's state by submitting it again.
    double cancel_after = kNever;  // Seconds from the acknowledgement.
    uint32_t min_workers = 0;
    int32_t priority = 0;
  };

  User(Runtime& runtime, Judge& judge, const Job& job, std::vector<Address> coordinators, Habits habits);

  void Start() override;
  void Receive(const Address& from, Message message) override;

  // Asks until it hears the job's end, even if it has heard it before.
  void AskAgain();
  void Cancel();
  bool satisfied() const { return !asking_; }

 private:
  void Ask();
  // Timers run up to 5% off, to shake up races. A real clock is off by at most a hundredth of that.
  double AgeClock() const { return 0.99 * judge_.TrueSeconds() + 0.01 * runtime_.Now(); }

  Runtime& runtime_;
  Judge& judge_;
  const Job& job_;
  std::vector<Address> coordinators_;
  Habits habits_;
  const double began_at_ = AgeClock();
  bool asking_ = true;
  bool acknowledged_ = false;
  bool cancelling_ = false;
  std::vector<bool> was_accepted_;  // When each request was sent, by its number.
  uint64_t first_fresh_ = 0;        // Answers to earlier requests no longer satisfy it.
};

}  // namespace nearjoin::sim
