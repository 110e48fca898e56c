#include "table/deleted_rows.h"

#include <arrow/array.h>
#include <arrow/array/concatenate.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "base/reading_room.h"
#include "delta/deletion_vector.h"
#include "table/file/file_errors.h"
#include "table/file/types.h"
#include "table/open_file.h"

namespace nearjoin::table {
namespace {

using nlohmann::json;

// Each holds a whole URL.
constexpr uint64_t kRowsAtOnce = 1 << 15;

struct Span {
  uint64_t first = UINT64_MAX;
  uint64_t end = 0;
};

template <typename ArrayType>
std::shared_ptr<ArrayType> ReadColumn(FileReader& reader, const char* name, uint64_t first, uint64_t count) {
  const int column = reader.schema()->GetFieldIndex(name);
  Expect(column >= 0, "position deletes need file_path and pos");
  const arrow::ArrayVector pieces = reader.ReadColumn(column, first, count);
  auto values = pieces.size() == 1 ? pieces[0] : Expect(arrow::Concatenate(pieces, CountedPool()));
  const TypePtr type = arrow::TypeTraits<typename ArrayType::TypeClass>::type_singleton();
  if (!values->type()->Equals(type)) values = Conform(*values, type);
  Expect(values->null_count() == 0, "a position delete is null");
  return std::static_pointer_cast<ArrayType>(values);
}

// Iceberg asks for sorted rows, but only the speed of reading depends on that.
void FindSpans(FileReader& reader, std::unordered_map<std::string_view, Span>& spans) {
  auto span = spans.end();
  for (uint64_t first = 0; first < reader.rows(); first += kRowsAtOnce) {
    const uint64_t count = std::min(kRowsAtOnce, reader.rows() - first);
    const auto names = ReadColumn<arrow::LargeStringArray>(reader, "file_path", first, count);
    for (uint64_t i = 0; i < count; ++i) {
      if (i == 0 || names->Value(i) != names->Value(i - 1)) span = spans.find(names->Value(i));
      if (span != spans.end()) span->second = {std::min(span->second.first, first + i), first + i + 1};
    }
  }
}

void AppendPositions(Store& store, const json& span, const std::string& name, std::vector<uint64_t>& rows) {
  DataFile file;
  file.set_url(NormalizeUrl(span.at("url")));
  file.set_size(span.at("size"));
  file.set_version(span.at("version").get<std::string>());
  NamingFile(file.url(), [&] {
    const auto reader = OpenFile(store, file, /*skip_invalid=*/false);
    const uint64_t end = span.at("end");
    Expect(end <= reader->rows(), "it has too few rows");
    for (uint64_t first = span.at("first"); first < end; first += kRowsAtOnce) {
      const uint64_t count = std::min(kRowsAtOnce, end - first);
      const auto names = ReadColumn<arrow::LargeStringArray>(*reader, "file_path", first, count);
      const auto positions = ReadColumn<arrow::Int64Array>(*reader, "pos", first, count);
      for (uint64_t i = 0; i < count; ++i) {
        if (names->Value(i) == name) rows.push_back(positions->Value(i));
      }
    }
  });
}

}  // namespace

std::vector<uint64_t> DeletedRows(Store& store, const Snapshot& snapshot, const DataFile& file) {
  if (file.deletion_vector().empty()) return {};
  if (snapshot.table_format() == DELTA)
    return delta::ReadDeletedRows(store, snapshot.spec().url(), file.deletion_vector());
  const json where = json::parse(file.deletion_vector());
  if (where.contains("puffin")) {
    return delta::ReadFramedVector(store, NormalizeUrl(where.at("puffin")), where.at("offset"),
                                   where.at("size"), where.at("rows"));
  }
  std::vector<uint64_t> rows;
  for (const json& span : where.at("spans")) AppendPositions(store, span, where.at("name"), rows);
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

void LocatePositionDeletes(Store& store, Listing& listing, Pool& pool) {
  std::vector<std::unordered_map<std::string_view, Span>> spans(listing.delete_files.size());
  for (const ListedFile& file : listing.files) {
    for (const uint32_t number : file.delete_files) spans[number].try_emplace(file.name_in_deletes);
  }
  pool.ParallelFor(spans.size(), [&](size_t number) {
    if (spans[number].empty()) return;
    DataFile file = Describe({.object = listing.delete_files[number]});
    const Reading reading(ReadingRoom::ForPlanning(), file.url());
    NamingFile(file.url(), [&] { FindSpans(*IdentifyFile(store, file, false), spans[number]); });
  });
  for (ListedFile& file : listing.files) {
    json found;
    for (const uint32_t number : std::exchange(file.delete_files, {})) {
      const ObjectInfo& object = listing.delete_files[number];
      const auto [first, end] = spans[number].at(file.name_in_deletes);
      if (first > end) continue;
      found.push_back({{"url", object.url},
                       {"size", object.size},
                       {"version", object.version},
                       {"first", first},
                       {"end", end}});
    }
    if (!found.empty()) file.deletion_vector = json{{"name", file.name_in_deletes}, {"spans", found}}.dump();
  }
}

}  // namespace nearjoin::table
