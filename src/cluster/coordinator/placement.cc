#include "cluster/coordinator/placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/hash.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxSources = 8;
constexpr double kLoadPatienceSeconds = 3;  // Besides three times what a load takes.
constexpr double kTolerableBurden = 1.15;
// Where all cores are busy, short waits are common and no copy cures them. So copies that only relieve busy
// holders may take this share of the fleet's time, besides what it takes to replace lost copies.
constexpr double kReliefShare = 0.01;
constexpr int kEveningRounds = 40;
constexpr int kEasingRounds = 6;

}  // namespace

Placement::Placement(const Layout& layout, uint32_t pass, uint64_t seed)
    : layout_(layout),
      pass_(pass),
      first_stripe_(pass * layout.stripes()),
      seed_(seed),
      copies_(layout.stripes()),
      loads_(layout.stripes(), 1),
      load_seconds_(layout.stripe_seconds()) {}

void Placement::Add(const Address& worker, const Heartbeat& heartbeat, double now) {
  std::set<uint32_t>& held = held_[worker];
  for (const bool ready : {true, false}) {
    for (const uint32_t stripe : ready ? heartbeat.ready_stripes() : heartbeat.loading_stripes()) {
      const uint32_t index = stripe - first_stripe_;
      if (index >= copies_.size()) continue;
      held.insert(index);
      copies_[index][worker] = {now, ready};
    }
  }
  ++version_;
  needs_repair_ = true;
}

void Placement::Remove(const Address& worker) {
  for (const uint32_t index : held_[worker]) copies_[index].erase(worker);
  relief_seconds_ -= static_cast<double>(held_[worker].size()) * layout_.stripe_seconds();
  held_.erase(worker);
  retiring_.erase(worker);
  ++version_;
  needs_repair_ = true;
}

void Placement::Retire(const Address& worker) {
  if (!held_.contains(worker)) return;
  std::set<uint32_t> ready = held_[worker];
  std::erase_if(ready, [&](uint32_t index) { return !copies_[index].at(worker).ready; });
  Remove(worker);
  retiring_[worker] = std::move(ready);
}

void Placement::StartLoading(std::span<const float> loads, double now) {
  if (loads.size() == loads_.size()) loads_.assign(loads.begin(), loads.end());
  for (auto& copies : copies_) {
    for (Copy& copy : copies | std::views::values) copy.assigned_at = now;
  }
  is_loading_ = needs_repair_ = true;
  loading_began_at_ = now;
}

void Placement::NoteReady(const Address& worker, uint32_t stripe, double now) {
  const uint32_t index = stripe - first_stripe_;
  if (index >= copies_.size()) return;
  const auto copy = copies_[index].find(worker);
  if (copy == copies_[index].end() || copy->second.ready) return;
  // One load that met a fault must not make the next repair wait for minutes.
  load_seconds_ = std::clamp(now - copy->second.assigned_at, 0.9 * load_seconds_, 1 + 2 * load_seconds_);
  copy->second = {copy->second.assigned_at, true};
}

void Placement::Assign(const Address& worker, uint32_t index, double now) {
  Copy copy{now};
  for (const auto& [holder, other] : copies_[index]) {
    if (other.ready) copy.sources.push_back(holder);
  }
  for (const auto& [holder, ready] : retiring_) {
    if (ready.contains(index)) copy.sources.push_back(holder);
  }
  const uint64_t seed = Hash(worker, seed_);
  std::ranges::sort(copy.sources, {}, [&](const Address& source) { return Hash(source, seed); });
  copy.sources.resize(std::min(copy.sources.size(), kMaxSources));
  copies_[index][worker] = std::move(copy);
  held_[worker].insert(index);
  ++version_;
  reloads_ += placed_ ? 1 : 0;
}

void Placement::Drop(const Address& worker, uint32_t index) {
  copies_[index].erase(worker);
  held_[worker].erase(index);
  ++version_;
}

// Gives the worker the stripes that have the fewest copies. Among those it prefers stripes that share the
// fewest holders with the ones that it has already.
void Placement::Fill(const Address& worker, double now) {
  const std::set<uint32_t>& held = held_[worker];
  const uint64_t seed = Hash(worker, seed_);
  while (held.size() < std::min<size_t>(layout_.stripes_per_worker(), copies_.size())) {
    std::map<uint32_t, uint32_t> links;
    for (const uint32_t index : held) {
      for (const Address& holder : copies_[index] | std::views::keys) {
        for (const uint32_t linked : held_[holder]) ++links[linked];
      }
    }
    const auto preference = [&](uint32_t index) {
      const auto linked = links.find(index);
      return std::tuple(held.contains(index), copies_[index].size(),
                        linked == links.end() ? 0 : linked->second, Hash(index, seed));
    };
    Assign(worker, std::ranges::min(std::views::iota(0U, layout_.stripes()), {}, preference), now);
  }
}

bool Placement::MakeRoom(const Address& worker, size_t spare) {
  const std::set<uint32_t>& held = held_[worker];
  if (held.size() < layout_.max_stripes_per_worker()) return true;
  const auto others_ready = [&](uint32_t index) {
    return static_cast<size_t>(std::ranges::count_if(
        copies_[index], [&](const auto& copy) { return copy.first != worker && copy.second.ready; }));
  };
  const uint32_t richest = std::ranges::max(held, {}, others_ready);
  if (others_ready(richest) < spare) return false;
  Drop(worker, richest);
  return true;
}

