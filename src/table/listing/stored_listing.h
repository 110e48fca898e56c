// Turns a listing into a message, and back.
#pragma once

#include "table/listing.pb.h"
#include "table/listing/listing.h"

namespace nearjoin::table {

StoredListing ToStored(const Listing& listing);
Listing FromStored(const StoredListing& stored);

// Of all that a table format says. Its version is not enough, since a log can be written anew.
uint64_t HashOfLog(const Listing& listing);

}  // namespace nearjoin::table
