#include "table/parquet/value_decoder.h"

#include <arrow/util/float16.h>

#include <algorithm>

#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr uint64_t kPartValues = 128 << 10;  // A large page is decompressed this much at a time.

Type::type ElementOf(const parquet::ColumnDescriptor& column) {
  switch (column.physical_type()) {
      // clang-format off
    case parquet::Type::FLOAT: return Type::FLOAT;
    case parquet::Type::DOUBLE: return Type::DOUBLE;
    case parquet::Type::INT32: return Type::INT32;
    case parquet::Type::INT64: return Type::INT64;
    default: break;
      // clang-format on
  }
  Expect(column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY && column.type_length() == 2,
         "its vectors are not stored as numbers");
  return column.logical_type()->is_float16() ? Type::HALF_FLOAT : Type::UINT16;
}

uint64_t WidthOf(Type::type element) { return arrow::bit_width(element) / 8; }

BufferPtr WidenHalves(const arrow::Buffer& halves, uint64_t count) {
  std::vector<float> floats(count);
  for (uint64_t i = 0; i < count; ++i)
    floats[i] = arrow::util::Float16::FromBytes(halves.data() + 2 * i).ToFloat();
  return arrow::Buffer::FromVector(std::move(floats));
}

}  // namespace

ValueDecoder::ValueDecoder(ColumnChunk& chunk) : chunk_(chunk), element_(ElementOf(chunk.column())) {}

template <typename Physical>
parquet::TypedDecoder<Physical>& ValueDecoder::DictionaryDecoder() {
  if (!dictionary_) {
    auto [count, entries] = chunk_.ReadDictionary();
    Expect(count * WidthOf(element_) <= static_cast<uint64_t>(entries->size()), "a dictionary is cut short");
    if (element_ == Type::HALF_FLOAT) entries = WidenHalves(*entries, count);
    const auto plain = parquet::MakeTypedDecoder<Physical>(parquet::Encoding::PLAIN, &chunk_.column());
    plain->SetData(count, entries->data(), entries->size());
    auto decoder = parquet::MakeDictDecoder<Physical>(&chunk_.column());
    decoder->SetDict(plain.get());
    dictionary_ = std::move(decoder);
  }
  return dynamic_cast<parquet::TypedDecoder<Physical>&>(*dictionary_);
}

template <typename Physical>
BufferPtr ValueDecoder::DecodeAs(const arrow::Buffer& encoded, uint32_t count) {
  using Value = Physical::c_type;
  const PageHeader& header = chunk_.header();
  const auto own = header.uses_dictionary()
                       ? nullptr
                       : parquet::MakeTypedDecoder<Physical>(header.encoding, &chunk_.column());
  parquet::TypedDecoder<Physical>& decoder = own ? *own : DictionaryDecoder<Physical>();
  decoder.SetData(header.values, encoded.data(), encoded.size());
  BufferPtr decoded = Expect(arrow::AllocateBuffer(count * sizeof(Value)));
  auto* values = decoded->mutable_data_as<Value>();
  Expect(decoder.Decode(values, count) == static_cast<int>(count), "a page has too few values");
  if constexpr (std::is_same_v<Physical, parquet::FLBAType>) {
    // Arrow gives a pointer to each half-precision value. The values take their place.
    for (uint64_t i = 0; i < count; ++i) std::memcpy(decoded->mutable_data() + 2 * i, values[i].ptr, 2);
  }
  return decoded;
}

ValueDecoder::Values ValueDecoder::Decode(const arrow::Buffer& encoded, uint32_t count) {
  if (element_ == Type::DOUBLE) return {DecodeAs<parquet::DoubleType>(encoded, count), element_};
  if (element_ == Type::INT32) return {DecodeAs<parquet::Int32Type>(encoded, count), element_};
  if (element_ == Type::INT64) return {DecodeAs<parquet::Int64Type>(encoded, count), element_};
  // A dictionary of half-precision values is widened once, not at every use.
  if (element_ == Type::FLOAT || (element_ == Type::HALF_FLOAT && chunk_.header().uses_dictionary())) {
    return {DecodeAs<parquet::FloatType>(encoded, count), Type::FLOAT};
  }
  return {DecodeAs<parquet::FLBAType>(encoded, count), element_};
}

void ValueDecoder::Write(uint64_t offset, const std::vector<Copy>& copies, VectorSink& sink) {
  if (copies.empty()) return;
  if (chunk_.header().encoding != parquet::Encoding::PLAIN) {
    const auto [bytes, element] =
        Decode(*chunk_.Part(offset, chunk_.body_bytes() - offset), copies.back().from + copies.back().count);
    for (const Copy& copy : copies) {
      sink.Write(copy.to, element, bytes->data() + copy.from * WidthOf(element), copy.count);
    }
    return;
  }
  const uint64_t width = WidthOf(element_);
  for (const Copy& copy : copies) {
    for (uint64_t done = 0; done < copy.count; done += kPartValues) {
      const uint64_t count = std::min(kPartValues, copy.count - done);
      const BufferPtr part = chunk_.Part(offset + (copy.from + done) * width, count * width);
      sink.Write(copy.to + done, element_, part->data(), count);
    }
  }
}

}  // namespace nearjoin::table