bool Placement::AddCopy(uint32_t index, double now, const std::map<Address, double>& burdens) {
  // Best is a worker with few stripes, and little to do for them.
  std::vector<std::tuple<size_t, double, uint64_t, const Address*>> candidates;
  for (const auto& [worker, held] : held_) {
    if (!held.contains(index))
      candidates.emplace_back(held.size(), burdens.at(worker), Hash(worker, seed_ + index), &worker);
  }
  std::ranges::sort(candidates);
  for (const auto& candidate : candidates) {
    const Address& worker = *std::get<const Address*>(candidate);
    if (!MakeRoom(worker, copies_[index].size() + 1)) continue;
    Assign(worker, index, now);
    return true;
  }
  return false;
}

// Models how claims even out the work: in each round, a stripe's load shifts toward its less busy holders.
std::map<Address, double> Placement::Burdens() const {
  std::map<Address, double> burdens;
  std::vector<std::vector<std::pair<double*, double>>> shares(copies_.size());
  for (const auto& [worker, held] : held_) {
    double* burden = &(burdens[worker] = 1);
    for (const uint32_t index : held) shares[index].emplace_back(burden, 1);
  }
  const double scale = static_cast<double>(held_.size()) / std::reduce(loads_.begin(), loads_.end());
  for (int round = 0; round < kEveningRounds; ++round) {
    for (uint32_t index = 0; index < shares.size(); ++index) {
      double sum = 0;
      for (auto& [burden, share] : shares[index]) sum += share = share / (*burden + 1e-9) + 1e-12;
      for (auto& [burden, share] : shares[index]) share *= scale * loads_[index] / sum;
    }
    for (double& burden : burdens | std::views::values) burden = 0;
    for (const auto& [burden, share] : shares | std::views::join) *burden += share;
  }
  return burdens;
}

// Gives more copies to the heaviest stripe of each worker that has too much to do.
bool Placement::EaseBurdens(double now) {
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

void Placement::Repair(double now) {
  if (!std::exchange(needs_repair_, false) || held_.empty() || copies_.empty()) return;
  for (const Address& worker : held_ | std::views::keys) Fill(worker, now);
  if (!is_loading_) return;
  const std::map<Address, double> burdens = Burdens();
  for (uint32_t index = 0; index < copies_.size(); ++index) {
    // With no room now, there may be some once other copies are ready.
    if (copies_[index].empty() && !AddCopy(index, now, burdens)) needs_repair_ = true;
  }
  for (int round = 0; round < kEasingRounds && !needs_repair_ && EaseBurdens(now);) ++round;
  placed_ = true;
}

bool Placement::Relieve(const Address& worker, uint32_t stripe, double now,
                        const std::function<bool(const Address&)>& overworked) {
  const uint32_t index = stripe - first_stripe_;
  if (!is_loading_ || index >= copies_.size() || copies_[index].contains(worker)) return false;
  const double patience = kLoadPatienceSeconds + 3 * load_seconds_;
  for (const auto& [holder, copy] : copies_[index]) {
    if (now - copy.assigned_at < (copy.ready ? patience / 3 : patience) ||
        (copy.ready && !overworked(holder)))
      return false;
  }
  // While most copies are loading, it is the store or the network that is slow.
  ptrdiff_t lead = 0;
  size_t loading = 0;
  for (const Copy& copy : copies_ | std::views::join | std::views::values) {
    lead += copy.ready ? 1 : -1;
    loading += copy.ready ? 0 : 1;
  }
  if (lead + std::ssize(copies_[index]) < 0) return false;
  // A few at a time show whether more copies help at all: 5 among 32 workers, and 23 among 1,000.
  const bool is_served = std::ranges::any_of(copies_[index] | std::views::values, &Copy::ready);
  if (is_served && 2 * loading * loading > held_.size()) return false;
  const double affordable = kReliefShare * static_cast<double>(held_.size()) * (now - loading_began_at_);
  if (is_served && relief_seconds_ > affordable) return false;
  if (is_served) relief_seconds_ += layout_.stripe_seconds();
  if (!MakeRoom(worker, 1)) return AddCopy(index, now, Burdens());
  Assign(worker, index, now);
  return true;
}

void Placement::FillOrders(const Address& worker, Orders& orders) const {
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

void Placement::FillRoutes(Routes& routes) const {
  routes.set_first_stripe(first_stripe_);
  for (size_t index = 0; index < copies_.size(); ++index) routes.add_stripes();
  for (int number = 0; number < routes.workers_size(); ++number) {
    const Address& worker = routes.workers(number);
    for (const uint32_t index : (retiring_.contains(worker) ? retiring_ : held_).at(worker))
      routes.mutable_stripes(static_cast<int>(index))->add_workers(number);
  }
}

bool Placement::Ready() const {
  return std::ranges::all_of(copies_, [](const auto& copies) {
    return std::ranges::any_of(copies | std::views::values, &Copy::ready);
  });
}

}  // namespace nearjoin
