#include "table/parquet/parquet_file.h"

#include <arrow/array.h>
#include <parquet/arrow/schema.h>
#include <parquet/size_statistics.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/parquet/attribute_pages.h"
#include "table/parquet/vector_pages.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kTrailerBytes = 8;
// In a smaller row group, a reader finds its place by going from page header to page header.
constexpr uint64_t kLargeGroupBytes = 32 * kMiB;
// With this many rows, values that divide evenly among them do not do so by chance.
constexpr uint64_t kTellingRows = 1000;

class ParquetFile : public FileReader {
 public:
  ParquetFile(FileBytes bytes, const DataFile& file, bool skip_invalid)
      : bytes_(std::move(bytes)),
        file_(file),
        assume_even_(!skip_invalid && file.deletion_vector().empty()),
        metadata_(ReadFooter(bytes_)) {
    Expect(parquet::arrow::SchemaManifest::Make(metadata_->schema(), metadata_->key_value_metadata(),
                                                parquet::ArrowReaderProperties(), &manifest_));
    arrow::FieldVector fields;
    for (const auto& field : manifest_.schema_fields) fields.push_back(field.field);
    schema_ = arrow::schema(std::move(fields), metadata_->key_value_metadata());
    for (int group = 0; group < metadata_->num_row_groups(); ++group) {
      const int64_t rows = metadata_->RowGroup(group)->num_rows();
      Expect(rows >= 0 && rows < int64_t{1} << 40, "a row group has an impossible number of rows");
      group_starts_.push_back(group_starts_.back() + rows);
    }
    Expect(group_starts_.back() == static_cast<uint64_t>(metadata_->num_rows()),
           "its row groups do not add up to its rows");
  }

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return group_starts_.back(); }

  Survey TakeSurvey(const SurveyRequest& request) override {
    Survey survey;
    for (const int column : request.attribute_columns) survey.attribute_bytes += MemoryOf(column);
    if (request.vector_column < 0) return survey;
    RefuseSparseVectors(request.vector_column);
    survey.lengths = CountLengths(VectorLeaf(request.vector_column));
    uint64_t since_cut = 0;
    std::pair<uint64_t, int> largest_group;
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t /*count*/) {
      if (since_cut >= request.spacing_bytes) {
        survey.cuts.push_back(group_starts_[group]);
        since_cut = 0;
      }
      const uint64_t bytes = metadata_->RowGroup(group)
                                 ->ColumnChunk(VectorLeaf(request.vector_column))
                                 ->total_uncompressed_size();
      since_cut += bytes;
      largest_group = std::max(largest_group, std::pair(bytes, group));
      if (bytes > kLargeGroupBytes) SurveyLargeGroup(group, request, survey);
    });
    if (const auto [bytes, group] = largest_group; bytes > kUsualDecodingBytes) {
      survey.decoding_bytes = Chunk(group, vector_leaf_, false).DecodingBytes();
    }
    return survey;
  }

  void ReadVectors(int column, VectorSink& sink) override {
    const int leaf = VectorLeaf(column);
    bool even = true;
    ForEachGroup(sink.first(), sink.end(), [&](int group, uint64_t /*first*/, uint64_t /*count*/) {
      if (!even) return;
      ColumnChunk chunk = Chunk(group, leaf, assume_even_);
      even = DecodeVectors(chunk, PointsOf(group, leaf), group_starts_[group], sink);
      if (!even) RejectFirstUneven(chunk, group_starts_[group], sink);
    });
    if (!even) sink.Abandon();
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    const std::vector<int> leaves = LeavesOf(manifest_.schema_fields[column]);
    Expect(!leaves.empty(), "a column has no values");
    arrow::ArrayVector pieces;
    ForEachGroup(first, first + count, [&](int group, uint64_t group_first, uint64_t group_count) {
      // The vector column's seek points may count values, not rows.
      const bool in_rows = !assume_even_ || leaves.back() != vector_leaf_;
      ReadField(bytes_, metadata_, group, leaves, in_rows ? PointsOf(group, leaves[0]) : nullptr, group_first,
                group_count, pieces);
    });
    return pieces;
  }

 private:
  // Calls visit(group, first, count) for the part of each row group that lies in rows [begin, end).
  template <typename Visit>
  void ForEachGroup(uint64_t begin, uint64_t end, const Visit& visit) const {
    for (uint64_t row = begin; row < end;) {
      const int group = std::ranges::upper_bound(group_starts_, row) - group_starts_.begin() - 1;
      const uint64_t count = std::min(end, group_starts_[group + 1]) - row;
      visit(group, row - group_starts_[group], count);
      row += count;
    }
  }

  ColumnChunk Chunk(int group, int leaf, bool assume_even) const {
    return {bytes_, *metadata_->RowGroup(group), leaf, assume_even};
  }

  // The values come last in Spark's vector type too.
  int VectorLeaf(int column) {
    vector_leaf_ = LeavesOf(manifest_.schema_fields[column]).back();
    Expect(metadata_->schema()->Column(vector_leaf_)->max_repetition_level() == 1,
           "the vectors are not lists");
    return vector_leaf_;
  }

  const SeekPoints* PointsOf(uint32_t group, uint32_t leaf) const {
    const auto found = std::ranges::find_if(file_.seek_points(), [&](const SeekPoints& points) {
      return points.row_group() == group && points.leaf() == leaf;
    });
    return found == file_.seek_points().end() ? nullptr : &*found;
  }

  void SurveyLargeGroup(int group, const SurveyRequest& request, Survey& survey) {
    const auto add = [&](int leaf, ColumnChunk& chunk) -> const SeekPoints& {
      SeekPoints& points = survey.seek_points.emplace_back(chunk.FindSeekPoints(request.spacing_bytes));
      points.set_row_group(group);
      points.set_leaf(leaf);
      return points;
    };
    ColumnChunk vectors = Chunk(group, vector_leaf_, assume_even_);
    for (const uint64_t before : add(vector_leaf_, vectors).before()) {
      const uint64_t row = DivideUp(before, std::max<uint64_t>(vectors.even_length(), 1));
      if (row < vectors.rows()) survey.cuts.push_back(group_starts_[group] + row);
    }
    for (const int column : request.attribute_columns) {
      const std::vector<int> leaves = LeavesOf(manifest_.schema_fields[column]);
      if (leaves.size() != 1 || column == request.vector_column) continue;
      ColumnChunk chunk = Chunk(group, leaves[0], false);
      add(leaves[0], chunk);
    }
  }

  LengthCounts CountLengths(int leaf) const {
    LengthCounts lengths;
    bool sampled = false;
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t count) {
      const uint64_t values = metadata_->RowGroup(group)->ColumnChunk(leaf)->num_values();
      if (count >= kTellingRows && values % count == 0 && values > count) {
        lengths[values / count] += count;
      } else if (!sampled) {
        ColumnChunk chunk = Chunk(group, leaf, true);
        for (const auto& [length, found] : SampleLengths(chunk)) lengths[length] += found;
        sampled = !lengths.empty();
      }
    });
    return lengths;
  }

  // Read as dense, sparse vectors with equally many values would pass for short ones.
  void RefuseSparseVectors(int column) {
    if (!IsSparkVector(*schema_->field(column)->type())) return;
    const int kind_leaf = LeavesOf(manifest_.schema_fields[column])[0];
    ForEachGroup(0, rows(), [&](int group, uint64_t first, uint64_t count) {
      arrow::ArrayVector pieces;
      ReadField(bytes_, metadata_, group, {kind_leaf}, nullptr, first, count, pieces);
      for (const auto& piece : pieces) {
        const auto kinds = Expect(static_cast<const arrow::StructArray&>(*piece).GetFlattenedField(0));
        for (const std::optional<int8_t> kind : static_cast<const arrow::Int8Array&>(*kinds)) {
          if (kind != 0) continue;
          throw Error(ErrorKind::kInput, std::format("{} has sparse Spark vectors", bytes_.url()),
                      "make them dense with pyspark.ml.functions.vector_to_array");
        }
      }
    });
  }

  uint64_t MemoryOf(int column) const {
    uint64_t bytes = 0;
    for (const int leaf : LeavesOf(manifest_.schema_fields[column])) {
      ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t count) {
        const auto chunk = metadata_->RowGroup(group)->ColumnChunk(leaf);
        const uint64_t values = chunk->num_values();
        bytes +=
            values * std::max(8, chunk->type() == parquet::Type::FIXED_LEN_BYTE_ARRAY ? 32 : 0) + values / 4;
        if (metadata_->schema()->Column(leaf)->max_repetition_level() > 0) bytes += count * sizeof(int64_t);
        if (chunk->type() == parquet::Type::BYTE_ARRAY) bytes += TextBytes(group, leaf, *chunk);
      });
    }
    return bytes;
  }

  // A dictionary hides the size of a column's text, unless the writer recorded it.
  uint64_t TextBytes(int group, int leaf, const parquet::ColumnChunkMetaData& metadata) const {
    if (const auto sizes = metadata.size_statistics(); sizes && sizes->unencoded_byte_array_data_bytes) {
      return *sizes->unencoded_byte_array_data_bytes;
    }
    if (!metadata.has_dictionary_page()) return metadata.total_uncompressed_size();
    return metadata.total_uncompressed_size() +
           metadata.num_values() * Chunk(group, leaf, false).MeanEntryBytes();
  }

  FileBytes bytes_;
  const DataFile& file_;
  bool assume_even_;  // Sound only where an uneven row fails the job.
  std::shared_ptr<parquet::FileMetaData> metadata_;
  parquet::arrow::SchemaManifest manifest_;
  std::shared_ptr<arrow::Schema> schema_;
  std::vector<uint64_t> group_starts_{0};
  int vector_leaf_ = -1;
};

}  // namespace

uint64_t FooterBytes(const FileBytes& bytes) {
  return LoadUnaligned<uint32_t>(bytes.Read(bytes.size() - kTrailerBytes, 4)->data()) + kTrailerBytes;
}

std::shared_ptr<parquet::FileMetaData> ReadFooter(const FileBytes& bytes) {
  const uint64_t footer_bytes = FooterBytes(bytes);
  uint32_t length = footer_bytes - kTrailerBytes;
  return parquet::FileMetaData::Make(bytes.Read(bytes.size() - footer_bytes, length)->data(), &length);
}

std::unique_ptr<FileReader> OpenParquetFile(FileBytes bytes, const DataFile& file, bool skip_invalid) {
  return std::make_unique<ParquetFile>(std::move(bytes), file, skip_invalid);
}

}  // namespace nearjoin::table
