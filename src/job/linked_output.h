// A job without a cluster is known by its output. If that is a link to a file, the job writes the file to
// which it leads when the command begins. Its records lie beside that, where any spelling finds them.
#pragma once

#include <string>

#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin {

// For a command without a cluster, before anything else. Earlier releases kept the records beside the link.
// This moves them beside the file, from the link that is the output, and from any that an unfinished job's
// marker names. It is safe to repeat.
JobSpec ResolveLinkedOutput(Store& store, JobSpec spec);

// The same move for a clean-up. It leaves another user's records, whose copies would not be theirs.
void GatherRecords(Store& store, const JobSpec& spec);

// Also if the file has been deleted.
bool LeadsTo(const std::string& link, const std::string& file);

// For a job whose link has left its file. Without its marker the run can never commit there, and no clean-up
// cancels its id. Its plan keeps its turn, in case the link comes back.
void LeaveFile(Store& store, const JobSpec& spec, const std::string& job_id);

}  // namespace nearjoin
