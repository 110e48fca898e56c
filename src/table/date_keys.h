// Folders such as dt=2027-01-01 are text, yet users match them with columns of dates.
#pragma once

#include "table/snapshot.pb.h"

namespace nearjoin {

// The last `keys` attributes of the two tables are matched in pairs. Where one is a date and the other a
// partition column whose values all spell dates, the latter is from now on read as dates too.
void ReadDatePartitionsAsDates(Snapshot& queries, Snapshot& base, int keys);

}  // namespace nearjoin
