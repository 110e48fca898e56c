#include "index/index_input.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/count_up.h"
#include "exchange/keys.h"
#include "index/coverage.h"
#include "index/freshness.h"
#include "index/moves.h"
#include "index/narrowing.h"
#include "plan/steps.h"
#include "table/file/columns.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// No plan allows for the columns that only a narrowing tests, so it reads about so many bytes at once.
constexpr uint64_t kNarrowingStepBytes = 8 * kMiB;

using MovedTo = absl::flat_hash_map<uint64_t, uint64_t>;

// Notes where the source rows in `moved_to` have gone, by the moves of every run that has a row in the range.
void FollowMoves(Store& store, const IndexInput& index, const RowRange& range, MovedTo& moved_to) {
  std::set<int> runs;
  for (int number = 0; number < index.table().files_size(); ++number) {
    const DataFile& file = index.table().files(number);
    if (file.first_position() < range.first() + range.count() &&
        range.first() < file.first_position() + file.rows())
      runs.insert(static_cast<int>(index.run_of_file(number)));
  }
  for (const int run : runs) {
    const Moves moves =
        ReadMoves(store, index.moves_urls(run), [&](uint64_t stored) { return moved_to.contains(stored); });
    for (size_t move = 0; move < moves.from.size(); ++move) moved_to[moves.from[move]] = moves.to[move];
  }
}

// The join may name the base's paths in another order than the build did.
void NumberFiles(const IndexManifest& manifest, const Snapshot& base, IndexInput& input) {
  uint64_t unused = manifest.next_source_row();
  for (const DataFile& file : base.files())
    input.add_first_source_rows(std::exchange(unused, unused + file.rows()));
  std::map<FileKey, int> indexed = FilesThatGiveRows(manifest.base());
  for (const auto& [key, number] : FilesThatGiveRows(base)) {
    if (const auto match = indexed.extract(key))
      input.set_first_source_rows(number, manifest.first_source_rows(match.mapped()));
  }
  if (!input.has_narrowing()) return;
  std::map<uint64_t, uint64_t> others;
  for (const auto& [key, number] : indexed)
    others[manifest.first_source_rows(number)] = manifest.base().files(number).rows();
  std::vector<RowRange> ruled_out;
  for (const auto [first, rows] : others) AppendRange(ruled_out, first, rows);
  input.mutable_narrowing()->mutable_ruled_out()->Assign(ruled_out.begin(), ruled_out.end());
}

bool IsRuledOut(const Narrowing& narrowing, uint64_t source_row) {
  const auto next = std::ranges::upper_bound(narrowing.ruled_out(), source_row, {}, &RowRange::first);
  return next != narrowing.ruled_out().begin() && source_row - next[-1].first() < next[-1].count();
}

}  // namespace

IndexInput OpenIndexInput(Store& store, const Plan& plan, const StoredIndex& index, Pool& store_pool) {
  std::vector<std::string> attributes;
  for (const auto& field : WantedAttributes(plan)) attributes.push_back(field->name());
  const Snapshot& indexed = index.manifest.base();
  const auto narrowing =
      HasOtherFilter(indexed, plan.base()) ? NarrowingFor(indexed, plan.base()) : std::nullopt;
  if (narrowing)
    std::ranges::copy(table::SchemaFromBytes(narrowing->schema())->field_names(),
                      std::back_inserter(attributes));
  IndexInput input = OpenIndex(store, index, attributes, store_pool);
  if (narrowing) *input.mutable_narrowing() = *narrowing;
  if (HasOtherRows(index, input))
    AskForRefresh(store, index.manifest, plan, "has had rows added or deleted by another tool", store_pool);
  // Only the base can tell which rows are invalid.
  if (MayLackInvalidRows(indexed, input) || !HoldsRowsOf(indexed, plan)) input.set_gives_rows(false);
  NumberFiles(index.manifest, plan.base(), input);
  return input;
}

IndexReader::IndexReader(const Plan& plan, Cache* cache)
    : plan_(plan),
      index_(*IndexOf(plan)),
      source_rows_(plan.base(), index_.first_source_rows()),
      files_(plan, cache) {
  if (index_.has_narrowing())
    narrowing_ = std::make_shared<NarrowingTest>(index_.narrowing(), plan.base().spec().where());
  if (plan.layout().holds_codes()) coded_.emplace(index_.table());
}

