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

Error UnreadError(int line, const std::string& path, const std::string& remedy) {
  return DoubtError(std::format("the AWS SDK does not read the endpoint on line {} of {}", line, path),
                    remedy);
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
    std::string service;           // The key that it is nested in, if any.
    std::string url;
  };

  explicit StrippedFile(const std::string& path) {
    std::ifstream file(path);
    std::string line;
    bool has_lone_cr = false;
    std::string services, service;
    ptrdiff_t service_indent = 0;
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
      static const std::regex kSetting(R"(^([ \t]*)([\w-]+)\s*[=:]\s*([^\s#;]{0,2000}))");
      std::smatch setting;
      if (std::regex_search(line, setting, kSetting) &&
          (service.empty() || setting.length(1) <= service_indent)) {
        service = setting.length(3) == 0 ? absl::AsciiStrToLower(setting.str(2)) : "";
        service_indent = setting.length(1);
      } else if (absl::StripLeadingAsciiWhitespace(line).starts_with('[')) {
        service.clear();
      }
      if (std::ranges::any_of(pieces, MentionsEndpoint)) {
        mentions.push_back({number, text.size(), line.substr(0, line.find_first_not_of(" \t")), has_lone_cr,
                            services, service, setting.str(3)});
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
    throw UnreadError(
        mention.line, path,
        "write it as 'endpoint_url = URL' in the config file's profile, with LF line ends and no stray line");
  }
  if (file.unread_line > 0) {
    throw DoubtError(std::format("the AWS SDK does not read line {} of {}", file.unread_line, path),
                     "write its key in lower case, followed by '='");
  }
}

// The other AWS tools prefer the credentials file, and the SDK the config file.
void RequireNoRival(const std::string& endpoint, const std::string& profile) {
  const std::string rival = Aws::Config::GetCachedCredentialsProfile(profile).GetValue("endpoint_url");
  if (rival.empty() || rival == endpoint) return;
  throw Error(
      ErrorKind::kInput,
      std::format("the AWS config and credentials files give the profile '{}' different endpoints", profile),
      "remove the one in the credentials file, or set AWS_ENDPOINT_URL");
}

// The SDK passes over services that it cannot find, and looks for their name only in the config file.
void RequireServicesAreFound(const std::string& path, const std::string& own) {
  const auto profile = Aws::Config::GetCachedConfigProfile(own);
  std::string name = Aws::Config::GetCachedCredentialsProfile(own).GetValue("services");
  if (name.empty()) name = profile.GetValue("services");
  const auto found = profile.GetServices();
  if (name.empty() || (name == found.GetServiceBlockName() && !found.GetEndpoints().empty())) return;
  for (const StrippedFile file(path); const auto& mention : file.mentions) {
    if (mention.service != "s3" || (mention.services != name && !file.IsUnused(mention))) continue;
    throw UnreadError(
        mention.line, path,
        "name its section in the config file's profile, and begin its block with 'endpoint_url = URL'");
  }
}

// The SDK takes any service's nested endpoint for its profile's, and reads only a block's first line.
void RequireMeantForS3(const std::string& endpoint, const std::string& path, const std::string& own) {
  const StrippedFile file(path);
  const std::string services = Aws::Config::GetCachedConfigValue(own, "services");
  int misread_line = 0;
  bool is_meant = false;
  for (const auto& mention : file.mentions) {
    if (!services.empty() && mention.services == services && mention.service == "s3") {
      is_meant = mention.url == endpoint;
      misread_line = mention.line;
      break;
    }
    if (mention.url != endpoint || file.IsUnused(mention) ||
        IsMarkElsewhere(file.Marked(mention), /*is_config=*/true, own))
      continue;
    is_meant |= mention.service.empty() || mention.service == "s3" || mention.service == "s3api";
    misread_line = mention.line;
  }
  if (is_meant || misread_line == 0) return;
  throw Error(ErrorKind::kInput,
              std::format("the AWS SDK misreads line {} of {}, so requests would go to another server",
                          misread_line, path),
              "give each service a block that begins with its endpoint, in a section of services. Or set "
              "AWS_ENDPOINT_URL");
}

}  // namespace

std::string FindS3Endpoint(const std::string& profile) {
  // Python sets it for an Iceberg table. No AWS setting makes PyIceberg ignore a catalog's endpoint.
  if (std::string own = Aws::Environment::GetEnv("NEARJOIN_CATALOG_ENDPOINT"); !own.empty()) return own;
  std::string endpoint = Aws::Config::EndpointResolver::EndpointSource("s3", profile);
  const auto is_set = [](const char* name) { return !Aws::Environment::GetEnv(name).empty(); };
  if (is_set("AWS_ENDPOINT_URL") || is_set("AWS_ENDPOINT_URL_S3") ||
      absl::EqualsIgnoreCase(Aws::Environment::GetEnv(kIgnoreVariable), "true") ||
      absl::EqualsIgnoreCase(Aws::Config::GetCachedConfigValue(profile, "ignore_configured_endpoint_urls"),
                             "true"))
    return endpoint;
  const std::string config = Aws::Auth::GetConfigProfileFilename();
  if (endpoint.empty()) {
    RequireNoneIsLost(config, /*is_config=*/true, profile);
    RequireNoneIsLost(Aws::Auth::ProfileConfigFileAWSCredentialsProvider::GetCredentialsProfileFilename(),
                      /*is_config=*/false, profile);
  } else {
    RequireNoRival(endpoint, profile);
    RequireMeantForS3(endpoint, config, profile);
  }
  RequireServicesAreFound(config, profile);
  return endpoint;
}

}  // namespace nearjoin
