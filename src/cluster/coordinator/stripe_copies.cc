#include "cluster/coordinator/stripe_copies.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "cluster/timeouts.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxSources = 8;
// A stripe with more than so many times the mean load gets more copies, so that claims can even out what no
// model foresees. They are bounded, since each takes time to load and crowds the page cache.
constexpr double kMostLoadOfCopy = 2;
constexpr double kMostCopiesOfMean = 4.0 / 3;
constexpr double kTolerableBurden = 1.15;
// Of the mean speed. One measure of a worker at half the speed can be as low as a quarter.
constexpr double kSlowShare = 1.0 / 6;
constexpr size_t kFewLoading = 16;  // One worker in so many.
constexpr double kAnyLoad = std::numeric_limits<double>::max();
constexpr uint32_t kFewestGroups = 3;  // For each worker, so that their loads can still be evened.
constexpr uint32_t kMostCopiesInShortLives = 3;
constexpr int kEveningRounds = 40;
constexpr int kEasingRounds = 6;

double MostLoadOfCopy(std::span<const double> loads) {
  const auto stripes = static_cast<double>(loads.size());
  for (double most = kMostLoadOfCopy * std::reduce(loads.begin(), loads.end()) / stripes;; most *= 1.05) {
    double copies = 0;
    for (const double load : loads) copies += std::ceil(load / most);
    if (copies <= kMostCopiesOfMean * stripes) return most;
  }
}

}  // namespace

StripeCopies::StripeCopies(const Layout& layout, uint32_t pass, uint64_t seed)
    : layout_(layout),
      pass_(pass),
      first_stripe_(pass * layout.stripes()),
      seed_(seed),
      copies_(layout.stripes()),
      loads_(layout.stripes(), 1),
      blocking_since_(layout.stripes()),
      load_seconds_(layout.stripe_seconds()) {}

void StripeCopies::Add(const Address& worker, const Heartbeat& heartbeat, double now) {
  joined_at_[worker] = now;
  // Where each stripe has another copy meanwhile, the next replacement gets its own time.
  if (awaits_replacement_ && std::ranges::none_of(copies_, std::ranges::empty)) lost_at_ = now;
  std::set<uint32_t>& held = held_[worker];
  for (const bool ready : {true, false}) {
    std::set<std::pair<size_t, uint32_t>> rarest_first;
    for (const uint32_t stripe : ready ? heartbeat.ready_stripes() : heartbeat.loading_stripes()) {
      const uint32_t index = stripe - first_stripe_;
      if (index < copies_.size()) rarest_first.emplace(copies_[index].size(), index);
    }
    for (const uint32_t index : rarest_first | std::views::values) {
      // An earlier job may have had room for more than this one has.
      if (held.size() >= layout_.max_stripes_per_worker()) break;
      held.insert(index);
      copies_[index][worker] = {now, ready};
    }
  }
  ++version_;
  needs_repair_ = true;
}

void StripeCopies::Remove(const Address& worker) {
  for (const uint32_t index : held_[worker]) copies_[index].erase(worker);
  held_.erase(worker);
  retiring_.erase(worker);
  if (const auto joined = joined_at_.extract(worker)) leaver_joined_at_ = joined.mapped();
  changed_.erase(worker);
  speeds_.erase(worker);
  stragglers_.erase(worker);
  worst_backlogs_.erase(worker);
  scored_.erase(worker);
  ++version_;
  needs_repair_ = true;
}

void StripeCopies::Retire(const Address& worker) {
  if (!held_.contains(worker)) return;
  std::set<uint32_t> ready = held_[worker];
  std::erase_if(ready, [&](uint32_t index) { return !copies_[index].at(worker).ready; });
  Remove(worker);
  retiring_[worker] = std::move(ready);
}

void StripeCopies::Weigh(std::span<const float> loads) {
  constexpr double kLeastLoad = 1e-3;
  for (size_t index = 0; index < loads_.size(); ++index)
    loads_[index] = std::max<double>(kLeastLoad, loads[first_stripe_ + index]);
  needs_repair_ = true;
}

