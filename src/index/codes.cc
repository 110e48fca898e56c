#include "index/codes.h"

#include <arrow/array.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/count_up.h"
#include "exchange/batches.h"
#include "index/index_format.h"
#include "kernel/coded/code.h"
#include "store/parquet/footer.h"
#include "store/prefetched_object.h"
#include "table/file/file_errors.h"
#include "table/parquet/parquet_file.h"
#include "table/parquet/vector_pages.h"
#include "table/parquet/vector_writer.h"
#include "table/reading/deleted_rows.h"
#include "table/reading/open_file.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Vectors with no more between them are read together. That passes over the start of a page.
constexpr uint64_t kMostSkippedBytes = 2048;
constexpr uint64_t kLongFooterBytes = 2 * table::kUsualFooterBytes;

// By their first rows.
using Groups = std::map<uint64_t, std::unique_ptr<parquet::RowGroupMetaData>>;

Groups GroupsOfRows(const parquet::FileMetaData& footer, uint64_t begin, uint64_t end) {
  Groups groups;
  uint64_t start = 0;
  for (int index = 0; start < end; ++index) {
    const uint64_t stop = start + footer.RowGroup(index)->num_rows();
    if (stop > begin) groups[start] = footer.RowGroup(index);
    start = stop;
  }
  return groups;
}

std::map<uint64_t, uint64_t> ChunksOf(const Groups& groups, const arrow::Schema& attributes, int code_leaf) {
  std::map<uint64_t, uint64_t> ranges;
  for (const auto& [start, group] : groups) {
    for (int leaf = 0; leaf < group->num_columns(); ++leaf) {
      if (leaf != code_leaf &&
          attributes.GetAllFieldIndices(group->schema()->GetColumnRoot(leaf)->name()).empty())
        continue;
      const auto chunk = group->ColumnChunk(leaf);
      ranges[ChunkStart(*chunk)] = ChunkStart(*chunk) + chunk->total_compressed_size();
    }
  }
  return ranges;
}

}  // namespace

std::shared_ptr<arrow::Array> CodeColumn(Metric metric, const Matrix& vectors,
                                         std::span<const uint32_t> lists, const Matrix& centroids) {
  const int64_t width = kernel::CodeBytes(vectors.dims);
  const table::BufferPtr codes = table::AllocateLarge(vectors.rows * width);
  for (size_t first = 0, end = 0; first < lists.size(); first = end) {
    while (end < lists.size() && lists[end] == lists[first]) ++end;
    kernel::Encode(metric, vectors.Slice(first, end - first),
                   kernel::Centre(centroids.Slice(lists[first], 1)),
                   codes->mutable_data_as<char>() + first * width);
  }
  std::vector<int64_t> offsets(vectors.rows + 1);
  for (int64_t row = 0; int64_t& offset : offsets) offset = width * row++;
  return std::make_shared<arrow::LargeBinaryArray>(vectors.rows,
                                                   arrow::Buffer::FromVector(std::move(offsets)), codes);
}

CodedTable::CodedTable(const Snapshot& table)
    : table_(table),
      without_vectors_(table),
      vector_bytes_(Matrix{.dims = table.dims(), .is_double = table.is_double()}.row_bytes()) {
  without_vectors_.clear_vector_column();
  without_vectors_.clear_dims();
  for (const DataFile& file : table.files()) first_places_.push_back(first_places_.back() + file.size());
}

Batch CodedTable::Read(Store& store, const RowRange& range) const {
  const uint32_t width = CodedShard::RowBytes(table_.dims());
  const table::BufferPtr rows = table::AllocateLarge(range.count() * width);
  const auto& files = table_.files();
  std::vector<Batch> pieces;
  for (uint64_t done = 0; done < range.count();) {
    const auto file =
        std::ranges::upper_bound(files, range.first() + done, {}, &DataFile::first_position) - 1;
    const uint64_t first = range.first() + done - file->first_position();
    const uint64_t count = std::min(range.count() - done, file->rows() - first);
    pieces.push_back(table::NamingFile(file->url(), [&] {
      return ReadFile(store, static_cast<int>(file - files.begin()), RangeOf(first, count),
                      rows->mutable_data_as<char>() + done * width);
    }));
    done += count;
  }
  const auto type = arrow::fixed_size_list(arrow::float32(), static_cast<int32_t>(width / sizeof(float)));
  arrow::ArrayVector columns = Concatenate(pieces)->columns();
  columns.insert(columns.begin() + kIndexVector,
                 arrow::MakeArray(PlainColumn(type, static_cast<int64_t>(range.count()), rows)));
  return ToBatch(std::move(columns));
}

