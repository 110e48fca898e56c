#include "store/s3_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <aws/core/auth/AWSCredentialsProvider.h>
#include <aws/core/platform/FileSystem.h>

#include <fstream>

namespace nearjoin {
namespace {

// The profile that a heading names, given without its brackets. Empty for another kind of section.
std::string_view ProfileOf(std::string_view heading, bool is_config) {
  heading = absl::StripAsciiWhitespace(heading);
  if (!is_config || heading == "default") return heading;
  if (!absl::ConsumePrefix(&heading, "profile")) return "";
  heading = absl::StripAsciiWhitespace(heading);
  const bool is_quoted = heading.size() > 2 && (heading[0] == '"' || heading[0] == '\'');
  return is_quoted ? heading.substr(1, heading.size() - 2) : heading;
}

}  // namespace

S3Profile::S3Profile(const std::string& name)
    : name_(name),
      credentials_(Read(Aws::Auth::ProfileConfigFileAWSCredentialsProvider::GetCredentialsProfileFilename(),
                        /*is_config=*/false)),
      config_(Read(Aws::Auth::GetConfigProfileFilename(), /*is_config=*/true)) {}

std::string S3Profile::Get(const std::string& setting) const {
  const Section& section = credentials_.contains(setting) ? credentials_ : config_;
  return section.contains(setting) ? section.at(setting) : "";
}

Aws::Auth::AWSCredentials S3Profile::Keys() const {
  Section section = has_keys_in_credentials() ? credentials_ : config_;
  return {section["aws_access_key_id"], section["aws_secret_access_key"], section["aws_session_token"]};
}

S3Profile::Section S3Profile::Read(const std::string& path, bool is_config) {
  Section own, inherited;
  Section* section = nullptr;
  bool has_section = false;
  size_t block_indent = std::string::npos;  // Deeper lines belong to a setting that had no value.
  std::ifstream file(path.starts_with("~/") ? Aws::FileSystem::GetHomeDirectory() + path.substr(2) : path);
  has_lost_file_ |= !file && path.find('$') != std::string::npos;
  for (std::string line; std::getline(file, line);) {
    std::string_view words = absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF"));
    if (words.empty() || words[0] == '#' || words[0] == ';') continue;
    const size_t indent = line.find_first_not_of(" \t");
    if (absl::ConsumePrefix(&words, "[")) {
      const std::string_view heading = words.substr(0, words.find(']'));
      section = ProfileOf(heading, is_config) == name_ ? &own : heading == "DEFAULT" ? &inherited : nullptr;
      has_section |= section == &own;
      if (section == &own) own.clear();  // Of [default] and [profile default], the last one counts.
      block_indent = std::string::npos;
    } else if (const size_t sign = words.find_first_of("=:");
               sign != std::string::npos && section != nullptr && indent <= block_indent) {
      std::string_view value = absl::StripAsciiWhitespace(words.substr(sign + 1));
      for (const char* comment : {" #", " ;", "\t#", "\t;"})  // The SDK allows these after a value.
        value = absl::StripAsciiWhitespace(value.substr(0, value.find(comment)));
      block_indent = value.empty() ? indent : std::string::npos;
      (*section)[absl::AsciiStrToLower(absl::StripAsciiWhitespace(words.substr(0, sign)))] = value;
    }
  }
  is_found_ |= has_section;
  if (has_section) own.merge(inherited);
  return own;
}

}  // namespace nearjoin
