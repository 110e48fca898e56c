// Table formats. Each gives a Listing with a Declaration, and all that opens or reads a table goes by those.
#pragma once

#include <optional>
#include <string>

#include "table/listing/listing.h"

namespace nearjoin::table {

const char* FormatName(TableFormat format);

Listing ListDelta(delta::Table table);
// Of a table with a PlannedScan. Throws kUsage if the client's listing is damaged.
Listing ListScan(Store& store, const TableSpec& spec, Pool& pool);
// The table as records hold it.
TableSpec WithoutListing(TableSpec spec);

// What keeps a declared column from being read, if anything does.
std::optional<std::string> WhatIsUnreadable(TableFormat format, const arrow::Field& column);

// Finds the files' object versions, which a declaration lacks. Drop the files that a filter rules out first,
// so that they cost no request. For a small share of a table, listing its folders would not pay.
void PinDeclaredFiles(Store& store, Listing& listing, Pool& pool, bool may_list_folders = true);

}  // namespace nearjoin::table
