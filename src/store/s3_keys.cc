#include "store/s3_keys.h"

#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/platform/Environment.h>

#include <algorithm>
#include <array>

namespace nearjoin {
namespace {

thread_local bool has_failed = false;

// A node may start while its source is away. Only one that has no source is meant to be anonymous.
bool NamesASource(const std::string& profile) {
  constexpr std::array kVariables = {"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
                                     "AWS_CONTAINER_CREDENTIALS_FULL_URI"};
  constexpr std::array kSettings = {"credential_process", "web_identity_token_file", "sso_role_name"};
  return std::ranges::any_of(kVariables,
                             [](const char* name) { return !Aws::Environment::GetEnv(name).empty(); }) ||
         std::ranges::any_of(kSettings, [&](const char* name) {
           return !Aws::Config::GetCachedConfigValue(profile, name).empty();
         });
}

}  // namespace

S3Keys::S3Keys(const Aws::Client::ClientConfiguration& config)
    : chain_(config.ResolveCredentialProviderConfig()), names_a_source_(NamesASource(config.profileName)) {}

Aws::Auth::AWSCredentials S3Keys::GetAWSCredentials() {
  has_failed = false;  // A source may make requests of its own.
  Aws::Auth::AWSCredentials keys = Fetch();
  has_failed = keys.IsEmpty() && (names_a_source_ || source_ != nullptr);
  return keys;
}

bool S3Keys::FailedThisThread() { return has_failed; }

Aws::Auth::AWSCredentials S3Keys::Fetch() {
  const auto are_whole = [](const Aws::Auth::AWSCredentials& keys) {
    return !keys.GetAWSAccessKeyId().empty() && !keys.GetAWSSecretKey().empty();
  };
  const AWSCredentialsProvider* const chosen = source_;
  for (const auto& source : chain_.GetProviders()) {
    if (chosen != nullptr && source.get() != chosen) continue;
    if (Aws::Auth::AWSCredentials keys = source->GetAWSCredentials(); are_whole(keys)) {
      source_ = source.get();
      return keys;
    }
  }
  return {};
}

}  // namespace nearjoin
