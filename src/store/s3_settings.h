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

// The keys that the settings name, by pyarrow's names, since Arrow's own search may end at another identity.
// Empty if they name none. Throws kUnavailable if their source fails.
std::map<std::string, std::string> FindNamedKeys(const S3Settings& settings);

// Whether an error that Python's own client got is a passing fault. `status` is negative if no reply came.
bool IsPassingS3Fault(int status, const std::string& code, const std::string& message);

// Asks the store once. Empty unless it names another region than that of the settings.
std::string FindS3Region(const std::string& bucket);

}  // namespace nearjoin
