#include "index/index_input.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>
#include <utility>

#include "base/arrow_status.h"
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

using MovedTo = absl::flat_hash_map<uint64_t, uint64_t>;

// Reads the moves of every run that has a row in the range.
MovedTo MovesIn(Store& store, const IndexInput& index, const RowRange& range) {
  std::set<int> runs;
  for (int number = 0; number < index.table().files_size(); ++number) {
    const DataFile& file = index.table().files(number);
    if (file.first_position() < range.first() + range.count() &&
        range.first() < file.first_position() + file.rows())
      runs.insert(static_cast<int>(index.run_of_file(number)));
  }
  MovedTo moved_to;
  for (const int run : runs) {
    const Moves moves = ReadMoves(store, index.moves_urls(run));
    moved_to.reserve(moved_to.size() + moves.from.size());
    for (size_t move = 0; move < moves.from.size(); ++move) moved_to[moves.from[move]] = moves.to[move];
  }
  return moved_to;
}

// The join may name the base's paths in another order than the build did.
void NumberFiles(const IndexManifest& manifest, const Snapshot& base, IndexInput& input) {
  const std::map<std::string, int> indexed = FilesThatGiveRows(manifest.base());
  const std::map<std::string, int> wanted = FilesThatGiveRows(base);
  uint64_t unused = manifest.next_source_row();
  for (const DataFile& file : base.files()) {
    const auto match = wanted.contains(file.url()) ? indexed.find(file.url()) : indexed.end();
    input.add_first_source_rows(match != indexed.end() ? manifest.first_source_rows(match->second)
                                                       : std::exchange(unused, unused + file.rows()));
  }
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
  files_.ReadRows(store, counters, [&](Store& source) {
    const Batch stored = coded_ ? coded_->Read(source, range) : ReadStoredRows(source, index_.table(), range);
    rows = AsRowsOfBase(source, range, stored);
    return narrowing_ ? stored : rows.batch;
  });
  return rows;
}

void IndexReader::Fetch(Store& store, std::span<const StoredVector> vectors, char* out,
                        Counters& counters) const {
  files_.ReadBytes(store, counters, [&](Store& source) { return coded_->Fetch(source, vectors, out); });
}

Rows IndexReader::AsRowsOfBase(Store& store, const RowRange& range, Batch stored) const {
  const auto passes = narrowing_ ? narrowing_->Evaluate(*stored) : nullptr;
  std::vector<uint32_t> kept;
  const auto source_rows = ValuesOf<uint64_t>(*stored, kIndexSourceRow);
  const auto lists = ValuesOf<uint32_t>(*stored, kIndexList);
  std::optional<MovedTo> moves;
  std::vector<uint64_t> places;
  std::vector<uint64_t> keys;
  for (uint32_t row = 0; row < source_rows.size(); ++row) {
    if (passes && !passes->Value(row)) continue;
    auto position = source_rows_.PositionOf(source_rows[row]);
    if (!position) {
      if (!moves) moves = MovesIn(store, index_, range);
      if (const auto move = moves->find(source_rows[row]); move != moves->end()) {
        position = source_rows_.PositionOf(move->second);
      }
      if (!position && narrowing_) continue;  // The filter has ruled out its file.
      if (!position) {
        throw Error(ErrorKind::kInput,
                    std::format("the index {} holds a row that is not from its base", plan_.spec().index()),
                    "run `nearjoin index` again, with --compact");
      }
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
