// Files without a Delta log have no schema that tells one column in two letter cases from two columns. So one
// spelling stands in for another only if they differ in letters of ASCII, and no file has two. Likewise a
// name with dots must stand for the same column or field in all files.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "table/filter/syntax.h"
#include "table/listing.pb.h"
#include "table/opening/table_columns.h"

namespace nearjoin::table {

// Throws kUsage where a name that holds the dot has won over the field that a condition asks for.
void RequireFieldsAt(std::span<const QuotedDot> dots, const Snapshot& table);

class Spellings {
 public:
  Spellings() = default;
  Spellings(const TableSpec& spec, const TableColumns& columns, std::vector<std::string> filter_columns);

  void Note(const ColumnTree& of_file, FileFacts& facts) const;
  // Throws kInput, naming the files. The facts are those of the listing's files.
  void RequireClear(const TableColumns& columns, const Listing& listing,
                    std::span<const FileFacts> facts) const;
  // See Snapshot::fields. It throws in the same way.
  std::vector<FieldPath> Fields(Store& store, const TableColumns& columns,
                                std::span<const FileFacts> facts) const;

 private:
  std::vector<std::string> names_;  // Of the columns that the job reads, as it asks for them.
  std::set<std::string> dotted_;    // Of those.
};

}  // namespace nearjoin::table