void StripeCopies::Group(std::span<const uint32_t> stripes) {
  std::vector<uint32_t> group;
  for (const uint32_t stripe : stripes) {
    if (stripe - first_stripe_ < copies_.size()) group.push_back(stripe - first_stripe_);
    if (group.size() < layout_.stripes_per_worker() / kFewestGroups) continue;
    for (const uint32_t index : group) groups_[index] = group;
    group.clear();
  }
}

void StripeCopies::StartLoading(double now) {
  for (auto& copies : copies_) {
    for (Copy& copy : copies | std::views::values) copy.since = now;
  }
  is_loading_ = needs_repair_ = true;
  std::ranges::fill(blocking_since_, now);
}

void StripeCopies::NoteReady(const Address& worker, uint32_t stripe, double now) {
  const uint32_t index = stripe - first_stripe_;
  if (index >= copies_.size()) return;
  const auto copy = copies_[index].find(worker);
  if (copy == copies_[index].end() || copy->second.ready) return;
  // One load that met a fault must not make the next repair wait for minutes.
  const auto learn = [&](double& seconds) {
    seconds = std::clamp(now - copy->second.since, 0.9 * seconds, 1 + 2 * seconds);
  };
  learn(load_seconds_);
  if (copy->second.is_relief) learn(relief_seconds_);
  copy->second = {now, true};
  ++copies_built_;
  needs_repair_ |= lacks_room_;
}

double StripeCopies::MeanSpeed() const {
  const auto speeds = speeds_ | std::views::values;
  return std::reduce(speeds.begin(), speeds.end()) / static_cast<double>(std::max<size_t>(speeds_.size(), 1));
}

void StripeCopies::NoteScored(const Address& worker, uint64_t pairs, double busy_seconds) {
  auto& [pairs_before, seconds_before] = scored_.try_emplace(worker, pairs, busy_seconds).first->second;
  if (busy_seconds - seconds_before < kSpeedWindowSeconds || pairs < pairs_before) return;
  // The slowest may end no tile at all, since others take them over.
  const double speed = static_cast<double>(1 + pairs - std::exchange(pairs_before, pairs)) /
                       (busy_seconds - std::exchange(seconds_before, busy_seconds));
  const double slow = 2 * speeds_.size() >= held_.size() ? kSlowShare * MeanSpeed() : 0;
  if (speed < slow) {
    needs_repair_ |= stragglers_.insert(worker).second;
  } else {
    stragglers_.erase(worker);
  }
  speeds_[worker] = speed;
}

void StripeCopies::Assign(const Address& worker, uint32_t index, double now) {
  Copy copy{.since = now, .is_repair = placed_};
  for (const auto& [holder, other] : copies_[index]) {
    if (other.ready || holder == HomeOf(layout_, index)) copy.sources.push_back(holder);
  }
  for (const auto& [holder, ready] : retiring_) {
    if (ready.contains(index)) copy.sources.push_back(holder);
  }
  const uint64_t seed = Hash(worker, seed_);
  std::ranges::sort(copy.sources, {}, [&](const Address& source) { return Hash(source, seed); });
  copy.sources.resize(std::min(copy.sources.size(), kMaxSources));
  copies_[index][worker] = std::move(copy);
  held_[worker].insert(index);
  blocking_since_[index] = now;
  changed_.insert(worker);
  ++version_;
  reloads_ += placed_ ? 1 : 0;
}

void StripeCopies::FillHomes(double now) {
  for (uint32_t index = 0; !layout_.homes().empty() && index < copies_.size(); ++index) {
    const auto home = held_.find(HomeOf(layout_, index));
    if (copies_[index].empty() && home != held_.end() && home->second.size() < layout_.stripes_per_worker())
      Assign(home->first, index, now);
  }
}

bool StripeCopies::CameWithAHolder(const Address& worker, uint32_t index) const {
  return std::ranges::any_of(copies_[index] | std::views::keys, [&](const Address& holder) {
    return std::abs(joined_at_.at(worker) - joined_at_.at(holder)) < load_seconds_ + kBeatSeconds;
  });
}

