// What an index's rows depend on. A join and a refresh both ask here whether those rows still hold.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "table/snapshot.pb.h"

namespace nearjoin {

// A URL, and how often it has come before. An Iceberg table may list a file twice, and then has its rows
// twice.
using FileKey = std::pair<std::string, int>;

// The files in which a row may meet the filter, with their numbers in the snapshot. Whether a snapshot lists
// the other files depends on its kind of ids.
std::map<FileKey, int> FilesThatGiveRows(const Snapshot& base);

// Tells whether a file of one snapshot has the same rows as a file of another.
class FileComparer {
 public:
  FileComparer(const Snapshot& first, const Snapshot& second);

  bool AreSame(const DataFile& first, const DataFile& second) const;

 private:
  // The columns of which both snapshots note any partition values, as each spells them.
  std::vector<std::string> first_columns_;
  std::vector<std::string> second_columns_;
};

// Whether both snapshots would keep the same rows of one file. A filter's meaning depends on the types of its
// columns, which can change with no change to that file.
bool KeepSameRows(const Snapshot& a, const Snapshot& b);

bool HaveAlikeVectors(const Snapshot& a, const Snapshot& b);

}  // namespace nearjoin
