#include "store/s3_errors.h"

#include <curl/curl.h>

#include <set>

#include "store/s3_settings.h"

namespace nearjoin {
namespace {

// The SDK gives curl's codes only as text.
bool HasCurlCode(const S3Error& error, CURLcode code) {
  return error.GetMessage().starts_with(std::format("curlCode: {},", static_cast<int>(code)));
}

bool IsCertificateFault(const S3Error& error) {
  return HasCurlCode(error, CURLE_PEER_FAILED_VERIFICATION) || HasCurlCode(error, CURLE_SSL_CACERT_BADFILE);
}

// A long job can outlast its token, and should wait for a new one. MinIO calls such a key invalid, but
// says in words that it has expired.
bool IsExpiredToken(const S3Error& error) {
  const std::string& code = error.GetExceptionName();
  return code == "ExpiredToken" || code == "TokenRefreshRequired" ||
         (code == "InvalidAccessKeyId" && error.GetMessage().find("expired") != std::string::npos);
}

// As MinIO and Ceph say it.
bool IsOverQuota(const S3Error& error) { return error.GetExceptionName().ends_with("QuotaExceeded"); }

bool IsRedirect(const S3Error& error) { return StatusOf(error) / 100 == 3; }

std::string HintFor(const S3Error& error) {
  if (IsOverQuota(error)) return "free some space in the bucket, or raise its quota";
  if (IsCertificateFault(error)) return "set AWS_CA_BUNDLE to the certificate of the server's authority";
  if (IsExpiredToken(error)) return "renew the AWS credentials";
  if (error.GetErrorType() == Aws::S3::S3Errors::MISSING_AUTHENTICATION_TOKEN)
    return "check the source of the AWS credentials, such as AWS_SECRET_ACCESS_KEY, or AWS_PROFILE and "
           "that profile's keys, role, login or credential_process";
  if (IsSlowDown(error)) return "the store is overloaded: try again later";
  if (IsPassing(error))
    return "check that the store is up and that AWS_ENDPOINT_URL is right, then try again";
  if (error.GetExceptionName() == "NoSuchBucket") return "create the bucket, or check its name";
  return "check the AWS credentials and AWS_REGION of every node, and the bucket's policy";
}

}  // namespace

bool IsPassing(const S3Error& error) {
  const int status = StatusOf(error);
  if (IsCertificateFault(error) || status == 501) return false;
  // Such as a proxy's own page, while the server behind it is away.
  if (status == 404 && error.GetExceptionName().empty()) return true;
  if (IsRedirect(error)) return error.GetExceptionName() != "PermanentRedirect";
  // The first three are bodies that were damaged on the way. NoSuchUpload follows a completion whose reply
  // was lost.
  static const std::set<std::string> kPassingCodes = {"BadDigest", "IncompleteBody",
                                                      "XAmzContentSHA256Mismatch", "NoSuchUpload"};
  // 409 is a race between conditional writes. A 200 comes with an error in its body, or with half a body.
  return error.ShouldRetry() || status < 300 || status == 409 || status >= 500 || IsSlowDown(error) ||
         IsTimeout(error) || IsExpiredToken(error) || IsOverQuota(error) ||
         kPassingCodes.contains(error.GetExceptionName());
}

bool IsSlowDown(const S3Error& error) {
  return StatusOf(error) == 429 || StatusOf(error) == 503 ||
         error.GetExceptionName().starts_with("SlowDown") ||
         error.GetExceptionName().ends_with("ThrottlingException");  // From KMS.
}

bool IsTimeout(const S3Error& error) {
  return StatusOf(error) == 408 || StatusOf(error) == 504 || error.GetExceptionName() == "RequestTimeout" ||
         HasCurlCode(error, CURLE_OPERATION_TIMEDOUT);
}

std::string RegionNamedBy(const S3Error& error) {
  const auto region = error.GetResponseHeaders().find("x-amz-bucket-region");
  if (region == error.GetResponseHeaders().end() || (!IsRedirect(error) && StatusOf(error) != 400)) return "";
  // It becomes part of a host's name.
  const bool is_label =
      region->second.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
  return is_label ? region->second : "";
}

S3Error UnconvincingReply(const std::string& flaw) {
  return Aws::Client::AWSError(Aws::S3::S3Errors::UNKNOWN, "", flaw, /*isRetryable=*/true);
}

S3Error SilentRequest() {
  return Aws::Client::AWSError(Aws::S3::S3Errors::REQUEST_TIMEOUT, "RequestTimeout", "the request timed out",
                               /*isRetryable=*/true);
}

S3Error NoKeys() {
  return Aws::Client::AWSError(Aws::S3::S3Errors::MISSING_AUTHENTICATION_TOKEN, "",
                               "the source of the AWS credentials gave none", /*isRetryable=*/true);
}

bool IsPassingS3Fault(int status, const std::string& code, const std::string& message) {
  Aws::Client::CoreErrorsMapper::InitCoreErrorsMapper();
  S3Error error = Aws::Client::CoreErrorsMapper::GetErrorForName(code.c_str());
  error.SetResponseCode(static_cast<Aws::Http::HttpResponseCode>(status));
  error.SetExceptionName(code);
  error.SetMessage(message);
  // That client opens an object with a HEAD, whose reply has no code to tell an expired token or KMS by.
  return IsPassing(error) || (status == 400 && code.empty());
}

Error S3Failure(std::string_view action, const std::string& url, const S3Error& error) {
  std::string cause = error.GetMessage();
  if (StatusOf(error) > 0) {
    cause = error.GetExceptionName().empty() ? std::format("HTTP status {}", StatusOf(error))
                                             : std::format("{} ({})", cause, error.GetExceptionName());
  }
  return {IsPassing(error) ? ErrorKind::kUnavailable : ErrorKind::kInput,
          std::format("cannot {} {}: {}", action, url, cause), HintFor(error)};
}

}  // namespace nearjoin
