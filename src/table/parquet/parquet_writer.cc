#include "table/parquet/parquet_writer.h"

#include <arrow/array/array_nested.h>
#include <arrow/array/concatenate.h>
#include <arrow/array/util.h>
#include <arrow/io/memory.h>
#include <arrow/record_batch.h>
#include <arrow/util/byte_size.h>
#include <arrow/util/key_value_metadata.h>
#include <arrow/util/string.h>
#include <parquet/arrow/schema.h>
#include <parquet/arrow/writer.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>
#include <parquet/statistics.h>
#include <zlib.h>

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/checksum.h"
#include "base/free_memory.h"
#include "base/huge_pages.h"
#include "base/reading_room.h"
#include "store/parquet/batches.h"
#include "store/parquet/footer.h"
#include "store/parquet/seals.h"
#include "table/file/file_errors.h"
#include "table/file/types.h"
#include "table/parquet/column_chunk.h"
#include "table/parquet/parquet_file.h"
#include "table/parquet/spark_calendar.h"
#include "table/parquet/vector_writer.h"

namespace nearjoin {
namespace {

constexpr const char* kApartNote = "nearjoinApart";
constexpr uint64_t kRowGroupBytes = 8 * kMiB;
constexpr uint64_t kDictionaryBytes = kMiB / 8;
constexpr size_t kOpenParts = 64;
constexpr size_t kOpenChunks = 2048;  // In the first row groups of the open parts.
constexpr uint64_t kHeldFooterBytes = 2 * kMiB;
constexpr size_t kPiecesAtOnce = 8;
constexpr uint64_t kMostPieceBytes = 2 * kMiB;

class StringOutput : public arrow::io::OutputStream {
 public:
  explicit StringOutput(uint64_t expected_bytes) {
    bytes.reserve(expected_bytes);
    AdviseHugePages(bytes.data(), expected_bytes);
  }