// The heaviest of the stripes with the fewest copies goes to the least busy of the workers with the fewest
// stripes, until each has its share. A stripe with no copy also takes a worker's room for repairs, or a
// spare's.
void StripeCopies::Fill(double now, bool parts_cohorts) {
  using Taker = std::tuple<size_t, double, uint64_t, const Address*>;
  const double most_load = MostLoadOfCopy(loads_);
  const auto wanted = [&](uint32_t index) { return std::ceil(loads_[index] / most_load); };
  const auto is_short = [&](uint32_t index) {
    const auto useful = std::ranges::count_if(copies_[index] | std::views::keys, [&](const Address& holder) {
      return !stragglers_.contains(holder);
    });
    // With one copy, claims could not move its work away from a slow holder.
    return static_cast<double>(useful) < std::max<double>(wanted(index), std::min(2U, layout_.copies()));
  };
  const uint32_t copies =
      std::clamp(layout_.copies(), 1U, are_lives_short_ ? kMostCopiesInShortLives : UINT32_MAX);
  // A fleet that has outgrown its plan would otherwise load many copies of each stripe, in every pass.
  const size_t share =
      std::min<size_t>(layout_.stripes_per_worker(), DivideUp(copies_.size() * copies, held_.size()));
  const double mean_speed = MeanSpeed();
  const auto taker = [&](const Address& worker) {
    const std::set<uint32_t>& held = held_[worker];
    double load = 0;
    for (const uint32_t index : held) load += loads_[index] / wanted(index);
    if (speeds_.contains(worker)) load *= mean_speed / speeds_.at(worker);
    return Taker(held.size(), load, Hash(worker, seed_ + held.size()), &worker);
  };
  const auto need = [&](uint32_t index) {
    return std::tuple(copies_[index].size(), -loads_[index], Hash(index, seed_ + copies_[index].size()),
                      index);
  };
  std::set<Taker> takers;
  for (const Address& worker : held_ | std::views::keys) takers.insert(taker(worker));
  std::set<decltype(need(0))> needs;
  for (uint32_t index = 0; index < copies_.size(); ++index) needs.insert(need(index));
  for (lacks_room_ = false; !needs.empty() && !lacks_room_;) {
    const uint32_t index = std::get<uint32_t>(needs.extract(needs.begin()).value());
    const bool is_lost = copies_[index].empty() && !awaits_replacement_;
    const auto best = std::ranges::find_if(takers, [&](const Taker& each) {
      const Address& worker = *std::get<const Address*>(each);
      if (parts_cohorts && CameWithAHolder(worker, index)) return false;
      return is_lost ? MakeRoom(worker, kAnyLoad)
                     : !copies_[index].contains(worker) && !stragglers_.contains(worker);
    });
    lacks_room_ = is_lost && best == takers.end();
    const size_t most = is_short(index) && !awaits_replacement_ ? layout_.max_stripes_per_worker() : share;
    if (best == takers.end() || (!is_lost && std::get<0>(*best) >= most)) continue;
    const Address& worker = *std::get<const Address*>(takers.extract(best).value());
    const size_t room = held_[worker].size() < share ? share : most;
    Assign(worker, index, now);
    for (const uint32_t other : groups_[index]) {
      // A repair is quickest if many workers share it.
      if (placed_ || held_[worker].size() >= room || held_[worker].contains(other) || !is_short(other) ||
          copies_[other].size() >= copies_[index].size())
        continue;
      needs.erase(need(other));
      Assign(worker, other, now);
      needs.insert(need(other));
    }
    takers.insert(taker(worker));
    needs.insert(need(index));
  }
}

std::pair<double, uint32_t> StripeCopies::LeastNeeded(const Address& worker,
                                                      const std::set<Address>& ignored) const {
  std::pair<double, uint32_t> least(INFINITY, 0);
  for (const uint32_t index : held_.at(worker)) {
    const auto others = std::ranges::count_if(copies_[index], [&](const auto& copy) {
      return copy.first != worker && copy.second.ready && !ignored.contains(copy.first);
    });
    if (others > 0) least = std::min(least, {loads_[index] / static_cast<double>(others), index});
  }
  return least;
}

bool StripeCopies::MakeRoom(const Address& worker, double most_load, const std::set<Address>& ignored) {
  if (held_.at(worker).size() < layout_.max_stripes_per_worker()) return true;
  const auto [load, index] = LeastNeeded(worker, ignored);
  if (load > most_load) return false;
  copies_[index].erase(worker);
  held_.at(worker).erase(index);
  return true;
}

