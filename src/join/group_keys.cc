#include "join/group_keys.h"

#include <arrow/builder.h>

#include <string_view>
#include <utility>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"

namespace nearjoin {

GroupKeys::GroupKeys(const std::vector<Batch>& slots, ColumnRange columns, Pool& pool) {
  const KeyNumbers numbers(slots, columns, pool);
  of_rows_ = numbers.of_rows();
  std::vector<std::string_view> keys(numbers.distinct());
  for (const auto& [key, number] : numbers.number_of_key()) keys[number] = key;
  const size_t of_nulls = std::ranges::find(keys, "") - keys.begin();
  for (bool is_taken = false; uint32_t& group : of_rows_) {
    if (group != of_nulls || !std::exchange(is_taken, true)) continue;
    group = keys.size();
    keys.emplace_back();
  }
  arrow::LargeBinaryBuilder builder;
  for (const std::string_view key : keys) Check(builder.Append(key));
  Check(builder.Finish(&keys_));
}

std::shared_ptr<arrow::Array> GroupKeys::KeysOf(std::span<const uint32_t> rows) const {
  std::vector<uint32_t> groups(rows.size());
  std::ranges::transform(rows, groups.begin(), [&](uint32_t row) { return of_rows_[row]; });
  return Unwrap(TakeValues(*keys_, *ToArray(std::move(groups))));
}

uint64_t GroupKeys::BytesOf(std::span<const uint32_t> rows) const {
  uint64_t bytes = 0;
  for (const uint32_t row : rows) bytes += keys_->value_length(of_rows_[row]);
  return bytes;
}

}  // namespace nearjoin
