#include "kernel/scan/finder.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/choices.h"
#include "base/error.h"
#include "base/ragged.h"
#include "kernel/collect/collector.h"
#include "kernel/prepare/picking.h"
#include "kernel/prepare/query_points.h"
#include "kernel/scan/query_memo.h"
#include "kernel/scan/scanner.h"
#include "kernel/search_slices.h"
#include "kernel/sieve/sieve.h"
#include "kernel/sieve/tightening.h"
#include "kernel/staircase/staircase.h"
#include "kernel/workers.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kTasksPerThread = 16;
constexpr size_t kFewestTaskQueries = 24;
constexpr size_t kLongPoint = 192;  // From here on, fetching a point is most of what a visit costs.
constexpr size_t kMostCachedCodes = 16 * kMiB;
constexpr size_t kFewestGroupedQueries = 64;
// With fewer rows, grouping costs more than it could save. Without floors, homes are much of the work.
constexpr size_t kFewestGroupedRows = 65536;
constexpr size_t kFewestGroupedRowsWithFloors = 8192;
constexpr size_t kFewestSliceQueries = 48;
constexpr size_t kMostSliceQueries = 192;
constexpr size_t kMostGroupedSliceQueries = 4096;
constexpr std::array<size_t, 2> kTierRanks{1, 5};  // Those that begin another tier.

bool HasFloors(const Search& search) {
  return std::ranges::any_of(search.floors, [](double floor) { return std::isfinite(floor); });
}

// Those may be far below the k-th best. Floors that are all equal are taken for one.
bool AreFloorsThresholds(const Search& search) {
  return search.floors_are_thresholds ||
         (search.floors.size() > 1 && std::ranges::min(search.floors) == std::ranges::max(search.floors));
}

bool HasFloorsFromRows(const Search& search) { return HasFloors(search) && !AreFloorsThresholds(search); }

bool MayGroup(const PreparedShard& shard, const Search& search) {
  const size_t fewest_rows = HasFloorsFromRows(search) ? kFewestGroupedRowsWithFloors : kFewestGroupedRows;
  return search.probes.offsets.empty() && !shard.space.prefixes().empty() &&
         !shard.cell_map.cells().empty() &&
         (shard.force_staircase ||
          Pays("grouping", search.queries.rows >= kFewestGroupedQueries && shard.base.rows() >= fewest_rows));
}

// A search for any row at all seldom finds one, so placing its queries is much of its work.
bool PlacesRoughly(const PreparedShard& shard, const Search& search) {
  const bool rough = shard.space.rotates() && Pays("rough points", search.stops_at_first);
  NoteShortcut("rough points", rough);
  return rough;
}

class Finder {
 public:
  Finder(const PreparedShard& shard, const Search& search, bool grouped, HitRoom room, Pool& pool)
      : shard_(shard),
        cell_map_(shard.cell_map),
        search_(search),
        room_(room),
        pool_(pool),
        probed_(!search.probes.offsets.empty()),
        grouped_(grouped),
        memo_(search.memo != nullptr ? *search.memo : own_memo_),
        queries_(memo_.PointsOf(search.queries, shard, !grouped_, PlacesRoughly(shard, search), pool)),
        top_k_(shard, search, queries_, room, pool),
        homes_(queries_.size(), kNoHome) {}

  SearchCounts Run() {
    std::vector<uint32_t> all(queries_.size());
    std::iota(all.begin(), all.end(), 0);
    size_t by_staircase = 0;
    if (grouped_) {
      by_staircase = VisitInGroups(all);
    } else {
      ChooseHomes();
      VisitHomes();
      VisitRest(all);
    }
    const uint64_t pairs = Settle(all);
    const std::vector<uint32_t> misled = top_k_.RestartMisled();
    for (const uint32_t query : misled) homes_[query] = kNoHome;
    if (!misled.empty()) {
      NoteShortcut("wrong guesses");
      VisitRest(misled);
      Settle(misled);
    }
    SearchCounts counts{pairs, top_k_.rescored, by_staircase, top_k_.by_stretch, misled.size()};
    for (const uint32_t query : all) {
      room_.counts[query] = top_k_[query].kept;
      counts.crowded_at_one += top_k_[query].crowded_at_one.load(std::memory_order_relaxed) ? 1 : 0;
    }
    NoteShortcuts(counts);
    return counts;
  }

