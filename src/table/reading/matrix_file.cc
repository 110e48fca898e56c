#include "table/reading/matrix_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/array.h>

#include <algorithm>
#include <format>

#include "table/file/columns.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kMostNpyHeaderBytes = 4096;
constexpr const char* kDamagedHeader = "its NumPy header is damaged";

struct MatrixLayout {
  enum Order { kByRow, kByColumn, kByRowAfterLength };

  TypePtr element;
  uint64_t rows = 0;
  uint64_t dims = 0;
  uint64_t offset = 0;
  Order order = kByRow;
};

class MatrixFile : public FileReader {
 public:
  MatrixFile(FileBytes bytes, MatrixLayout layout)
      : bytes_(std::move(bytes)),
        layout_(std::move(layout)),
        width_(layout_.element->byte_width()),
        row_bytes_(layout_.dims * width_),
        schema_(
            arrow::schema({arrow::field("vector", arrow::fixed_size_list(layout_.element, layout_.dims))})) {}

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return layout_.rows; }

  Survey TakeSurvey(const SurveyRequest& request) override {
    return {.lengths = {{layout_.dims, rows()}},
            .attribute_bytes = request.attribute_columns.size() * bytes_.size()};
  }

  void ReadVectors(int /*column*/, VectorSink& sink) override {
    const arrow::Type::type element = ElementOf(*layout_.element);
    const uint64_t dims = layout_.dims;
    if (!sink.Takes(dims)) {
      for (uint64_t row = sink.first(); row < sink.end(); ++row) sink.RejectLength(row, dims);
    } else if (layout_.order == MatrixLayout::kByRow && dims == sink.length()) {
      sink.WriteFromFile(sink.first() * dims, element, bytes_, layout_.offset + sink.first() * row_bytes_,
                         (sink.end() - sink.first()) * dims);
    } else {
      // By column, a block takes a read for each dim.
      const uint64_t block_bytes =
          bytes_.best_read_bytes() * (layout_.order == MatrixLayout::kByColumn ? 16 : 1);
      const uint64_t step = 1 + block_bytes / row_bytes_;
      for (uint64_t row = sink.first(); row < sink.end(); row += step) {
        const uint64_t count = std::min(step, sink.end() - row);
        const BufferPtr block = ReadByRow(row, count);
        for (uint64_t i = 0; i < count; ++i)
          sink.Write((row + i) * sink.length(), element, block->data() + i * row_bytes_, sink.length());
      }
    }
  }

  Lengths ReadLengths(int /*column*/, uint64_t /*first*/, uint64_t count) override {
    Lengths lengths(count, layout_.dims);
    return lengths;
  }

  arrow::ArrayVector ReadColumn(int /*column*/, uint64_t first, uint64_t count) override {
    const auto values =
        arrow::ArrayData::Make(layout_.element, count * layout_.dims, {nullptr, ReadByRow(first, count)}, 0);
    return {
        arrow::MakeArray(arrow::ArrayData::Make(schema_->field(0)->type(), count, {nullptr}, {values}, 0))};
  }

 private:
  BufferPtr ReadByRow(uint64_t first, uint64_t count) const {
    if (layout_.order == MatrixLayout::kByRow)
      return bytes_.Read(layout_.offset + first * row_bytes_, count * row_bytes_);
    BufferPtr rows = Expect(arrow::AllocateBuffer(count * row_bytes_));
    uint8_t* out = rows->mutable_data();
    if (layout_.order == MatrixLayout::kByColumn) {
      for (uint64_t dim = 0; dim < layout_.dims; ++dim) {
        const BufferPtr column =
            bytes_.Read(layout_.offset + (dim * layout_.rows + first) * width_, count * width_);
        for (uint64_t row = 0; row < count; ++row) {
          std::memcpy(out + row * row_bytes_ + dim * width_, column->data() + row * width_, width_);
        }
      }
      return rows;
    }
    const uint64_t stride = sizeof(uint32_t) + row_bytes_;
    const BufferPtr stored = bytes_.Read(first * stride, count * stride);
    for (uint64_t row = 0; row < count; ++row) {
      const uint8_t* at = stored->data() + row * stride;
      Expect(LoadUnaligned<uint32_t>(at) == layout_.dims, "its vectors differ in length");
      std::memcpy(out + row * row_bytes_, at + sizeof(uint32_t), row_bytes_);
    }
    return rows;
  }

  FileBytes bytes_;
  MatrixLayout layout_;
  uint64_t width_;
  uint64_t row_bytes_;
  std::shared_ptr<arrow::Schema> schema_;
};

