#include "cluster/coordinator/placement.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/hash.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxSources = 8;
constexpr double kLoadPatienceSeconds = 3;  // Besides three times what a load takes.

}  // namespace

Placement::Placement(const Layout& layout, uint32_t pass, uint64_t seed)
    : layout_(layout),
      pass_(pass),
      first_stripe_(pass * layout.stripes()),
      seed_(seed),
      copies_(layout.stripes()),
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
  routes_.reset();
  needs_repair_ = true;
}

void Placement::Remove(const Address& worker) {
  for (const uint32_t index : held_[worker]) copies_[index].erase(worker);
  held_.erase(worker);
  routes_.reset();
  needs_repair_ = true;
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
  const uint64_t seed = Hash(worker, seed_);
  std::ranges::sort(copy.sources, {}, [&](const Address& source) { return Hash(source, seed); });
  copy.sources.resize(std::min(copy.sources.size(), kMaxSources));
  copies_[index][worker] = std::move(copy);
  held_[worker].insert(index);
  routes_.reset();
  reloads_ += placed_ ? 1 : 0;
}

void Placement::Drop(const Address& worker, uint32_t index) {
  copies_[index].erase(worker);
  held_[worker].erase(index);
}

// Takes the poorest stripes, and of those the ones that share the fewest holders with what it has.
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

bool Placement::AddCopy(uint32_t index, double now) {
  // Best is a worker with few stripes, and rich ones, since it will have less time for them.
  std::vector<std::tuple<size_t, ptrdiff_t, uint64_t, const Address*>> candidates;
  for (const auto& [worker, held] : held_) {
    if (held.contains(index)) continue;
    ptrdiff_t wealth = 0;
    for (const uint32_t other : held) wealth += std::ssize(copies_[other]);
    candidates.emplace_back(held.size(), -wealth, Hash(worker, seed_ + index), &worker);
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

void Placement::Repair(double now) {
  if (!std::exchange(needs_repair_, false) || held_.empty() || copies_.empty()) return;
  for (const Address& worker : held_ | std::views::keys) Fill(worker, now);

  // Each holder of a poor stripe can give it all its time, so about two thirds of the mean are enough.
  const size_t mean = std::min(held_.size(), held_.size() * layout_.stripes_per_worker() / copies_.size());
  const size_t enough = std::max<size_t>(1, mean <= 3 ? mean : (2 * mean + 2) / 3);
  for (size_t level = 0; level < enough; ++level) {
    for (uint32_t index = 0; index < copies_.size(); ++index) {
      // With no room now, there may be some once other copies are ready.
      if (copies_[index].size() == level && !AddCopy(index, now) && level == 0) needs_repair_ = true;
    }
  }
  placed_ = true;
}

bool Placement::Relieve(const Address& worker, uint32_t stripe, double now) {
  const uint32_t index = stripe - first_stripe_;
  if (index >= copies_.size() || copies_[index].contains(worker)) return false;
  const double patience = kLoadPatienceSeconds + 3 * load_seconds_;
  const bool too_soon = std::ranges::any_of(copies_[index] | std::views::values, [&](const Copy& copy) {
    return now - copy.assigned_at < (copy.ready ? patience / 3 : patience);
  });
  if (too_soon) return false;
  if (!MakeRoom(worker, 1)) return AddCopy(index, now);
  Assign(worker, index, now);
  return true;
}

void Placement::FillOrders(const Address& worker, Orders& orders) const {
  for (const uint32_t index : held_.at(worker)) {
    Holding& holding = *orders.add_holdings();
    holding.set_stripe(first_stripe_ + index);
    for (const Address& source : copies_[index].at(worker).sources) holding.add_sources(source);
  }
}

const Routes& Placement::routes() {
  if (routes_) return *routes_;
  Routes& routes = routes_.emplace();
  routes.set_first_stripe(first_stripe_);
  for (size_t index = 0; index < copies_.size(); ++index) routes.add_stripes();
  for (const auto& [worker, held] : held_) {
    for (const uint32_t index : held)
      routes.mutable_stripes(static_cast<int>(index))->add_workers(routes.workers_size());
    routes.add_workers(worker);
  }
  routes.set_version(Hash(routes.SerializeAsString()));
  return routes;
}

bool Placement::Ready() const {
  return std::ranges::all_of(copies_, [](const auto& copies) {
    return std::ranges::any_of(copies | std::views::values, &Copy::ready);
  });
}

}  // namespace nearjoin
