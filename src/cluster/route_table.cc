#include "cluster/route_table.h"

#include <utility>

namespace nearjoin {
namespace {

// A parent's link carries a broadcast once for each child, so a narrow tree is quicker than a shallow one.
constexpr size_t kRelayWidth = 4;

}  // namespace

void RouteTable::Apply(const RouteChange& change) {
  for (const uint32_t number : change.left()) numbers_.erase(std::exchange(addresses_.at(number), {}));
  for (const Address& worker : change.joined()) {
    numbers_[worker] = addresses_.size();
    addresses_.push_back(worker);
  }
  const bool changes_crew = !change.left().empty() || !change.joined().empty();
  if (changes_crew) {
    workers_.assign(addresses_.begin(), addresses_.end());
    std::erase(workers_, "");
  }
  if (changes_crew || change.begins_pass() || !change.holders().empty()) ++holders_version_;
  if (change.begins_pass()) holders_.clear();
  if (changes_crew || change.begins_pass()) all_changed_in_ = holders_version_;
  for (const RouteChange::Holders& holders : change.holders()) {
    holders_[holders.stripe()].assign(holders.workers().begin(), holders.workers().end());
    changed_in_[holders.stripe()] = holders_version_;
  }
  for (const uint32_t stripe : change.turned()) {
    if (unready_.erase(stripe) == 0) unready_.insert(stripe);
  }
  for (const RouteChange::Keepers& moved : change.keepers()) {
    std::vector<int32_t>& keepers = keepers_[moved.step()];
    for (int index = 0; index < moved.tasks_size(); ++index) {
      keepers.resize(std::max<size_t>(keepers.size(), moved.tasks(index) + 1), -1);
      keepers[moved.tasks(index)] = moved.workers(index);
    }
  }
}

bool RouteTable::IsRerouted(uint32_t stripe, uint64_t version) const {
  if (version == holders_version_) return false;
  const auto changed = changed_in_.find(stripe);
  return all_changed_in_ > version || (changed != changed_in_.end() && changed->second > version);
}

std::vector<Address> RouteTable::HoldersOf(uint32_t stripe) const {
  std::vector<Address> holders;
  if (const auto numbers = holders_.find(stripe); numbers != holders_.end()) {
    for (const uint32_t number : numbers->second) holders.push_back(addresses_[number]);
  }
  std::erase(holders, "");
  return holders;
}

const Address* RouteTable::KeeperOf(uint32_t step, uint32_t task) const {
  const auto keepers = keepers_.find(step);
  if (keepers == keepers_.end() || task >= keepers->second.size() || keepers->second[task] < 0)
    return nullptr;
  const Address& keeper = addresses_[keepers->second[task]];
  return keeper.empty() ? nullptr : &keeper;
}

std::span<const Address> RouteTable::WorkersFrom(size_t place) const {
  const auto rest = std::span(workers_).subspan(std::min(place, workers_.size()));
  return rest.first(std::min(kRelayWidth, rest.size()));
}

std::span<const Address> RouteTable::ChildrenOf(const Address& worker) const {
  return WorkersFrom(kRelayWidth * (PlaceOf(worker) + 1));
}

std::vector<Address> RouteTable::AncestorsOf(const Address& worker) const {
  std::vector<Address> ancestors;
  for (size_t place = PlaceOf(worker); place >= kRelayWidth && place < workers_.size();) {
    place = place / kRelayWidth - 1;
    ancestors.push_back(workers_[place]);
  }
  return ancestors;
}

}  // namespace nearjoin
