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

// A fresh deal leaves owners up to one run apart. The rest keeps a night's changes from moving any.
constexpr double kTolerableGapInRuns = 1.25;
// A query visits few owners if each has adjacent runs. With several such regions, a busy one is shared.
constexpr uint32_t kRegionsPerHome = 3;

struct Owner {
  std::string worker;
  std::map<uint32_t, uint64_t> cached;  // The bytes of each run.
  std::set<uint32_t> runs;
  double surplus = 0;  // Over its even share.
};

std::vector<Owner> OwnersOf(const IndexInput& index, const Fleet& fleet, uint32_t parts) {
  std::unordered_map<uint32_t, int> file_of_mark;
  for (int file = 0; file < index.run_of_file_size(); ++file)
    file_of_mark[Cache::MarkOf(index.table().files(file).url())] = file;
  std::vector<Owner> owners;
  for (const CacheContents& cache : fleet.caches()) {
    Owner& owner = owners.emplace_back(cache.worker());
    for (const uint32_t mark : cache.marks()) {
      if (const auto file = file_of_mark.find(mark); file != file_of_mark.end())
        owner.cached[index.run_of_file(file->second)] += index.table().files(file->second).size();
    }
  }
  owners.resize(fleet.workers());
  // The first owners may get one more part than the last.
  std::ranges::stable_sort(owners, std::greater(), [](const Owner& owner) { return owner.cached.size(); });
  owners.resize(std::min<size_t>(owners.size(), parts));
  return owners;
}

class Dealer {
 public:
  Dealer(std::vector<Owner> owners, std::span<const uint64_t> sizes, uint32_t parts, double tolerable_runs)
      : tolerable_runs_(tolerable_runs),
        owners_(std::move(owners)),
        sizes_(sizes.begin(), sizes.end()),
        choices_(sizes.size()) {
    // A part that is one run counts like any other.
    if (sizes.size() - std::ranges::count(sizes, 0) <= parts)
      std::ranges::transform(sizes, sizes_.begin(), [](uint64_t size) { return size > 0; });
    const double of_part = std::accumulate(sizes_.begin(), sizes_.end(), 0.0) / parts;
    std::vector<uint64_t> most_bytes(sizes.size());
    for (uint32_t owner = 0; owner < owners_.size(); ++owner) {
      Shift(owner, -of_part * static_cast<double>(DivideUp(parts - owner, owners_.size())));
      for (const auto& [run, bytes] : owners_[owner].cached)
        most_bytes[run] = std::max(most_bytes[run], bytes);
    }
    for (uint32_t owner = 0; owner < owners_.size(); ++owner) {
      for (const auto& [run, bytes] : owners_[owner].cached) {
        if (2 * bytes > most_bytes[run]) choices_[run].push_back(owner);
      }
    }
  }

  std::vector<CacheOwner> Deal() {
    std::vector<uint32_t> uncached;
    for (uint32_t run = 0; run < sizes_.size(); ++run) {
      const auto fullest_then_lightest = [&](uint32_t owner) {
        return std::pair(~owners_[owner].cached.at(run), owners_[owner].surplus);
      };
      choices_[run].empty() ? uncached.push_back(run)
                            : Add(run, std::ranges::min(choices_[run], {}, fullest_then_lightest));
    }
    MoveBetweenCaches();
    AddInRegions(uncached);
    EvenOut();
    std::vector<CacheOwner> dealt;
    dealt.reserve(owners_.size());
    for (const Owner& owner : owners_)
      dealt.push_back({owner.worker, {owner.runs.begin(), owner.runs.end()}});
    return dealt;
  }

 private:
  uint32_t lightest() const { return by_surplus_.begin()->second; }

  void Shift(uint32_t owner, double size) {
    by_surplus_.erase({owners_[owner].surplus, owner});
    by_surplus_.emplace(owners_[owner].surplus += size, owner);
  }
  void Add(uint32_t run, uint32_t owner) {
    owners_[owner].runs.insert(run);
    Shift(owner, sizes_[run]);
  }
  void Remove(uint32_t run, uint32_t owner) {
    owners_[owner].runs.erase(run);
    Shift(owner, -sizes_[run]);
  }
  bool IsWorthMoving(uint32_t run, uint32_t from, uint32_t to) const {
    return owners_[from].surplus - owners_[to].surplus > tolerable_runs_ * sizes_[run];
  }

