#include "exchange/deal.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <ranges>
#include <utility>

#include "exchange/product.h"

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

Deal::Deal(StoredDeal stored, ListCounts tallies) : stored_(std::move(stored)), tallies_(std::move(tallies)) {
  pieces_.set_table(Selection::TALLIES);
  for (uint32_t list = 0; std::cmp_less(list, stored_.rows_of_list_size()); ++list) {
    const std::vector<Piece> pieces = PiecesOf(list);
    std::vector<uint32_t> parts(pieces.size());
    std::ranges::transform(pieces, parts.begin(), &Piece::part);
    std::ranges::sort(parts);
    parts.erase(std::ranges::unique(parts).begin(), parts.end());
    parts_of_list_.Append(parts);
    if (parts.size() <= 1) continue;
    for (const Piece& piece : pieces)
      pieces_.MergeFrom(SelectRange(Selection::TALLIES, piece.first, piece.last));
  }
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

std::vector<uint64_t> Deal::FingerprintsOfParts() const {
  std::vector<uint64_t> sums(stored_.parts());
  for (uint32_t list = 0; const uint32_t checksum : stored_.checksum_of_list()) {
    if (PartsOf(list).size() == 1)
      sums[PartsOf(list)[0]] += FingerprintOfRows(list, {RowsOf(list), checksum});
    ++list;
  }
  for (uint32_t piece = 0; const Selection::Range& range : pieces_.ranges())
    sums[PartOf(range.first())] += FingerprintOfRows(ListOfKey(range.first()), tallies_.Of(piece++));
  return sums;
}

bool Deal::IsComplete(uint32_t part, ListCounts found) const {
  const auto has_some = [&](uint32_t list) { return std::ranges::binary_search(PartsOf(list), part); };
  // The other parts' pieces count as they were tallied, so that a split list must add up too.
  for (uint32_t piece = 0; const Selection::Range& range : pieces_.ranges()) {
    const auto [rows, checksum] = tallies_.Of(piece++);
    const uint32_t list = ListOfKey(range.first());
    if (PartOf(range.first()) != part && has_some(list)) found.Add(list, rows, checksum);
  }
  for (uint32_t list = 0; list < std::max(parts_of_list_.size(), found.rows.size()); ++list) {
    const auto whole = has_some(list)
                           ? std::pair(RowsOf(list), stored_.checksum_of_list(static_cast<int>(list)))
                           : std::pair<uint64_t, uint32_t>();
    if (found.Of(list) != whole) return false;
  }
  return true;
}

}  // namespace nearjoin
