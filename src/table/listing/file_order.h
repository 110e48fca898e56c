// Guards the order of a table's files, where that order gives the rows their ids.
#pragma once

#include "table/listing/listing.h"

namespace nearjoin::table {

// Throws kInput if files are numbered without padding, so that part_10 comes before part_2. Some tools read
// such files by number and some by name, so either order would be a guess.
void RequireClearOrder(const Listing& listing);

}  // namespace nearjoin::table
