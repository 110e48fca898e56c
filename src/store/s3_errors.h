// What the AWS SDK's errors mean.
#pragma once

#include <aws/s3/S3Errors.h>

#include <string>
#include <string_view>

#include "base/error.h"

namespace nearjoin {

using Aws::S3::S3Error;

inline int StatusOf(const S3Error& error) { return static_cast<int>(error.GetResponseCode()); }

// The store has replied, if only with an error.
template <typename Outcome>
bool IsAnswer(const Outcome& outcome) {
  return outcome.IsSuccess() || StatusOf(outcome.GetError()) > 0;
}

// Trying again can help.
bool IsPassing(const S3Error& error);
// The store has told us to slow down.
bool IsSlowDown(const S3Error& error);
bool IsTimeout(const S3Error& error);
// Where a request that was misdirected should go, or empty.
std::string RegionNamedBy(const S3Error& error);

// A passing error for a reply that claims success and does not bear it out.
S3Error UnconvincingReply(const std::string& flaw);
// The timeout of a request that we have cut.
S3Error SilentRequest();
// The error of a request that is not sent, since the source of its keys has failed.
S3Error NoKeys();

// For a call that failed in the end, such as ("read", url).
Error S3Failure(std::string_view action, const std::string& url, const S3Error& error);

}  // namespace nearjoin
