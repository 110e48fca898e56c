// Nodes that have all lost a share find one and the same bare folder, and cannot tell it from a new output.
// A client that still has the share can. So it names a landmark, and a leader that lacks it accepts no job.
#pragma once

#include <string>

#include "base/error.h"
#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin {

// The fault is this machine's, so the client goes on asking: a standby may yet come up.
struct UnsharedFolder : Error {
  using Error::Error;
};

// The file of the output's latest result, or a new table's notice. Else the nearest folder around it that is
// not empty, with a last slash if it has files that no worker could have left. Nothing for a bucket, which is
// no mount. Users delete outputs, so a client looks again for each try.
std::string FindLandmark(Store& store, const JobSpec& spec);

// Throws UnsharedFolder. What this node may not look at counts as seen.
void RequireLandmark(Store& store, const JobSpec& spec, const std::string& landmark);

}  // namespace nearjoin
