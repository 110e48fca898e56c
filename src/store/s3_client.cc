#include "store/s3_client.h"

#include <absl/strings/str_join.h>
#include <aws/common/device_random.h>
#include <aws/core/Aws.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <aws/core/http/standard/StandardHttpResponse.h>
#include <aws/core/platform/Environment.h>
#include <aws/crt/io/Bootstrap.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <mutex>

#include "base/error.h"
#include "store/s3_endpoint.h"
#include "store/s3_errors.h"
#include "store/s3_keys.h"
#include "store/s3_settings.h"
#include "store/s3_silence.h"

namespace nearjoin {
namespace {

// On a large network the first packets to a new peer can take seconds.
constexpr long kConnectTimeoutMs = 10'000;
// While it completes an upload, Amazon may send only a few blanks for minutes, which to curl is silence.
constexpr long kCompletionTimeoutSeconds = 900;
constexpr unsigned kMaxConnections = 256;
// By default curl makes a system call for every 16 KiB. This much still stays in the CPU's cache.
constexpr long kReceiveBytes = 256 << 10;
// Two sources of randomness, an event loop's two, and a first connection's two.
constexpr size_t kFilesOfSdk = 6;
constexpr size_t kBytesOfSdk = 16 << 20;

// Of this thread's latest request.
thread_local int times_sent = 0;
thread_local bool completes_upload = false;
thread_local Supervision* supervision = nullptr;

class HttpClient final : public Aws::Http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

  // Without keys the SDK sends a request unsigned, and the store's refusal would look like a lasting one.
  std::shared_ptr<Aws::Http::HttpResponse> MakeRequest(
      const std::shared_ptr<Aws::Http::HttpRequest>& request,
      Aws::Utils::RateLimits::RateLimiterInterface* read_limiter,
      Aws::Utils::RateLimits::RateLimiterInterface* write_limiter) const override {
    if (!S3Keys::FailedThisThread()) {
      times_sent = 0;
      completes_upload = request->GetMethod() == Aws::Http::HttpMethod::HTTP_POST &&
                         request->GetQueryStringParameters().contains("uploadId");
      return DistrustingResent(
          DistrustingPage(CurlHttpClient::MakeRequest(request, read_limiter, write_limiter)));
    }
    auto unsent = std::make_shared<Aws::Http::Standard::StandardHttpResponse>(request);
    unsent->SetClientErrorType(Aws::Client::CoreErrors::MISSING_AUTHENTICATION_TOKEN);
    unsent->SetClientErrorMessage(NoKeys().GetMessage());
    return unsent;
  }

 private:
  static void Distrust(Aws::Http::HttpResponse& reply, const std::string& cause) {
    reply.SetResponseCode(Aws::Http::HttpResponseCode::REQUEST_NOT_MADE);
    reply.SetClientErrorType(Aws::Client::CoreErrors::NETWORK_CONNECTION);
    reply.SetClientErrorMessage(cause);
  }

  // A proxy's web page may have status 200 and an ETag. The store confirms a put or a delete with no body,
  // and gives a request id with an object of that type.
  static std::shared_ptr<Aws::Http::HttpResponse> DistrustingPage(
      std::shared_ptr<Aws::Http::HttpResponse> reply) {
    const auto method = reply->GetOriginatingRequest().GetMethod();
    const bool is_change =
        method == Aws::Http::HttpMethod::HTTP_PUT || method == Aws::Http::HttpMethod::HTTP_DELETE;
    if (static_cast<int>(reply->GetResponseCode()) / 100 == 2 && reply->HasHeader("content-type") &&
        reply->GetContentType().starts_with("text/html") &&
        (is_change ? reply->GetResponseBody().tellp() > 0 : !reply->HasHeader("x-amz-request-id")))
      Distrust(*reply, "the reply is a web page");
    return reply;
  }

  // Curl sends a request again by itself if a connection that it had used before is cut. The first may still
  // arrive, so a refusal of the second must not pass for proof that nothing was written.
  static std::shared_ptr<Aws::Http::HttpResponse> DistrustingResent(
      std::shared_ptr<Aws::Http::HttpResponse> reply) {
    const int status = static_cast<int>(reply->GetResponseCode());
    const auto method = reply->GetOriginatingRequest().GetMethod();
    const bool is_write =
        method == Aws::Http::HttpMethod::HTTP_PUT || method == Aws::Http::HttpMethod::HTTP_POST;
    // A condition that has failed stops the first one too.
    if (times_sent > 1 && is_write && status >= 300 && status != 412)
      Distrust(*reply, std::format("the connection was cut, and the store then answered {}", status));
    return reply;
  }

  static int CountSending(void* /*context*/, char* /*peer*/, char* /*own*/, int /*peer_port*/,
                          int /*own_port*/) {
    ++times_sent;
    return CURL_PREREQFUNC_OK;
  }

  // Curl sees no progress in bytes that wait in the kernel. With megabytes there, a slow upload would be
  // taken for a silent one.
  static int LimitUnsentBytes(void* /*context*/, curl_socket_t socket, curlsocktype /*purpose*/) {
    const int bytes = 256 << 10;
    setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
    return CURL_SOCKOPT_OK;
  }

  static int Supervise(void* /*context*/, curl_off_t /*to_receive*/, curl_off_t received,
                       curl_off_t /*to_send*/, curl_off_t sent) {
    return supervision->MayGoOn(received + sent) ? 0 : 1;
  }

  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, LimitUnsentBytes);
    curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, CountSending);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kReceiveBytes);
    if (completes_upload) curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kCompletionTimeoutSeconds);
    if (supervision == nullptr) return;
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, 0L);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, Supervise);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  }
};

