#include "store/s3_keys.h"

#include <aws/core/auth/LoginCredentialsProvider.h>
#include <aws/core/auth/ProfileCredentialsProvider.h>
#include <aws/core/auth/SSOCredentialsProvider.h>
#include <aws/core/auth/STSCredentialsProvider.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/platform/Environment.h>

#include <mutex>

#include "store/s3_client.h"
#include "store/s3_errors.h"
#include "store/s3_profile.h"
#include "store/s3_settings.h"

namespace nearjoin {
namespace {

thread_local bool has_failed = false;

template <typename Source>
bool Is(const Aws::Auth::AWSCredentialsProvider& source) {
  return dynamic_cast<const Source*>(&source) != nullptr;
}

bool IsSet(const char* variable) { return !Aws::Environment::GetEnv(variable).empty(); }

bool IsNamed(const Aws::Auth::AWSCredentialsProvider& source, const S3Profile& profile) {
  if (Is<Aws::Auth::EnvironmentAWSCredentialsProvider>(source)) return IsSet("AWS_ACCESS_KEY_ID");
  if (Is<Aws::Auth::ProfileCredentialsProvider>(source)) {
    return !profile.is_found() || profile.Has("aws_access_key_id") || profile.Has("credential_process") ||
           profile.Has("source_profile") || profile.Has("credential_source");
  }
  if (Is<Aws::Auth::STSAssumeRoleWebIdentityCredentialsProvider>(source))
    return IsSet("AWS_WEB_IDENTITY_TOKEN_FILE") || profile.Has("web_identity_token_file") ||
           profile.Has("role_arn");
  if (Is<Aws::Auth::SSOCredentialsProvider>(source))
    return profile.Has("sso_role_name") || profile.Has("sso_account_id");
  return Is<Aws::Auth::LoginCredentialsProvider>(source) && profile.Has("login_session");
}

// Gives a profile's plain keys, and reads them again in case another tool renews them.
class PlainKeys final : public Aws::Auth::AWSCredentialsProvider {
 public:
  explicit PlainKeys(std::string profile) : profile_(std::move(profile)) {}

  Aws::Auth::AWSCredentials GetAWSCredentials() override {
    const std::scoped_lock lock(mutex_);
    if (IsTimeToRefresh(kRereadMs) || keys_.GetAWSSecretKey().empty()) {
      keys_ = S3Profile(profile_).Keys();
      Reload();
    }
    return keys_;
  }

 private:
  static constexpr long kRereadMs = 10'000;

  const std::string profile_;
  std::mutex mutex_;
  Aws::Auth::AWSCredentials keys_;
};

// Null if the SDK overlooks a role or a process, and would take the profile's plain keys for it.
std::shared_ptr<Aws::Auth::AWSCredentialsProvider> SourceOfProfile(
    const std::shared_ptr<Aws::Auth::AWSCredentialsProvider>& of_sdk, const std::string& name,
    const S3Profile& profile) {
  if (!profile.Has("aws_access_key_id")) return of_sdk;
  const char* const rival = profile.SettingBeforeKeys();
  if (rival == nullptr) return std::make_shared<PlainKeys>(name);
  const bool is_seen = !Aws::Config::GetCachedCredentialsProfile(name).GetValue(rival).empty() ||
                       !Aws::Config::GetCachedConfigValue(name, rival).empty();
  return is_seen ? of_sdk : nullptr;
}

}  // namespace

std::map<std::string, std::string> FindNamedKeys(const S3Settings& settings) {
  S3Keys source(S3Configuration(settings));
  if (!source.names_a_source()) return {};
  const Aws::Auth::AWSCredentials keys = source.GetAWSCredentials();
  if (keys.IsEmpty()) throw S3Failure("reach", "S3", NoKeys());
  return {{"access_key", keys.GetAWSAccessKeyId()},
          {"secret_key", keys.GetAWSSecretKey()},
          {"session_token", keys.GetSessionToken()}};
}

// A node may start while its source is away. No later one stands in for that, and nor does anonymity.
S3Keys::S3Keys(const Aws::Client::ClientConfiguration& config) {
  if (IsSet("NEARJOIN_CATALOG_ANONYMOUS")) return;  // Python sets it for an Iceberg table.
  const std::string name = Aws::Auth::GetConfigProfileName();
  const S3Profile profile(name);
  const Aws::Auth::DefaultAWSCredentialsProviderChain chain(config.ResolveCredentialProviderConfig());
  for (auto source : chain.GetProviders()) {
    names_a_source_ = IsNamed(*source, profile);
    if (Is<Aws::Auth::ProfileCredentialsProvider>(*source)) source = SourceOfProfile(source, name, profile);
    if (source) sources_.push_back(source);
    if (names_a_source_) return;
  }
  // The chain ends with a container's source, but leaves it out if its address is not allowed.
  names_a_source_ =
      IsSet("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") || IsSet("AWS_CONTAINER_CREDENTIALS_FULL_URI");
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
