#include "table/rows.h"

#include <arrow/array.h>

namespace nearjoin {

Matrix Rows::vectors() const {
  const arrow::ArrayData& lists = *batch->column_data()[kVector];
  const arrow::ArrayData& values = *lists.child_data[0];
  const uint32_t dims = static_cast<const arrow::FixedSizeListType&>(*lists.type).list_size();
  const int64_t skipped_bytes = (values.offset + lists.offset * dims) * values.type->byte_width();
  return {values.GetValues<uint8_t>(1, skipped_bytes), size(), dims,
          values.type->id() == arrow::Type::DOUBLE};
}

std::span<const uint64_t> Rows::positions() const {
  return {batch->column_data()[kPosition]->GetValues<uint64_t>(1), size()};
}

}  // namespace nearjoin
