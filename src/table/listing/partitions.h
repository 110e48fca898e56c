// Partition columns, whose value is the same in all rows of a file and is kept outside it, as text.
#pragma once

#include <arrow/scalar.h>

#include <memory>
#include <set>
#include <string>

#include "base/listing_room.h"
#include "table/file/types.h"
#include "table/listing/listing.h"

namespace nearjoin::table {

inline constexpr const char* kHiveNull = "__HIVE_DEFAULT_PARTITION__";

// Makes columns of the folders named KEY=VALUE below `root`, as Hive does.
void AddHivePartitions(const std::string& root, Listing& listing, ListingRoom& room);

// Any exception means that the text is not of this type.
std::shared_ptr<arrow::Scalar> ParsePartitionValue(const std::string& text, const TypePtr& type);

// Whether a writer may have made this text of a value that is missing, or that no decimal holds.
bool IsStandIn(const std::string& text);

// Whether each of the texts is a value of this type.
bool AllSpell(const std::set<std::string>& texts, const TypePtr& type);

// Booleans, numbers, dates or times, if all the texts are of one such kind. Otherwise text.
TypePtr TypeSpelledBy(const std::set<std::string>& texts);

// For folders that are compared as text, because of quotes or of a NaN among them. Throws kUsage if one of
// them stands to one of the `others` otherwise than the numbers or times that they spell do. Only the
// equality of numbers goes by their spelling.
void RequireSameAsText(const std::string& column, const std::set<std::string>& texts,
                       const std::set<std::string>& others, bool is_ordering);

}  // namespace nearjoin::table
