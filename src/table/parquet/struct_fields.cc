#include "table/parquet/struct_fields.h"

#include <arrow/array.h>
#include <arrow/array/concatenate.h>

#include <ranges>
#include <utility>

#include "base/reading_room.h"
#include "table/file/file_errors.h"
#include "table/parquet/attribute_pages.h"

namespace nearjoin::table {
namespace {

using DataPtr = std::shared_ptr<arrow::ArrayData>;

// A struct, list or map on the way from the column down to a field.
struct Enclosing {
  TypePtr type;
  std::string field_name;
  DataPtr read;  // With only that field. Any of them tells the nulls, and a list's offsets.

  // A map that lacks its keys or values is a list.
  TypePtr Around(const TypePtr& field) const {
    if (type->id() == arrow::Type::STRUCT) return arrow::struct_({arrow::field(field_name, field)});
    return type->id() == arrow::Type::MAP ? arrow::list(field) : WithChildren(type, {field});
  }
};

DataPtr ReadWhole(const parquet::arrow::SchemaField& field, TypePtr type, const LeafReader& read,
                  std::vector<Enclosing>& path) {
  for (const Enclosing& outer : path | std::views::reverse) type = outer.Around(type);
  const std::vector<int> leaves = LeavesOf(field);
  Expect(!leaves.empty(), "a field has no values");
  arrow::ArrayVector pieces = read(leaves);
  for (auto& piece : pieces) piece = Conform(*piece, type);
  // The copy begins at offset 0 on every level.
  DataPtr data = Expect(arrow::Concatenate(pieces, CountedPool()))->data();
  for (Enclosing& outer : path) outer.read = std::exchange(data, DataPtr(data->child_data[0]));
  return data;
}

DataPtr ReadEach(const parquet::arrow::SchemaField& field, const TypePtr& type, const LeafReader& read,
                 std::vector<Enclosing>& path) {
  if (!IsReadByFields(field)) return ReadWhole(field, type, read, path);
  arrow::ArrayDataVector children;
  path.push_back({.type = type});
  for (int place = 0; place < type->num_fields(); ++place) {
    path.back().field_name = field.children.at(place).field->name();
    children.push_back(ReadEach(field.children.at(place), type->field(place)->type(), read, path));
    Expect(children.back()->length == children.front()->length,
           "the fields of a list disagree on its length");
  }
  if (type->id() == arrow::Type::MAP)
    Expect(children[0]->GetNullCount() == 0 && children[0]->child_data[0]->GetNullCount() == 0,
           "a map has a null key");
  DataPtr whole = path.back().read->Copy();
  path.pop_back();
  whole->type = type;
  whole->child_data = std::move(children);
  return whole;
}

}  // namespace

parquet::arrow::SchemaField Alone(std::span<const parquet::arrow::SchemaField> columns,
                                  std::span<const int> places, const TypePtr& type) {
  const parquet::arrow::SchemaField& column = columns[places[0]];
  parquet::arrow::SchemaField alone = places.size() == 1 ? column : parquet::arrow::SchemaField();
  if (places.size() > 1) alone.children = {Alone(column.children, places.subspan(1), type)};
  alone.field = arrow::field(column.field->name(),
                             places.size() == 1 ? type : arrow::struct_({alone.children[0].field}));
  return alone;
}

bool IsReadByFields(const parquet::arrow::SchemaField& column) {
  if (LeavesOf(column).size() <= 1) return false;
  const arrow::Type::type kind = column.field->type()->id();
  if (arrow::is_list_like(kind)) return IsReadByFields(column.children.at(0));
  return kind == arrow::Type::STRUCT;
}

std::shared_ptr<arrow::Array> ReadByFields(const parquet::arrow::SchemaField& column, const TypePtr& type,
                                           const LeafReader& read) {
  std::vector<Enclosing> path;
  return arrow::MakeArray(ReadEach(column, type, read, path));
}

}  // namespace nearjoin::table
