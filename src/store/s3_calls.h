// What the S3 store's reads and writes share.
#pragma once

#include <aws/core/utils/HashingUtils.h>
#include <aws/core/utils/crypto/CRC32.h>

#include <algorithm>
#include <string>
#include <utility>

#include "store/s3_errors.h"
#include "store/s3_session.h"
#include "store/s3_streams.h"
#include "store/url.h"

namespace nearjoin {

using Aws::S3::S3Client;

struct S3Location {
  explicit S3Location(const std::string& url) {
    const size_t slash = std::min(url.find('/', kS3Scheme.size()), url.size());
    bucket = url.substr(kS3Scheme.size(), slash - kS3Scheme.size());
    key = url.substr(std::min(slash + 1, url.size()));
  }

  std::string bucket;
  std::string key;
};

// An object's version is its ETag, as listings show no version id. Servers differ on whether they quote it.
inline std::string VersionOf(std::string etag) {
  std::erase(etag, '"');
  return etag;
}
// As HTTP wants it in a condition.
inline std::string Quoted(const std::string& etag) { return '"' + VersionOf(etag) + '"'; }

template <typename Request>
Request RequestFor(const std::string& url) {
  const S3Location location(url);
  Request request;
  request.SetBucket(location.bucket);
  request.SetKey(location.key);
  return request;
}

inline std::string ChecksumOf(std::string_view bytes) {
  const auto held = deadline::HoldCaller();
  Aws::Utils::Crypto::CRC32C crc;
  crc.Update(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())), bytes.size());
  return Aws::Utils::HashingUtils::Base64Encode(crc.GetHash().GetResult());
}

// The SDK's own setter would move the checksum to a trailer of a chunked body, which fewer servers can read.
template <typename Request>
Request RequestToWrite(const std::string& url, std::string_view bytes, const std::string& checksum) {
  auto request = RequestFor<Request>(url);
  request.SetBody(std::make_shared<RequestBody>(bytes));
  request.SetAdditionalCustomHeaderValue("x-amz-sdk-checksum-algorithm", "CRC32C");
  request.SetAdditionalCustomHeaderValue("x-amz-checksum-crc32c", checksum);
  return request;
}

template <typename Outcome>
auto ResultOf(Outcome outcome, std::string_view action, const std::string& url) {
  if (!outcome.IsSuccess()) throw S3Failure(action, url, outcome.GetError());
  return std::move(outcome.GetResult());
}

template <typename Outcome>
bool HasStatus(const Outcome& outcome, int status) {
  return !outcome.IsSuccess() && StatusOf(outcome.GetError()) == status;
}

// Status 404 is not enough: a proxy may send it while the server behind it is away.
template <typename Outcome>
bool IsMissing(const Outcome& outcome) {
  return HasStatus(outcome, 404) && outcome.GetError().GetExceptionName() == "NoSuchKey";
}

// Status 200 proves little. A proxy may send it, and S3 sends it before it has completed an upload.
// Only an ETag shows that there is an object.
template <typename Outcome>
Outcome RequireETag(Outcome outcome) {
  if (outcome.IsSuccess() && outcome.GetResult().GetETag().empty())
    return UnconvincingReply("the store's reply has no ETag");
  return outcome;
}

}  // namespace nearjoin
