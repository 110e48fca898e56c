#include "join/sorted_column.h"

#include <arrow/array/builder_binary.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <ranges>
#include <span>
#include <string>

#include "base/arrow_status.h"
#include "exchange/batches.h"

namespace nearjoin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

constexpr uint64_t kSignBit = uint64_t{1} << 63;

// The same order in one of a few types.
ArrayPtr Widened(const ArrayPtr& column) {
  const arrow::Type::type id = column->type_id();
  if (id == arrow::Type::UINT64) return column;
  if (arrow::is_floating(id)) return Cast(column, arrow::float64());
  if (const auto* decimal = dynamic_cast<const arrow::DecimalType*>(column->type().get()))
    return Cast(column, arrow::decimal256(arrow::Decimal256Type::kMaxPrecision, decimal->scale()));
  if (arrow::is_base_binary_like(id) || id == arrow::Type::FIXED_SIZE_BINARY)
    return Cast(column, arrow::large_binary());
  if (arrow::is_integer(id) || id == arrow::Type::BOOL) return Cast(column, arrow::int64());
  return Widened(Unwrap(column->View(column->type()->bit_width() == 32 ? arrow::int32() : arrow::int64())));
}

// Calls visit(key_at) for a widened column. Keys are ordered as the values are, and a NaN has none.
void WithKeys(const arrow::Array& column, const auto& visit) {
  if (column.type_id() == arrow::Type::LARGE_BINARY) {
    const auto* texts = static_cast<const arrow::LargeBinaryArray*>(&column);
    visit([&](int64_t row) { return std::optional(texts->GetView(row)); });
  } else if (column.type_id() == arrow::Type::DECIMAL256) {
    const auto* decimals = static_cast<const arrow::Decimal256Array*>(&column);
    visit([&](int64_t row) { return std::optional(arrow::Decimal256(decimals->GetValue(row))); });
  } else {
    visit([id = column.type_id(),
           words = column.data()->GetValues<uint64_t>(1)](int64_t row) -> std::optional<uint64_t> {
      const uint64_t word = words[row];
      if (id != arrow::Type::DOUBLE) return id == arrow::Type::INT64 ? word ^ kSignBit : word;
      if (std::isnan(std::bit_cast<double>(word))) return std::nullopt;
      return word > kSignBit ? ~word : word | kSignBit;  // Both zeros have one key.
    });
  }
}

// Eight bytes of the text from `offset` on, with zeros after its end.
uint64_t WordOf(std::string_view text, size_t offset) {
  uint64_t word = 0;
  if (offset < text.size()) text.copy(reinterpret_cast<char*>(&word), sizeof word, offset);
  return __builtin_bswap64(word);
}

// Sorts the rows that are the values. Texts agree before `offset`, and go by one word at a time while many
// do.
void SortByKey(std::span<hwy::K64V64> rows, const auto& key_at, size_t offset = 0) {
  constexpr size_t kFewestByWords = 32;
  constexpr size_t kMostBytesByWords = 128;
  using Key = decltype(key_at(0))::value_type;
  if constexpr (std::is_same_v<Key, uint64_t>) {
    for (hwy::K64V64& row : rows) row.key = *key_at(row.value);
    return hwy::VQSort(rows.data(), rows.size(), hwy::SortAscending());
  } else if constexpr (std::is_same_v<Key, std::string_view>) {
    const auto goes_on = [&](const hwy::K64V64& row) { return key_at(row.value)->size() > offset; };
    if (rows.size() >= kFewestByWords && offset < kMostBytesByWords && std::ranges::any_of(rows, goes_on)) {
      for (hwy::K64V64& row : rows) row.key = WordOf(*key_at(row.value), offset);
      hwy::VQSort(rows.data(), rows.size(), hwy::SortAscending());
      for (auto first = rows.begin(), end = first; first != rows.end(); first = end) {
        end = std::find_if(first, rows.end(), [&](const hwy::K64V64& row) { return row.key != first->key; });
        if (end - first > 1) SortByKey({first, end}, key_at, offset + sizeof(uint64_t));
      }
      return;
    }
  }
  std::ranges::sort(rows, std::less(), [&](const hwy::K64V64& row) { return *key_at(row.value); });
}

void AppendInOrder(uint64_t word, std::string& bytes) {
  word = __builtin_bswap64(word);
  bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
}

