// A Head and each column's description come first, then the flat values, and then any stream. Each of the
// last two kinds begins at a multiple of eight bytes.
#include "exchange/wire_rows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/arrow_status.h"
#include "exchange/arrow_stream.h"
#include "exchange/plain_rows.h"

namespace nearjoin {
namespace {

constexpr size_t kWide = sizeof(uint64_t);

struct Head {
  uint64_t rows;
  uint64_t bytes;  // With the descriptions.
  uint32_t columns;
  uint32_t has_stream;
};

enum class Form : uint8_t { kStreamed, kApart, kPlain, kNumbers, kStrings };

// The name follows, and then a vector's own field.
struct FieldHead {
  uint32_t name_bytes;
  int32_t dims;
  uint16_t type;  // Its place among the FlatTypes, or their number for vectors.
  uint16_t is_nullable;
};

const auto& FlatTypes() {
  static const auto* const types = new std::array{
      arrow::uint64(),  arrow::int64(),      arrow::float64(),     arrow::float32(), arrow::uint32(),
      arrow::int32(),   arrow::uint16(),     arrow::int16(),       arrow::uint8(),   arrow::int8(),
      arrow::float16(), arrow::large_utf8(), arrow::large_binary()};
  return *types;  // Threads may outlive main.
}

void Append(const auto& value, std::string& out) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
T TakeFirst(std::string_view& bytes) {
  T value;
  Require(bytes.size() >= sizeof value, "whole rows from the wire");
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&value), sizeof value));
  return value;
}

void AppendField(const arrow::Field& field, std::string& out) {
  const auto* vectors = dynamic_cast<const arrow::FixedSizeListType*>(field.type().get());
  const auto& types = FlatTypes();
  const auto type = std::ranges::find(types, field.type()->id(), &arrow::DataType::id);
  Require(type != types.end() || vectors != nullptr, "a type that lies flat");
  Append(FieldHead{static_cast<uint32_t>(field.name().size()), vectors != nullptr ? vectors->list_size() : 0,
                   static_cast<uint16_t>(type - types.begin()), field.nullable()},
         out);
  out += field.name();
  if (vectors != nullptr) AppendField(*vectors->value_field(), out);
}

std::shared_ptr<arrow::Field> TakeField(std::string_view& bytes) {
  const auto head = TakeFirst<FieldHead>(bytes);
  std::string name(bytes.substr(0, head.name_bytes));
  bytes.remove_prefix(name.size());
  auto type = head.type < FlatTypes().size() ? FlatTypes()[head.type]
                                             : arrow::fixed_size_list(TakeField(bytes), head.dims);
  return arrow::field(std::move(name), std::move(type), head.is_nullable != 0);
}

Form FormOf(const arrow::Field& field, const arrow::ArrayData& column) {
  if (field.HasMetadata() || column.MayHaveNulls()) return Form::kStreamed;
  if (arrow::is_large_binary_like(field.type()->id()))
    return column.length > 0 ? Form::kStrings : Form::kStreamed;
  if (!PlainRows::Of(column)) return Form::kStreamed;
  return field.type()->byte_width() == kWide ? Form::kNumbers : Form::kPlain;
}

size_t BytesOfRow(const arrow::DataType& type) {
  const auto* vectors = dynamic_cast<const arrow::FixedSizeListType*>(&type);
  return vectors != nullptr ? size_t{1} * vectors->list_size() * vectors->value_type()->byte_width()
                            : type.byte_width();
}

class Reader {
 public:
  explicit Reader(std::string bytes)
      : bytes_(arrow::Buffer::FromString(std::move(bytes))), descriptions_(*bytes_) {
    head_ = TakeFirst<Head>(descriptions_);
    next_ = RoundUp(head_.bytes, kWide);
  }

  Batch Read(const std::function<std::shared_ptr<arrow::Buffer>(size_t)>& vectors) {
    arrow::FieldVector fields(head_.columns);
    arrow::ArrayDataVector columns(head_.columns);
    for (size_t column = 0; column < columns.size(); ++column) {
      const auto form = TakeFirst<Form>(descriptions_);
      if (form == Form::kStreamed) continue;
      const auto& type = (fields[column] = TakeField(descriptions_))->type();
      columns[column] = form == Form::kStrings
                            ? TakeStrings(type)
                            : PlainColumn(type, rows(),
                                          form == Form::kNumbers ? TakeNumbers(head_.rows)
                                          : form == Form::kPlain ? TakeBytes(head_.rows * BytesOfRow(*type))
                                                                 : vectors(head_.rows * BytesOfRow(*type)));
    }
    if (head_.has_stream == 0)
      return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows(), std::move(columns));
    const Batch streamed = ReadStream(TakeBytes(bytes_->size() - next_));
    for (int column = 0, next = 0; column < std::ssize(columns); ++column) {
      if (fields[column]) continue;
      fields[column] = streamed->schema()->field(next);
      columns[column] = streamed->column_data(next++);
    }
    return arrow::RecordBatch::Make(arrow::schema(std::move(fields), streamed->schema()->metadata()), rows(),
                                    std::move(columns));
  }

 private:
  int64_t rows() const { return static_cast<int64_t>(head_.rows); }

  size_t Skip(size_t count) {
    Require(std::cmp_less_equal(next_ + count, bytes_->size()), "whole rows from the wire");
    return std::exchange(next_, next_ + RoundUp(count, kWide));
  }

  std::shared_ptr<arrow::Buffer> TakeBytes(size_t count) {
    return arrow::SliceBuffer(bytes_, static_cast<int64_t>(Skip(count)), static_cast<int64_t>(count));
  }

  std::shared_ptr<arrow::Buffer> TakeNumbers(size_t count) {
    const auto least = TakeFirst<uint64_t>(descriptions_);
    const size_t width = TakeFirst<uint8_t>(descriptions_);
    if (width == kWide) return TakeBytes(count * kWide);
    const uint8_t* next = bytes_->data() + Skip(count * width + kWide);
    std::vector<uint64_t> numbers(count);
    for (uint64_t& number : numbers) {
      std::memcpy(&number, std::exchange(next, next + width), kWide);
      number = least + (number & ~(UINT64_MAX << 8 * width));
    }
    return arrow::Buffer::FromVector(std::move(numbers));
  }

  std::shared_ptr<arrow::ArrayData> TakeStrings(const std::shared_ptr<arrow::DataType>& type) {
    const std::shared_ptr<arrow::Buffer> offsets = TakeNumbers(head_.rows + 1);
    return arrow::ArrayData::Make(type, rows(),
                                  {nullptr, offsets, TakeBytes(offsets->data_as<int64_t>()[rows()])},
                                  /*null_count=*/0);
  }

  std::shared_ptr<arrow::Buffer> bytes_;
  std::string_view descriptions_;
  Head head_;
  size_t next_;
};

}  // namespace