Rows IndexReader::Read(Store& store, const RowRange& range, Counters& counters) const {
  Rows rows;
  files_.ReadBytes(store, counters, [&](Store& source) {
    uint64_t bytes = 0;
    rows = AsRowsOfBase(source, range,
                        narrowing_ ? ReadPassing(source, range, bytes) : ReadStored(source, range));
    return narrowing_ ? bytes : BytesOf(rows.batch);
  });
  return rows;
}

Batch IndexReader::ReadStored(Store& store, const RowRange& range) const {
  return coded_ ? coded_->Read(store, range) : ReadStoredRows(store, index_.table(), range);
}

Batch IndexReader::ReadPassing(Store& store, const RowRange& range, uint64_t& bytes) const {
  const Snapshot& table = index_.table();
  const uint64_t vector_bytes = Matrix{.dims = table.dims(), .is_double = table.is_double()}.row_bytes();
  const int columns = kIndexAttributes + static_cast<int>(WantedAttributes(plan_).size());
  const uint64_t end = range.first() + range.count();
  std::vector<Batch> pieces;
  for (uint64_t first = range.first(); first < end;) {
    const auto file = std::ranges::upper_bound(table.files(), first, {}, &DataFile::first_position) - 1;
    const uint64_t row_bytes =
        index_.bytes_of_file(static_cast<int>(file - table.files().begin())) / file->rows();
    const uint64_t step = DivideUp(kNarrowingStepBytes, std::max(row_bytes, vector_bytes + 1) - vector_bytes);
    const uint64_t stop = std::min({end, first + step, file->first_position() + file->rows()});
    const Batch stored = ReadStored(store, RangeOf(first, stop - first));
    bytes += BytesOf(stored);
    Batch& piece = pieces.emplace_back(KeepColumns(stored, 0, columns));
    if (const auto passes = narrowing_->Evaluate(*stored);
        passes && passes->true_count() < passes->length()) {
      std::vector<uint32_t> rows = CountUpTo(stored->num_rows());
      std::erase_if(rows, [&](uint32_t row) { return !passes->Value(row); });
      piece = Take(piece, ToArray(std::move(rows)));
    }
    first = stop;
  }
  return Concatenate(pieces);
}

void IndexReader::Fetch(Store& store, std::span<const StoredVector> vectors, char* out,
                        Counters& counters) const {
  files_.ReadBytes(store, counters, [&](Store& source) { return coded_->Fetch(source, vectors, out); });
}

Rows IndexReader::AsRowsOfBase(Store& store, const RowRange& range, Batch stored) const {
  std::vector<uint32_t> kept;
  const auto source_rows = ValuesOf<uint64_t>(*stored, kIndexSourceRow);
  const auto lists = ValuesOf<uint32_t>(*stored, kIndexList);
  MovedTo moved_to;
  for (const uint64_t number : source_rows) {
    if (!source_rows_.PositionOf(number) && !IsRuledOut(index_.narrowing(), number))
      moved_to[number] = number;
  }
  if (!moved_to.empty()) FollowMoves(store, index_, range, moved_to);
  std::vector<uint64_t> places;
  std::vector<uint64_t> keys;
  for (uint32_t row = 0; row < source_rows.size(); ++row) {
    const auto move = moved_to.find(source_rows[row]);
    const uint64_t number = move == moved_to.end() ? source_rows[row] : move->second;
    if (IsRuledOut(index_.narrowing(), number)) continue;
    const auto position = source_rows_.PositionOf(number);
    if (!position) {
      throw Error(ErrorKind::kInput,
                  std::format("the index {} holds a row that is not from its base", plan_.spec().index()),
                  kRebuildHint);
    }
    kept.push_back(row);
    places.push_back(*position);
    keys.push_back(ListKey(lists[row], *position));
  }
  if (kept.size() < lists.size()) stored = Take(stored, ToArray(std::move(kept)));
  const auto positions = ToArray(std::move(places));

  // Delta has fewer types than Arrow, so each stored column is cast back to the type that the base gives.
  arrow::ArrayVector columns{stored->column(kIndexVector), positions};
  if (!plan_.base().has_ids()) columns.push_back(Unwrap(positions->View(arrow::int64())));
  for (int next = kIndexAttributes; const auto& field : WantedAttributes(plan_)) {
    const bool is_id = columns.size() == Rows::kId;
    columns.push_back(Cast(stored->column(next++), is_id ? table::HeldIdType(*field, plan_.spec().index())
                                                         : table::HeldType(field->type())));
  }
  return {WithKeys(ToBatch(std::move(columns)), std::move(keys))};
}

}  // namespace nearjoin
