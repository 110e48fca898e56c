#include "planner/cached_runs.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/arithmetic.h"
#include "index/index_files.h"
#include "plan/steps.h"
#include "store/cache.h"

namespace nearjoin {
namespace {

// A fresh deal leaves homes up to one run apart. The rest keeps a night's changes from moving any.
constexpr double kTolerableGapInRuns = 1.25;
// A query visits few homes if each has adjacent runs. With several such regions, a busy one is shared.
constexpr uint32_t kRegionsPerHome = 3;

struct Home {
  std::string worker;
  std::map<uint32_t, uint64_t> cached;  // The bytes of each run.
  std::set<uint32_t> runs;
  double surplus = 0;  // Over its even share.
};

std::vector<Home> HomesOf(const IndexInput& index, const Fleet& fleet, uint32_t parts) {
  std::unordered_map<uint32_t, int> file_of_mark;
  for (int file = 0; file < index.run_of_file_size(); ++file)
    file_of_mark[Cache::MarkOf(index.table().files(file).url())] = file;
  std::vector<Home> homes;
  for (const CacheContents& cache : fleet.caches()) {
    Home& home = homes.emplace_back(cache.worker());
    for (const uint32_t mark : cache.marks()) {
      if (const auto file = file_of_mark.find(mark); file != file_of_mark.end())
        home.cached[index.run_of_file(file->second)] += index.table().files(file->second).size();
    }
  }
  homes.resize(fleet.workers());
  // The first homes may get one more part than the last.
  std::ranges::stable_sort(homes, std::greater(), [](const Home& home) { return home.cached.size(); });
  homes.resize(std::min<size_t>(homes.size(), parts));
  return homes;
}

class Dealer {
 public:
  Dealer(std::vector<Home> homes, std::span<const uint64_t> sizes, uint32_t parts, double tolerable_runs)
      : tolerable_runs_(tolerable_runs),
        homes_(std::move(homes)),
        sizes_(sizes.begin(), sizes.end()),
        choices_(sizes.size()) {
    // A part that is one run counts like any other.
    if (sizes.size() - std::ranges::count(sizes, 0) <= parts)
      std::ranges::transform(sizes, sizes_.begin(), [](uint64_t size) { return size > 0; });
    const double of_part = std::accumulate(sizes_.begin(), sizes_.end(), 0.0) / parts;
    std::vector<uint64_t> most_bytes(sizes.size());
    for (uint32_t home = 0; home < homes_.size(); ++home) {
      Shift(home, -of_part * static_cast<double>(DivideUp(parts - home, homes_.size())));
      for (const auto& [run, bytes] : homes_[home].cached) most_bytes[run] = std::max(most_bytes[run], bytes);
    }
    for (uint32_t home = 0; home < homes_.size(); ++home) {
      for (const auto& [run, bytes] : homes_[home].cached) {
        if (2 * bytes > most_bytes[run]) choices_[run].push_back(home);
      }
    }
  }

  std::vector<RunHome> Deal() {
    std::vector<uint32_t> uncached;
    for (uint32_t run = 0; run < sizes_.size(); ++run) {
      const auto fullest_then_lightest = [&](uint32_t home) {
        return std::pair(~homes_[home].cached.at(run), homes_[home].surplus);
      };
      choices_[run].empty() ? uncached.push_back(run)
                            : Add(run, std::ranges::min(choices_[run], {}, fullest_then_lightest));
    }
    MoveBetweenCaches();
    AddInRegions(uncached);
    EvenOut();
    std::vector<RunHome> dealt;
    dealt.reserve(homes_.size());
    for (const Home& home : homes_) dealt.push_back({home.worker, {home.runs.begin(), home.runs.end()}});
    return dealt;
  }

 private:
  uint32_t lightest() const { return by_surplus_.begin()->second; }

  void Shift(uint32_t home, double size) {
    by_surplus_.erase({homes_[home].surplus, home});
    by_surplus_.emplace(homes_[home].surplus += size, home);
  }
  void Add(uint32_t run, uint32_t home) {
    homes_[home].runs.insert(run);
    Shift(home, sizes_[run]);
  }
  void Remove(uint32_t run, uint32_t home) {
    homes_[home].runs.erase(run);
    Shift(home, -sizes_[run]);
  }
  bool IsWorthMoving(uint32_t run, uint32_t from, uint32_t to) const {
    return homes_[from].surplus - homes_[to].surplus > tolerable_runs_ * sizes_[run];
  }

  // Looks for a chain of homes that ends in a lighter one, each of which has a run of the one before.
  bool PassOn(uint32_t heavy) {
    std::map<uint32_t, std::pair<uint32_t, uint32_t>> run_and_giver{{heavy, {}}};
    std::vector reached{heavy};
    for (size_t next = 0; next < reached.size(); ++next) {
      const uint32_t giver = reached[next];
      for (const uint32_t run : homes_[giver].runs) {
        if (!IsWorthMoving(run, heavy, lightest())) continue;
        for (uint32_t taker : choices_[run]) {
          if (!run_and_giver.try_emplace(taker, run, giver).second) continue;
          reached.push_back(taker);
          if (!IsWorthMoving(run, heavy, taker)) continue;
          for (; taker != heavy; taker = run_and_giver[taker].second) {
            Remove(run_and_giver[taker].first, run_and_giver[taker].second);
            Add(run_and_giver[taker].first, taker);
          }
          return true;
        }
      }
    }
    return false;
  }

