#include "table/file/column_tree.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <arrow/array.h>

#include <algorithm>
#include <format>

#include "base/letter_case.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr size_t kMostNamed = 8;

bool IsStruct(const arrow::Field& field) { return field.type()->id() == arrow::Type::STRUCT; }

int FindAmong(std::span<const FieldPtr> fields, std::string_view name, const std::string& url,
              bool in_any_script) {
  arrow::FieldVector found;
  const auto look = [&](const auto& are_alike) {
    std::ranges::copy_if(fields, std::back_inserter(found),
                         [&](const FieldPtr& field) { return are_alike(field->name(), name); });
  };
  look(std::equal_to());
  if (found.empty()) look(in_any_script ? AreAlikeButForCase : absl::EqualsIgnoreCase);
  if (found.size() > 1) {
    throw Error(ErrorKind::kInput,
                std::format("{} has several columns that could be {}: {}", url, Quote(std::string(name)),
                            Names(found)),
                "name one exactly, or rename the others");
  }
  return found.empty() ? -1 : static_cast<int>(std::ranges::find(fields, found[0]) - fields.begin());
}

}  // namespace

int FindColumn(const arrow::Schema& schema, const std::string& name, const std::string& url,
               bool in_any_script) {
  return FindAmong(schema.fields(), name, url, in_any_script);
}

ColumnTree::ColumnTree(const arrow::Schema& schema)
    : columns_(schema.num_fields()), fields_(schema.fields()), nodes_(columns_, {.parent = -1}) {
  for (int column = 0; column < std::ssize(nodes_); ++column) {
    nodes_[column].first_field = static_cast<int>(nodes_.size());
    if (!IsStruct(*fields_[column])) continue;
    const arrow::FieldVector& inner = fields_[column]->type()->fields();
    fields_.insert(fields_.end(), inner.begin(), inner.end());
    nodes_.resize(fields_.size(), {.parent = column});
  }
}

FieldPtr ColumnTree::Flat(int column) const {
  std::string name = fields_[column]->name();
  for (int at = nodes_[column].parent; at >= 0; at = nodes_[at].parent)
    name.insert(0, fields_[at]->name() + ".");
  return nodes_[column].parent < 0 ? fields_[column] : fields_[column]->WithName(name)->WithNullable(true);
}

arrow::FieldVector ColumnTree::AllFlat() const {
  arrow::FieldVector all;
  for (int column = 0; column < std::ssize(nodes_); ++column) all.push_back(Flat(column));
  return all;
}

arrow::FieldVector ColumnTree::FlatFieldsOf(int column) const {
  arrow::FieldVector inner;
  for (int place = 0; place < std::ssize(FieldsIn(column)); ++place)
    inner.push_back(Flat(FirstIn(column) + place));
  return inner;
}

std::vector<int> ColumnTree::PlacesOf(int column) const {
  std::vector<int> places;
  for (; column >= 0; column = nodes_[column].parent)
    places.insert(places.begin(), column - FirstIn(nodes_[column].parent));
  return places;
}

FieldPath ColumnTree::PathOf(int column) const {
  FieldPath path;
  for (int at = -1; const int place : PlacesOf(column)) {
    const std::span<const FieldPtr> siblings = FieldsIn(at);
    const std::string& step = siblings[place]->name();
    const auto is_alike = [&](const FieldPtr& other) { return AreAlikeButForCase(other->name(), step); };
    if (std::ranges::count_if(siblings, is_alike) > 1) path.set_has_twin(true);
    path.add_steps(step);
    at = FirstIn(at) + place;
  }
  path.set_name(absl::StrJoin(path.steps(), "."));
  return path;
}

int ColumnTree::Find(std::string_view name, const std::string& url) const {
  const Reach reach = Approach(name, url);
  return reach.is_whole ? reach.column : -1;
}

int ColumnTree::Follow(const FieldPath& path, const std::string& url) const {
  int column = -1;
  for (const std::string& step : path.steps()) {
    const int place = FindAmong(FieldsIn(column), step, url, /*in_any_script=*/true);
    if (place < 0) return -1;
    column = FirstIn(column) + place;
    if (path.has_twin() && fields_[column]->name() != step) return -1;
  }
  return column;
}

std::span<const FieldPtr> ColumnTree::FieldsIn(int parent) const {
  if (parent < 0) return std::span(fields_).first(columns_);
  return IsStruct(*fields_[parent]) ? fields_[parent]->type()->fields() : std::span<const FieldPtr>();
}

ColumnTree::Reach ColumnTree::Approach(int parent, std::string_view name, const std::string& url) const {
  Reach best{parent};
  for (size_t end = name.size(); end != name.npos; end = name.substr(0, end).rfind('.')) {
    const int place = FindAmong(FieldsIn(parent), name.substr(0, end), url, /*in_any_script=*/false);
    if (place < 0) continue;
    const int column = FirstIn(parent) + place;
    const Reach reach =
        end == name.size() ? Reach{column, true} : Approach(column, name.substr(end + 1), url);
    if (reach.is_whole) return reach;
    if (best.column == parent) best = reach;
  }
  return best;
}

FieldPtr FindFlat(const arrow::Schema& schema, const std::string& name, const std::string& url) {
  const ColumnTree tree(schema);
  const int column = tree.Find(name, url);
  return column < 0 ? nullptr : tree.Flat(column);
}

const FieldPath* FieldNamed(const Snapshot& snapshot, const std::string& name) {
  const FieldPath* found = nullptr;
  for (const FieldPath& path : snapshot.fields()) {
    if (path.name() == name) return &path;
    if (absl::EqualsIgnoreCase(path.name(), name)) found = &path;
  }
  return found;
}

std::shared_ptr<arrow::Array> Innermost(std::shared_ptr<arrow::Array> structs, size_t depth) {
  if (depth > 0) Expect(structs->Validate());
  for (; depth > 0; --depth) {
    const auto& outer = static_cast<const arrow::StructArray&>(*structs);
    structs = outer.field(0)->type_id() == arrow::Type::NA ? std::shared_ptr(outer.field(0))
                                                           : Expect(outer.GetFlattenedField(0));
  }
  return structs;
}

std::string Names(std::span<const FieldPtr> fields) {
  std::string names;
  for (size_t i = 0; i < std::min(fields.size(), kMostNamed); ++i) {
    names += (i > 0 ? ", " : "") + Quote(fields[i]->name());
  }
  return fields.size() > kMostNamed ? std::format("{} and {} more", names, fields.size() - kMostNamed)
                                    : names;
}

}  // namespace nearjoin::table