// What follows `key` in the header's Python dictionary, which has no spaces and only single quotes.
std::string_view ValueOf(std::string_view header, std::string_view key) {
  const size_t at = header.find(std::format("'{}':", key));
  Expect(at != std::string_view::npos, kDamagedHeader);
  return header.substr(at + key.size() + 3);
}

TypePtr NpyElement(std::string_view descriptor, const std::string& url) {
  const std::map<std::string_view, TypePtr> types{
      {"'<f2'", arrow::float16()}, {"'<f4'", arrow::float32()}, {"'<f8'", arrow::float64()},
      {"'|i1'", arrow::int8()},    {"'|u1'", arrow::uint8()},   {"'<i2'", arrow::int16()},
      {"'<u2'", arrow::uint16()},  {"'<i4'", arrow::int32()},   {"'<i8'", arrow::int64()}};
  descriptor = descriptor.substr(0, descriptor.find_first_of(",}"));
  if (const auto type = types.find(descriptor); type != types.end()) return type->second;
  if (descriptor == "'<V2'" || descriptor == "'|V2'") return arrow::fixed_size_binary(2);
  throw Error(ErrorKind::kInput,
              std::format("{} holds an array of dtype {}, not of little-endian numbers", url,
                          Quote(std::string(descriptor))),
              "save numpy.stack(vectors).astype('float32')");
}

std::vector<uint64_t> NpyShape(std::string_view tuple) {
  std::vector<uint64_t> shape;
  tuple = tuple.substr(0, tuple.find(')'));
  Expect(tuple.starts_with('('), kDamagedHeader);
  for (std::string_view number : absl::StrSplit(tuple.substr(1), ',', absl::SkipEmpty())) {
    absl::ConsumeSuffix(&number, "L");  // As Python 2 wrote it.
    Expect(absl::SimpleAtoi(number, &shape.emplace_back()), kDamagedHeader);
  }
  if (shape.size() == 3 && shape[1] == 1) shape.erase(shape.begin() + 1);
  return shape;
}

}  // namespace

std::unique_ptr<FileReader> OpenNpyFile(FileBytes bytes) {
  // The magic, a major and a minor version, the header's length in 2 bytes (later 4), and the header.
  const std::string start = bytes.Read(0, std::min(bytes.size(), kMostNpyHeaderBytes))->ToString();
  Expect(start.size() >= 12, "it ends too soon");
  MatrixLayout layout{.offset = start[6] == 1 ? 10 + uint64_t{LoadUnaligned<uint16_t>(&start[8])}
                                              : 12 + uint64_t{LoadUnaligned<uint32_t>(&start[8])}};
  const std::string header = absl::StrReplaceAll(start.substr(0, layout.offset), {{" ", ""}, {"\"", "'"}});
  layout.element = NpyElement(ValueOf(header, "descr"), bytes.url());
  const std::string_view by_column = ValueOf(header, "fortran_order");
  if (by_column.starts_with("True")) layout.order = MatrixLayout::kByColumn;
  Expect(layout.order == MatrixLayout::kByColumn || by_column.starts_with("False"), kDamagedHeader);
  const std::vector<uint64_t> shape = NpyShape(ValueOf(header, "shape"));
  if (shape != std::vector<uint64_t>{0}) {
    if (shape.size() != 2 || (shape[0] > 0 && shape[1] == 0)) {
      throw Error(ErrorKind::kInput, std::format("the array in {} is not a matrix", bytes.url()),
                  "reshape it to (rows, dims)");
    }
    layout.rows = shape[0];
    layout.dims = shape[1];
  }
  Expect(layout.offset <= bytes.size() && layout.dims <= INT32_MAX, kDamagedHeader);
  const uint64_t row_bytes = std::max<uint64_t>(1, layout.dims * layout.element->byte_width());
  Expect(layout.rows <= (bytes.size() - layout.offset) / row_bytes, "it was cut short");
  Expect(layout.rows * row_bytes == bytes.size() - layout.offset, "it holds more than one array");
  return std::make_unique<MatrixFile>(std::move(bytes), std::move(layout));
}

std::unique_ptr<FileReader> OpenFvecsFile(FileBytes bytes) {
  MatrixLayout layout{.element = arrow::float32(), .order = MatrixLayout::kByRowAfterLength};
  if (bytes.size() > 0) {
    layout.dims = LoadUnaligned<uint32_t>(bytes.Read(0, sizeof(uint32_t))->data());
    const uint64_t stride = sizeof(uint32_t) + layout.dims * sizeof(float);
    Expect(layout.dims > 0 && layout.dims <= INT32_MAX && bytes.size() % stride == 0,
           "it was cut short, or its vectors differ in length");
    layout.rows = bytes.size() / stride;
  }
  return std::make_unique<MatrixFile>(std::move(bytes), std::move(layout));
}

}  // namespace nearjoin::table