 private:
  void NoteShortcuts(const SearchCounts& counts) const {
    if (cell_map_.cells().empty()) return;
    NoteShortcut("pruning", shard_.prune && cell_map_.cells().size() > 1);
    NoteShortcut("wide codes", shard_.space.wide());
    NoteShortcut("clustered cells", cell_map_.tree().has_value());
    NoteShortcut("rotation", shard_.space.rotates());
    NoteShortcut("prefixes", shard_.space.prefixes().size() > 1);
    NoteShortcut("sparse rows", shard_.supports.sparse());
    NoteShortcut("values on scratch", !shard_.base.is_in_memory());
    NoteShortcut("staircase", counts.by_staircase > 0);
    NoteShortcut("stretches", counts.by_stretch > 0);
    NoteShortcut("sieve", search_.margin.has_value());
    NoteShortcut("spilling", probed_ && shard_.originals < shard_.base.rows());
  }

  // Returns how many of the queries took the staircase.
  size_t VisitInGroups(std::span<const uint32_t> queries) {
    std::vector<uint32_t> members;
    std::vector<uint32_t> others;
    for (const uint32_t query : queries) {
      const QueryFacts& facts = queries_.facts[query];
      const bool plain = facts.kind == QueryFacts::Kind::kFiltered &&
                         (facts.lift == 0 || shard_.space.metric() == Metric::kDot) &&
                         top_k_.SupportOfQuery(query) == kFullSupport && !top_k_[query].has_few_rows;
      (plain ? members : others).push_back(query);
    }
    if (!members.empty()) {
      const uint32_t size = HasFloorsFromRows(search_) ? kFarGroupQueries : kNearGroupQueries;
      Staircase staircase(queries_, memo_.GroupsOf(members, size, shard_.space, pool_), top_k_, pool_);
      staircase.SuggestHomes(homes_);
      ChooseHomes();
      VisitHomes();
      std::ranges::copy(staircase.Scan(homes_), std::back_inserter(others));
    }
    std::ranges::sort(others);  // So that a Scanner reads them from memory in order.
    VisitRest(others);
    return queries.size() - others.size();
  }

  void VisitRest(std::span<const uint32_t> queries) {
    if (queries.empty()) return;
    if (grouped_) queries_.Encode(shard_.space, queries, pool_);
    if (search_.margin) {
      std::vector<uint32_t> sieved;
      std::vector<uint32_t> others;
      for (const uint32_t query : queries) (top_k_.IsSieved(query) ? sieved : others).push_back(query);
      SieveProbedLists(sieved);
      if (!others.empty()) VisitProbedLists(others);
    } else if (probed_) {
      VisitProbedLists(queries);
    } else if (!cell_map_.cells().empty()) {
      // Every row scores 0 with a zero query, so under a higher floor it need visit no cell.
      std::vector<uint32_t> hopeful(queries.begin(), queries.end());
      std::erase_if(hopeful, [&](uint32_t query) {
        return queries_.facts[query].kind == QueryFacts::Kind::kZero && top_k_[query].least_merit > 0;
      });
      if (hopeful.empty()) return;
      RunTasks({{hopeful, {0, static_cast<uint32_t>(cell_map_.cells().size())}}}, homes_);
    }
  }

  std::span<const uint32_t> ProbesOf(size_t query) const {
    const std::span<const uint32_t> lists = top_k_.ProbesOf(query);
    return {std::ranges::find_if(lists, [](uint32_t list) { return list < Probes::kMet; }), lists.end()};
  }

  // A query with no floor of its own first meets its most promising cell alone, its home, to get one.
  void ChooseHomes() {
    const bool threshold = !probed_ && AreFloorsThresholds(search_);
    const auto has_floor = [&](size_t query) { return !threshold && top_k_[query].Floor() > kNoFloor; };
    for (size_t query = 0; grouped_ && query < homes_.size(); ++query) {
      if (has_floor(query)) homes_[query] = kNoHome;
    }
    if (!probed_ && (!cell_map_.tree() || cell_map_.lists() > 1)) return;
    const size_t grain = std::clamp<size_t>(queries_.size() / pool_.width(), 64, 4096);
    pool_.ParallelRanges(queries_.size(), grain, [&](size_t begin, size_t end) {
      std::vector<uint32_t> leaves;
      for (size_t query = begin; query < end; ++query) {
        const CellRange cells = probed_ ? FirstProbedCells(query) : cell_map_.CellsOf(0);
        if (cells.size() == 0 || has_floor(query) || top_k_.IsSieved(query)) continue;
        homes_[query] = cells.begin;
        if (cells.size() == 1 || !cell_map_.tree()) continue;
        if (leaves.empty()) {
          leaves.resize(end - begin);
          cell_map_.tree()->Assign(search_.queries.Slice(begin, end - begin), leaves, pool_);
        }
        homes_[query] = cell_map_.CellOfLeaf(cells, leaves[query - begin]);
      }
    });
  }