  arrow::Status Write(const void* data, int64_t count) override {
    bytes.append(static_cast<const char*>(data), count);
    return arrow::Status::OK();
  }
  arrow::Result<int64_t> Tell() const override { return handed_on + bytes.size(); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

  void HandOn(Upload& upload) {
    if (!bytes.empty()) upload.Append(bytes);
    handed_on += bytes.size();
    bytes.clear();
  }

  std::string bytes;
  uint64_t handed_on = 0;
};

bool IsSetApart(const arrow::Field& field) {
  return field.metadata() && field.metadata()->Contains(kApartNote);
}

std::shared_ptr<parquet::WriterProperties> Properties(const arrow::Schema& schema,
                                                      const std::string& recurring = "",
                                                      bool has_huge_value = false,
                                                      const std::vector<std::string>& short_columns = {}) {
  parquet::WriterProperties::Builder properties = SealableProperties();
  // Arrow would copy such a value many times, only to leave it out of the statistics for its length.
  if (has_huge_value) properties.disable_statistics();
  for (const std::string& name : short_columns) properties.enable_statistics(name);
  properties.disable_dictionary();
  if (!recurring.empty())
    properties.enable_dictionary(recurring)->dictionary_pagesize_limit(kDictionaryBytes);
  // Snappy shrinks repeated ids and ranks for less than writing them would cost. Floats do not shrink.
  for (const auto& field : schema.fields()) {
    if (!arrow::is_floating(field->type()->id()) && !IsSetApart(*field))
      properties.compression(field->name(), parquet::Compression::SNAPPY);
  }
  return properties.build();
}

// Consecutive rows of a batch.
struct RowGroup {
  int64_t first;
  int64_t rows;
};

// Rows may differ widely in size, and a group's columns must fit types with 32-bit offsets.
void CutRowGroups(const arrow::RecordBatch& batch, RowGroup whole, uint64_t most_bytes,
                  std::vector<RowGroup>& groups) {
  if (whole.rows == 0) return;
  const uint64_t bytes = Unwrap(arrow::util::ReferencedBufferSize(*batch.Slice(whole.first, whole.rows)));
  if (bytes <= most_bytes || whole.rows == 1) return groups.push_back(whole);
  const int64_t step = RowsPerGroup(*batch.Slice(whole.first, whole.rows));
  for (int64_t done = 0; done < whole.rows; done += step) {
    CutRowGroups(batch, {whole.first + done, std::min(step, whole.rows - done)}, 2 * kRowGroupBytes, groups);
  }
}

// Arrow casts integers only to a decimal that holds all of their type. From this one it goes by the values.
std::shared_ptr<arrow::DataType> WithWidestDecimals(const std::shared_ptr<arrow::DataType>& type) {
  if (arrow::is_list(type->id())) return arrow::large_list(WithWidestDecimals(type->field(0)->type()));
  if (!arrow::is_decimal(*type)) return type;
  return arrow::decimal256(arrow::Decimal256Type::kMaxPrecision,
                           static_cast<const arrow::DecimalType&>(*type).scale());
}

arrow::Type::type InnermostOf(const arrow::DataType& type) {
  if (type.id() == arrow::Type::DICTIONARY)
    return InnermostOf(*static_cast<const arrow::DictionaryType&>(type).value_type());
  return arrow::is_list(type.id()) ? InnermostOf(*type.field(0)->type()) : type.id();
}

std::shared_ptr<arrow::DataType> WithDoubles(const arrow::DataType& type) {
  return arrow::is_list(type.id()) ? arrow::large_list(WithDoubles(*type.field(0)->type()))
                                   : arrow::float64();
}

// Without an error, Arrow's cast rounds to single precision, and lets a decimal wrap as its scale grows.
arrow::Result<std::shared_ptr<arrow::Array>> CastExactly(const arrow::Array& values,
                                                         const std::shared_ptr<arrow::DataType>& type) {
  if (arrow::is_decimal(InnermostOf(*type)) && arrow::is_decimal(InnermostOf(*values.type()))) {
    ARROW_ASSIGN_OR_RAISE(const auto wide, CastValues(values, WithWidestDecimals(type)));
    return CastValues(*wide, type);
  }
  if (InnermostOf(*type) != arrow::Type::FLOAT || InnermostOf(*values.type()) == arrow::Type::FLOAT)
    return CastValues(values, type);
  ARROW_ASSIGN_OR_RAISE(const auto doubles, CastValues(values, WithDoubles(*type)));
  ARROW_ASSIGN_OR_RAISE(auto floats, CastValues(*doubles, type));
  ARROW_ASSIGN_OR_RAISE(const auto back, CastValues(*floats, doubles->type()));
  if (back->Equals(*doubles, arrow::EqualOptions().nans_equal(true))) return floats;
  return arrow::Status::Invalid("a value has more digits than a float holds");
}

bool HasHugeValue(const std::shared_ptr<arrow::ArrayData>& column) {
  if (!arrow::is_large_binary_like(column->type->id()) || column->length == 0)
    return std::ranges::any_of(column->child_data, HasHugeValue);
  const std::span offsets(column->GetValues<int64_t>(1), column->length + 1);
  const auto is_huge = [](int64_t start, int64_t end) { return std::cmp_greater(end - start, kMiB); };
  return std::ranges::adjacent_find(offsets, is_huge) != offsets.end();
}

std::shared_ptr<arrow::Array> Narrow(std::shared_ptr<arrow::Array> values, const arrow::Field& field) {
  if (values->type()->Equals(field.type())) return values;
  if (values->null_count() == values->length())
    return Unwrap(arrow::MakeArrayOfNull(field.type(), values->length()));
  // Arrow narrows offsets as they stand, so a slice is first copied to begin at zero.
  const bool has_low_offsets =
      arrow::is_large_binary_like(values->type_id()) && arrow::util::TotalBufferSize(*values) < INT32_MAX;
  if (!arrow::is_fixed_width(values->type_id()) && !(has_low_offsets && HasHugeValue(values->data())))
    values = Unwrap(arrow::Concatenate({values}));
  auto narrow = CastExactly(*values, field.type());
  if (narrow.status().IsInvalid()) {
    const auto wide = CastExactly(*values, WithWidestDecimals(field.type()));
    if (wide.ok()) narrow = CastValues(**wide, field.type());
  }
  // Lists of the null type are stored as lists of text, and text has no cast to some types.
  if (narrow.status().IsNotImplemented() && values->type_id() == arrow::Type::LIST &&
      field.type()->id() == arrow::Type::LIST) {
    const auto& lists = static_cast<const arrow::ListArray&>(*values);
    return std::make_shared<arrow::ListArray>(
        field.type(), lists.length(), lists.value_offsets(),
        Narrow(lists.values(), *field.WithType(field.type()->field(0)->type())), lists.null_bitmap());
  }
  if (!narrow.status().IsInvalid()) return Unwrap(std::move(narrow));
  throw Error(
      ErrorKind::kInput, std::format("cannot write column '{}': {}", field.name(), narrow.status().message()),
      "a table holds timestamps to the microsecond, and partitions and Iceberg tables keep their types: "
      "change the column, leave it out, or name a new folder as --out");
}

// Whether Parquet would hold a null for some fixed-size list, which Arrow's reader refuses.
bool HasNullFixedList(const arrow::ArrayData& column, bool in_null = false) {
  in_null = in_null || column.GetNullCount() > 0;
  if (in_null && column.type->id() == arrow::Type::FIXED_SIZE_LIST) return true;
  return std::ranges::any_of(column.child_data, [&](const auto& child) {
    return HasNullFixedList(*child, in_null && column.type->id() == arrow::Type::STRUCT);
  });
}

bool HasFixedList(const std::shared_ptr<arrow::Field>& field) {
  return field->type()->id() == arrow::Type::FIXED_SIZE_LIST ||
         std::ranges::any_of(field->type()->fields(), HasFixedList);
}

// The same Parquet columns, which Arrow reads even with nulls. Only a plain type has a fixed-size list, so
// none loses its fields' ids.
std::shared_ptr<arrow::Schema> WithoutFixedLists(const arrow::Schema& schema) {
  arrow::FieldVector fields = schema.fields();
  for (auto& field : fields) {
    if (HasFixedList(field)) field = field->WithType(table::WithoutFixedLists(field->type()));
  }
  return arrow::schema(std::move(fields), schema.metadata());
}

std::string EncodeWithArrow(const arrow::ArrayVector& columns, const arrow::Schema& schema,
                            const std::vector<RowGroup>& groups, uint64_t expected_bytes,
                            const std::string& recurring = "", bool has_huge_value = false) {
  const auto out = std::make_shared<StringOutput>(expected_bytes);
  const auto writer = Unwrap(parquet::arrow::FileWriter::Open(
      schema, arrow::default_memory_pool(), out, Properties(schema, recurring, has_huge_value),
      parquet::ArrowWriterProperties::Builder().store_schema()->build()));
  for (size_t group = 0; !columns.empty() && group < groups.size(); ++group) {
    Check(writer->NewRowGroup());
    for (int i = 0; i < schema.num_fields(); ++i) {
      Check(writer->WriteColumnChunk(
          *Narrow(columns[i]->Slice(groups[group].first, groups[group].rows), *schema.field(i))));
    }
  }
  Check(writer->Close());
  return std::move(out->bytes);
}

std::shared_ptr<parquet::FileMetaData> FooterOf(const std::string& file) {
  return parquet::ReadMetaData(
      std::make_shared<arrow::io::BufferReader>(std::make_shared<arrow::Buffer>(file)));
}

// The footer of a file that is put together from column chunks.
class NewFooter {
 public:
  explicit NewFooter(const arrow::Schema& schema)
      : blank_(FooterOf(EncodeWithArrow({}, schema, {}, 0))),
        types_(blank_->key_value_metadata()),
        properties_(Properties(schema)),
        builder_(parquet::FileMetaDataBuilder::Make(blank_->schema(), properties_)) {}