  // Uneven runs could go round for ever.
  void MoveBetweenCaches() {
    for (size_t moves = 0, before = SIZE_MAX; moves != before && moves < sizes_.size();) {
      before = moves;
      for (const auto& [surplus, home] : std::vector(by_surplus_.rbegin(), by_surplus_.rend()))
        moves += PassOn(home) ? 1 : 0;
    }
  }

  void AddInRegions(std::span<const uint32_t> runs) {
    std::vector<uint32_t> takers;
    for (const uint32_t run : runs) Add(run, takers.emplace_back(lightest()));
    // That has only told how many each is to get.
    std::vector<size_t> counts(homes_.size());
    for (size_t i = 0; i < runs.size(); ++i) {
      Remove(runs[i], takers[i]);
      ++counts[takers[i]];
    }
    auto run = runs.begin();
    for (size_t region = 0; region < kRegionsPerHome; ++region) {
      for (uint32_t home = 0; home < homes_.size(); ++home) {
        for (size_t left = (counts[home] + region) / kRegionsPerHome; left > 0; --left) Add(*run++, home);
      }
    }
  }

  // Moves the heaviest home's smallest run to the lightest, for as long as that is worth a read.
  void EvenOut() {
    for (auto heavy = by_surplus_.rbegin(); heavy != by_surplus_.rend();) {
      const uint32_t home = heavy++->second;
      auto runs = homes_[home].runs | std::views::filter([&](uint32_t run) { return sizes_[run] > 0; });
      if (std::ranges::distance(runs) < 2) continue;
      const uint32_t run = std::ranges::min(
          runs, {}, [&](uint32_t own) { return std::pair(homes_[home].cached.contains(own), sizes_[own]); });
      const uint32_t taker = lightest();
      if (!IsWorthMoving(run, home, taker)) return;
      Remove(run, home);
      Add(run, taker);
      heavy = by_surplus_.rbegin();
    }
  }

  double tolerable_runs_;
  std::vector<Home> homes_;
  std::vector<double> sizes_;
  std::vector<std::vector<uint32_t>> choices_;  // By run: the homes that have most of it.
  std::set<std::pair<double, uint32_t>> by_surplus_;
};

void AddLoans(const IndexInput& index, std::span<const uint32_t> stripe_of_run, const Fleet& fleet,
              Layout& layout) {
  std::unordered_map<uint32_t, std::vector<std::string_view>> keepers;
  for (const CacheContents& cache : fleet.caches()) {
    for (const uint32_t mark : cache.marks()) keepers[mark].push_back(cache.worker());
  }
  const std::vector<CachedObject> objects = CachedObjectsOf(index);
  for (uint32_t number = 0; number < objects.size(); ++number) {
    const auto& [object, run] = objects[number];
    const auto& workers = keepers[Cache::MarkOf(object.url)];
    if (workers.empty() || std::ranges::count(workers, HomeOf(layout, stripe_of_run[run])) > 0) continue;
    Layout::Loan& loan = *layout.add_loans();
    loan.set_stripe(stripe_of_run[run]);
    loan.set_object(number);
    loan.set_lender(workers[run % workers.size()]);
  }
}

}  // namespace

std::vector<RunHome> DealToHomes(const IndexInput& index, std::span<const uint64_t> sizes, const Fleet& fleet,
                                 uint32_t parts, double tolerable_runs) {
  return Dealer(HomesOf(index, fleet, parts), sizes, parts, tolerable_runs).Deal();
}

std::vector<uint32_t> DealToCaches(const IndexInput& index, std::span<const uint64_t> sizes,
                                   const Fleet& fleet, Layout& layout) {
  const std::vector<RunHome> homes = DealToHomes(index, sizes, fleet, layout.stripes(), kTolerableGapInRuns);
  std::vector<uint32_t> stripe_of_run(sizes.size());
  for (uint32_t home = 0; home < homes.size(); ++home) {
    const auto& [worker, runs] = homes[home];
    layout.add_homes(worker);
    std::vector<uint64_t> own(runs.size());
    std::ranges::transform(runs, own.begin(), [&](uint32_t run) { return sizes[run]; });
    const std::vector<uint32_t> regions =
        CutIntoRegions(own, DivideUp(layout.stripes() - home, homes.size()));
    for (size_t i = 0; i < runs.size(); ++i) stripe_of_run[runs[i]] = regions[i] * homes.size() + home;
  }
  AddLoans(index, stripe_of_run, fleet, layout);
  return stripe_of_run;
}

std::vector<uint32_t> CutIntoRegions(std::span<const uint64_t> sizes, uint32_t parts) {
  std::vector<uint32_t> part_of_run;
  uint64_t left = std::reduce(sizes.begin(), sizes.end());  // From the present part on.
  size_t runs_left = sizes.size() - std::ranges::count(sizes, 0);
  uint32_t part = 0;
  uint64_t taken = 0;
  for (const uint64_t size : sizes) {
    const uint32_t later = parts - 1 - part;
    if (taken > 0 && size > 0 && later > 0 &&
        (runs_left <= later || (taken + size / 2) * (later + 1) >= left)) {
      left -= std::exchange(taken, 0);
      ++part;
    }
    part_of_run.push_back(part);
    taken += size;
    runs_left -= size > 0 ? 1 : 0;
  }
  return part_of_run;
}

}  // namespace nearjoin
