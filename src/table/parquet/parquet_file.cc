#include "table/parquet/parquet_file.h"

#include <absl/strings/ascii.h>
#include <arrow/array.h>
#include <arrow/array/concatenate.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/schema.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

#include "base/arithmetic.h"
#include "store/parquet/footer.h"
#include "store/url.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/file/vector_arrays.h"
#include "table/file/vector_type.h"
#include "table/parquet/attribute_pages.h"
#include "table/parquet/footer_windows.h"
#include "table/parquet/spark_calendar.h"
#include "table/parquet/statistics.h"
#include "table/parquet/struct_fields.h"
#include "table/parquet/vector_pages.h"

namespace nearjoin::table {
namespace {

// In a smaller row group, a reader finds its place by going from page header to page header.
constexpr uint64_t kLargeGroupBytes = 32 * kMiB;
constexpr uint64_t kSampledRows = 256;
constexpr uint64_t kSeekPointBytes = 16;

BufferPtr BytesOfFooter(const FileBytes& bytes) {
  const uint64_t footer_bytes = FooterBytes(bytes);
  const BufferPtr end = bytes.Read(bytes.size() - footer_bytes, footer_bytes);
  const uint64_t length = CheckedFooter(std::string_view(*end)).size();
  return arrow::SliceBuffer(end, footer_bytes - kTrailerBytes - length, length);
}

int ZonesIn(const arrow::DataType& type) {
  if (type.id() == arrow::Type::TIMESTAMP)
    return static_cast<const arrow::TimestampType&>(type).timezone().empty() ? 0 : 1;
  int zones = 0;
  for (const auto& child : type.fields()) zones += ZonesIn(*child->type());
  return zones;
}

bool HasLostZone(const arrow::DataType& written, const arrow::DataType& read) {
  return ZonesIn(read) < ZonesIn(written);
}

// Arrow gives any other type, such as an INTERVAL or an ENUM, as its bare bytes.
bool HasLikeInArrow(const parquet::LogicalType& type) {
  return type.is_none() || type.is_null() || type.is_string() || type.is_JSON() || type.is_UUID() ||
         type.is_int() || type.is_decimal() || type.is_float16() || type.is_date() || type.is_time() ||
         type.is_timestamp();
}

// After an append, the footer is the last file's, but its offsets lead into the first. They then fall short
// of the footer by the size of the earlier files, and by anything that they do not describe.
void RequireOneFile(const FileBytes& bytes, const FooterWindows& footer) {
  constexpr uint64_t kMostUndescribedBytes = 2 * kMiB;
  const int groups = static_cast<int>(footer.group_starts().size()) - 1;
  const uint64_t footer_bytes = FooterBytes(bytes);
  const uint64_t described = EndOfLastGroup(*footer.Around(std::max(groups - 1, 0)).metadata);
  // An earlier file has a footer too, so a much smaller gap is not worth a request.
  if (described + footer_bytes + footer_bytes / 2 / std::max(groups, 1) > bytes.size()) return;
  const uint64_t gap = bytes.size() - (footer_bytes - kFooterSealBytes) - described;
  const uint64_t first = gap - std::min(gap, kMostUndescribedBytes);
  const BufferPtr seam = bytes.Read(first, gap - first + kParquetMagic.size());
  const std::string_view text(*seam);
  if (text.ends_with(kParquetMagic) || text.find("PAR1PAR1") != std::string_view::npos) {
    throw Unusable("a Parquet file was appended to it, and one footer cannot describe both",
                   "write each batch to a file of its own, or all with one writer");
  }
}

class ParquetFile : public FileReader {
 public:
  ParquetFile(FileBytes bytes, const DataFile& file, bool skip_invalid, bool is_new)
      : bytes_(std::move(bytes)),
        file_(file),
        assume_even_(!skip_invalid && file.deletion_vector().empty()),
        footer_(BytesOfFooter(bytes_)) {
    if (is_new) RequireOneFile(bytes_, footer_);
    Expect(parquet::arrow::SchemaManifest::Make(footer_.first().schema(), footer_.notes(), TypeProperties(),
                                                &manifest_));
    arrow::FieldVector fields;
    for (const auto& field : manifest_.schema_fields) {
      const bool has_instants =
          !manifest_.origin_schema ||
          HasLostZone(*manifest_.origin_schema->field(static_cast<int>(fields.size()))->type(),
                      *field.field->type());
      fields.push_back(has_instants ? field.field->WithType(WithInstants(field)) : field.field);
    }
    schema_ = arrow::schema(std::move(fields), footer_.notes());
  }

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return group_starts_.back(); }