bool StripeCopies::AddCopy(uint32_t index, double now, const std::map<Address, double>& burdens,
                           const std::set<Address>* laggards) {
  // Best is a worker with few stripes, and little to do for them.
  std::vector<std::tuple<size_t, double, uint64_t, const Address*>> candidates;
  for (const auto& [worker, burden] : burdens) {
    const auto held = held_.find(worker);
    if (held != held_.end() && !held->second.contains(index))
      candidates.emplace_back(held->second.size(), burden, Hash(worker, seed_ + index), &worker);
  }
  std::ranges::sort(candidates);
  const auto workers = candidates | std::views::elements<3>;
  const double load = loads_[index] / static_cast<double>(copies_[index].size() + 1);
  auto taker = std::ranges::find_if(workers, [&](const Address* worker) { return MakeRoom(*worker, load); });
  if (taker == workers.end() && laggards != nullptr && !workers.empty()) {
    taker = std::ranges::min_element(workers, {}, [&](const Address* worker) {
      return laggards->contains(*worker) ? INFINITY : LeastNeeded(*worker, *laggards).first;
    });
    if (laggards->contains(**taker) || !MakeRoom(**taker, kAnyLoad, *laggards)) return false;
  }
  if (taker != workers.end()) Assign(**taker, index, now);
  return taker != workers.end();
}

// Models how claims even out the work: in each round, a stripe's load shifts toward its less busy holders.
std::map<Address, double> StripeCopies::Burdens() const {
  std::map<Address, double> burdens;
  struct Share {
    double* burden;
    double speed;
    double load = 1;
  };
  std::vector<std::vector<Share>> shares(copies_.size());
  const double mean_speed = MeanSpeed();
  for (const auto& [worker, held] : held_) {
    double* burden = &(burdens[worker] = 1);
    const double speed = speeds_.contains(worker) ? speeds_.at(worker) / mean_speed : 1;
    for (const uint32_t index : held) shares[index].push_back({burden, speed});
  }
  const double scale = static_cast<double>(held_.size()) / std::reduce(loads_.begin(), loads_.end());
  for (int round = 0; round < kEveningRounds; ++round) {
    for (uint32_t index = 0; index < shares.size(); ++index) {
      double sum = 0;
      for (auto& [burden, speed, load] : shares[index]) sum += load = load / (*burden + 1e-9) + 1e-12;
      for (Share& share : shares[index]) share.load *= scale * loads_[index] / sum;
    }
    for (double& burden : burdens | std::views::values) burden = 0;
    for (const auto& [burden, speed, load] : shares | std::views::join) *burden += load / speed;
  }
  return burdens;
}

// Gives more copies to the heaviest stripe of each worker that has too much to do.
bool StripeCopies::EaseBurdens(double now) {
  const std::map<Address, double> burdens = Burdens();
  std::map<uint32_t, double> excess;
  for (const auto& [worker, held] : held_) {
    if (burdens.at(worker) <= kTolerableBurden) continue;
    const uint32_t heaviest = std::ranges::max(
        held, {}, [&](uint32_t index) { return loads_[index] / static_cast<double>(copies_[index].size()); });
    excess[heaviest] += burdens.at(worker) - 1;
  }
  bool added = false;
  for (const auto& [index, workers] : excess) {
    for (int more = static_cast<int>(std::ceil(workers)); more > 0 && AddCopy(index, now, burdens); --more)
      added = true;
  }
  return added;
}

void StripeCopies::Repair(double now, bool is_churned) {
  const bool are_fewer = held_.size() < placed_among_;
  const bool awaited = awaits_replacement_;
  if (are_fewer && !awaited) lost_at_ = now;
  // A worker that comes at once takes the lost one's place, so that no other need load its stripes too.
  awaits_replacement_ = are_fewer && is_churned && now - lost_at_ < kPingSeconds;
  needs_repair_ |= awaited && !awaits_replacement_;
  if (!awaits_replacement_) placed_among_ = held_.size();
  // Smaller shares load sooner, so only the end of the churn brings the full ones back.
  const bool were_lives_short = are_lives_short_;
  are_lives_short_ = is_churned && (were_lives_short || now - leaver_joined_at_ < 2 * load_seconds_);
  needs_repair_ |= were_lives_short && !are_lives_short_;
  if (!std::exchange(needs_repair_, false) || held_.empty() || copies_.empty() || !is_loading_) return;
  FillHomes(now);
  if (is_churned) Fill(now, /*parts_cohorts=*/true);
  Fill(now, /*parts_cohorts=*/false);
  for (int round = 0; round < kEasingRounds && !lacks_room_ && !awaits_replacement_ && EaseBurdens(now);)
    ++round;
  placed_ = true;
}