  CellRange FirstProbedCells(size_t query) const {
    CellRange first;
    for (const uint32_t list : ProbesOf(query)) {
      Require(list < cell_map_.lists(), "probes below the number of lists");
      if (first.size() == 0) first = cell_map_.CellsOf(list);
    }
    return first;
  }

  void VisitHomes() {
    const Ragged<uint32_t> by_home =
        GroupByKey(homes_.size(), cell_map_.cells().size(), pool_, [&](size_t query, const auto& emit) {
          if (homes_[query] != kNoHome) emit(homes_[query], query);
        });
    if (grouped_) queries_.Encode(shard_.space, by_home.values, pool_);
    std::vector<ScanTask> tasks;
    for (uint32_t cell = 0; cell < by_home.size(); ++cell) {
      if (!by_home[cell].empty()) tasks.push_back({by_home[cell], {cell, cell + 1}});
    }
    RunTasks(tasks, {});
  }

  void VisitProbedLists(std::span<const uint32_t> queries) {
    VisitByList(queries, /*sieve=*/false, [&](uint32_t query, const auto& take) {
      for (const uint32_t list : ProbesOf(query)) {
        const CellRange cells = cell_map_.CellsOf(list);
        if (cells.size() > (homes_[query] == cells.begin ? 1 : 0)) take(0, cells.begin);
      }
    });
  }

  // A sieve gains so much from higher floors that the nearer lists go first, in a few tiers. But each tier
  // reads the lists from memory, so a query that brings a floor waits for the last.
  void SieveProbedLists(std::span<const uint32_t> queries) {
    const bool has_floors = !search_.floors.empty() && !AreFloorsThresholds(search_);
    VisitByList(queries, /*sieve=*/true, [&](uint32_t query, const auto& take) {
      size_t tier = has_floors && std::isfinite(search_.floors[query]) ? kTierRanks.size() : 0;
      for (size_t rank = 0; const uint32_t list : ProbesOf(query)) {
        tier += tier < kTierRanks.size() && rank++ == kTierRanks[tier];
        if (const CellRange cells = cell_map_.CellsOf(list); cells.size() > 0) take(tier, cells.begin);
      }
    });
  }

  // In each tier, a list meets all its queries at once. lists_of(query, take) calls take(tier, first cell).
  void VisitByList(std::span<const uint32_t> queries, bool sieve, const auto& lists_of) {
    const size_t cells = cell_map_.cells().size();
    const size_t keys = cells * (sieve ? kTierRanks.size() + 1 : 1);
    const Ragged<uint32_t> by_list = GroupByKey(queries.size(), keys, pool_, [&](size_t i, const auto& emit) {
      lists_of(queries[i], [&](size_t tier, uint32_t cell) { emit(tier * cells + cell, queries[i]); });
    });
    const Array<float> terms =
        sieve || queries_.stride >= kLongPoint ? CentreTermsOf(queries, by_list, lists_of) : Array<float>();
    for (size_t first_key = 0; first_key < keys; first_key += cells) {
      std::vector<ScanTask> tasks;
      for (size_t key = first_key; key < first_key + cells; ++key) {
        if (by_list[key].empty()) continue;
        tasks.push_back({by_list[key], cell_map_.CellsOf(cell_map_.cells()[key - first_key].list)});
        if (terms.size() > 0 && (sieve || tasks.back().cells.size() == 1))
          tasks.back().centre_terms = terms.Span(by_list.offsets[key], by_list[key].size());
      }
      RunTasks(tasks, homes_, sieve);
    }
  }

  // One for each of the values of `by_list`, whose rows rise as the queries do.
  Array<float> CentreTermsOf(std::span<const uint32_t> queries, const Ragged<uint32_t>& by_list,
                             const auto& lists_of) const {
    Array<float> all(by_list.values.size());
    const size_t grain = std::max<size_t>(256, DivideUp(queries.size(), 2 * pool_.width()));
    pool_.ParallelRanges(queries.size(), grain, [&](size_t begin, size_t end) {
      constexpr uint32_t kUnknown = UINT32_MAX;
      std::vector<uint32_t> next_place(by_list.size(), kUnknown);
      std::vector<uint32_t> cells;
      std::vector<float*> places;
      for (size_t i = begin; i < end; ++i) {
        cells.clear();
        places.clear();
        if (i + 1 < end) PrefetchFar(queries_.point(queries[i + 1]), queries_.stride * sizeof(float));
        lists_of(queries[i], [&](size_t tier, uint32_t cell) {
          const size_t key = tier * cell_map_.cells().size() + cell;
          uint32_t& place = next_place[key];
          if (place == kUnknown)
            place =
                std::to_address(std::ranges::lower_bound(by_list[key], queries[i])) - by_list.values.data();
          cells.push_back(cell);
          places.push_back(&all[place++]);
          PrefetchToWrite(places.back());
        });
        FindCentreTerms(shard_, queries_, queries[i], cells, places.data());
      }
    });
    return all;
  }

