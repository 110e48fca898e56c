// Finds what a name stands for: a column, or with dots a field of a struct, at any depth. Both are numbered
// alike, so whoever has the number sees a flat column. It is null wherever a struct around it is.
#pragma once

#include <arrow/type.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "table/snapshot.pb.h"

namespace nearjoin::table {

using FieldPtr = std::shared_ptr<arrow::Field>;

// The column of that name, or else of that name in another letter case; -1 if there is none.
// Throws kInput, naming `url`, if there are several. Beyond ASCII two cases often name two things, as δ and Δ
// do, so those letters are folded only for a caller who can tell.
int FindColumn(const arrow::Schema& schema, const std::string& name, const std::string& url,
               bool in_any_script = false);

// A schema's columns keep their numbers. The fields of its structs follow, level by level.
class ColumnTree {
 public:
  struct Reach {
    int column = -1;        // What the longest start of the name stands for, if any does.
    bool is_whole = false;  // That start is all of the name.
  };

  explicit ColumnTree(const arrow::Schema& schema);

  // A field comes under its whole name.
  FieldPtr Flat(int column) const;
  arrow::FieldVector AllFlat() const;
  arrow::FieldVector FlatFieldsOf(int column) const;
  // The place of its column in the schema, and then that of each field in its struct.
  std::vector<int> PlacesOf(int column) const;
  FieldPath PathOf(int column) const;

  // Each step is found as by FindColumn. The longest name wins, so a column called a.b hides a's field b.
  Reach Approach(std::string_view name, const std::string& url) const { return Approach(-1, name, url); }
  // -1 unless it stands for something.
  int Find(std::string_view name, const std::string& url) const;
  // The same for a path that the table has declared.
  int Follow(const FieldPath& path, const std::string& url) const;

 private:
  struct Node {
    int parent;
    int first_field = 0;
  };

  // The parent of the columns is -1.
  int FirstIn(int parent) const { return parent < 0 ? 0 : nodes_[parent].first_field; }
  std::span<const FieldPtr> FieldsIn(int parent) const;
  Reach Approach(int parent, std::string_view name, const std::string& url) const;

  size_t columns_;
  arrow::FieldVector fields_;
  std::vector<Node> nodes_;
};

// The column or field of that name as a flat column, or null.
FieldPtr FindFlat(const arrow::Schema& schema, const std::string& name, const std::string& url);

// Null if the name is that of a column.
const FieldPath* FieldNamed(const Snapshot& snapshot, const std::string& name);

// The field that lies so deep in structs, each of which has only one field.
std::shared_ptr<arrow::Array> Innermost(std::shared_ptr<arrow::Array> structs, size_t depth);

// The first few, for a message.
std::string Names(std::span<const FieldPtr> fields);

}  // namespace nearjoin::table