void AppendInOrder(const arrow::Decimal256& decimal, std::string& bytes) {
  auto words = decimal.little_endian_array();
  words.back() ^= kSignBit;
  for (const uint64_t word : words | std::views::reverse) AppendInOrder(word, bytes);
}

// Each word is followed by how many of its bytes count, or by one more if the text goes on.
void AppendInOrder(std::string_view text, std::string& bytes) {
  for (size_t offset = 0; offset == 0 || offset < text.size(); offset += sizeof(uint64_t)) {
    AppendInOrder(WordOf(text, offset), bytes);
    bytes.push_back(static_cast<char>(std::min(text.size() - offset, sizeof(uint64_t) + 1)));
  }
}

// Calls take(bytes) for each row.
void ForEachInOrder(const std::vector<Batch>& batches, const std::vector<SortKey>& keys, const auto& take) {
  enum Mark : char { kValue, kNan, kNull };
  std::string bytes;
  for (const Batch& batch : batches) {
    arrow::ArrayVector columns;
    for (const SortKey& key : keys) columns.push_back(Widened(batch->column(key.column)));
    for (int64_t row = 0; row < batch->num_rows(); ++row, bytes.clear()) {
      for (size_t column = 0; column < columns.size(); ++column) {
        WithKeys(*columns[column], [&](const auto& key_at) {
          const bool is_null = columns[column]->IsNull(row);
          const auto key = is_null ? std::nullopt : key_at(row);
          bytes.push_back(key ? kValue : is_null ? kNull : kNan);
          size_t next = bytes.size();
          if (key) AppendInOrder(*key, bytes);
          for (; keys[column].is_descending && next < bytes.size(); ++next)
            bytes[next] = static_cast<char>(~bytes[next]);
        });
      }
      take(bytes);
    }
  }
}

}  // namespace

ArrayPtr InOneColumn(const std::vector<Batch>& batches, const std::vector<SortKey>& keys) {
  // A buffer that grew would take up to three times its size.
  int64_t size = 0;
  ForEachInOrder(batches, keys, [&](const std::string& bytes) { size += std::ssize(bytes); });
  arrow::LargeBinaryBuilder all;
  Check(all.ReserveData(size));
  ForEachInOrder(batches, keys, [&](const std::string& bytes) { Check(all.Append(bytes)); });
  return Unwrap(all.Finish());
}

SortedColumn::SortedColumn(const ArrayPtr& column) : valid_(column->length() - column->null_count()) {
  const ArrayPtr wide = Widened(column);
  if (wide->type_id() == arrow::Type::LARGE_BINARY) texts_ = wide;
  WithKeys(*wide, [&](const auto& key_at) {
    using Key = decltype(key_at(0))::value_type;
    std::vector<hwy::K64V64> rows;
    rows.reserve(valid_);
    for (int64_t row = 0; row < wide->length(); ++row) {
      if (wide->IsValid(row) && key_at(row)) rows.push_back({.value = static_cast<uint64_t>(row)});
    }
    SortByKey(rows, key_at);
    ordered_ = rows.size();
    ranks_.resize(wide->length());
    for (int64_t row = 0; row < wide->length(); ++row) ranks_[row] = wide->IsValid(row) ? ordered_ : valid_;
    std::vector<Key>& keys = keys_.emplace<std::vector<Key>>(rows.size());
    for (uint32_t rank = 0; rank < ordered_; ++rank) {
      keys[rank] = *key_at(rows[rank].value);
      ranks_[rows[rank].value] = rank;
    }
  });
}

std::vector<SortedColumn::Borders> SortedColumn::Locate(const ArrayPtr& values) const {
  const ArrayPtr wide = Widened(values);
  std::vector<Borders> borders(wide->length());
  WithKeys(*wide, [&](const auto& key_at) {
    const auto& keys = std::get<std::vector<typename decltype(key_at(0))::value_type>>(keys_);
    for (int64_t row = 0; row < wide->length(); ++row) {
      if (wide->IsNull(row)) continue;
      borders[row].back() = valid_;
      const auto key = key_at(row);
      if (!key) continue;
      const auto [first, end] = std::ranges::equal_range(keys, *key, std::less());
      borders[row][table::kEqual] = first - keys.begin();
      borders[row][table::kGreater] = end - keys.begin();
      borders[row][table::kUnordered] = ordered_;
    }
  });
  return borders;
}

}  // namespace nearjoin