void StripeCopies::NoteIdle(const std::set<Address>& idle, double now) {
  if (!is_loading_ || 2 * idle.size() <= held_.size()) return void(std::ranges::fill(blocking_since_, now));
  // A holder that is busy with a load does not hold up the stripes that it has. If it counted as doing so,
  // each copy would cause several more. But one whose first load is late, and done elsewhere, is just slow.
  std::set<Address> loading;
  std::set<Address> overtaken;
  const double patience = kLoadPatienceSeconds + 3 * load_seconds_;
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    for (const auto& [holder, copy] : copies_[index]) {
      if (copy.ready) continue;
      loading.insert(holder);
      if (!copy.is_repair && !copy.is_relief && now - copy.since > patience && IsReady(index))
        overtaken.insert(holder);
    }
  }
  are_many_loading_ = kFewLoading * loading.size() > held_.size();
  const auto could_serve = [&](const auto& copy) {
    return idle.contains(copy.first) ||
           (copy.second.ready && loading.contains(copy.first) && !overtaken.contains(copy.first));
  };
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    if (std::ranges::any_of(copies_[index], could_serve)) blocking_since_[index] = now;
  }
}

// The first loads last as long as the reading, so only the last few of them can be called late.
bool StripeCopies::NeedsTime(uint32_t index, const Copy& copy, double now) const {
  return !copy.ready && (copy.is_repair || are_many_loading_) &&
         now - blocking_since_[index] < kLoadPatienceSeconds + 3 * load_seconds_;
}

std::multimap<double, uint32_t, std::greater<>> StripeCopies::Overdue(const std::map<Address, Waits>& waits,
                                                                      double usual, double now) {
  const double worth_a_load = kLoadPatienceSeconds + 2 * layout_.stripe_seconds();
  const double tolerable = worth_a_load + 3 * usual;
  // While a stripe is missing, the job waits for it, and other loads would only compete for the readers.
  const bool is_whole = Ready();
  Waits longest;
  const auto note = [&](const Address& holder, uint32_t index, double wait) {
    if (wait <= tolerable || index >= copies_.size() || !copies_[index].contains(holder)) return;
    if (!is_whole && IsReady(index)) return;
    worst_backlogs_[holder] = std::max(worst_backlogs_[holder], wait);
    longest[index] = std::max(longest[index], wait);
  };
  for (const auto& [worker, own] : waits) {
    for (const auto& [stripe, wait] : own) note(worker, stripe - first_stripe_, wait);
  }
  // A holder that only works off its queue is busy for all its stripes, so all would be loaded.
  const auto blocks_for_long = [&](uint32_t index) {
    const double excess = now - blocking_since_[index] - tolerable;
    return excess > 0 &&
           (excess > 2 * layout_.stripe_seconds() * (layout_.stripes_per_worker() - 1) || !IsReady(index));
  };
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    if (!blocks_for_long(index)) continue;
    for (const auto& [holder, copy] : copies_[index]) note(holder, index, now - blocking_since_[index]);
  }
  std::erase_if(behind_since_, [&](const auto& behind) { return !longest.contains(behind.first); });
  std::multimap<double, uint32_t, std::greater<>> overdue;
  for (const auto& [index, wait] : longest) {
    const double behind_for = now - behind_since_.try_emplace(index, now).first->second;
    // Shared tiles are scored last, so they are the oldest whenever the queues drain.
    const bool may_be_draining = copies_[index].size() > 1 && !blocks_for_long(index);
    if (behind_for < std::max(relief_seconds_, may_be_draining ? 2 * worth_a_load : 0)) continue;
    // Its latest copies need time to show what they do.
    const auto is_new = [&](const Copy& copy) {
      return copy.ready ? now - copy.since <= tolerable : NeedsTime(index, copy, now);
    };
    if (std::ranges::none_of(copies_[index] | std::views::values, is_new)) overdue.emplace(wait, index);
  }
  return overdue;
}

