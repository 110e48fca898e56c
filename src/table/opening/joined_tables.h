// What a table owes to being one of a join's two.
#pragma once

#include <arrow/type_fwd.h>

#include <functional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "store/store.h"
#include "table/filter/syntax.h"
#include "table/snapshot.pb.h"

namespace nearjoin {

// Makes the hints of what `open` throws name the options of this table alone, which begin with `side`: query
// or base.
void NamingSide(const TableSpec& spec, const std::string& side, const std::function<void()>& open);

// Whether the attribute has no value, and so no type of its own.
bool IsUntyped(const Snapshot& table, const arrow::Field& column);

// The last `keys` attributes of the two tables are matched in pairs. Folders such as dt=2027-01-01 are text,
// so where they all spell values of the other side's type, they are from now on read in that type.
void SettlePartitionKeys(Snapshot& queries, Snapshot& base, int keys);

// Writers spell one time or boolean in several ways. If that attribute's folders do, it is read by value.
void SettleGroupKey(Snapshot& base, int attribute);

// The condition's columns come just before those keys. Folders among them get the types that a filter would
// see, but stay text beside a column of text. Throws kUsage where spellings and values disagree.
void SettleConditionFolders(Snapshot& queries, Snapshot& base, const table::ParsedPairFilter& parsed,
                            int keys);

}  // namespace nearjoin
