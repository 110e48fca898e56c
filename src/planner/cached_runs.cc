#include "planner/cached_runs.h"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "store/cache.h"

namespace nearjoin {
namespace {

// A fresh deal leaves stripes up to one run apart. The rest keeps a night's changes from moving any.
constexpr double kTolerableGapInRuns = 1.25;

struct Home {
  std::string worker;
  std::map<uint32_t, uint64_t> bytes_of_run;
};

std::vector<Home> HomesOf(const IndexInput& index, const Fleet& fleet, const Layout& layout) {
  std::unordered_map<uint32_t, int> file_of_mark;
  for (int file = 0; file < index.table().files_size(); ++file)
    file_of_mark[Cache::MarkOf(index.table().files(file).url())] = file;
  std::vector<Home> homes;
  for (const CacheContents& cache : fleet.caches()) {
    Home& home = homes.emplace_back(cache.worker());
    for (const uint32_t mark : cache.marks()) {
      if (const auto file = file_of_mark.find(mark); file != file_of_mark.end())
        home.bytes_of_run[index.run_of_file(file->second)] += index.table().files(file->second).size();
    }
  }
  homes.resize(fleet.workers());
  // The first homes may get one more stripe than the last.
  std::ranges::stable_sort(homes, std::greater(), [&](const Home& home) {
    return std::min<size_t>(home.bytes_of_run.size(), layout.stripes_per_worker());
  });
  return homes;
}

class Stripes {
 public:
  Stripes(uint32_t count, std::span<const uint64_t> sizes)
      : sizes_(sizes), loads_(count), runs_(count), stripe_of_run_(sizes.size()) {
    for (uint32_t stripe = 0; stripe < count; ++stripe) by_load_.emplace(0, stripe);
  }

  uint64_t LoadOf(uint32_t stripe) const { return loads_[stripe]; }
  uint32_t lightest() const { return by_load_.begin()->second; }
  const std::vector<uint32_t>& stripe_of_run() const { return stripe_of_run_; }

  void Add(uint32_t run, uint32_t stripe) {
    stripe_of_run_[run] = stripe;
    if (sizes_[run] > 0) runs_[stripe].emplace(sizes_[run], run);
    SetLoad(stripe, loads_[stripe] + sizes_[run]);
  }

  // Moves the heaviest stripe's smallest run to the lightest, for as long as that is worth a read.
  void EvenOut() {
    for (auto heavy = by_load_.rbegin(); heavy != by_load_.rend();) {
      const auto [load, stripe] = *heavy++;
      if (runs_[stripe].size() < 2) continue;
      const auto [size, run] = *runs_[stripe].begin();
      if (static_cast<double>(load - loads_[lightest()]) <= kTolerableGapInRuns * static_cast<double>(size))
        return;
      runs_[stripe].erase({size, run});
      Add(run, lightest());
      SetLoad(stripe, load - size);
      heavy = by_load_.rbegin();
    }
  }

 private:
  void SetLoad(uint32_t stripe, uint64_t load) {
    by_load_.erase({loads_[stripe], stripe});
    by_load_.emplace(loads_[stripe] = load, stripe);
  }

  using BySize = std::set<std::pair<uint64_t, uint32_t>>;

  std::span<const uint64_t> sizes_;
  std::vector<uint64_t> loads_;
  BySize by_load_;
  std::vector<BySize> runs_;
  std::vector<uint32_t> stripe_of_run_;
};

}  // namespace

std::vector<uint32_t> DealToCaches(const IndexInput& index, std::span<const uint64_t> sizes,
                                   const Fleet& fleet, Layout& layout) {
  const std::vector<Home> homes = HomesOf(index, fleet, layout);
  // By run: the stripes whose homes have some of it, and how many bytes.
  std::vector<std::map<uint32_t, uint64_t>> choices(sizes.size());
  for (uint32_t stripe = 0; stripe < layout.stripes(); ++stripe) {
    const Home& home = homes[stripe % homes.size()];
    if (stripe < homes.size()) layout.add_homes(home.worker);
    for (const auto& [run, bytes] : home.bytes_of_run) choices[run][stripe] = bytes;
  }
  Stripes stripes(layout.stripes(), sizes);
  const auto fullest_then_lightest = [&](const auto& choice) {
    return std::pair(~choice.second, stripes.LoadOf(choice.first));
  };
  for (uint32_t run = 0; run < sizes.size(); ++run) {
    if (!choices[run].empty())
      stripes.Add(run, std::ranges::min_element(choices[run], {}, fullest_then_lightest)->first);
  }
  for (uint32_t run = 0; run < sizes.size(); ++run) {
    if (choices[run].empty()) stripes.Add(run, stripes.lightest());
  }
  stripes.EvenOut();
  return stripes.stripe_of_run();
}

}  // namespace nearjoin
