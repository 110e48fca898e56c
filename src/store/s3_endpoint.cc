#include "store/s3_endpoint.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <aws/core/auth/AWSCredentialsProvider.h>
#include <aws/core/config/EndpointResolver.h>
#include <sys/mman.h>
#include <unistd.h>

#include <format>
#include <fstream>
#include <regex>
#include <vector>

#include "base/error.h"

namespace nearjoin {
namespace {

constexpr const char* kIgnoreVariable = "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS";
constexpr const char* kMark = "mark";

Error DoubtError(const std::string& cause, const std::string& remedy) {
  return {ErrorKind::kInput, std::format("{}, so requests might go to Amazon by mistake", cause),
          std::format("{}. Or set AWS_ENDPOINT_URL, or {}=true for Amazon's S3", remedy, kIgnoreVariable)};
}

bool MentionsEndpoint(std::string_view line) {
  line = absl::StripLeadingAsciiWhitespace(line);
  return !line.starts_with('#') && !line.starts_with(';') &&
         absl::StrContainsIgnoreCase(line, "endpoint_url") &&
         !absl::StartsWithIgnoreCase(line, "ignore_configured_endpoint_urls");
}

// The two keys that lead to a service's endpoint, in a form that only the other AWS tools read.
bool HidesService(const std::string& line) {
  static const std::regex kAnyForm(R"(^\s*(services|s3)\s*[=:])", std::regex::icase);
  static const std::regex kPlainForm(R"(^\s*(services|s3)\s*=)");
  return std::regex_search(line, kAnyForm) && !std::regex_search(line, kPlainForm);
}

// A file without the lines that mention an endpoint, and the places where they were.
struct StrippedFile {
  struct Mention {
    int line = 0;
    size_t offset = 0;
    std::string indent;
    bool follows_lone_cr = false;  // To the AWS tools that ends a line too.
    std::string services;          // The name of its section, if that is one of services.
  };

  explicit StrippedFile(const std::string& path) {
    std::ifstream file(path);
    std::string line;
    bool has_lone_cr = false;
    std::string services;
    for (int number = 1; std::getline(file, line); ++number) {
      const std::vector<std::string> pieces = absl::StrSplit(line, '\r', absl::SkipEmpty());
      has_lone_cr |= pieces.size() > 1;
      std::string_view words = absl::StripAsciiWhitespace(line);
      if (absl::ConsumePrefix(&words, "[services ") && absl::ConsumeSuffix(&words, "]")) {
        services = absl::StripAsciiWhitespace(words);
        if (services.find_first_of("'\"") != std::string::npos) services.clear();
      } else if (absl::StrContains(line, '[')) {
        services.clear();
      } else if (const size_t key = absl::AsciiStrToLower(line).find("services"); key != std::string::npos) {
        named_services += line.substr(key + std::string_view("services").size());
      }
      if (HidesService(line)) unread_line = number;
      if (std::ranges::any_of(pieces, MentionsEndpoint)) {
        mentions.push_back(
            {number, text.size(), line.substr(0, line.find_first_not_of(" \t")), has_lone_cr, services});
      } else {
        text += line + '\n';
      }
    }
  }

  // With a well-formed endpoint, kMark, in that one place.
  std::string Marked(const Mention& mention) const {
    return std::string(text).insert(mention.offset,
                                    std::format("{}endpoint_url = {}\n", mention.indent, kMark));
  }

  // No tool reads a section of services that no profile names.
  bool IsUnused(const Mention& mention) const {
    return !mention.services.empty() && !absl::StrContainsIgnoreCase(named_services, mention.services);
  }