  const parquet::SchemaDescriptor& schema() const { return *blank_->schema(); }

  // A part whose types differ was written WithoutFixedLists, and so the whole must be.
  void AdoptTypesOf(const parquet::FileMetaData& part) {
    if (!part.key_value_metadata()->Equals(*blank_->key_value_metadata())) types_ = part.key_value_metadata();
  }

  void StartGroup(int64_t rows) {
    FinishGroup();
    group_ = builder_->AppendRowGroup();
    group_->set_num_rows(rows);
  }

  parquet::ColumnChunkMetaDataBuilder& NextChunk() { return *group_->NextColumnChunk(); }

  // Describes a chunk of another file, whose bytes have moved by `shift`.
  void AddMoved(const parquet::ColumnChunkMetaData& chunk, int64_t shift) {
    std::map<parquet::Encoding::type, int32_t> dictionary_pages;
    std::map<parquet::Encoding::type, int32_t> data_pages;
    for (const parquet::PageEncodingStats& pages : chunk.encoding_stats()) {
      const bool is_dictionary = pages.page_type == parquet::PageType::DICTIONARY_PAGE;
      (is_dictionary ? dictionary_pages : data_pages)[pages.encoding] = pages.count;
    }
    parquet::ColumnChunkMetaDataBuilder& moved = NextChunk();
    if (const auto statistics = chunk.statistics()) moved.SetStatistics(statistics->Encode());
    if (const auto& marks = chunk.key_value_metadata()) moved.SetKeyValueMetadata(marks);
    const bool has_dictionary = chunk.has_dictionary_page();
    moved.Finish(chunk.num_values(), has_dictionary ? chunk.dictionary_page_offset() + shift : 0, -1,
                 chunk.data_page_offset() + shift, chunk.total_compressed_size(),
                 chunk.total_uncompressed_size(), has_dictionary, false, dictionary_pages, data_pages);
  }