Batch CodedTable::ReadFile(Store& store, int number, const RowRange& live, char* out) const {
  const DataFile& file = table_.files(number);
  PrefetchedObject source(store, table::PinnedObject(file));
  source.Prefetch({{file.size() - std::min(file.size(), kLongFooterBytes), file.size()}});
  const table::FileBytes bytes(source, table::PinnedObject(file));
  const auto footer = table::ReadFooter(bytes);
  const delta::RowSet deleted = table::DeletedRows(store, table_, file);
  const uint64_t begin = deleted.AbsentAfter(live.first());
  const uint64_t end = deleted.AbsentAfter(live.first() + live.count() - 1) + 1;
  const int code_leaf = footer->schema()->ColumnIndex(kCodeColumn);
  table::Expect(code_leaf > kIndexVector && std::cmp_less_equal(end, footer->num_rows()), "it lacks codes");
  const Groups groups = GroupsOfRows(*footer, begin, end);
  source.Prefetch(ChunksOf(groups, *AttributeSchema(table_), code_leaf));

  const uint32_t code_bytes = kernel::CodeBytes(table_.dims());
  const std::vector<uint64_t> hidden = deleted.List(begin, end);
  auto next_hidden = hidden.begin();
  for (const auto& [start, group] : groups) {
    const table::DenseVectorOffsets offsets(*group->ColumnChunk(kIndexVector), table_.dims());
    const auto copy = [&](uint64_t row, std::optional<std::string_view> code) {
      if (next_hidden != hidden.end() && *next_hidden == start + row) return void(++next_hidden);
      const uint64_t place = first_places_[number] + offsets.Of(row);
      std::memcpy(out, code->data(), code_bytes);
      std::memcpy(out + code_bytes, &place, sizeof place);
      out += code_bytes + sizeof place;
    };
    table::ColumnChunk chunk(bytes, *group, code_leaf, /*assume_even=*/false);
    const uint64_t first = std::max(begin, start) - start;
    const uint64_t stop = std::min(end - start, chunk.rows());
    chunk.Seek(first, stop - first, nullptr);
    table::Expect(table::DecodeEvenBinary(chunk, first, stop, code_bytes, copy) == stop,
                  "a code has the wrong length");
  }
  return DropColumns(
      ReadStoredRows(source, without_vectors_, RangeOf(file.first_position() + live.first(), live.count())),
      kIndexVector, 1);
}

uint64_t CodedTable::Fetch(Store& store, std::span<const StoredVector> vectors, char* out) const {
  std::vector<uint32_t> order = CountUpTo(vectors.size());
  std::ranges::sort(order, {}, [&](uint32_t i) { return vectors[i].place; });
  const auto read =
      std::make_unique_for_overwrite<char[]>(vectors.size() * (vector_bytes_ + kMostSkippedBytes));
  char* end = read.get();
  std::vector<Excerpts> files;
  std::vector<std::pair<const char*, size_t>> found;  // Each vector, in that order, and which file has it.
  auto next_file = first_places_.begin();
  for (const uint32_t i : order) {
    if (vectors[i].place >= *next_file) {
      next_file = std::ranges::upper_bound(first_places_, vectors[i].place);
      files.push_back({table::PinnedObject(table_.files().at(next_file - first_places_.begin() - 1))});
    }
    const uint64_t offset = vectors[i].place - next_file[-1];
    std::vector<Excerpts::Range>& ranges = files.back().ranges;
    if (ranges.empty() || offset > ranges.back().offset + ranges.back().out.size() + kMostSkippedBytes)
      ranges.push_back({offset, {end, end}});
    Excerpts::Range& range = ranges.back();
    end = range.out.data() + (offset - range.offset) + vector_bytes_;
    range.out = {range.out.data(), end};
    found.emplace_back(end - vector_bytes_, files.size() - 1);
  }
  store.ReadExcerpts(files);
  for (auto i = order.begin(); const auto& [bytes, file] : found) {
    table::NamingFile(files[file].object.url, [&] {
      table::Expect(Crc32({bytes, vector_bytes_}) == vectors[*i].crc, "a vector does not match its checksum");
    });
    std::memcpy(out + *i++ * vector_bytes_, bytes, vector_bytes_);
  }
  return end - read.get();
}

}  // namespace nearjoin
