// What a cluster's job had around it when it was accepted.
//
// Restored records look like those of a restart, and a deleted output like a share that is not mounted. So a
// note has what no copy keeps: the store's stamp on the job's place in the queue, and the ids of the folders
// around its output.
#pragma once

#include <string>
#include <vector>

#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Of a job that has just been queued. It never throws, since a missing note only proves nothing.
void NoteOrigin(Store& store, const Plan& plan);

class Origin {
 public:
  Origin(Store& store, const Plan& plan);

  // Then they lack nothing that the job has done.
  bool has_same_records() const { return has_note_ && has_same_stamp_; }
  bool has_copied_records() const { return has_note_ && !has_same_stamp_; }

  struct Whereabouts {
    bool may_be_away = false;  // Its share seems not to be mounted here, or a folder on its path was moved.
    std::string moved_to;      // The output's new path, if that was found.
  };
  Whereabouts Locate() const;
  bool MayBeAway() const { return Locate().may_be_away; }
  // Whether the nearest folder on that path is still the very same. What is not in it has then been deleted.
  bool SeesSameShare() const;
  // Whether a share with files on it now covers the folder in which the job was accepted.
  bool IsCoveredByShare() const;

 private:
  Store& store_;
  const Plan& plan_;
  bool has_note_ = false;
  bool has_same_stamp_ = false;
  std::vector<std::string> folder_ids_;
  std::string mount_;
};

}  // namespace nearjoin
