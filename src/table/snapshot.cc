#include "table/snapshot.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "base/letter_case.h"
#include "table/file/columns.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

// One thread opens a range's files in turn, so tiny files are spread over more ranges than their size asks
// for.
constexpr int kMostRangeFiles = 256;

int FileIndexAt(const Snapshot& snapshot, uint64_t position) {
  const auto& files = snapshot.files();
  return std::ranges::upper_bound(files, position, {}, &DataFile::first_position) - files.begin() - 1;
}

std::vector<std::string> NamesRead(const Snapshot& snapshot) {
  std::vector<std::string> names{snapshot.vector_column()};
  for (const std::string* schema : {&snapshot.attribute_schema(), &snapshot.filter_schema()}) {
    if (!schema->empty())
      std::ranges::move(table::SchemaFromBytes(*schema)->field_names(), std::back_inserter(names));
  }
  return names;
}

// Whether `b` takes no name that is a field in `a` for something else.
bool ReadsFieldsAlike(const Snapshot& a, const Snapshot& b) {
  return a.fields().empty() || std::ranges::all_of(NamesRead(b), [&](const std::string& name) {
           const FieldPath* first = table::FieldNamed(a, name);
           const FieldPath* second = table::FieldNamed(b, name);
           return first == nullptr ||
                  (second != nullptr && first->has_twin() == second->has_twin() &&
                   std::ranges::equal(first->steps(), second->steps(), AreAlikeButForCase));
         });
}

// The path begins at these two columns.
bool MapsFieldAlike(table::FieldPtr first, table::FieldPtr second, const FieldPath& path) {
  for (const std::string& step : path.steps() | std::views::drop(1)) {
    if (!first->WithType(second->type())->Equals(second, /*check_metadata=*/true) ||
        second->type()->id() != arrow::Type::STRUCT)
      return false;
    for (table::FieldPtr* outer : {&first, &second})
      *outer = static_cast<const arrow::StructType&>(*(*outer)->type()).GetFieldByName(step);
    if (!first || !second) return false;
  }
  return first->Equals(second, /*check_metadata=*/true);
}

}  // namespace

RowRange RangeOf(uint64_t first, uint64_t count) {
  RowRange range;
  range.set_first(first);
  range.set_count(count);
  return range;
}

void AppendRange(std::vector<RowRange>& ranges, uint64_t first, uint64_t count) {
  if (!ranges.empty() && ranges.back().first() + ranges.back().count() == first) {
    ranges.back().set_count(ranges.back().count() + count);
  } else if (count > 0) {
    ranges.push_back(RangeOf(first, count));
  }
}

std::vector<std::string> UrlsOf(const TableSpec& spec) {
  std::vector<std::string> urls{spec.url()};
  urls.insert(urls.end(), spec.more_urls().begin(), spec.more_urls().end());
  return urls;
}

std::shared_ptr<arrow::Schema> AttributeSchema(const Snapshot& snapshot) {
  return table::SchemaFromBytes(snapshot.attribute_schema());
}

std::string CarriedName(const Snapshot& snapshot, std::string attribute) {
  if (table::FieldNamed(snapshot, attribute) != nullptr) std::ranges::replace(attribute, '.', '_');
  return attribute;
}

std::vector<RowRange> PartsToRead(const Snapshot& snapshot) {
  std::vector<RowRange> parts;
  uint64_t first = 0;
  for (const RowRange& pruned : snapshot.pruned()) {
    if (first < pruned.first()) parts.push_back(RangeOf(first, pruned.first() - first));
    first = pruned.first() + pruned.count();
  }
  if (first < snapshot.rows()) parts.push_back(RangeOf(first, snapshot.rows() - first));
  return parts;
}

uint64_t RowsToRead(const Snapshot& snapshot) {
  uint64_t rows = snapshot.rows();
  for (const RowRange& pruned : snapshot.pruned()) rows -= pruned.count();
  return rows;
}

uint64_t MostMatches(const Snapshot& snapshot) {
  return snapshot.counted_matches() ? snapshot.expected_matches() : RowsToRead(snapshot);
}

uint64_t ExpectedMatches(const Snapshot& snapshot) {
  return snapshot.has_expected_matches() ? snapshot.expected_matches() : RowsToRead(snapshot);
}

