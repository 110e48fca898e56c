#include "exchange/deal.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <ranges>
#include <utility>

#include "base/count_up.h"
#include "exchange/tallies.h"

namespace nearjoin {
namespace {

// A cut moves to the nearer end of its list, if that is no further than this share of a part.
constexpr double kUnevenShare = 1.0 / 25;

struct Run {
  uint64_t first_key = 0;
  uint64_t number = 0;  // Counting those that were left out as empty.
  double rows = 0;
};

std::vector<Run> CutRuns(std::span<const uint64_t> rows_of_list, uint32_t parts, uint32_t runs_per_part) {
  const auto total = static_cast<double>(std::reduce(rows_of_list.begin(), rows_of_list.end()));
  const uint64_t count = total > 0 ? uint64_t{parts} * runs_per_part : 1;
  const double leeway = kUnevenShare * total / parts;
  std::vector<Run> runs(1);
  uint64_t list = 0;
  double before_list = 0;  // Rows.
  double before_run = 0;
  for (uint64_t run = 1; run < count; ++run) {
    double cut = total * static_cast<double>(run) / static_cast<double>(count);
    while (list + 1 < rows_of_list.size() && before_list + rows_of_list[list] <= cut)
      before_list += rows_of_list[list++];
    const double inside = cut - before_list;
    const double left = rows_of_list[list] - inside;
    uint64_t key = (list << 32) + static_cast<uint64_t>(inside / rows_of_list[list] * 0x1p32);
    if (std::min(inside, left) <= leeway) {
      key = (inside <= left ? list : list + 1) << 32;
      cut += inside <= left ? -inside : left;
    }
    if (key <= runs.back().first_key) continue;
    runs.back().rows = cut - std::exchange(before_run, cut);
    runs.push_back({key, run});
  }
  runs.back().rows = total - before_run;
  return runs;
}

}  // namespace

StoredDeal Deal::Recount(StoredDeal deal, const ListCounts& counts) {
  deal.mutable_rows_of_list()->Assign(counts.rows.begin(), counts.rows.end());
  deal.mutable_checksum_of_list()->Assign(counts.checksums.begin(), counts.checksums.end());
  return deal;
}

std::vector<uint32_t> LightestFirst(std::span<const uint64_t> sizes, uint32_t parts) {
  std::vector<uint32_t> part_of_item;
  if (parts == 0) return part_of_item;
  using Load = std::pair<uint64_t, uint32_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (uint32_t part = 0; part < parts; ++part) lightest.emplace(0, part);
  for (const uint64_t size : sizes) {
    const auto [load, part] = lightest.top();
    lightest.pop();
    lightest.emplace(load + size, part);
    part_of_item.push_back(part);
  }
  return part_of_item;
}

void SetRuns(StoredDeal& deal, const std::map<uint64_t, uint32_t>& part_from_key) {
  deal.clear_first_keys();
  deal.clear_part_of_run();
  for (const auto& [key, part] : part_from_key) {
    if (!deal.part_of_run().empty() && *deal.part_of_run().rbegin() == part) continue;
    deal.add_first_keys(deal.first_keys().empty() ? 0 : key);
    deal.add_part_of_run(part);
  }
}

StoredDeal Deal::Make(const ListCounts& counts, uint32_t parts, uint32_t runs_per_part, uint32_t regions) {
  StoredDeal deal = Recount({}, counts);
  deal.set_parts(parts);
  const std::vector<Run> runs = CutRuns(counts.rows, parts, runs_per_part);
  for (const Run& run : runs) deal.add_first_keys(run.first_key);
  deal.mutable_part_of_run()->resize(static_cast<int>(runs.size()));

  // In each round every part gets one of the next runs, and the part with the fewest rows gets the largest.
  const uint32_t width = parts / regions;
  const auto region_of = [&](size_t run) { return runs[run].number / (uint64_t{width} * runs_per_part); };
  std::vector<std::pair<double, uint32_t>> loads(width);
  for (size_t first = 0, end = 0; first < runs.size(); first = end) {
    for (uint32_t part = 0; part < width && (first == 0 || region_of(first) != region_of(first - 1)); ++part)
      loads[part] = {0, region_of(first) * width + part};
    while (end < std::min<size_t>(runs.size(), first + width) && region_of(end) == region_of(first)) ++end;
    std::vector<int> round(end - first);
    std::iota(round.begin(), round.end(), first);
    std::ranges::stable_sort(round, std::greater(), [&](int run) { return runs[run].rows; });
    std::ranges::sort(loads);
    for (size_t turn = 0; turn < round.size(); ++turn) {
      deal.set_part_of_run(round[turn], loads[turn].second);
      loads[turn].first += runs[round[turn]].rows;
    }
  }
  return deal;
}

Deal::Deal(StoredDeal stored) : stored_(std::move(stored)) {
  for (uint32_t list = 0; std::cmp_less(list, stored_.rows_of_list_size()); ++list) {
    const std::vector<Piece> pieces = PiecesOf(list);
    std::vector<uint32_t> parts(pieces.size());
    std::ranges::transform(pieces, parts.begin(), &Piece::part);
    std::ranges::sort(parts);
    parts.erase(std::ranges::unique(parts).begin(), parts.end());
    parts_of_list_.Append(parts);
  }
}

std::optional<StoredDeal> Deal::Mended(double most_rows) const {
  const std::vector<double> rows = RowsOfParts();
  // Givers and takers both end halfway between the mean and the most.
  const double even = std::reduce(rows.begin(), rows.end()) / stored_.parts();
  const double aim = std::midpoint(even, most_rows);
  std::vector<double> excess(rows.size());
  std::ranges::transform(rows, excess.begin(), [&](double own) { return own > most_rows ? own - aim : 0; });
  std::vector<uint32_t> takers = CountUpTo(rows.size());
  std::ranges::stable_sort(takers, {}, [&](uint32_t part) { return rows[part]; });
  const auto givers = std::ranges::count_if(excess, [](double own) { return own > 0; });

  std::map<uint64_t, uint32_t> part_from_key;
  for (int run = 0; run < stored_.first_keys_size(); ++run)
    part_from_key[stored_.first_keys(run)] = stored_.part_of_run(run);
  int64_t taken = 0;
  double room = 0;
  for (uint32_t list = 0; list < parts_of_list_.size(); ++list) {
    const double rows_per_key = static_cast<double>(RowsOf(list)) * 0x1p-32;
    for (auto [first, last, part] : PiecesOf(list)) {
      while (first <= last && excess[part] > 0) {
        if (room <= 0) {
          if (2 * (givers + taken + 1) > std::ssize(rows)) return std::nullopt;
          room = aim - rows[takers[taken++]];
          if (room <= 0) return std::nullopt;
        }
        const double keys = std::min(static_cast<double>(last - first + 1),
                                     std::ceil(std::min(excess[part], room) / rows_per_key));
        part_from_key[first] = takers[taken - 1];
        first += static_cast<uint64_t>(keys);
        part_from_key.try_emplace(first, part);
        excess[part] -= keys * rows_per_key;
        room -= keys * rows_per_key;
      }
    }
  }
  StoredDeal mended = stored_;
  SetRuns(mended, part_from_key);
  return mended;
}

std::vector<Deal::Piece> Deal::PiecesOf(uint32_t list) const {
  std::vector<Piece> pieces;
  for (uint64_t first = uint64_t{list} << 32; RowsOf(list) > 0 && ListOfKey(first) == list;
       first = pieces.back().last + 1) {
    const int run = RunOf(first);
    pieces.push_back({first, std::min(first | UINT32_MAX, LastKeyOf(run)), stored_.part_of_run(run)});
  }
  return pieces;
}

int Deal::RunOf(uint64_t key) const {
  return static_cast<int>(std::ranges::upper_bound(stored_.first_keys(), key) -
                          stored_.first_keys().begin()) -
         1;
}

std::vector<double> Deal::RowsOfParts(const std::function<double(uint32_t)>& weight) const {
  std::vector<double> rows(stored_.parts());
  for (uint32_t list = 0; list < parts_of_list_.size(); ++list) {
    const double all = static_cast<double>(RowsOf(list)) * (weight ? weight(list) : 1);
    for (const auto& [first, last, part] : PiecesOf(list))
      rows[part] += all * static_cast<double>(last - first + 1) / 0x1p32;
  }
  return rows;
}

uint64_t Deal::NameOfCuts() const {
  uint64_t name = 0;
  for (int run = 0; run < stored_.first_keys_size(); ++run)
    name = Hash(stored_.first_keys(run), name + stored_.part_of_run(run));
  return name;
}

uint64_t Deal::LastKeyOf(int run) const {
  return run + 1 < stored_.first_keys_size() ? stored_.first_keys(run + 1) - 1 : UINT64_MAX;
}

uint32_t Deal::PartOf(uint64_t key) const { return stored_.part_of_run(RunOf(key)); }

std::span<const uint32_t> Deal::PartsOf(uint32_t list) const {
  return list < parts_of_list_.size() ? parts_of_list_[list] : std::span<const uint32_t>();
}

std::pair<uint32_t, uint32_t> Deal::PartsBetween(uint64_t first, uint64_t last) const {
  const auto parts = stored_.part_of_run().begin();
  const auto [lowest, highest] = std::minmax_element(parts + RunOf(first), parts + RunOf(last) + 1);
  return {*lowest, *highest};
}

Selection Deal::SelectPart(uint32_t part) const {
  return SelectParts([&](uint32_t other) { return other == part; });
}

Selection Deal::SelectParts(const std::function<bool(uint32_t)>& is_wanted) const {
  Selection selection;
  for (int run = 0; run < stored_.first_keys_size(); ++run) {
    if (!is_wanted(stored_.part_of_run(run))) continue;
    if (run == 0 || !is_wanted(stored_.part_of_run(run - 1)))
      selection.add_ranges()->set_first(stored_.first_keys(run));
    selection.mutable_ranges()->rbegin()->set_last(LastKeyOf(run));
  }
  return selection;
}

std::vector<uint32_t> Deal::Bundle(uint32_t bundles) const {
  std::vector<uint32_t> bundle_of_part(stored_.parts());
  std::vector<bool> is_bundled(stored_.parts());
  for (uint64_t bundled = 0; const uint32_t part : stored_.part_of_run()) {
    if (!is_bundled[part]) bundle_of_part[part] = bundled++ * bundles / stored_.parts();
    is_bundled[part] = true;
  }
  return bundle_of_part;
}

Selection Deal::SelectRuns(Selection::Table table) const {
  Selection selection;
  for (int run = 0; run < stored_.first_keys_size(); ++run)
    selection.MergeFrom(SelectRange(table, stored_.first_keys(run), LastKeyOf(run)));
  return selection;
}

std::vector<uint64_t> Deal::SumsOfParts(std::span<const uint64_t> of_runs) const {
  std::vector<uint64_t> sums(stored_.parts());
  for (int run = 0; const uint64_t of_run : of_runs) sums[stored_.part_of_run(run++)] += of_run;
  return sums;
}

StoredDeal Deal::Tallied(const ListCounts& tallies) const {
  std::vector<uint64_t> of_runs(tallies.rows.size());
  for (uint32_t run = 0; run < of_runs.size(); ++run) of_runs[run] = FingerprintOfRows(tallies.Of(run));
  const std::vector<uint64_t> of_parts = SumsOfParts(of_runs);
  StoredDeal deal = stored_;
  deal.mutable_fingerprint_of_part()->Assign(of_parts.begin(), of_parts.end());
  deal.set_fingerprint(FingerprintOfTallies(tallies));
  deal.set_rows(std::reduce(tallies.rows.begin(), tallies.rows.end()));
  return deal;
}

}  // namespace nearjoin
