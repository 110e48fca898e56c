// Where S3 is and how to use it, by the standard AWS variables and files, and a few variables of nearjoin's.
#pragma once

#include <map>
#include <string>

namespace nearjoin {

struct S3Settings {
  std::string endpoint;  // Empty for Amazon's.
  std::string ca_bundle;
  // Each of these two is for a network or a bucket that works no other way. They are off by default, since a
  // proxy would carry every byte, and the requester be billed for it (journal/amazon-s3.md).
  bool uses_proxy = false;
  bool requester_pays = false;
  std::string encryption;  // Empty for the bucket's own.
  std::string kms_key;
};

// Sends no request. Throws kInput if it is in doubt which server is meant, or a setting makes no sense.
S3Settings FindS3Settings();

// The program's keys, by pyarrow's names, if Arrow would look for others. It knows neither
// AWS_DEFAULT_PROFILE nor names in upper case. Otherwise it finds them itself, and so can renew them.
std::map<std::string, std::string> FindKeysThatArrowMisses(const S3Settings& settings);

// Asks the store once. Empty unless it names another region than that of the settings.
std::string FindS3Region(const std::string& bucket);

}  // namespace nearjoin
