#include "base/arrow_kernels.h"

#include <arrow/array/array_nested.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/array/util.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/exec.h>
#include <arrow/extension_type.h>
#include <arrow/scalar.h>
#include <arrow/util/bitmap_ops.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/arrow_status.h"
#include "base/letter_case.h"
#include "base/reading_room.h"

namespace nearjoin {
namespace {

using arrow::Type;
using arrow::compute::CastOptions;
using DataPtr = std::shared_ptr<arrow::ArrayData>;
using TypePtr = std::shared_ptr<arrow::DataType>;

arrow::compute::ExecContext* Counted() {
  static auto* const context = new arrow::compute::ExecContext(CountedPool());
  return context;
}

bool IsContainer(Type::type type) { return type == Type::STRUCT || arrow::is_list_like(type); }

// Makes the offsets of `lists` count from 0, and returns the first and the number of the values they span.
template <typename Offset>
std::pair<int64_t, int64_t> RebaseOffsets(arrow::ArrayData& lists) {
  const Offset none = 0;
  const std::span offsets(lists.length == 0 ? &none : lists.GetValues<Offset>(1), lists.length + 1);
  const std::pair<int64_t, int64_t> values(offsets.front(), offsets.back() - offsets.front());
  if (lists.offset != 0 || values.first != 0 || lists.length == 0) {
    std::vector<Offset> rebased(offsets.size());
    std::ranges::transform(offsets, rebased.begin(), [&](Offset offset) { return offset - offsets.front(); });
    lists.buffers[1] = arrow::Buffer::FromVector(std::move(rebased));
  }
  return values;
}

// The same values, where every list and struct begins at 0 and its children hold only what it uses. Arrow's
// Take miscounts the offset of a fixed-size list within another. Only bitmaps and offsets are copied.
DataPtr Unsliced(const DataPtr& sliced) {
  const Type::type type = sliced->type->id();
  if (!IsContainer(type)) return sliced;
  const DataPtr data = sliced->Copy();
  std::pair used(data->offset, data->length);
  if (type == Type::FIXED_SIZE_LIST) {
    const int64_t size = static_cast<const arrow::FixedSizeListType&>(*data->type).list_size();
    used = {data->offset * size, data->length * size};
  } else if (type != Type::STRUCT) {
    used = type == Type::LARGE_LIST ? RebaseOffsets<int64_t>(*data) : RebaseOffsets<int32_t>(*data);
  }
  if (data->offset != 0 && data->buffers[0]) {
    data->buffers[0] = Unwrap(arrow::internal::CopyBitmap(
        arrow::default_memory_pool(), data->buffers[0]->data(), data->offset, data->length));
  }
  data->offset = 0;
  for (DataPtr& child : data->child_data) child = Unsliced(child->Slice(used.first, used.second));
  return data;
}

arrow::Result<DataPtr> CastUnsliced(const DataPtr& data, const TypePtr& type, const CastOptions& options);

// Where `stored` has the field that `wanted` calls `name`, or -1.
arrow::Result<int> PlaceOf(const std::string& name, const arrow::StructType& stored,
                           const arrow::StructType& wanted) {
  int place = stored.GetFieldIndex(name);
  if (place >= 0) return place;
  for (int i = 0; i < stored.num_fields(); ++i) {
    const std::string& own = stored.field(i)->name();
    if (!AreAlikeButForCase(own, name) || (own != name && wanted.GetFieldIndex(own) >= 0)) continue;
    if (place >= 0) return arrow::Status::Invalid("a struct has several fields that could be ", name);
    place = i;
  }
  return place;
}

// The key and value of a map go by place, as writers name them differently.
arrow::Result<DataPtr> CastStruct(const arrow::ArrayData& data, const TypePtr& type, bool by_place,
                                  const CastOptions& options) {
  const auto& stored = static_cast<const arrow::StructType&>(*data.type);
  DataPtr cast = data.Copy();
  cast->type = type;
  cast->child_data.resize(type->num_fields());
  for (int i = 0; i < type->num_fields(); ++i) {
    const arrow::Field& field = *type->field(i);
    const bool is_in_place = by_place || (i < stored.num_fields() && stored.field(i)->name() == field.name());
    ARROW_ASSIGN_OR_RAISE(
        const int place,
        is_in_place ? i : PlaceOf(field.name(), stored, static_cast<const arrow::StructType&>(*type)));
    DataPtr values = place < 0 ? arrow::NullArray(data.length).data() : data.child_data[place];
    // Under a null struct a required list is empty, whatever its size should be, so it takes that null.
    if (arrow::is_var_length_list(values->type->id()) && field.type()->id() == Type::FIXED_SIZE_LIST &&
        data.GetNullCount() > 0) {
      ARROW_ASSIGN_OR_RAISE(const auto flat, arrow::StructArray(data.Copy()).GetFlattenedField(place));
      values = Unsliced(flat->data());
    }
    ARROW_ASSIGN_OR_RAISE(cast->child_data[i], CastUnsliced(values, field.type(), options));
  }
  return cast;
}

// Lists of the same kind as `type`, with other items.
TypePtr ListsOf(const TypePtr& item, const arrow::DataType& type) {
  if (type.id() == Type::FIXED_SIZE_LIST)
    return arrow::fixed_size_list(item, static_cast<const arrow::FixedSizeListType&>(type).list_size());
  return type.id() == Type::LARGE_LIST ? arrow::large_list(item) : arrow::list(item);
}

// A null takes room among the items of fixed-size lists, which it need not have had in `lists`.
arrow::Result<DataPtr> ItemsWithRoomForNulls(const arrow::ArrayData& lists, const DataPtr& items,
                                             int64_t size) {
  const auto offset = [&](int64_t row) -> int64_t {
    return lists.type->id() == Type::LARGE_LIST ? lists.GetValues<int64_t>(1)[row]
                                                : lists.GetValues<int32_t>(1)[row];
  };
  arrow::Int64Builder places;
  ARROW_RETURN_NOT_OK(places.Reserve(lists.length * size));
  for (int64_t row = 0; row < lists.length; ++row) {
    const bool is_null = lists.IsNull(row);
    if (!is_null && offset(row + 1) - offset(row) != size)
      return arrow::Status::Invalid("a list does not have the size of its type");
    for (int64_t i = 0; i < size; ++i)
      is_null ? places.UnsafeAppendNull() : places.UnsafeAppend(offset(row) + i);
  }
  ARROW_ASSIGN_OR_RAISE(const auto indices, places.Finish());
  ARROW_ASSIGN_OR_RAISE(const auto moved, TakeValues(*arrow::MakeArray(items), *indices));
  return moved->data();
}

arrow::Result<DataPtr> CastLists(const arrow::ArrayData& data, const TypePtr& type,
                                 const CastOptions& options) {
  const TypePtr& item = type->field(0)->type();
  const bool are_maps = data.type->id() == Type::MAP && type->id() == Type::MAP;
  ARROW_ASSIGN_OR_RAISE(DataPtr items, are_maps ? CastStruct(*data.child_data[0], item, true, options)
                                                : CastUnsliced(data.child_data[0], item, options));
  DataPtr lists = data.Copy();
  if (type->id() == Type::FIXED_SIZE_LIST && data.type->id() != type->id() && data.GetNullCount() > 0) {
    const int64_t size = static_cast<const arrow::FixedSizeListType&>(*type).list_size();
    ARROW_ASSIGN_OR_RAISE(items, ItemsWithRoomForNulls(data, items, size));
    lists->buffers.resize(1);
  } else if (!ListsOf(item, *data.type)->Equals(ListsOf(item, *type))) {
    // Arrow changes the kind of list, with nulls standing in for the items.
    lists->type = ListsOf(arrow::null(), *data.type);
    lists->child_data[0] = arrow::NullArray(items->length).data();
    ARROW_ASSIGN_OR_RAISE(const arrow::Datum cast,
                          arrow::compute::Cast(lists, ListsOf(arrow::null(), *type), options));
    lists = cast.array()->Copy();
  }
  lists->type = type;
  lists->child_data = {std::move(items)};
  return lists;
}

// Arrow casts a time of day to text, as which a Delta table holds it, but not back.
arrow::Result<DataPtr> ParseTimes(const DataPtr& data, const TypePtr& type) {
  ARROW_ASSIGN_OR_RAISE(const arrow::Datum wide, arrow::compute::Cast(data, arrow::large_utf8()));
  ARROW_ASSIGN_OR_RAISE(const auto times, arrow::MakeBuilder(type));
  for (const arrow::LargeStringArray texts(wide.array()); const auto text : texts) {
    ARROW_ASSIGN_OR_RAISE(const auto time,
                          text ? arrow::Scalar::Parse(type, *text) : arrow::MakeNullScalar(type));
    ARROW_RETURN_NOT_OK(times->AppendScalar(*time));
  }
  ARROW_ASSIGN_OR_RAISE(const auto parsed, times->Finish());
  return parsed->data();
}

// Arrow's Cast gives a child of the null type the length of the outermost array, so it gets only flat arrays.
arrow::Result<DataPtr> CastUnsliced(const DataPtr& data, const TypePtr& type, const CastOptions& options) {
  const Type::type from = data->type->id();
  if (from == Type::EXTENSION && IsContainer(type->id())) {
    return CastUnsliced(Unsliced(arrow::ExtensionArray(data).storage()->data()), type, options);
  }
  if (from == Type::NA || (type->id() == Type::NA && data->GetNullCount() == data->length)) {
    ARROW_ASSIGN_OR_RAISE(const auto nulls, arrow::MakeArrayOfNull(type, data->length));
    return nulls->data();
  }
  if (arrow::is_string(from) && arrow::is_time(type->id())) return ParseTimes(data, type);
  // Arrow cuts the integer's bounds down to the decimal's width.
  if ((from == Type::DECIMAL32 || from == Type::DECIMAL64) && arrow::is_integer(type->id())) {
    const auto& own = static_cast<const arrow::DecimalType&>(*data->type);
    ARROW_ASSIGN_OR_RAISE(const DataPtr wide,
                          CastUnsliced(data, arrow::decimal128(own.precision(), own.scale()), options));
    return CastUnsliced(wide, type, options);
  }
  if (from == Type::STRUCT && type->id() == Type::STRUCT) return CastStruct(*data, type, false, options);
  if (arrow::is_list_like(from) && arrow::is_list_like(type->id())) return CastLists(*data, type, options);
  ARROW_ASSIGN_OR_RAISE(const arrow::Datum cast, arrow::compute::Cast(data, type, options, Counted()));
  return cast.array();
}

}  // namespace

arrow::Result<std::shared_ptr<arrow::Array>> TakeValues(const arrow::Array& values,
                                                        const arrow::Array& indices) {
  return arrow::compute::Take(*arrow::MakeArray(Unsliced(values.data())), indices,
                              arrow::compute::TakeOptions::Defaults(), Counted());
}

arrow::Result<std::shared_ptr<arrow::Array>> CastValues(const arrow::Array& values, const TypePtr& type,
                                                        const CastOptions& options) {
  ARROW_ASSIGN_OR_RAISE(const DataPtr cast, CastUnsliced(Unsliced(values.data()), type, options));
  return arrow::MakeArray(cast);
}

}  // namespace nearjoin
