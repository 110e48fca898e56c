#include "store/s3_keys.h"

#include <aws/core/auth/GeneralHTTPCredentialsProvider.h>
#include <aws/core/auth/ProfileCredentialsProvider.h>
#include <aws/core/auth/SSOCredentialsProvider.h>
#include <aws/core/auth/STSCredentialsProvider.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/platform/Environment.h>

namespace nearjoin {
namespace {

thread_local bool has_failed = false;

template <typename Source>
bool Is(const Aws::Auth::AWSCredentialsProvider& source) {
  return dynamic_cast<const Source*>(&source) != nullptr;
}

bool IsNamed(const Aws::Auth::AWSCredentialsProvider& source, const std::string& profile) {
  const auto variable = [](const char* name) { return !Aws::Environment::GetEnv(name).empty(); };
  const auto setting = [&](const char* name) {
    return !Aws::Config::GetCachedConfigValue(profile, name).empty();
  };
  if (Is<Aws::Auth::ProfileCredentialsProvider>(source))
    return setting("credential_process") || setting("source_profile") || setting("credential_source");
  if (Is<Aws::Auth::STSAssumeRoleWebIdentityCredentialsProvider>(source))
    return variable("AWS_WEB_IDENTITY_TOKEN_FILE") || setting("web_identity_token_file");
  if (Is<Aws::Auth::SSOCredentialsProvider>(source)) return setting("sso_role_name");
  return Is<Aws::Auth::GeneralHTTPCredentialsProvider>(source);  // The chain has one only for a container.
}

}  // namespace

// A node may start while its source is away. No later one stands in for that, and nor does anonymity.
S3Keys::S3Keys(const Aws::Client::ClientConfiguration& config) {
  const Aws::Auth::DefaultAWSCredentialsProviderChain chain(config.ResolveCredentialProviderConfig());
  for (const auto& source : chain.GetProviders()) {
    sources_.push_back(source);
    names_a_source_ = IsNamed(*source, config.profileName);
    if (names_a_source_) break;
  }
}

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
  for (const auto& source : sources_) {
    if (chosen != nullptr && source.get() != chosen) continue;
    if (Aws::Auth::AWSCredentials keys = source->GetAWSCredentials(); are_whole(keys)) {
      source_ = source.get();
      return keys;
    }
  }
  return {};
}

}  // namespace nearjoin