  uint64_t PairsIn(const ScanTask& task) const {
    const Cell& last = cell_map_.cells()[task.cells.end - 1];
    return task.queries.size() * (last.first + last.rows - cell_map_.cells()[task.cells.begin].first);
  }

  // Cuts by cells rather than by queries, since a cell is read from memory once for each task. Tasks on the
  // same cells are adjacent, so that threads share them in the cache.
  void Cut(const ScanTask& task, uint64_t task_pairs, bool sieve, std::vector<ScanTask>& pieces) const {
    const uint64_t queries = task.queries.size();
    const uint64_t cells = task.cells.size();
    const uint64_t wanted = DivideUp(PairsIn(task), task_pairs);
    uint64_t groups = DivideUp(queries, Scanner::MostQueries(shard_.space.stride()));
    // A sieve prepares its queries anew for each piece.
    if (sieve) groups = std::max(groups, std::min(wanted, DivideUp(queries, kBatchQueries)));
    const uint64_t ranges = std::min(cells, DivideUp(wanted, groups * (sieve ? 4 : 1)));
    groups = std::max(groups, std::min(wanted / ranges, queries / kFewestTaskQueries));
    for (uint64_t range = 0; range < ranges; ++range) {
      const CellRange part{static_cast<uint32_t>(task.cells.begin + cells * range / ranges),
                           static_cast<uint32_t>(task.cells.begin + cells * (range + 1) / ranges)};
      for (uint64_t group = 0; group < groups; ++group) {
        const std::span<const uint32_t> some = PartOf(task.queries, group, groups);
        pieces.push_back({some, part});
        if (!task.centre_terms.empty())
          pieces.back().centre_terms =
              task.centre_terms.subspan(some.data() - task.queries.data(), some.size());
      }
    }
  }

  void RunTasks(const std::vector<ScanTask>& tasks, std::span<const uint32_t> homes_to_skip,
                bool sieve = false) {
    const auto make = sieve ? MakeSieve : Scanner::Make;
    uint64_t pairs = 0;
    for (const ScanTask& task : tasks) pairs += PairsIn(task);
    const uint64_t task_pairs = pool_.width() == 1 ? pairs : DivideUp(pairs, pool_.width() * kTasksPerThread);
    std::vector<ScanTask> pieces;
    for (const ScanTask& task : tasks) Cut(task, task_pairs, sieve, pieces);
    // Threads take small tasks in runs, and fetch each one's data during the one before.
    const size_t run = std::clamp<size_t>(pieces.size() / (4 * pool_.width() * kTasksPerThread), 1, 64);
    ShareOut(
        DivideUp(pieces.size(), run), pool_, [&] { return make(shard_, queries_, top_k_); },
        [&](const auto& scanner, size_t i) {
          scanner->Scan(std::span(pieces).subspan(i * run, std::min(run, pieces.size() - i * run)),
                        homes_to_skip);
        });
  }

  // Scores the lists that are too short for cells, and the candidates that wait. Returns the pairs covered.
  uint64_t Settle(std::span<const uint32_t> queries) {
    std::vector<uint32_t> short_lists;
    for (uint32_t list = 0; !probed_ && list < cell_map_.lists(); ++list) {
      if (cell_map_.CellsOf(list).size() == 0 && !cell_map_.RowsOf(list).empty()) short_lists.push_back(list);
    }
    std::atomic<uint64_t> probed_pairs = 0;

    const bool fetches = shard_.base.must_fetch();
    const size_t most = fetches ? kMostSettledByFetching : kMostSettled;
    const size_t parts = std::min(queries.size(), RoundUp(DivideUp(queries.size(), most), pool_.width()));
    ShareOut(
        parts, pool_, [&] { return Collector(top_k_); },
        [&](Collector& collector, size_t task) {
          const std::span<const uint32_t> some = PartOf(queries, task, parts);
          uint64_t pairs = 0;
          for (const uint32_t query : some) {
            for (const uint32_t list : probed_ ? ProbesOf(query) : short_lists) {
              pairs += cell_map_.RowsOf(list).size();
              if (cell_map_.CellsOf(list).size() == 0)
                collector.OfferUnfiltered(query, cell_map_.RowsOf(list));
            }
          }
          if (fetches) TightenWaiting(top_k_, some);
          collector.Settle(some);
          probed_pairs += pairs;
        });
    return probed_ ? probed_pairs.load() : queries.size() * shard_.originals;
  }

