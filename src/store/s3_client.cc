#include "store/s3_client.h"

#include <aws/core/Aws.h>
#include <aws/core/client/RetryStrategy.h>
#include <aws/core/config/EndpointResolver.h>
#include <aws/crt/io/Bootstrap.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>
#include <random>
#include <set>

namespace nearjoin {
namespace {

using CoreError = Aws::Client::AWSError<Aws::Client::CoreErrors>;

// Callers retry for as long as an outage lasts. These only smooth over single faults.
constexpr long kRetries = 4;
constexpr long kFirstDelayMs = 100;
constexpr long kConnectTimeoutMs = 3'000;
constexpr long kSilenceTimeoutMs = 15'000;
constexpr unsigned kMaxConnections = 256;

// The SDK gives curl's codes only as text: 60 is a certificate that fails, 77 an unreadable CA bundle.
bool IsCertificateFault(const CoreError& error) {
  return error.GetMessage().starts_with("curlCode: 60,") || error.GetMessage().starts_with("curlCode: 77,");
}

bool IsPassing(const CoreError& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  if (IsCertificateFault(error) || status == 501) return false;
  // The first three are bodies that were damaged on the way. NoSuchUpload follows a completion whose reply
  // was lost. A long job can outlast its token, and should wait for a new one.
  static const std::set<std::string> kPassingCodes = {
      "BadDigest", "IncompleteBody", "XAmzContentSHA256Mismatch", "NoSuchUpload", "ExpiredToken"};
  // 409 is a race between conditional writes. A 200 comes with an error in its body, or with half a body.
  return error.ShouldRetry() || status < 300 || status == 408 || status == 409 || status == 429 ||
         status >= 500 || kPassingCodes.contains(error.GetExceptionName());
}

// The SDK's standard strategy stops retrying during an outage, and does not know 409.
class Retries final : public Aws::Client::RetryStrategy {
 public:
  bool ShouldRetry(const CoreError& error, long retries) const override {
    return retries < kRetries && IsPassing(error);
  }

  long CalculateDelayBeforeNextRetry(const CoreError&, long retries) const override {
    std::random_device random;
    return std::uniform_int_distribution<long>(0, kFirstDelayMs << retries)(random);
  }
};

// It is never shut down: other threads may still be in a call when the process exits.
void StartSdk() {
  Aws::SDKOptions options;
  options.httpOptions.installSigPipeHandler = true;
  options.httpOptions.preservePathSeparators = true;
  // These threads only fetch credentials, and by default there is one for every two cores.
  options.ioOptions.clientBootstrap_create_fn = [] {
    Aws::Crt::Io::EventLoopGroup loop(1);
    Aws::Crt::Io::DefaultHostResolver resolver(loop, /*maxHosts=*/8, /*maxTTL=*/30);
    return std::make_shared<Aws::Crt::Io::ClientBootstrap>(loop, resolver);
  };
  Aws::InitAPI(options);
}

// The path built into curl is that of the build environment, which an installed copy does not have.
std::string CaBundle(const std::string& profile) {
  std::string chosen = Aws::Client::ClientConfiguration::LoadConfigFromEnvOrProfileCaseSensitive(
      "AWS_CA_BUNDLE", profile, "ca_bundle", {}, "", [](const char* value) { return value; });
  const auto shipped =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "../share/nearjoin/cacert.pem";
  for (const char* system :
       {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", shipped.c_str()}) {
    if (chosen.empty() && access(system, R_OK) == 0) chosen = system;
  }
  return chosen;
}

std::string HintFor(const CoreError& error) {
  if (IsCertificateFault(error)) return "set AWS_CA_BUNDLE to the certificate of the server's authority";
  if (error.GetExceptionName() == "ExpiredToken") return "renew the AWS credentials";
  if (IsPassing(error))
    return "check that the store is up and that AWS_ENDPOINT_URL is right, then try again";
  if (error.GetExceptionName() == "NoSuchBucket") return "create the bucket, or check its name";
  if (const auto region = error.GetResponseHeaders().find("x-amz-bucket-region");
      region != error.GetResponseHeaders().end() && static_cast<int>(error.GetResponseCode()) != 403) {
    return std::format("the bucket is in {}: check AWS_REGION", region->second);
  }
  return "check the AWS credentials and AWS_REGION of every node, and the bucket's policy";
}

}  // namespace

std::unique_ptr<Aws::S3::S3Client> MakeS3Client() {
  static std::once_flag started;
  std::call_once(started, StartSdk);

  Aws::S3::S3ClientConfiguration config;
  config.endpointOverride = Aws::Config::EndpointResolver::EndpointSource("s3", config.profileName);
  config.useVirtualAddressing = config.endpointOverride.empty();
  config.caFile = CaBundle(config.profileName);
  config.retryStrategy = std::make_shared<Retries>();
  config.connectTimeoutMs = kConnectTimeoutMs;
  config.requestTimeoutMs = kSilenceTimeoutMs;
  config.maxConnections = kMaxConnections;
  config.disableExpectHeader = true;  // It costs every write a round trip.
  // TLS guards the bytes, or else the signature does for a write. A range has no stored checksum anyway.
  config.payloadSigningPolicy = Aws::Client::AWSAuthV4Signer::PayloadSigningPolicy::Never;
  config.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  config.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return std::make_unique<Aws::S3::S3Client>(config);
}

Error S3Failure(std::string_view action, const std::string& url, const Aws::S3::S3Error& error) {
  const int status = static_cast<int>(error.GetResponseCode());
  std::string cause = error.GetMessage();
  if (status > 0) {
    cause = error.GetExceptionName().empty() ? std::format("HTTP status {}", status)
                                             : std::format("{} ({})", cause, error.GetExceptionName());
  }
  return {IsPassing(error) ? ErrorKind::kUnavailable : ErrorKind::kInput,
          std::format("cannot {} {}: {}", action, url, cause), HintFor(error)};
}

}  // namespace nearjoin
