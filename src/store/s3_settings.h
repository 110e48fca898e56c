// Where S3 is, by the standard AWS variables and files.
#pragma once

#include <string>

namespace nearjoin {

struct S3Settings {
  std::string endpoint;  // Empty for Amazon's.
  std::string ca_bundle;
};

// Sends no request. Throws kInput if it is in doubt which server is meant.
S3Settings FindS3Settings();

}  // namespace nearjoin
