// Table formats. Each gives a Listing with a Declaration, and all that opens or reads a table goes by those.
#pragma once

#include <optional>
#include <string>

#include "table/listing.h"

namespace nearjoin::table {

const char* FormatName(TableFormat format);

Listing ListDelta(delta::Table table);
// Of a table with a PlannedScan. Throws kUsage if the client's listing is damaged.
Listing ListScan(const TableSpec& spec);
// The table as records hold it.
TableSpec WithoutListing(TableSpec spec);

// What keeps a declared column from being read, if anything does.
std::optional<std::string> WhatIsUnreadable(TableFormat format, const arrow::Field& column);

// Finds what a declaration lacks: the files' object versions, and where delete files name their rows. Drop
// the files that a filter rules out first, so that they cost no request.
void PinDeclaredFiles(Store& store, Listing& listing, Pool& pool);

}  // namespace nearjoin::table