Batch WithVectors(const Batch& others, std::shared_ptr<arrow::Field> field,
                  std::shared_ptr<arrow::Buffer> values) {
  arrow::ArrayDataVector columns{PlainColumn(field->type(), others->num_rows(), std::move(values))};
  arrow::FieldVector fields{std::move(field)};
  std::ranges::copy(others->column_data(), std::back_inserter(columns));
  std::ranges::copy(others->schema()->fields(), std::back_inserter(fields));
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields), others->schema()->metadata()),
                                  others->num_rows(), std::move(columns));
}

// Narrow numbers are moved eight bytes at a time, so they have as many to spare.
size_t WireRows::Values::size() const {
  return RoundUp(width == kWide ? bytes.size() : bytes.size() / kWide * width + kWide, kWide);
}

WireRows::WireRows(Batch rows, const arrow::Field* vectors) : rows_(std::move(rows)) {
  constexpr size_t kUsualHeadBytes = 256;
  head_.reserve(kUsualHeadBytes);
  head_.resize(sizeof(Head));
  values_.reserve(rows_->num_columns());
  if (vectors != nullptr) {
    Append(Form::kApart, head_);
    AppendField(*vectors, head_);
  }
  const arrow::Schema& schema = *rows_->schema();
  std::vector<int> streamed;
  for (int column = 0; const auto& values : rows_->column_data()) {
    const size_t before = values_.size();
    AddColumn(*schema.field(column), *values);
    if (values_.size() == before) streamed.push_back(column);
    ++column;
  }
  if (!streamed.empty() || schema.HasMetadata()) streamed_ = Unwrap(rows_->SelectColumns(streamed));
  const Head head{static_cast<uint64_t>(rows_->num_rows()), head_.size(),
                  static_cast<uint32_t>(rows_->num_columns() + (vectors != nullptr ? 1 : 0)),
                  streamed_ != nullptr};
  std::memcpy(head_.data(), &head, sizeof head);
  head_.resize(RoundUp(head_.size(), kWide));
  size_ = head_.size() + (streamed_ ? StreamBytes(*streamed_) : 0);
  for (const Values& values : values_) size_ += values.size();
}

void WireRows::AddColumn(const arrow::Field& field, const arrow::ArrayData& column) {
  const Form form = FormOf(field, column);
  Append(form, head_);
  if (form == Form::kStreamed) return;
  AppendField(field, head_);
  const auto rows = static_cast<size_t>(column.length);
  if (form == Form::kPlain) {
    const PlainRows plain = *PlainRows::Of(column);
    values_.push_back({{plain.values, rows * plain.row_bytes}});
    return;
  }
  const std::span numbers(column.GetValues<uint64_t>(1), rows + (form == Form::kStrings ? 1 : 0));
  AddNumbers(numbers, /*are_offsets=*/form == Form::kStrings);
  if (form == Form::kStrings)
    values_.push_back({{column.GetValues<char>(2, static_cast<int64_t>(numbers.front())),
                        numbers.back() - numbers.front()}});
}

void WireRows::AddNumbers(std::span<const uint64_t> numbers, bool are_offsets) {
  uint64_t least = UINT64_MAX;
  uint64_t most = 0;
  for (const uint64_t number : numbers) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  const size_t width = DivideUp(std::bit_width((most - least) | 1), 8);
  Require(!are_offsets || width < kWide, "offsets that can begin at zero");
  values_.push_back({{reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()}, least, width});
  Append(are_offsets ? 0 : least, head_);
  Append(static_cast<uint8_t>(width), head_);
}

void WireRows::AppendTo(std::string& out) const {
  out += head_;
  for (const Values& values : values_) {
    const auto [bytes, least, width] = values;
    const size_t start = out.size();
    if (width == kWide) out += bytes;
    out.resize(start + values.size());
    char* next = out.data() + start;
    for (size_t first = 0; width < kWide && first < bytes.size(); first += kWide, next += width) {
      uint64_t number;
      std::memcpy(&number, &bytes[first], kWide);
      number -= least;
      std::memcpy(next, &number, kWide);
    }
  }
  if (streamed_) AppendStream(*streamed_, out);
}

Batch WireRows::Read(std::string bytes,
                     const std::function<std::shared_ptr<arrow::Buffer>(size_t)>& vectors) {
  return Reader(std::move(bytes)).Read(vectors);
}

}  // namespace nearjoin