  // Looks for a chain of owners that ends in a lighter one, each of which has a run of the one before.
  bool PassOn(uint32_t heavy) {
    std::map<uint32_t, std::pair<uint32_t, uint32_t>> run_and_giver{{heavy, {}}};
    std::vector reached{heavy};
    for (size_t next = 0; next < reached.size(); ++next) {
      const uint32_t giver = reached[next];
      for (const uint32_t run : owners_[giver].runs) {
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
      for (const auto& [surplus, owner] : std::vector(by_surplus_.rbegin(), by_surplus_.rend()))
        moves += PassOn(owner) ? 1 : 0;
    }
  }

  void AddInRegions(std::span<const uint32_t> runs) {
    std::vector<uint32_t> takers;
    for (const uint32_t run : runs) Add(run, takers.emplace_back(lightest()));
    // That has only told how many each is to get.
    std::vector<size_t> counts(owners_.size());
    for (size_t i = 0; i < runs.size(); ++i) {
      Remove(runs[i], takers[i]);
      ++counts[takers[i]];
    }
    auto run = runs.begin();
    for (size_t region = 0; region < kRegionsPerHome; ++region) {
      for (uint32_t owner = 0; owner < owners_.size(); ++owner) {
        for (size_t left = (counts[owner] + region) / kRegionsPerHome; left > 0; --left) Add(*run++, owner);
      }
    }
  }

  // Moves the heaviest owner's smallest run to the lightest, for as long as that is worth a read.
  void EvenOut() {
    for (auto heavy = by_surplus_.rbegin(); heavy != by_surplus_.rend();) {
      const uint32_t owner = heavy++->second;
      auto runs = owners_[owner].runs | std::views::filter([&](uint32_t run) { return sizes_[run] > 0; });
      if (std::ranges::distance(runs) < 2) continue;
      const uint32_t run = std::ranges::min(runs, {}, [&](uint32_t own) {
        return std::pair(owners_[owner].cached.contains(own), sizes_[own]);
      });
      const uint32_t taker = lightest();
      if (!IsWorthMoving(run, owner, taker)) return;
      Remove(run, owner);
      Add(run, taker);
      heavy = by_surplus_.rbegin();
    }
  }

  double tolerable_runs_;
  std::vector<Owner> owners_;
  std::vector<double> sizes_;
  std::vector<std::vector<uint32_t>> choices_;  // By run: the owners that have most of it.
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
    if (workers.empty() || std::ranges::count(workers, CacheOwnerOf(layout, stripe_of_run[run])) > 0)
      continue;
    Layout::Loan& loan = *layout.add_loans();
    loan.set_stripe(stripe_of_run[run]);
    loan.set_object(number);
    loan.set_lender(workers[run % workers.size()]);
  }
}

}  // namespace

std::vector<CacheOwner> DealToCacheOwners(const IndexInput& index, std::span<const uint64_t> sizes,
                                          const Fleet& fleet, uint32_t parts, double tolerable_runs) {
  return Dealer(OwnersOf(index, fleet, parts), sizes, parts, tolerable_runs).Deal();
}

std::vector<uint32_t> DealToCaches(const IndexInput& index, std::span<const uint64_t> sizes,
                                   const Fleet& fleet, Layout& layout) {
  const std::vector<CacheOwner> owners =
      DealToCacheOwners(index, sizes, fleet, layout.stripes(), kTolerableGapInRuns);
  std::vector<uint32_t> stripe_of_run(sizes.size());
  for (uint32_t owner = 0; owner < owners.size(); ++owner) {
    const auto& [worker, runs] = owners[owner];
    layout.add_homes(worker);
    std::vector<uint64_t> own(runs.size());
    std::ranges::transform(runs, own.begin(), [&](uint32_t run) { return sizes[run]; });
    const std::vector<uint32_t> regions =
        CutIntoRegions(own, DivideUp(layout.stripes() - owner, owners.size()));
    for (size_t i = 0; i < runs.size(); ++i) stripe_of_run[runs[i]] = regions[i] * owners.size() + owner;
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
