#include "index/source_rows.h"

#include <algorithm>

namespace nearjoin {

SourceRows::SourceRows(const Snapshot& base, std::span<const uint64_t> first_source_rows) {
  for (int number = 0; number < base.files_size(); ++number) {
    const DataFile& file = base.files(number);
    if (file.rows() > 0)
      by_position_.push_back({first_source_rows[number], file.first_position(), file.rows()});
  }
  by_source_row_ = by_position_;
  std::ranges::sort(by_source_row_, {}, &File::first_source_row);
}

uint64_t SourceRows::At(uint64_t position) const {
  const File& file = *std::prev(std::ranges::upper_bound(by_position_, position, {}, &File::first_position));
  return file.first_source_row + (position - file.first_position);
}

std::optional<uint64_t> SourceRows::PositionOf(uint64_t source_row) const {
  const auto next = std::ranges::upper_bound(by_source_row_, source_row, {}, &File::first_source_row);
  if (next == by_source_row_.begin()) return std::nullopt;
  const File& file = *std::prev(next);
  const uint64_t row = source_row - file.first_source_row;
  return row < file.rows ? std::optional(file.first_position + row) : std::nullopt;
}

}  // namespace nearjoin
