#include "store/s3_keys.h"

#include <absl/strings/ascii.h>
#include <aws/core/auth/GeneralHTTPCredentialsProvider.h>
#include <aws/core/auth/ProfileCredentialsProvider.h>
#include <aws/core/auth/SSOCredentialsProvider.h>
#include <aws/core/auth/STSCredentialsProvider.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/platform/Environment.h>

#include "store/s3_client.h"
#include "store/s3_settings.h"

namespace nearjoin {
namespace {

thread_local bool has_failed = false;

template <typename Source>
bool Is(const Aws::Auth::AWSCredentialsProvider& source) {
  return dynamic_cast<const Source*>(&source) != nullptr;
}

bool HasSetting(const std::string& profile, const char* name) {
  return !Aws::Config::GetCachedCredentialsProfile(profile).GetValue(name).empty() ||
         !Aws::Config::GetCachedConfigValue(profile, name).empty();
}

// A profile that has a key, or that cannot be found, leaves the choice to no later source.
bool IsMeantToGiveKeys(const std::string& profile) {
  if (!Aws::Config::HasCachedConfigProfile(profile) && !Aws::Config::HasCachedCredentialsProfile(profile))
    return profile != "default";
  return HasSetting(profile, "aws_access_key_id");
}

bool IsNamed(const Aws::Auth::AWSCredentialsProvider& source, const std::string& profile) {
  const auto variable = [](const char* name) { return !Aws::Environment::GetEnv(name).empty(); };
  const auto setting = [&](const char* name) { return HasSetting(profile, name); };
  if (Is<Aws::Auth::ProfileCredentialsProvider>(source))
    return setting("credential_process") || setting("source_profile") || setting("credential_source");
  if (Is<Aws::Auth::STSAssumeRoleWebIdentityCredentialsProvider>(source))
    return variable("AWS_WEB_IDENTITY_TOKEN_FILE") || setting("web_identity_token_file");
  if (Is<Aws::Auth::SSOCredentialsProvider>(source)) return setting("sso_role_name");
  return Is<Aws::Auth::GeneralHTTPCredentialsProvider>(source);  // The chain has one only for a container.
}

// The other AWS tools read these names in upper case too. Empty if the SDK overlooks none.
Aws::Auth::AWSCredentials KeysInUpperCase(const std::string& profile) {
  for (const auto& section :
       {Aws::Config::GetCachedCredentialsProfile(profile), Aws::Config::GetCachedConfigProfile(profile)}) {
    bool is_overlooked = false;
    const auto value = [&](const std::string& name) {
      const std::string upper = section.GetValue(absl::AsciiStrToUpper(name));
      is_overlooked |= !upper.empty();
      return upper.empty() ? section.GetValue(name) : upper;
    };
    Aws::Auth::AWSCredentials keys(value("aws_access_key_id"), value("aws_secret_access_key"),
                                   value("aws_session_token"));
    if (is_overlooked) return keys;
    if (!keys.GetAWSAccessKeyId().empty()) break;
  }
  return {};
}

}  // namespace

std::map<std::string, std::string> FindKeysThatArrowMisses(const S3Settings& settings) {
  const std::string named = Aws::Environment::GetEnv("AWS_DEFAULT_PROFILE");
  const std::string of_arrow = Aws::Environment::GetEnv("AWS_PROFILE");
  const bool has_same_profile = named.empty() || named == (of_arrow.empty() ? "default" : of_arrow);
  if (has_same_profile && KeysInUpperCase(Aws::Auth::GetConfigProfileName()).IsEmpty()) return {};
  const Aws::Auth::AWSCredentials keys = S3Keys(S3Configuration(settings)).GetAWSCredentials();
  if (keys.IsEmpty()) return {};
  return {{"access_key", keys.GetAWSAccessKeyId()},
          {"secret_key", keys.GetAWSSecretKey()},
          {"session_token", keys.GetSessionToken()}};
}

// A node may start while its source is away. No later one stands in for that, and nor does anonymity.
S3Keys::S3Keys(const Aws::Client::ClientConfiguration& config) {
  const Aws::Auth::DefaultAWSCredentialsProviderChain chain(config.ResolveCredentialProviderConfig());
  for (const auto& source : chain.GetProviders()) {
    sources_.push_back(source);
    names_a_source_ = IsNamed(*source, config.profileName);
    if (names_a_source_) break;
    if (!Is<Aws::Auth::ProfileCredentialsProvider>(*source)) continue;
    // They come before any keys that the SDK finds in the profile, but not before its role.
    sources_.insert(
        sources_.end() - (HasSetting(config.profileName, "role_arn") ? 0 : 1),
        std::make_shared<Aws::Auth::SimpleAWSCredentialsProvider>(KeysInUpperCase(config.profileName)));
    names_a_source_ = IsMeantToGiveKeys(Aws::Auth::GetConfigProfileName());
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
