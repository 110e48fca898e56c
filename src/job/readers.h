// A cluster's job leaves a note in each result or index that it reads, so that `clean` keeps that version
// without knowing the cluster. Other tools' tables get none.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "job/identity.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

struct VersionRead {
  std::string table_url;
  int64_t version = 0;
  bool was_latest = false;  // The job could as well have read a later one.
};

// Of Delta tables, an index included.
std::vector<VersionRead> VersionsRead(const Plan& plan);

bool MayLeaveNotes(const Plan& plan);
// Both try every table, and throw only a passing fault, since a job may read a table that it cannot write.
// False if a version that was the latest no longer is, so that its note may have come too late.
bool WriteReadingNotes(Store& store, const Plan& plan);
void DeleteReadingNotes(Store& store, const Plan& plan);

struct ReadingNote {
  ObjectInfo file;
  int64_t version = 0;
  std::string run_id;
  RecordsName records;  // Empty if the note may not be read.
};

std::vector<ReadingNote> ListReadingNotes(Store& store, const std::string& table_url);

}  // namespace nearjoin
