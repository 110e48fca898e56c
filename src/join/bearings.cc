#include "join/bearings.h"

#include <cstring>

#include "base/arrow_status.h"

namespace nearjoin {
namespace {

std::shared_ptr<arrow::Array> ToColumn(const Ragged<uint32_t>& lists) {
  return ToLists({lists.offsets.begin(), lists.offsets.end()}, *ToArray(lists.values));
}

Ragged<uint32_t> FromColumn(const arrow::Array& column) {
  auto [offsets, values] = FromLists(column);
  const uint32_t* lists = values->data()->GetValues<uint32_t>(1);
  return {std::move(offsets), {lists, lists + values->length()}};
}

}  // namespace

Bearings::Bearings(const arrow::RecordBatch& carry) {
  for (int column = 0; column < kColumns; ++column) columns_[column] = carry.GetColumnByName(kNames[column]);
}

Bearings Bearings::WithFirstRound(const ivf::FirstRound& first) const {
  Bearings more = *this;
  more.columns_[kLists] = ToColumn(first.lists);
  if (first.outlooks.empty()) return more;
  const auto bytes = std::as_bytes(std::span(first.outlooks));
  more.columns_[kOutlooks] = std::make_shared<arrow::FixedSizeBinaryArray>(
      arrow::fixed_size_binary(sizeof(ivf::Outlook)), std::ssize(first.outlooks),
      arrow::Buffer::FromVector(std::vector(bytes.begin(), bytes.end())));
  return more;
}

Bearings Bearings::WithFirstFloors(std::span<const double> floors) const {
  Bearings more = *this;
  more.columns_[kFirstFloors] = ToArray(std::vector(floors.begin(), floors.end()));
  return more;
}

Bearings Bearings::WithFurther(const Ragged<uint32_t>& lists) const {
  Bearings more = *this;
  more.columns_[kFurther] = ToColumn(lists);
  return more;
}

std::optional<Ragged<uint32_t>> Bearings::further() const {
  return columns_[kFurther] ? std::optional(FromColumn(*columns_[kFurther])) : std::nullopt;
}

std::optional<ivf::FirstRound> Bearings::first_round() const {
  if (!columns_[kLists]) return std::nullopt;
  ivf::FirstRound first{FromColumn(*columns_[kLists])};
  if (const auto* outlooks = static_cast<const arrow::FixedSizeBinaryArray*>(columns_[kOutlooks].get())) {
    first.outlooks.resize(outlooks->length());
    std::memcpy(first.outlooks.data(), outlooks->raw_values(), std::span(first.outlooks).size_bytes());
  }
  return first;
}

std::span<const double> Bearings::first_floors() const {
  const auto& floors = columns_[kFirstFloors];
  if (!floors) return {};
  return {floors->data()->GetValues<double>(1), static_cast<size_t>(floors->length())};
}

Bearings Bearings::Slice(size_t first, size_t count) const {
  Bearings slice = *this;
  for (auto& column : slice.columns_) {
    if (column) column = column->Slice(static_cast<int64_t>(first), static_cast<int64_t>(count));
  }
  return slice;
}

Batch Bearings::AddTo(Batch carry) const {
  for (int column = 0; column < kColumns; ++column) {
    if (columns_[column]) carry = Unwrap(carry->AddColumn(0, kNames[column], columns_[column]));
  }
  return carry;
}

}  // namespace nearjoin