class HttpClientFactory final : public Aws::Http::HttpClientFactory {
 public:
  std::shared_ptr<Aws::Http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& config) const override {
    return std::make_shared<HttpClient>(config);
  }

  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(
      const Aws::String& uri, Aws::Http::HttpMethod method,
      const Aws::IOStreamFactory& reply) const override {
    return CreateHttpRequest(Aws::Http::URI(uri), method, reply);
  }

  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(
      const Aws::Http::URI& uri, Aws::Http::HttpMethod method,
      const Aws::IOStreamFactory& reply) const override {
    auto request = std::make_shared<Aws::Http::Standard::StandardHttpRequest>(uri, method);
    request->SetResponseStreamFactory(reply);
    return request;
  }

  void InitStaticState() override {
    HttpClient::InitGlobalState();
    std::signal(SIGPIPE, SIG_IGN);
  }
};

// No exception can pass through the SDK's C libraries, so the process ends as on an uncaught lack of memory.
void* Granted(void* block) {
  try {
    return block != nullptr ? block : throw std::bad_alloc();
  } catch (const std::bad_alloc&) {
    std::terminate();
  }
}

// Those libraries abort if their allocator fails.
void ReportLackOfMemory(aws_allocator& allocator) {
  allocator = {
      .mem_acquire = [](aws_allocator*, size_t bytes) { return Granted(std::malloc(bytes)); },
      .mem_release = [](aws_allocator*, void* block) { std::free(block); },
  };
}

// They also abort if they cannot open the files that they keep.
void RequireSpareFiles() {
  std::array<int, kFilesOfSdk> files{};
  for (int& file : files) file = eventfd(0, EFD_CLOEXEC);
  const bool lacks_files = std::ranges::count(files, -1) > 0 && (errno == EMFILE || errno == ENFILE);
  for (const int file : files) {
    if (file >= 0) close(file);
  }
  if (lacks_files) throw Error::From(std::system_error(EMFILE, std::generic_category()));
}

// OpenSSL and libnuma, which they start, have allocators of their own.
void RequireSpareMemory() {
  void* volatile room = std::malloc(kBytesOfSdk);
  if (room == nullptr) throw Error::From(std::bad_alloc());
  std::free(room);
}

// It is never shut down: other threads may still be in a call when the process exits.
void StartSdk() {
  RequireSpareMemory();
  RequireSpareFiles();
  // This opens their source of randomness while there is room for it.
  uint8_t unused = 0;
  aws_device_random_u8(&unused);
  for (aws_allocator* allocator : {aws_default_allocator(), Aws::get_aws_allocator()})
    ReportLackOfMemory(*allocator);
  Aws::SDKOptions options;
  options.httpOptions.httpClientFactory_create_fn = [] { return std::make_shared<HttpClientFactory>(); };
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

// Empty if it is not set.
std::string Choice(const char* variable, const std::vector<std::string>& choices) {
  std::string value = Aws::Environment::GetEnv(variable);
  if (value.empty() || std::ranges::count(choices, value) > 0) return value;
  throw Error(ErrorKind::kInput, std::format("{} cannot be '{}'", variable, value),
              std::format("set it to one of: {}", absl::StrJoin(choices, ", ")));
}

}  // namespace

Supervision::Supervision(std::function<bool(uint64_t)> may_go_on) : may_go_on_(std::move(may_go_on)) {
  supervision = this;
}

Supervision::~Supervision() { supervision = nullptr; }

S3Settings FindS3Settings() {
  static std::once_flag started;
  std::call_once(started, StartSdk);
  const std::string profile = Aws::Auth::GetConfigProfileName();
  S3Settings settings{.endpoint = FindS3Endpoint(profile),
                      .ca_bundle = CaBundle(profile),
                      .uses_proxy = Choice("NEARJOIN_S3_USE_PROXY", {"true", "false"}) == "true",
                      .requester_pays = Choice("NEARJOIN_S3_REQUESTER_PAYS", {"true", "false"}) == "true",
                      .encryption = Choice("NEARJOIN_S3_ENCRYPTION", {"AES256", "aws:kms", "aws:kms:dsse"}),
                      .kms_key = Aws::Environment::GetEnv("NEARJOIN_S3_KMS_KEY")};
  if (!settings.kms_key.empty() && !settings.encryption.starts_with("aws:kms")) {
    throw Error(ErrorKind::kInput, "NEARJOIN_S3_KMS_KEY is set, but no encryption that uses it",
                "set NEARJOIN_S3_ENCRYPTION to aws:kms");
  }
  return settings;
}

Aws::S3::S3ClientConfiguration S3Configuration(const S3Settings& settings) {
  Aws::S3::S3ClientConfiguration config;
  config.endpointOverride = settings.endpoint;
  config.useVirtualAddressing = config.endpointOverride.empty();
  config.caFile = settings.ca_bundle;
  config.allowSystemProxy = settings.uses_proxy;
  config.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(/*maxRetries=*/0);
  // What another address answers says nothing of the object.
  config.followRedirects = Aws::Client::FollowRedirectsPolicy::NEVER;
  config.connectTimeoutMs = kConnectTimeoutMs;
  config.requestTimeoutMs = static_cast<long>(1000 * kSilentStoreSeconds);
  config.maxConnections = kMaxConnections;
  config.disableExpectHeader = true;  // It costs every write a round trip.
  // Writes bring their own checksum. A range has no stored one.
  config.payloadSigningPolicy = Aws::Client::AWSAuthV4Signer::PayloadSigningPolicy::Never;
  config.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  config.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return config;
}

}  // namespace nearjoin
