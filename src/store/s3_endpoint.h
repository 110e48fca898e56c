// The SDK reads the AWS files more strictly than the AWS tools do, and skips in silence what it cannot read.
// A lost endpoint would send requests to Amazon.
#pragma once

#include <string>

namespace nearjoin {

// Empty for Amazon's. Throws kInput instead if the files have one that may be meant for this profile.
// The SDK must have been started.
std::string FindS3Endpoint(const std::string& profile);

}  // namespace nearjoin
