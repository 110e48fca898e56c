#include "table/reading/deleted_rows.h"

#include <arrow/array.h>
#include <arrow/array/concatenate.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <unordered_map>

#include "base/reading_room.h"
#include "delta/deletion_vector.h"
#include "table/file/file_errors.h"
#include "table/file/types.h"
#include "table/listing/listing.h"
#include "table/reading/open_file.h"

namespace nearjoin::table {
namespace {

using nlohmann::json;

// Each holds a whole URL.
constexpr uint64_t kRowsAtOnce = 1 << 15;

// Where a delete file names one data file.
struct Span {
  uint64_t first = UINT64_MAX;
  uint64_t end = 0;
  uint64_t rows = 0;
  json described;  // Null if it does not.
};
using Spans = std::unordered_map<std::string_view, Span>;

DataFile Pin(Store& store, const json& described) {
  const auto object = store.Stat(NormalizeUrl(described.at("url")));
  if (!object) throw Unusable("this delete file is missing", "expiring a snapshot removes its files");
  Expect(object->size == described.at("size"), "this delete file has changed in size");
  return Describe({.object = *object});
}

int ColumnOf(const FileReader& reader, const char* name) {
  const int column = reader.schema()->GetFieldIndex(name);
  Expect(column >= 0 && reader.schema()->field(column)->type()->num_fields() == 0,
         "position deletes need file_path and pos");
  return column;
}

template <typename ArrayType>
std::shared_ptr<ArrayType> ReadColumn(FileReader& reader, const char* name, uint64_t first, uint64_t count) {
  const arrow::ArrayVector pieces = reader.ReadColumn(ColumnOf(reader, name), first, count);
  auto values = pieces.size() == 1 ? pieces[0] : Expect(arrow::Concatenate(pieces, CountedPool()));
  const TypePtr type = arrow::TypeTraits<typename ArrayType::TypeClass>::type_singleton();
  if (!values->type()->Equals(type)) values = Conform(*values, type);
  Expect(values->null_count() == 0, "a position delete is null");
  return std::static_pointer_cast<ArrayType>(values);
}

// Those that lead to the span's rows, and the next.
json PointsAround(const Span& span, const Survey& survey) {
  json kept = json::array();
  const auto& starts = survey.cuts;
  for (size_t group = std::ranges::upper_bound(starts, span.first) - starts.begin() - 1;
       group < starts.size() && starts[group] < span.end; ++group) {
    const SeekPoints& points = survey.seek_points[group];
    const auto row_at = [&](uint64_t before) { return starts[group] + before; };
    const auto& before = points.before();
    const int from =
        std::max<int>(std::ranges::upper_bound(before, span.first, {}, row_at) - before.begin() - 1, 0);
    const int to = std::min<int>(std::ranges::lower_bound(before, span.end, {}, row_at) - before.begin() + 1,
                                 before.size());
    const auto some = [&](const auto& all) { return std::vector(all.begin() + from, all.begin() + to); };
    kept.push_back({points.row_group(), points.leaf(), some(points.offsets()), some(before)});
  }
  return kept;
}

void AddPoints(const json& kept, DataFile& file) {
  for (const json& of_group : kept) {
    SeekPoints& points = *file.add_seek_points();
    points.set_row_group(of_group.at(0));
    points.set_leaf(of_group.at(1));
    for (size_t i = 0; i < of_group.at(2).size(); ++i) {
      points.add_offsets(of_group.at(2).at(i));
      points.add_before(of_group.at(3).at(i));
    }
    points.set_counts_rows(true);
  }
}

// Iceberg asks for sorted rows, but only the speed of reading depends on that.
void FindSpans(FileReader& reader, Spans& spans) {
  auto found = spans.end();
  for (uint64_t first = 0; first < reader.rows(); first += kRowsAtOnce) {
    const uint64_t count = std::min(kRowsAtOnce, reader.rows() - first);
    const auto names = ReadColumn<arrow::LargeStringArray>(reader, "file_path", first, count);
    for (uint64_t i = 0; i < count; ++i) {
      if (i == 0 || names->Value(i) != names->Value(i - 1)) found = spans.find(names->Value(i));
      if (found == spans.end()) continue;
      Span& span = found->second;
      span.first = std::min(span.first, first + i);
      span.end = first + i + 1;
      ++span.rows;
    }
  }
}

// A span does not depend on which other data files the scan has.
void DescribeSpans(Store& store, const StoredListing::File& listed, Spans& spans) {
  const json whole = {{"url", listed.url()}, {"size", listed.size()}};
  if (spans.empty()) return;
  ReadingRoom& room = ReadingRoom::ForPlanning();
  const Reading reading(room, listed.url());
  DataFile file = Pin(store, whole);
  file.set_footer_bytes(
      std::min({file.size(), room.most_bytes() / 2, 1024 * kMiB}));  // One request gets it all.
  const auto reader = OpenFile(store, file, /*skip_invalid=*/false);
  FindSpans(*reader, spans);
  const Survey survey = reader->TakeSurvey({.paged_column = ColumnOf(*reader, "pos")});
  for (auto& [name, span] : spans) {
    if (span.rows == 0) continue;
    span.described = {{"first", span.first}, {"end", span.end}, {"points", PointsAround(span, survey)}};
    span.described.update(whole);
    if (span.rows < span.end - span.first) span.described["name"] = name;
  }
}

void AppendPositions(Store& store, const json& span, delta::RowSet& rows) {
  DataFile file = Pin(store, span);
  AddPoints(span.value("points", json()), file);
  const auto reader = OpenFile(store, file, /*skip_invalid=*/false);
  const std::string name = span.value("name", "");
  const uint64_t end = span.value("end", reader->rows());
  Expect(end <= reader->rows(), "it has too few rows");
  for (uint64_t first = span.value("first", uint64_t{0}); first < end; first += kRowsAtOnce) {
    const uint64_t count = std::min(kRowsAtOnce, end - first);
    const auto names =
        name.empty() ? nullptr : ReadColumn<arrow::LargeStringArray>(*reader, "file_path", first, count);
    const auto positions = ReadColumn<arrow::Int64Array>(*reader, "pos", first, count);
    std::vector<uint64_t> named;
    for (uint64_t i = 0; i < count; ++i) {
      if (!names || names->Value(i) == name) named.push_back(positions->Value(i));
    }
    rows.Add(named);
  }
}

}  // namespace

delta::RowSet DeletedRows(Store& store, const Snapshot& snapshot, const DataFile& file) {
  if (file.deletion_vector().empty()) return {};
  if (snapshot.table_format() == DELTA)
    return delta::ReadVector(store, snapshot.spec().url(), file.deletion_vector());
  const json where = json::parse(file.deletion_vector());
  if (where.contains("puffin")) {
    return delta::ReadFramedVector(store, NormalizeUrl(where.at("puffin")), where.at("offset"),
                                   where.at("size"), where.at("rows"));
  }
  delta::RowSet rows;
  for (const json& span : where) NamingFile(span.at("url"), [&] { AppendPositions(store, span, rows); });
  return rows;
}

void LocatePositionDeletes(Store& store, StoredListing& listing, Pool& pool) {
  std::vector<Spans> spans(listing.delete_files_size());
  for (const StoredListing::File& file : listing.files()) {
    for (const uint32_t number : file.delete_files()) {
      Require(number < spans.size(), "a delete file that is listed");
      spans[number].emplace(file.name_in_deletes(), Span());
    }
  }
  pool.ParallelFor(spans.size(), [&](size_t number) {
    const StoredListing::File& listed = listing.delete_files(static_cast<int>(number));
    NamingFile(RequireUtf8(listed.url(), "its table"), [&] { DescribeSpans(store, listed, spans[number]); });
  });
  for (StoredListing::File& file : *listing.mutable_files()) {
    std::vector<json> found;
    for (const uint32_t number : file.delete_files()) {
      if (const json& span = spans[number].at(file.name_in_deletes()).described; !span.is_null())
        found.push_back(span);
    }
    std::ranges::sort(found);
    if (!found.empty()) file.set_deletion_vector(json(found).dump());
  }
}

}  // namespace nearjoin::table
