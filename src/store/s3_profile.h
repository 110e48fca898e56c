// A profile of the AWS files as the AWS tools read it. They take names in any case, indented or before a
// colon, and put up with lines that make the SDK drop a whole file.
#pragma once

#include <aws/core/auth/AWSCredentials.h>

#include <map>
#include <string>

namespace nearjoin {

class S3Profile {
 public:
  explicit S3Profile(const std::string& name);

  // Empty if neither file has it. The credentials file comes first.
  std::string Get(const std::string& setting) const;
  bool Has(const std::string& setting) const { return !Get(setting).empty(); }
  // Those of the first file that has a key id. They may lack their secret.
  Aws::Auth::AWSCredentials Keys() const;
  bool has_keys_in_credentials() const { return credentials_.contains("aws_access_key_id"); }
  bool has_keys() const { return has_keys_in_credentials() || config_.contains("aws_access_key_id"); }
  // False if a profile was asked for that the files lack, or a file's path cannot be expanded.
  bool is_found() const { return is_found_ && !has_lost_file_; }

 private:
  using Section = std::map<std::string, std::string>;  // By names in lower case.

  Section Read(const std::string& path, bool is_config);

  const std::string name_;
  bool is_found_ = name_ == "default";
  bool has_lost_file_ = false;
  const Section credentials_;
  const Section config_;
};

}  // namespace nearjoin
