#include "store/s3_keys.h"

#include <aws/core/auth/GeneralHTTPCredentialsProvider.h>
#include <aws/core/auth/LoginCredentialsProvider.h>
#include <aws/core/auth/ProfileCredentialsProvider.h>
#include <aws/core/auth/SSOCredentialsProvider.h>
#include <aws/core/auth/STSCredentialsProvider.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/platform/Environment.h>

#include <algorithm>
#include <format>
#include <mutex>
#include <optional>

#include "store/s3_client.h"
#include "store/s3_errors.h"
#include "store/s3_profile.h"
#include "store/s3_settings.h"

namespace nearjoin {
namespace {

thread_local bool has_failed = false;

using Source = std::shared_ptr<Aws::Auth::AWSCredentialsProvider>;

bool IsSet(const char* variable) { return !Aws::Environment::GetEnv(variable).empty(); }

// Fetches keys again once they are old, or about to expire.
class RenewedKeys final : public Aws::Auth::AWSCredentialsProvider {
 public:
  RenewedKeys(std::function<Aws::Auth::AWSCredentials()> fetch, std::chrono::milliseconds lifetime)
      : fetch_(std::move(fetch)), lifetime_(lifetime) {}

  Aws::Auth::AWSCredentials GetAWSCredentials() override {
    const std::scoped_lock lock(mutex_);
    const bool expires = keys_.GetExpiration() < Aws::Utils::DateTime::Now() + std::chrono::minutes(1);
    if (expires || keys_.GetAWSSecretKey().empty() || IsTimeToRefresh(lifetime_.count())) {
      keys_ = fetch_();
      Reload();
    }
    return keys_;
  }

 private:
  const std::function<Aws::Auth::AWSCredentials()> fetch_;
  const std::chrono::milliseconds lifetime_;
  std::mutex mutex_;
  Aws::Auth::AWSCredentials keys_;
};

// Another tool may rewrite them.
Source PlainKeys(const std::string& profile) {
  return std::make_shared<RenewedKeys>([=] { return S3Profile(profile).Keys(); }, std::chrono::seconds(10));
}

// The SDK would parse what it prints on standard error too.
Source ProcessKeys(const std::string& command) {
  return std::make_shared<RenewedKeys>(
      [quiet = std::format("(exec 2>/dev/null\n{}\n)", command)] {
        return Aws::Auth::GetCredentialsFromProcess(quiet);
      },
      std::chrono::minutes(5));
}

template <typename Kind>
Source Among(const std::vector<Source>& sources) {
  const auto found =
      std::ranges::find_if(sources, [](const Source& source) { return dynamic_cast<Kind*>(source.get()); });
  return found == sources.end() ? nullptr : *found;
}

// The first that the settings name, in the order of the AWS tools, which the SDK's chain does not keep.
// It is null if it cannot work.
std::optional<Source> NamedSource(const std::vector<Source>& of_sdk) {
  if (IsSet("AWS_ACCESS_KEY_ID")) return Among<Aws::Auth::EnvironmentAWSCredentialsProvider>(of_sdk);
  const std::string name = Aws::Auth::GetConfigProfileName();
  const S3Profile profile(name);
  if (!profile.is_found()) return Source();
  const bool has_source = profile.Has("source_profile") || profile.Has("credential_source");
  if (has_source && profile.Has("role_arn")) {
    // If the SDK overlooks the role, it takes any other keys of the profile for it.
    const bool sees_role = !Aws::Config::GetCachedCredentialsProfile(name).GetValue("role_arn").empty() ||
                           !Aws::Config::GetCachedConfigValue(name, "role_arn").empty();
    const bool has_others = profile.has_keys() || profile.Has("credential_process");
    return sees_role || !has_others ? Among<Aws::Auth::ProfileCredentialsProvider>(of_sdk) : nullptr;
  }
  if (IsSet("AWS_WEB_IDENTITY_TOKEN_FILE") || profile.Has("web_identity_token_file") ||
      profile.Has("role_arn"))
    return Among<Aws::Auth::STSAssumeRoleWebIdentityCredentialsProvider>(of_sdk);
  if (profile.Has("sso_role_name") || profile.Has("sso_account_id"))
    return Among<Aws::Auth::SSOCredentialsProvider>(of_sdk);
  if (profile.has_keys_in_credentials()) return PlainKeys(name);
  if (profile.Has("login_session")) return Among<Aws::Auth::LoginCredentialsProvider>(of_sdk);
  if (profile.Has("credential_process")) return ProcessKeys(profile.Get("credential_process"));
  if (profile.has_keys()) return PlainKeys(name);
  if (IsSet("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") || IsSet("AWS_CONTAINER_CREDENTIALS_FULL_URI"))
    return Among<Aws::Auth::GeneralHTTPCredentialsProvider>(of_sdk);
  if (has_source) return Source();
  return std::nullopt;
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
  const Aws::Auth::DefaultAWSCredentialsProviderChain chain(config.ResolveCredentialProviderConfig());
  const std::optional<Source> named = NamedSource(chain.GetProviders());
  needs_keys_ = names_a_source_ = named.has_value();
  source_ = named.value_or(Among<Aws::Auth::InstanceProfileCredentialsProvider>(chain.GetProviders()));
}

Aws::Auth::AWSCredentials S3Keys::GetAWSCredentials() {
  has_failed = false;  // A source may make requests of its own.
  const Aws::Auth::AWSCredentials keys = source_ ? source_->GetAWSCredentials() : Aws::Auth::AWSCredentials();
  const bool are_whole = !keys.GetAWSAccessKeyId().empty() && !keys.GetAWSSecretKey().empty();
  if (are_whole) needs_keys_ = true;
  has_failed = !are_whole && needs_keys_;
  return are_whole ? keys : Aws::Auth::AWSCredentials();
}

bool S3Keys::FailedThisThread() { return has_failed; }

}  // namespace nearjoin