std::vector<RowRange> CutRanges(const Snapshot& snapshot, uint64_t max_rows,
                                const std::vector<uint64_t>& borders) {
  Require(max_rows > 0, "ranges that can hold a row");
  std::vector<uint64_t> cuts = borders;
  for (const DataFile& file : snapshot.files()) {
    for (const uint64_t cut : file.cuts()) cuts.push_back(file.first_position() + cut);
    cuts.push_back(file.first_position() + file.rows());
  }
  for (const RowRange& pruned : snapshot.pruned()) cuts.push_back(pruned.first());
  std::ranges::sort(cuts);
  std::vector<RowRange> ranges;
  for (const RowRange& part : PartsToRead(snapshot)) {
    const uint64_t part_end = part.first() + part.count();
    for (uint64_t first = part.first(); first < part_end; first += ranges.back().count()) {
      uint64_t end = first + std::min(max_rows, part_end - first);
      const int next_file = FileIndexAt(snapshot, first) + kMostRangeFiles;
      if (next_file < snapshot.files_size()) end = std::min(end, snapshot.files(next_file).first_position());
      if (const auto border = std::ranges::upper_bound(borders, first); border != borders.end())
        end = std::min(end, *border);
      const auto beyond = std::ranges::upper_bound(cuts, end);
      uint64_t count = beyond == cuts.begin() ? 0 : std::max(first, *(beyond - 1)) - first;
      if (count == 0) {
        const uint64_t uncut = *beyond - first;
        count = DivideUp(uncut, DivideUp(uncut, max_rows));
      }
      ranges.push_back(RangeOf(first, count));
    }
  }
  return ranges;
}

bool HaveSameBytes(const DataFile& a, const DataFile& b) {
  return a.url() == b.url() && a.size() == b.size() && a.version() == b.version() &&
         (a.changed_ms() == b.changed_ms() || a.changed_ms() == 0 || b.changed_ms() == 0);
}

bool IsSameSnapshot(const Snapshot& stored, Snapshot current) {
  if (!std::ranges::equal(stored.files(), current.files(), HaveSameBytes)) return false;
  for (int i = 0; i < stored.files_size(); ++i) {
    current.mutable_files(i)->set_changed_ms(stored.files(i).changed_ms());
    current.mutable_files(i)->set_footer(stored.files(i).footer());
  }
  current.set_rules(stored.rules());
  current.clear_expected_matches();
  if (stored.has_expected_matches()) current.set_expected_matches(stored.expected_matches());
  current.set_counted_matches(stored.counted_matches());
  current.set_reads_16_bit_integers(stored.reads_16_bit_integers());
  *current.mutable_widened_columns() = stored.widened_columns();
  // Another version may estimate memory in another way.
  current.set_attribute_bytes(stored.attribute_bytes());
  current.set_mean_id_bytes(stored.mean_id_bytes());
  current.set_decoding_bytes(stored.decoding_bytes());
  current.set_column_page_bytes(stored.column_page_bytes());
  return google::protobuf::util::MessageDifferencer::Equals(stored, current);
}

bool MapsColumnsAlike(const Snapshot& a, const Snapshot& b) {
  if (!std::ranges::equal(a.twin_columns(), b.twin_columns())) return false;
  if (!ReadsFieldsAlike(a, b) || !ReadsFieldsAlike(b, a)) return false;
  if (a.mapped_schema().empty() || b.mapped_schema().empty()) return a.mapped_schema() == b.mapped_schema();
  if (a.maps_by_field_id() != b.maps_by_field_id()) return false;
  const auto first = table::SchemaFromBytes(a.mapped_schema());
  const auto second = table::SchemaFromBytes(b.mapped_schema());
  const std::vector<std::string> names = NamesRead(a);
  return std::ranges::all_of(first->fields(), [&](const auto& column) {
    // A name finds its column in any letter case, unless it has a twin.
    const bool is_twin = std::ranges::count(a.twin_columns(), column->name()) > 0;
    const int namesake =
        is_twin ? second->GetFieldIndex(column->name())
                : table::FindColumn(*second, column->name(), b.spec().url(), /*in_any_script=*/true);
    if (namesake < 0 || second->field(namesake)->Equals(column, /*check_metadata=*/true)) return true;
    // Of a struct that is not read whole, the other fields may change.
    bool has_fields = false;
    for (const FieldPath& path : a.fields()) {
      if (path.steps(0) != column->name()) continue;
      if (!MapsFieldAlike(column, second->field(namesake), path)) return false;
      has_fields = true;
    }
    return has_fields && std::ranges::count(names, column->name()) == 0;
  });
}

const DataFile& FileAt(const Snapshot& snapshot, uint64_t position) {
  Require(position < snapshot.rows(), "a position within the snapshot");
  return snapshot.files(FileIndexAt(snapshot, position));
}

uint64_t RowsToNextCut(const Snapshot& snapshot, uint64_t position) {
  const DataFile& file = FileAt(snapshot, position);
  const uint64_t within = position - file.first_position();
  const auto cut = std::ranges::lower_bound(file.cuts(), within);
  return within == 0 ? 0 : (cut == file.cuts().end() ? file.rows() : *cut) - within;
}

}  // namespace nearjoin