std::vector<uint32_t> StripeCopies::Relieve(const std::map<Address, Waits>& waits,
                                            const std::set<Address>& idle, double now) {
  NoteIdle(idle, now);
  if (waits.empty()) return {};
  std::map<Address, double> backlogs;
  std::vector<double> seconds;
  seconds.reserve(waits.size());
  for (const auto& [worker, own] : waits)
    seconds.push_back(backlogs[worker] = own.empty() ? 0 : std::ranges::max(own | std::views::values));
  // The worst but for a quarter, all of whom may be slow.
  const auto usual = seconds.end() - 1 - std::ssize(seconds) / 4;
  std::ranges::nth_element(seconds, usual);
  const auto worst_first = Overdue(waits, *usual, now);
  if (worst_first.empty()) return {};

  // Loads slow their sources and takers, so many at once would make as many new backlogs.
  auto room = std::max<int64_t>(std::ssize(held_) / kFewLoading, layout_.max_stripes_per_worker());
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    for (const auto& [holder, copy] : copies_[index])
      room -= copy.is_repair && NeedsTime(index, copy, now) ? 1 : 0;
  }
  std::erase_if(backlogs, [&](const auto& taker) {
    return 2 * idle.size() > held_.size() ? !idle.contains(taker.first) : taker.second > *usual;
  });
  std::set<uint32_t> copied;
  for (const auto& [wait, index] : worst_first) {
    // Those that were about as far behind keep their help, or two would pass one spare place to and fro.
    std::set<Address> laggards;
    for (const auto& [worker, worst] : worst_backlogs_) {
      if (2 * worst > wait) laggards.insert(worker);
    }
    const std::map<Address, Copy> late = copies_[index];
    while (room > 0 && copies_[index].size() < 2 * late.size() && AddCopy(index, now, backlogs, &laggards))
      --room;
    if (copies_[index].size() == late.size()) break;
    copied.insert(first_stripe_ + index);
    for (auto& [holder, copy] : copies_[index]) {
      copy.is_relief = !late.contains(holder);
      // Giving a stripe would put a holder even further behind.
      std::erase_if(copy.sources, [&](const Address& source) {
        return late.contains(source) && !backlogs.contains(source);
      });
    }
  }
  return {copied.begin(), copied.end()};
}

void StripeCopies::FillOrders(const Address& worker, Orders& orders) const {
  if (const auto retiring = retiring_.find(worker); retiring != retiring_.end()) {
    for (const uint32_t index : retiring->second) orders.add_holdings()->set_stripe(first_stripe_ + index);
    return;
  }
  for (const uint32_t index : held_.at(worker)) {
    Holding& holding = *orders.add_holdings();
    holding.set_stripe(first_stripe_ + index);
    for (const Address& source : copies_[index].at(worker).sources) holding.add_sources(source);
  }
}

std::map<uint32_t, std::vector<Address>> StripeCopies::Holders() const {
  std::map<uint32_t, std::vector<Address>> holders;
  for (uint32_t index = 0; index < copies_.size(); ++index) holders[first_stripe_ + index];
  for (const auto* workers : {&held_, &retiring_}) {
    for (const auto& [worker, held] : *workers) {
      for (const uint32_t index : held) holders[first_stripe_ + index].push_back(worker);
    }
  }
  return holders;
}

bool StripeCopies::IsReady(uint32_t index) const {
  return std::ranges::any_of(copies_[index] | std::views::values, &Copy::ready);
}

std::vector<uint32_t> StripeCopies::Unready() const {
  std::vector<uint32_t> stripes;
  if (!is_loading_ || Ready()) return stripes;
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    if (!IsReady(index)) stripes.push_back(first_stripe_ + index);
  }
  return stripes;
}

bool StripeCopies::Ready() const {
  if (ready_in_version_ == version_) return true;
  const bool is_ready = std::ranges::all_of(std::views::iota(0U, layout_.stripes()),
                                            std::bind_front(&StripeCopies::IsReady, this));
  if (is_ready) ready_in_version_ = version_;
  return is_ready;
}

}  // namespace nearjoin