  FieldPtr AsWritten(int column) const override {
    const FieldPtr read = field(column);
    if (const auto& stored = Stored(column); stored.is_leaf()) {
      const parquet::LogicalType& type =
          *footer_.first().schema()->Column(stored.column_index)->logical_type();
      if (!HasLikeInArrow(type))
        return read->WithMetadata(arrow::key_value_metadata(
            {kExtensionKey}, {"parquet." + absl::AsciiStrToLower(type.ToString())}));
    }
    const FieldPtr written =
        manifest_.origin_schema ? FindFlat(*manifest_.origin_schema, read->name(), bytes_.url()) : nullptr;
    return written ? written : read;
  }

  Survey TakeSurvey(const SurveyRequest& request) override {
    Survey survey{.decoding_bytes = footer_.unusual_bytes()};
    survey.footer = FooterWorthKeeping(request.spacing_bytes);
    auto unread = request.unread.begin();
    std::tuple<uint64_t, int, int> largest_column_pages;
    const auto note_pages = [&](int column, int group) {
      for (const int leaf : LeavesOf(Stored(column)))
        largest_column_pages =
            std::max(largest_column_pages, std::tuple(MeanPageBytes(group, leaf), group, leaf));
    };
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t /*count*/) {
      const uint64_t start = group_starts_[group];
      while (unread != request.unread.end() && unread->first() + unread->count() <= start) ++unread;
      if (unread != request.unread.end() && unread->first() <= start) return;
      for (const int column : request.attribute_columns) {
        survey.AddAttribute(request, column, MemoryOf(column, group));
        note_pages(column, group);
      }
      for (const int column : request.filter_columns) note_pages(column, group);
    });
    if (const auto [bytes, group, leaf] = largest_column_pages; bytes > kUsualDecodingBytes)
      survey.column_page_bytes = Chunk(group, leaf, false).DecodingBytes(/*is_vector=*/false);
    if (request.paged_column >= 0) SurveyPages(request.paged_column, survey);
    if (request.vector_column < 0) return survey;
    const int leaf = VectorLeaf(request.vector_column);
    survey.lengths = GuessLengths(request.vector_column);
    uint64_t since_cut = 0;
    std::pair<uint64_t, int> largest_group;
    std::pair<uint64_t, int> largest_pages;
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t /*count*/) {
      if (since_cut >= request.spacing_bytes) {
        survey.cuts.push_back(group_starts_[group]);
        since_cut = 0;
      }
      const auto chunk = Group(group)->ColumnChunk(leaf);
      const uint64_t bytes = chunk->total_uncompressed_size();
      since_cut += bytes;
      largest_group = std::max(largest_group, std::pair(bytes, group));
      largest_pages = std::max(largest_pages, std::pair(MeanPageBytes(group, leaf), group));
      if (bytes > kLargeGroupBytes) SurveyLargeGroup(group, request, survey);
    });
    uint64_t page_bytes = 0;
    const bool is_list = !IsBinary(*field(request.vector_column));
    for (const auto& [bytes, group] : {largest_group, largest_pages}) {
      if (bytes > kUsualDecodingBytes)
        page_bytes = std::max(page_bytes, Chunk(group, leaf, false).DecodingBytes(is_list));
      if (largest_group.second == largest_pages.second) break;
    }
    survey.decoding_bytes += page_bytes;
    return survey;
  }

  std::vector<ValueBounds> BoundsOf(int column) const override {
    std::vector<ValueBounds> bounds;
    while (bounds.size() + 1 < group_starts_.size()) {
      const auto& window = footer_.Around(static_cast<int>(bounds.size()));
      std::ranges::move(BoundsOfGroups(*window.metadata, Stored(column)), std::back_inserter(bounds));
    }
    for (ValueBounds& group : bounds) calendar_.Mend(group, Stored(column).column_index);
    return bounds;
  }

  uint64_t RowsTogether(uint64_t first) const override {
    int end = footer_.EndOfWindow(GroupAt(first));
    // As many groups as KeepWholeGroups can hold.
    uint64_t bytes = 0;
    for (int group = GroupAt(first); group < end && IsS3(bytes_.url()); ++group) {
      bytes += Group(group)->total_compressed_size();
      if (bytes > bytes_.most_read_bytes() && group_starts_[group] > first) end = group;
    }
    return group_starts_[end] - first;
  }

  void ReadVectors(int column, VectorSink& sink) override {
    const int leaf = VectorLeaf(column);
    if (IsS3(bytes_.url())) KeepWholeGroups(leaf, sink.first(), sink.end());
    bool even = true;
    ForEachGroup(sink.first(), sink.end(), [&](int group, uint64_t first, uint64_t count) {
      if (!even) return;
      if (IsBinary(*field(column))) return ReadBinary(group, leaf, first, count, sink);
      if (!HasFlatVectors(column, group)) {
        uint64_t row = group_starts_[group] + first;
        for (const auto& piece : ReadShapedVectors(column, group, first, count)) {
          WriteVectors(*piece, std::exchange(row, row + piece->length()), sink);
        }
        return;
      }
      ColumnChunk chunk = Chunk(group, leaf, assume_even_);
      chunk.ReadAheadFor(count);
      even = DecodeVectors(chunk, PointsOf(group, leaf), group_starts_[group], sink);
      if (!even) RejectFirstUneven(chunk, group_starts_[group], sink);
    });
    if (!even) sink.Abandon();
  }

  Lengths ReadLengths(int column, uint64_t first, uint64_t count) override {
    const int leaf = VectorLeaf(column);
    const bool is_fixed = field(column)->type()->id() == arrow::Type::FIXED_SIZE_LIST;
    Lengths lengths;
    ForEachGroup(first, first + count, [&](int group, uint64_t from, uint64_t rows) {
      if (!HasFlatVectors(column, group)) return AppendShapedLengths(column, group, from, rows, lengths);
      if (const uint64_t mean = WholeMeanLength(group, leaf);
          is_fixed && mean > 0 &&
          std::cmp_equal(mean,
                         static_cast<const arrow::FixedSizeListType&>(*field(column)->type()).list_size())) {
        return lengths.resize(lengths.size() + rows, mean);
      }
      ColumnChunk chunk = Chunk(group, leaf, false);
      DecodeLengths(chunk, RowPointsOf(group, leaf), from, rows, lengths);
    });
    return lengths;
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    const std::vector<int> leaves = LeavesOf(Stored(column));
    Expect(!leaves.empty(), "a column has no values");
    const std::vector<int> places = columns().PlacesOf(column);
    const parquet::arrow::SchemaField alone =
        Alone(manifest_.schema_fields, places, HeldType(field(column)->type()));
    const TypePtr type = alone.field->type();
    const auto flat = [&](const std::shared_ptr<arrow::Array>& piece) {
      return calendar_.Convert(Innermost(piece, places.size() - 1), leaves);
    };
    arrow::ArrayVector pieces;
    ForEachGroup(first, first + count, [&](int group, uint64_t group_first, uint64_t group_count) {
      const auto read = [&](const std::vector<int>& some) {
        return ReadLeaves(group, some, group_first, group_count, kept_pages_ ? &*kept_pages_ : nullptr);
      };
      if (IsReadByFields(alone)) return pieces.push_back(flat(ReadByFields(alone, type, read)));
      for (const auto& piece : read(leaves)) pieces.push_back(flat(Conform(*piece, type)));
    });
    return pieces;
  }

  std::optional<std::vector<bool>> ReadValidity(int column, uint64_t first, uint64_t count) override {
    const std::vector<int> leaves = LeavesOf(Stored(column));
    if (!arrow::is_list(field(column)->type()->id()) || leaves.size() != 1 ||
        footer_.first().schema()->Column(leaves[0])->max_repetition_level() != 1)
      return std::nullopt;
    std::vector<bool> validity;
    ForEachGroup(first, first + count, [&](int group, uint64_t from, uint64_t rows) {
      ColumnChunk chunk = Chunk(group, leaves[0], false);
      DecodeValidity(chunk, RowPointsOf(group, leaves[0]), from, rows, validity);
    });
    return validity;
  }

  void KeepPages(bool is_on) override {
    if (!is_on) kept_pages_.reset();
    if (is_on && !kept_pages_) kept_pages_.emplace();
  }

 private:
  // A table's footers may take about as much of its snapshot as its seek points do.
  std::string FooterWorthKeeping(uint64_t spacing_bytes) const {
    if (!IsS3(bytes_.url()) || bytes_.size() <= kLargeGroupBytes) return "";
    const uint64_t count = FooterBytes(bytes_);
    if (count > kUsualFooterBytes || count * spacing_bytes > kSeekPointBytes * bytes_.size()) return "";
    return bytes_.Read(bytes_.size() - count, count)->ToString();
  }

  const parquet::arrow::SchemaField& Stored(int column) const {
    const parquet::arrow::SchemaField* stored = nullptr;
    for (const int place : columns().PlacesOf(column))
      stored = &(stored != nullptr ? stored->children : manifest_.schema_fields).at(place);
    Require(stored != nullptr, "a column");
    return *stored;
  }

  int GroupAt(uint64_t row) const {
    return std::ranges::upper_bound(group_starts_, row) - group_starts_.begin() - 1;
  }

  // It, and all that is made of it, last until another group is asked for.
  std::unique_ptr<parquet::RowGroupMetaData> Group(int group) const {
    const auto& window = footer_.Around(group);
    return window.metadata->RowGroup(group - window.first_group);
  }

  // Calls visit(group, first, count) for the part of each row group that lies in rows [begin, end).
  template <typename Visit>
  void ForEachGroup(uint64_t begin, uint64_t end, const Visit& visit) const {
    for (uint64_t row = begin; row < end;) {
      const int group = GroupAt(row);
      const uint64_t count = std::min(end, group_starts_[group + 1]) - row;
      visit(group, row - group_starts_[group], count);
      row += count;
    }
  }

  ColumnChunk Chunk(int group, int leaf, bool assume_even) const {
    return {bytes_, *Group(group), leaf, assume_even};
  }

  // The whole chunk's, if the footer does not count its pages.
  uint64_t MeanPageBytes(int group, int leaf) const {
    const auto chunk = Group(group)->ColumnChunk(leaf);
    return chunk->total_uncompressed_size() / std::max<uint64_t>(DataPages(*chunk), 1);
  }

  // Spark, Hive and Impala store instants as INT96, which Arrow takes for timestamps with no zone.
  TypePtr WithInstants(const parquet::arrow::SchemaField& field) const {
    if (field.is_leaf()) {
      const bool is_int96 =
          footer_.first().schema()->Column(field.column_index)->physical_type() == parquet::Type::INT96;
      return is_int96 ? arrow::timestamp(arrow::TimeUnit::MICRO, "UTC") : field.field->type();
    }
    arrow::DataTypeVector children;
    arrow::FieldVector members;  // A struct's keep their field ids.
    for (const auto& child : field.children) {
      children.push_back(WithInstants(child));
      members.push_back(child.field->WithType(children.back()));
    }
    const TypePtr& type = field.field->type();
    return type->id() == arrow::Type::STRUCT ? arrow::struct_(members) : WithChildren(type, children);
  }

  arrow::ArrayVector ReadLeaves(int group, const std::vector<int>& leaves, uint64_t first, uint64_t count,
                                KeptPages* kept = nullptr) const {
    const auto& window = footer_.Around(group);
    return ReadField(bytes_, window.metadata, group - window.first_group, leaves,
                     RowPointsOf(group, leaves[0]), first, count, kept);
  }

  // Reads the rows' groups in one request, ids and all, if they hold little but the vectors that are wanted.
  void KeepWholeGroups(int vector_leaf, uint64_t begin, uint64_t end) {
    uint64_t start = bytes_.size();
    uint64_t stop = 0;
    double wanted = 0;
    ForEachGroup(begin, end, [&](int index, uint64_t /*first*/, uint64_t count) {
      const auto group = Group(index);
      for (int leaf = 0; leaf < group->num_columns(); ++leaf) {
        const auto chunk = group->ColumnChunk(leaf);
        const uint64_t bytes = chunk->total_compressed_size();
        // Such as an index's codes, which lie apart.
        if (leaf > vector_leaf && leaf + 1 == group->num_columns() &&
            std::cmp_greater(16 * bytes, group->ColumnChunk(vector_leaf)->total_compressed_size()))
          continue;
        start = std::min(start, ChunkStart(*chunk));
        stop = std::max(stop, ChunkStart(*chunk) + bytes);
        if (leaf == vector_leaf) wanted += static_cast<double>(bytes) * count / group->num_rows();
      }
    });
    bytes_.KeepIfWorthwhile(start, stop, static_cast<uint64_t>(wanted));
  }

  // The values come last in Spark's vector type too.
  int VectorLeaf(int column) const { return LeavesOf(Stored(column)).back(); }

  // Whether each vector is one list of all its values, so that its pages can be decoded straight into place.
  bool HasFlatVectors(int column, int group) const {
    if (footer_.first().schema()->Column(VectorLeaf(column))->max_repetition_level() != 1) return false;
    if (!IsSparkVector(*field(column)->type())) return true;
    const int kind_leaf = LeavesOf(Stored(column))[0];
    const auto kinds = std::static_pointer_cast<parquet::Int32Statistics>(
        Group(group)->ColumnChunk(kind_leaf)->statistics());
    return kinds && kinds->HasMinMax() && kinds->min() == 1;  // Spark marks a sparse row with 0.
  }

  // Vectors of shape (1, d), or Spark's. Each leaf is read on its own, since only so can it seek.
  arrow::ArrayVector ReadShapedVectors(int column, int group, uint64_t first, uint64_t count) const {
    const std::vector<int> leaves = LeavesOf(Stored(column));
    const auto read = [&](int leaf) {
      arrow::ArrayVector pieces = ReadLeaves(group, {leaf}, first, count);
      for (auto& piece : pieces) piece = Innermost(piece, columns().PlacesOf(column).size() - 1);
      return pieces;
    };
    if (leaves.size() == 1) return read(leaves[0]);
    arrow::ArrayVector fields;
    std::vector<std::string> names;
    for (const int leaf : leaves) {
      const arrow::ArrayVector pieces = read(leaf);
      for (const auto& piece : pieces) Expect(piece->ValidateFull());
      const auto part = Expect(arrow::Concatenate(pieces));
      fields.push_back(Expect(static_cast<const arrow::StructArray&>(*part).GetFlattenedField(0)));
      names.push_back(part->type()->field(0)->name());
    }
    return {Expect(arrow::StructArray::Make(fields, names))};
  }

  const SeekPoints* PointsOf(uint32_t group, uint32_t leaf) const {
    const auto found = std::ranges::find_if(file_.seek_points(), [&](const SeekPoints& points) {
      return points.row_group() == group && points.leaf() == leaf;
    });
    return found == file_.seek_points().end() ? nullptr : &*found;
  }

  const SeekPoints* RowPointsOf(uint32_t group, uint32_t leaf) const {
    const SeekPoints* points = PointsOf(group, leaf);
    return points && points->counts_rows() ? points : nullptr;
  }

  void SurveyPages(int column, Survey& survey) const {
    const int leaf = LeavesOf(Stored(column)).at(0);
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t /*count*/) {
      survey.cuts.push_back(group_starts_[group]);
      SeekPoints& points = survey.seek_points.emplace_back(Chunk(group, leaf, false).FindSeekPoints(0, true));
      points.set_row_group(group);
      points.set_leaf(leaf);
    });
  }

  void SurveyLargeGroup(int group, const SurveyRequest& request, Survey& survey) {
    const bool reads_through = request.is_one_of_few && IsS3(bytes_.url());
    const auto add = [&](int leaf, ColumnChunk& chunk) -> const SeekPoints& {
      SeekPoints& points =
          survey.seek_points.emplace_back(chunk.FindSeekPoints(request.spacing_bytes, reads_through));
      points.set_row_group(group);
      points.set_leaf(leaf);
      points.set_counts_rows(chunk.even_length() == 0);
      return points;
    };
    const bool is_flat = HasFlatVectors(request.vector_column, group);
    const int vector_leaf = VectorLeaf(request.vector_column);
    ColumnChunk vectors = Chunk(group, vector_leaf, assume_even_ && is_flat);
    for (const uint64_t before : add(vector_leaf, vectors).before()) {
      const uint64_t row = DivideUp(before, std::max<uint64_t>(vectors.even_length(), 1));
      if (row < vectors.rows()) survey.cuts.push_back(group_starts_[group] + row);
    }
    std::set<int> others;
    for (const int column : request.attribute_columns) {
      const std::vector<int> leaves = LeavesOf(Stored(column));
      if (leaves.size() == 1) others.insert(leaves[0]);
    }
    for (const int leaf : LeavesOf(Stored(request.vector_column))) {
      if (!is_flat) others.insert(leaf);
    }
    others.erase(vector_leaf);
    for (const int leaf : others) {
      ColumnChunk chunk = Chunk(group, leaf, false);
      add(leaf, chunk);
    }
  }

  // 0 if a row group's values do not divide evenly among its rows, or if they could all be nulls.
  uint64_t WholeMeanLength(int group, int leaf) const {
    const uint64_t values = Group(group)->ColumnChunk(leaf)->num_values();
    const uint64_t rows = group_starts_[group + 1] - group_starts_[group];
    return values % rows == 0 && values > rows ? values / rows : 0;
  }

  void ReadBinary(int group, int leaf, uint64_t first, uint64_t count, VectorSink& sink) const {
    const uint64_t start = group_starts_[group];
    const uint64_t end = first + count;
    ColumnChunk chunk = Chunk(group, leaf, false);
    chunk.Seek(first, count, PointsOf(group, leaf));
    const BinaryVisitor write = [&](uint64_t row, auto bytes) { sink.WriteBinary(start + row, bytes); };
    if (assume_even_) first = DecodeEvenBinary(chunk, first, end, sink.binary_bytes(), write);
    if (first < end) ForEachBinary(chunk, first, end - first, write);
  }

  void AppendShapedLengths(int column, int group, uint64_t first, uint64_t count, Lengths& lengths) const {
    if (IsBinary(*field(column))) {
      ColumnChunk chunk = Chunk(group, VectorLeaf(column), false);
      chunk.Seek(first, count, PointsOf(group, VectorLeaf(column)));
      return ForEachBinary(chunk, first, count,
                           [&](uint64_t, auto bytes) { lengths.push_back(bytes.value_or("").size()); });
    }
    // The others are decoded whole, so only some at a time.
    const auto metadata = Group(group);
    const uint64_t row_bytes =
        sizeof(double) * (1 + metadata->ColumnChunk(VectorLeaf(column))->num_values() / metadata->num_rows());
    const uint64_t step = DivideUp(kUsualDecodingBytes, row_bytes);
    for (uint64_t done = 0; done < count; done += step) {
      for (const auto& piece : ReadShapedVectors(column, group, first + done, std::min(step, count - done)))
        AppendLengths(*piece, lengths);
    }
  }

  LengthCounts GuessLengths(int column) const {
    LengthCounts lengths;
    Lengths sampled;
    ForEachGroup(0, rows(), [&](int group, uint64_t /*first*/, uint64_t count) {
      if (HasFlatVectors(column, group)) {
        lengths[WholeMeanLength(group, VectorLeaf(column))] += count;
      } else if (sampled.empty()) {
        AppendShapedLengths(column, group, 0, std::min(count, kSampledRows), sampled);
      }
    });
    for (const uint64_t length : sampled) ++lengths[length];
    return lengths;
  }

  uint64_t MemoryOf(int column, int group) const {
    const uint64_t count = group_starts_[group + 1] - group_starts_[group];
    uint64_t bytes = 0;
    for (const int leaf : LeavesOf(Stored(column))) {
      const auto chunk = Group(group)->ColumnChunk(leaf);
      const uint64_t values = chunk->num_values();
      const parquet::ColumnDescriptor& stored = *footer_.first().schema()->Column(leaf);
      // A decimal may be wider in memory than in the file.
      const bool is_fixed = chunk->type() == parquet::Type::FIXED_LEN_BYTE_ARRAY;
      const int width =
          std::max(is_fixed ? stored.type_length() + 8 : 8, stored.logical_type()->is_decimal() ? 32 : 0);
      bytes += values * width + values / 4;
      if (stored.max_repetition_level() > 0) bytes += count * sizeof(int64_t);
      if (stored.max_repetition_level() > 1)
        bytes += values * sizeof(int64_t) * (stored.max_repetition_level() - 1);
      if (chunk->type() == parquet::Type::BYTE_ARRAY) bytes += TextBytes(bytes_, *Group(group), leaf);
    }
    return bytes;
  }

  FileBytes bytes_;
  const DataFile& file_;
  bool assume_even_;  // Sound only where an uneven row fails the job.
  FooterWindows footer_;
  SparkCalendar calendar_{footer_.notes().get(), *footer_.first().schema()};
  parquet::arrow::SchemaManifest manifest_;
  std::shared_ptr<arrow::Schema> schema_;
  std::optional<KeptPages> kept_pages_;
  const std::vector<uint64_t>& group_starts_ = footer_.group_starts();
};

}  // namespace

uint64_t FooterBytes(const FileBytes& bytes) {
  const BufferPtr trailer = bytes.Read(bytes.size() - kTrailerBytes, kTrailerBytes);
  const uint64_t count = FooterLength(std::string_view(*trailer)) + kTrailerBytes;
  Expect(count <= bytes.size(), "it ends too soon");
  return std::min(kFooterSealBytes + count, bytes.size());
}

std::shared_ptr<parquet::FileMetaData> ReadFooter(const FileBytes& bytes) {
  return ParseFooter(BytesOfFooter(bytes)->span_as<uint8_t>());
}

std::string WriterOf(const FileBytes& bytes) {
  return FooterWindows(BytesOfFooter(bytes)).first().created_by();
}

std::unique_ptr<FileReader> OpenParquetFile(FileBytes bytes, const DataFile& file, bool skip_invalid,
                                            bool is_new) {
  return std::make_unique<ParquetFile>(std::move(bytes), file, skip_invalid, is_new);
}

}  // namespace nearjoin::table
