// What an index's rows depend on. A join and a refresh both ask here whether those rows still hold.
#pragma once

#include <map>
#include <string>

#include "table/snapshot.pb.h"

namespace nearjoin {

// The files in which a row may meet the filter: their numbers in the snapshot, by URL. Whether a snapshot
// lists the other files depends on its kind of ids.
std::map<std::string, int> FilesThatGiveRows(const Snapshot& base);

// Whether the two files have the same rows.
bool IsSameFile(const DataFile& a, const DataFile& b);

// Whether both snapshots would keep the same rows of one file. A filter's meaning depends on the types of its
// columns, which can change with no change to that file.
bool KeepSameRows(const Snapshot& a, const Snapshot& b);

bool HaveAlikeVectors(const Snapshot& a, const Snapshot& b);

}  // namespace nearjoin