  std::string text;
  std::string named_services;  // The rest of each line with that key.
  std::vector<Mention> mentions;
  int unread_line = 0;  // One that HidesService, if any.
};

// The SDK parses only files, and this text may have keys, so it stays off the disk.
auto ParseProfiles(const std::string& text, bool is_config) {
  const int descriptor = memfd_create("aws", MFD_CLOEXEC);
  if (descriptor < 0) throw Error(ErrorKind::kUnavailable, "cannot open a file to check the AWS settings");
  const absl::Cleanup closing = [=] { close(descriptor); };
  const std::string path = std::format("/proc/self/fd/{}", descriptor);
  std::ofstream(path) << text;
  Aws::Config::AWSConfigFileProfileConfigLoader loader(path, /*useProfilePrefix=*/is_config);
  loader.Load();
  return loader.GetProfiles();
}

// Whether the SDK's own parser finds the mark, and only in other profiles or under other services.
bool IsMarkElsewhere(const std::string& text, bool is_config, const std::string& own) {
  bool is_found = false;
  for (const auto& [name, profile] : ParseProfiles(text, is_config)) {
    auto endpoints = profile.GetServices().GetEndpoints();
    if (profile.GetGlobalEndpointUrl() == kMark) endpoints["S3"] = kMark;
    // To the AWS tools, every profile inherits from DEFAULT.
    if ((name == own || name == "DEFAULT") && endpoints["S3"] == kMark) return false;
    for (const auto& [service, endpoint] : endpoints) is_found |= endpoint == kMark;
  }
  return is_found;
}

void RequireNoneIsLost(const std::string& path, bool is_config, const std::string& own) {
  if ((path.starts_with('~') || path.find('$') != std::string::npos) && access(path.c_str(), F_OK) != 0)
    throw DoubtError(std::format("the AWS SDK does not expand the path {}", path), "give it in full");
  const StrippedFile file(path);
  if (file.mentions.empty()) return;
  if (own != "default" && !Aws::Config::HasCachedConfigProfile(own) &&
      !Aws::Config::HasCachedCredentialsProfile(own)) {
    throw DoubtError(std::format("{} has an endpoint, and the AWS SDK finds no profile '{}'", path, own),
                     "check AWS_PROFILE, give profiles names without spaces, and remove any stray line");
  }
  for (const auto& mention : file.mentions) {
    if (!mention.follows_lone_cr &&
        (file.IsUnused(mention) || IsMarkElsewhere(file.Marked(mention), is_config, own)))
      continue;
    throw DoubtError(
        std::format("the AWS SDK does not read the endpoint on line {} of {}", mention.line, path),
        "write it as 'endpoint_url = URL' in the config file's profile, with LF line ends and no stray line");
  }
  if (file.unread_line > 0) {
    throw DoubtError(std::format("the AWS SDK does not read line {} of {}", file.unread_line, path),
                     "write its key in lower case, followed by '='");
  }
}

// The other AWS tools prefer the credentials file, and the SDK the config file.
void RequireNoRival(const std::string& endpoint, const std::string& profile) {
  const auto is_set = [](const char* name) { return !Aws::Environment::GetEnv(name).empty(); };
  if (is_set("AWS_ENDPOINT_URL") || is_set("AWS_ENDPOINT_URL_S3")) return;
  const std::string rival = Aws::Config::GetCachedCredentialsProfile(profile).GetValue("endpoint_url");
  if (rival.empty() || rival == endpoint) return;
  throw Error(
      ErrorKind::kInput,
      std::format("the AWS config and credentials files give the profile '{}' different endpoints", profile),
      "remove the one in the credentials file, or set AWS_ENDPOINT_URL");
}

}  // namespace

std::string FindS3Endpoint(const std::string& profile) {
  std::string endpoint = Aws::Config::EndpointResolver::EndpointSource("s3", profile);
  if (endpoint.empty() && !absl::EqualsIgnoreCase(Aws::Environment::GetEnv(kIgnoreVariable), "true") &&
      !absl::EqualsIgnoreCase(Aws::Config::GetCachedConfigValue(profile, "ignore_configured_endpoint_urls"),
                              "true")) {
    RequireNoneIsLost(Aws::Auth::GetConfigProfileFilename(), /*is_config=*/true, profile);
    RequireNoneIsLost(Aws::Auth::ProfileConfigFileAWSCredentialsProvider::GetCredentialsProfileFilename(),
                      /*is_config=*/false, profile);
  }
  if (!endpoint.empty()) RequireNoRival(endpoint, profile);
  return endpoint;
}

}  // namespace nearjoin
