// The columns of an output table over many jobs. A table's schema is the JSON in its log, and is empty if
// there is no table yet. Call these inside Parsing.
#pragma once

#include <arrow/type_fwd.h>

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/error.h"

namespace nearjoin::delta {

// Delta has no such type, so the files hold lists of text.
bool IsListOfNulls(const arrow::DataType& type);

// `stored` is storable. An integer or a decimal that turns out too large fails the job when it is written.
bool CanHold(const arrow::DataType& stored, const std::shared_ptr<arrow::Field>& column);

// The types in which a new partition stores these columns: the table's where they may hold the values, and
// otherwise storable ones. A column of the null type that the table has no type for stays so, and the files
// must leave it out.
std::shared_ptr<arrow::Schema> FitColumns(const arrow::Schema& columns, const std::string& table_schema);

using Names = std::set<std::string>;
// The columns that some job has written, and whose types are therefore settled.
Names WrittenColumns(const std::string& table_schema);

// Delta holds a duration as a bare number. These are the units of those within each column, by its name.
using Units = std::map<std::string, std::string>;
Units UnitsOf(const arrow::Schema& columns);

// Throws kUsage if a column, at any depth, has a rule that binds writers, such as NOT NULL.
void RequireNoRules(const std::string& table_schema, const std::string& url);

// The table's schema once a partition with these columns has joined it. Until some file has a column, a later
// partition may give it another type, and so too the items of its lists. Throws kUsage if they do not fit.
struct Joining {
  bool has_files = true;
  Units units;
  arrow::FieldVector source_columns;  // As in a Publication.
};
std::string AddColumns(const std::string& table_schema, const arrow::Schema& columns, const Joining& joining,
                       const std::string& url);

// Each is a column's name and type.
Error MisfitError(const std::string& own, const std::string& stored, const std::string& url);

// The schema of a table whose rows are all replaced. A column that stays keeps its comment and the like.
std::string ReplaceColumns(const std::string& table_schema, const arrow::Schema& columns);

}  // namespace nearjoin::delta