  const PreparedShard& shard_;
  const CellMap& cell_map_;
  const Search& search_;
  HitRoom room_;
  Pool& pool_;
  const bool probed_;
  const bool grouped_;
  QueryMemo own_memo_;
  QueryMemo& memo_;
  QueryPoints& queries_;
  TopKState top_k_;
  std::vector<uint32_t> homes_;  // By query.
};

}  // namespace

SearchCounts FindBest(const PreparedShard& shard, const Search& search, HitRoom room, Pool& pool) {
  const size_t queries = search.queries.rows;
  const bool may_group = MayGroup(shard, search);
  // With floors there are few candidates. One search tells little about how the next will prune, so only a
  // small shard takes a rest from grouping, and a short one.
  if (may_group && HasFloors(search)) {
    const bool grouped =
        Pays("grouping", shard.base.rows() >= kFewestGroupedRows) || shard.queries_not_to_group <= 0;
    const SearchCounts work = Finder(shard, search, grouped, room, pool).Run();
    if (shard.base.rows() < kFewestGroupedRows && 4 * work.by_staircase < queries)
      shard.queries_not_to_group += static_cast<int64_t>(queries) * (grouped ? 3 : -1);
    return work;
  }
  if (!search.probes.offsets.empty() || !Pays("slices", shard.packed.codes.size() <= kMostCachedCodes &&
                                                            queries >= pool.width() * kFewestSliceQueries)) {
    return Finder(shard, search, may_group, room, pool).Run();
  }
  // Reading codes from the cache again costs little. So each thread takes a few queries from start to end,
  // and their candidates never leave its own cache. Groups need more queries, so they get a rest when they
  // fail.
  const auto length_for = [&](size_t most) {
    return DivideUp(queries, RoundUp(DivideUp(queries, most), pool.width()));
  };
  std::atomic<size_t> next = 0;
  std::vector<SearchCounts> works(pool.width());
  pool.ParallelFor(works.size(), [&](size_t thread) {
    Pool this_thread;
    while (true) {
      const bool grouped = may_group && shard.queries_not_to_group <= 0;
      const size_t length =
          length_for(SizeOf("slice", 8, grouped ? kMostGroupedSliceQueries : kMostSliceQueries));
      const size_t first = next.fetch_add(length);
      if (first >= queries) return;
      NoteShortcut("slices", first > 0);
      const Search slice = SliceOf(search, first, std::min(length, queries - first));
      const SearchCounts work =
          Finder(shard, slice, grouped && MayGroup(shard, slice), room.From(first), this_thread).Run();
      works[thread] += work;
      if (!grouped) shard.queries_not_to_group -= slice.queries.rows;
      if (grouped && 4 * work.by_staircase < slice.queries.rows)
        shard.queries_not_to_group += 8 * slice.queries.rows;
    }
  });
  SearchCounts total;
  for (const SearchCounts& work : works) total += work;
  return total;
}

uint64_t BytesToFindBest(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes,
                         bool sieves) {
  // A vector that grows holds up to three times its size.
  constexpr uint64_t kTaskBytes = 3 * sizeof(ScanTask);
  const uint64_t pieces = 4 * threads * kTasksPerThread + (queries + probes) / kFewestTaskQueries;
  const uint64_t tree_batch = 160 * (2 * dims + 1024);
  return QueryPoints::BytesFor(queries, dims, threads) + TopKState::BytesFor(queries, dims, k, sieves) +
         threads * (std::max(Scanner::BytesFor(dims, k), tree_batch) + (sieves ? BytesToSieve(dims) : 0)) +
         (sieves ? queries * (Picking(/*is_near=*/false, dims).picks * sizeof(uint16_t) + kCacheLine) : 0) +
         Staircase::BytesFor(queries, dims, k, threads) + (8 * queries + 2 * probes) * sizeof(uint32_t) +
         pieces * kTaskBytes + threads * 16384;
}

}  // namespace nearjoin::kernel