  // Leaves it with no row groups.
  std::string Finish(const std::map<std::string, std::string>& notes = {}) {
    FinishGroup();
    const auto metadata = types_->Copy();
    for (const auto& [key, value] : notes) metadata->Append(key, value);
    StringOutput out(0);
    parquet::WriteFileMetaData(*builder_->Finish(metadata), &out);
    builder_ = parquet::FileMetaDataBuilder::Make(blank_->schema(), properties_);
    group_ = nullptr;
    return std::move(out.bytes);
  }

 private:
  void FinishGroup() {
    if (group_ != nullptr) group_->Finish(/*total_bytes_written, which Arrow adds up itself=*/0);
  }

  std::shared_ptr<parquet::FileMetaData> blank_;
  std::shared_ptr<const arrow::KeyValueMetadata> types_;
  std::shared_ptr<parquet::WriterProperties> properties_;
  std::unique_ptr<parquet::FileMetaDataBuilder> builder_;
  parquet::RowGroupMetaDataBuilder* group_ = nullptr;
};

struct PartFile {
  table::FileBytes bytes;
  std::shared_ptr<parquet::FileMetaData> footer;
  uint64_t data_end = kParquetMagic.size();
  ChunkChecker checker;
};

PartFile OpenPart(Store& store, const std::string& url) {
  const auto object = store.Stat(url);
  if (!object) throw Error(ErrorKind::kInput, std::format("{}, a part of the result, is missing", url));
  return table::NamingFile(url, [&] {
    table::FileBytes bytes(store, *object);
    bytes.KeepEnd(table::kUsualFooterBytes);
    PartFile part{.bytes = bytes, .footer = table::ReadFooter(bytes)};
    part.checker.Add(*part.footer);
    if (const int groups = part.footer->num_row_groups(); groups > 0) {
      const auto group = part.footer->RowGroup(groups - 1);
      const auto last = group->ColumnChunk(group->num_columns() - 1);
      part.data_end = ChunkStart(*last) + last->total_compressed_size();
    }
    return part;
  });
}

using OpenParts = std::vector<std::optional<PartFile>>;

// The frame of what NewFooter::Finish gives, and the bytes of its row groups.
std::pair<FooterFrame, std::string> Split(const std::string& finished) {
  const auto bytes = std::make_shared<arrow::Buffer>(finished);
  std::string groups;
  FooterFrame frame(
      finished.size() - kTrailerBytes,
      [&](int64_t offset, int64_t count) { return arrow::SliceBuffer(bytes, offset, count); },
      [&](const FooterFrame::Group& group) {
        groups.append(finished, group.offset, group.end - group.offset);
      });
  return {std::move(frame), std::move(groups)};
}

// The footer's bytes for the parts' row groups. It adds their data to `shift`, the bytes of the parts before.
std::string DescribeGroups(const OpenParts& parts, NewFooter& footer, uint64_t& shift) {
  for (const auto& part : parts) {
    for (int index = 0; index < part->footer->num_row_groups(); ++index) {
      const auto group = part->footer->RowGroup(index);
      footer.StartGroup(group->num_rows());
      for (int leaf = 0; leaf < group->num_columns(); ++leaf)
        footer.AddMoved(*group->ColumnChunk(leaf), shift);
    }
    shift += part->data_end - kParquetMagic.size();
  }
  return Split(footer.Finish()).second;
}

struct Piece {
  PartFile* part;
  uint64_t offset;
  uint64_t count;
};

// One thread checks and writes the pieces last read, while others read the next.
void CopyPieces(std::span<const Piece> pieces, Upload& upload, Pool& pool) {
  for (arrow::BufferVector ready; !pieces.empty();) {
    arrow::BufferVector next(std::min(pieces.size() - ready.size(), kPiecesAtOnce));
    pool.ParallelFor(1 + next.size(), [&](size_t task) {
      if (task == 0) {
        for (size_t i = 0; i < ready.size(); ++i) {
          PartFile& part = *pieces[i].part;
          const std::string_view bytes(*ready[i]);
          table::NamingFile(part.bytes.url(), [&] { part.checker.Check(pieces[i].offset, bytes); });
          upload.Append(bytes);
        }
      } else {
        const Piece& piece = pieces[ready.size() + task - 1];
        next[task - 1] = piece.part->bytes.Read(piece.offset, piece.count);
      }
    });
    pieces = pieces.subspan(ready.size());
    ready = std::move(next);
  }
}

// A cast finds a struct's fields by their exact names, and drops the others.
bool KeepsFields(const arrow::DataType& from, const arrow::DataType& to) {
  const bool by_name = to.id() == arrow::Type::STRUCT && from.id() == to.id();
  const bool is_entries = from.id() == arrow::Type::MAP && to.id() == arrow::Type::MAP;
  const arrow::FieldVector& own = (is_entries ? *from.field(0)->type() : from).fields();
  const arrow::FieldVector& kept = (is_entries ? *to.field(0)->type() : to).fields();
  for (size_t i = 0; i < own.size(); ++i) {
    const size_t place =
        by_name ? static_cast<const arrow::StructType&>(to).GetFieldIndex(own[i]->name()) : i;
    if (place >= kept.size() || !KeepsFields(*own[i]->type(), *kept[place]->type())) return false;
  }
  return true;
}

// Spark writes either all of a file's zoned times as INT96, or none.
parquet::schema::NodePtr WithInt96(const parquet::schema::NodePtr& node) {
  const auto& type = node->logical_type();
  if (type->is_timestamp() && static_cast<const parquet::TimestampLogicalType&>(*type).is_adjusted_to_utc())
    return parquet::schema::PrimitiveNode::Make(node->name(), node->repetition(), parquet::Type::INT96);
  if (!node->is_group()) return node;
  const auto& group = static_cast<const parquet::schema::GroupNode&>(*node);
  parquet::schema::NodeVector fields(group.field_count());
  for (int i = 0; i < group.field_count(); ++i) fields[i] = WithInt96(group.field(i));
  return parquet::schema::GroupNode::Make(node->name(), node->repetition(), fields,
                                          type->is_none() ? nullptr : type);
}

// A copy keeps the numbers, and so must keep all that tells a reader their calendar.
struct CalendarSigns {
  std::shared_ptr<arrow::KeyValueMetadata> notes;
  bool has_int96 = false;
};

// None for a file in today's calendar.
CalendarSigns CalendarSignsOf(const std::shared_ptr<parquet::FileMetaData>& footer) {
  const table::SparkCalendar calendar(footer->key_value_metadata().get(), *footer->schema());
  bool is_old = false;
  bool has_int96 = false;
  for (int leaf = 0; leaf < footer->num_columns(); ++leaf) {
    is_old |= calendar.IsOld(leaf);
    has_int96 |= footer->schema()->Column(leaf)->physical_type() == parquet::Type::INT96;
  }
  if (!is_old) return {};
  return {table::NotesOnCalendar(*footer->key_value_metadata()), has_int96};
}

// Without compression. No footer tells how long one value is, but these bound it.
struct Largest {
  uint64_t group_bytes = 0;
  uint64_t text_chunk_bytes = 0;
};

Largest LargestIn(const parquet::FileMetaData& footer) {
  Largest largest;
  for (int index = 0; index < footer.num_row_groups(); ++index) {
    const auto group = footer.RowGroup(index);
    uint64_t group_bytes = 0;
    for (int leaf = 0; leaf < group->num_columns(); ++leaf) {
      const auto chunk = group->ColumnChunk(leaf);
      const uint64_t bytes = chunk->total_uncompressed_size();
      group_bytes += bytes;
      if (chunk->type() == parquet::Type::BYTE_ARRAY)
        largest.text_chunk_bytes = std::max(largest.text_chunk_bytes, bytes);
    }
    largest.group_bytes = std::max(largest.group_bytes, group_bytes);
  }
  return largest;
}

std::unique_ptr<parquet::arrow::FileWriter> StartCopy(const CalendarSigns& calendar, const Largest& largest,
                                                      const std::shared_ptr<arrow::Schema>& schema,
                                                      const std::shared_ptr<StringOutput>& out) {
  std::vector<std::string> short_columns;
  for (const auto& field : schema->fields()) {
    if (arrow::is_fixed_width(*field->type())) short_columns.push_back(field->name());
  }
  const auto properties = Properties(*schema, "", largest.text_chunk_bytes > 2 * kMiB, short_columns);
  std::shared_ptr<parquet::SchemaDescriptor> stored;
  Check(parquet::arrow::ToParquetSchema(schema.get(), *properties, &stored));
  const auto root = calendar.has_int96 ? WithInt96(stored->schema_root()) : stored->schema_root();
  std::unique_ptr<parquet::arrow::FileWriter> writer;
  Check(parquet::arrow::FileWriter::Make(
      arrow::default_memory_pool(),
      parquet::ParquetFileWriter::Open(out, std::static_pointer_cast<parquet::schema::GroupNode>(root),
                                       properties, calendar.notes),
      schema, parquet::default_arrow_writer_properties(), &writer));
  return writer;
}

// The rows of a file with the names, types and order of `columns`.
std::shared_ptr<arrow::RecordBatch> WithColumns(const arrow::RecordBatch& rows, const arrow::Schema& columns,
                                                const std::set<std::string>& blanks) {
  arrow::FieldVector fields;
  arrow::ArrayVector values;
  for (const auto& column : columns.fields()) {
    if (blanks.contains(column->name()))
      values.push_back(Unwrap(arrow::MakeArrayOfNull(column->type(), rows.num_rows())));
    for (int i = 0; i < rows.num_columns(); ++i) {
      if (!arrow::internal::AsciiEqualsCaseInsensitive(column->name(), rows.column_name(i))) continue;
      if (!KeepsFields(*rows.column(i)->type(), *column->type())) {
        throw std::domain_error(
            std::format("its column '{}' has other fields than the table's", rows.column_name(i)));
      }
      values.push_back(Narrow(rows.column(i), *column));
    }
    fields.resize(values.size(), column);
  }
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows.num_rows(), std::move(values));
}

}  // namespace

std::shared_ptr<arrow::Field> SetApart(const arrow::Field& field) {
  return field.WithMetadata(arrow::key_value_metadata({kApartNote}, {"true"}));
}

void RequireParquetTypes(const arrow::Schema& schema) {
  for (const auto& field : schema.fields()) {
    const arrow::Schema alone({field});
    std::shared_ptr<parquet::SchemaDescriptor> stored;
    if (parquet::arrow::ToParquetSchema(&alone, *parquet::default_writer_properties(), &stored).ok())
      continue;
    throw Error(ErrorKind::kUsage,
                std::format("column '{}' has type {}, which Parquet cannot hold", field->name(),
                            field->type()->ToString()),
                "leave the column out, or cast it in the input");
  }
}

uint64_t RowsPerGroup(const arrow::RecordBatch& batch) {
  return DivideUp(batch.num_rows(), 1 + Unwrap(arrow::util::ReferencedBufferSize(batch)) / kRowGroupBytes);
}

std::string EncodeParquet(const arrow::RecordBatch& batch, const std::shared_ptr<arrow::Schema>& declared,
                          const std::string& recurring, Pool* pool) {
  const bool has_null_fixed_list =
      std::ranges::any_of(batch.column_data(), [](const auto& column) { return HasNullFixedList(*column); });
  const auto schema = has_null_fixed_list ? WithoutFixedLists(*declared) : declared;
  const uint64_t bytes = Unwrap(arrow::util::ReferencedBufferSize(batch));
  const bool has_huge_value = std::ranges::any_of(batch.column_data(), HasHugeValue);
  const uint64_t expected_bytes = bytes + bytes / 16 + 4096;
  std::vector<RowGroup> groups;
  CutRowGroups(batch, {0, batch.num_rows()}, kRowGroupBytes, groups);
  const auto is_dense = [&](int i) {
    return table::IsDenseVectors(*batch.column(i), *schema->field(i)->type());
  };
  arrow::ArrayVector columns;
  arrow::FieldVector fields;
  for (int i = 0; i < schema->num_fields(); ++i) {
    if (is_dense(i)) continue;
    columns.push_back(batch.column(i));
    fields.push_back(schema->field(i));
  }
  Pool this_thread;
  if (pool == nullptr) pool = &this_thread;
  if (fields.size() == schema->fields().size() && std::min(groups.size(), pool->width()) <= 1)
    return SealParquet(EncodeWithArrow(columns, *schema, groups, expected_bytes, recurring, has_huge_value));

  // Arrow encodes a group's other columns as a file of their own, whose chunks are then set among the
  // vectors.
  std::vector<std::string> files(groups.size());
  const uint64_t file_bytes = fields.size() == schema->fields().size() ? kRowGroupBytes : 0;
  pool->ParallelFor(groups.size(), [&](size_t group) {
    files[group] = EncodeWithArrow(columns, arrow::Schema(fields), {groups[group]}, file_bytes, recurring,
                                   has_huge_value);
  });
  NewFooter footer(*schema);
  const auto out = std::make_shared<StringOutput>(expected_bytes);
  out->bytes = kParquetMagic;
  // Returns how far the chunk has moved.
  const auto append = [&](const std::string& file, const parquet::ColumnChunkMetaData& chunk) -> int64_t {
    const uint64_t start = out->bytes.size();
    out->bytes.append(file, ChunkStart(chunk), chunk.total_compressed_size());
    return start - ChunkStart(chunk);
  };
  std::vector<int64_t> shifts_apart;
  for (size_t group = 0; IsSetApart(*schema->fields().back()) && group < groups.size(); ++group) {
    const auto own = FooterOf(files[group]);
    shifts_apart.push_back(append(files[group], *own->RowGroup(0)->ColumnChunk(own->num_columns() - 1)));
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    const auto [first, rows] = groups[group];
    const std::string others = std::move(files[group]);
    const auto others_footer = FooterOf(others);
    footer.StartGroup(rows);
    for (int leaf = 0, other_leaf = 0; leaf < footer.schema().num_columns(); ++leaf) {
      const int field = footer.schema().group_node()->FieldIndex(*footer.schema().GetColumnRoot(leaf));
      if (is_dense(field)) {
        table::WriteDenseVectors(*batch.column(field)->Slice(first, rows), out->bytes, footer.NextChunk());
        continue;
      }
      const auto chunk = others_footer->RowGroup(0)->ColumnChunk(other_leaf++);
      const bool is_apart = !shifts_apart.empty() && leaf + 1 == footer.schema().num_columns();
      footer.AddMoved(*chunk, is_apart ? shifts_apart[group] : append(others, *chunk));
    }
  }
  out->bytes += footer.Finish();
  return SealParquet(std::move(out->bytes));
}

void ConcatenateParquet(Store& store, const std::vector<std::string>& parts,
                        const std::shared_ptr<arrow::Schema>& schema, Upload& upload, Pool& pool,
                        const std::map<std::string, std::string>& notes) {
  NewFooter footer(*schema);
  const size_t at_once = std::clamp<size_t>(kOpenChunks / footer.schema().num_columns(), 1, kOpenParts);
  const auto open_from = [&](size_t first) {
    OpenParts open(std::min(at_once, parts.size() - first));
    pool.ParallelFor(open.size(), [&](size_t i) { open[i] = OpenPart(store, parts[first + i]); });
    return open;
  };
  // The footer comes last, and may be larger than the memory. So only its start is held until then, and the
  // other parts are opened again.
  std::string described;
  size_t described_parts = 0;
  uint64_t described_bytes = 0;
  uint64_t data_bytes = 0;
  uint64_t groups_length = 0;
  uint32_t groups_crc = 0;
  uint64_t groups = 0;
  uint64_t rows = 0;
  upload.Append(kParquetMagic);
  for (size_t first = 0; first < parts.size(); first += at_once) {
    OpenParts open = open_from(first);
    const std::string theirs = DescribeGroups(open, footer, data_bytes);
    groups_length += theirs.size();
    groups_crc = Crc32(theirs, groups_crc);
    if (described.size() < kHeldFooterBytes) {
      described += theirs;
      described_parts += open.size();
      described_bytes = data_bytes;
    }
    std::vector<Piece> pieces;
    for (auto& part : open) {
      footer.AdoptTypesOf(*part->footer);
      groups += part->footer->num_row_groups();
      rows += part->footer->num_rows();
      const uint64_t step = std::min(part->bytes.best_read_bytes(), kMostPieceBytes);
      for (uint64_t at = kParquetMagic.size(); at < part->data_end; at += step) {
        pieces.emplace_back(&*part, at, std::min(step, part->data_end - at));
      }
    }
    CopyPieces(pieces, upload, pool);
  }

  const FooterFrame frame = Split(footer.Finish(notes)).first;
  const std::string head = frame.Head(groups, rows);
  const uint64_t length = head.size() + groups_length + frame.tail().size();
  if (length > INT32_MAX) {
    throw Error(ErrorKind::kUsage, "the result has too many row groups and columns for one Parquet file",
                "write a Delta table, or raise --memory");
  }
  const uint32_t crc = crc32_combine(Crc32(head), groups_crc, static_cast<z_off_t>(groups_length));
  upload.Append(FooterSeal(length, Crc32(frame.tail(), crc)) + head);
  upload.Append(described);
  for (size_t first = described_parts; first < parts.size(); first += at_once)
    upload.Append(DescribeGroups(open_from(first), footer, described_bytes));
  upload.Append(frame.tail() + Trailer(length));
}

void ConvertParquet(Store& store, const ObjectInfo& file, const arrow::Schema& columns, Upload& upload,
                    const std::set<std::string>& blanks, bool may_decline) {
  // Arrow's reader and writer hold a long value at each of their stages.
  constexpr uint64_t kTimesHeld = 10;
  constexpr uint64_t kUploadBytes = 32 * kMiB;
  constexpr uint64_t kMostBytesWithoutBound = 256 * kMiB;
  const auto source = std::make_shared<ArrowFile>(store, file);
  const auto [calendar, largest] = source->Guard([&] {
    const auto footer = ReadFooter(*source);
    return std::pair(CalendarSignsOf(footer), LargestIn(*footer));
  });
  const uint64_t bytes =
      kTimesHeld * largest.group_bytes + 4 * kRowGroupBytes + std::min(file.size, kUploadBytes);
  const MemoryClaim claim(may_decline ? bytes : 0);
  if (may_decline && claim.lacking_bytes().value_or(bytes - std::min(bytes, kMostBytesWithoutBound)) > 0)
    throw NoRoom(ErrorKind::kUsage, std::format("a copy of {} may take {} MiB", file.url, bytes / kMiB));
  arrow::FieldVector read = columns.fields();
  std::erase_if(read, [&](const auto& column) { return blanks.contains(column->name()); });
  const auto out = std::make_shared<StringOutput>(kRowGroupBytes);
  std::unique_ptr<parquet::arrow::FileWriter> writer;
  ParquetSealer sealer;
  uint64_t group_bytes = 0;
  ReadBatches(source, arrow::Schema(read), [&](const arrow::RecordBatch& batch) {
    const auto converted = WithColumns(batch, columns, blanks);
    if (!writer) writer = StartCopy(calendar, largest, converted->schema(), out);
    if (group_bytes >= kRowGroupBytes) {
      Check(writer->NewBufferedRowGroup());
      sealer.Pass(out->bytes);
      out->HandOn(upload);
      group_bytes = 0;
    }
    Check(writer->WriteRecordBatch(*converted));
    group_bytes += Unwrap(arrow::util::ReferencedBufferSize(*converted));
  });
  if (!writer) throw Error(ErrorKind::kInput, std::format("{} has none of the table's columns", file.url));
  Check(writer->Close());
  sealer.Finish(out->bytes);
  out->HandOn(upload);
}

std::optional<uint64_t> RowsIfSound(Store& store, const ObjectInfo& file) {
  ArrowFile stored(store, file);
  try {
    return stored.Guard([&] { return CheckParquet(stored)->num_rows(); });
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    return std::nullopt;
  }
}

}  // namespace nearjoin
