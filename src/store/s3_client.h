// The AWS SDK's S3 client as nearjoin sets it up, and what its errors mean.
#pragma once

#include <aws/s3/S3Client.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/error.h"

namespace nearjoin {

// Takes endpoint, region, credentials and CA bundle from the standard AWS environment and files.
// Its calls retry passing faults a few times.
std::unique_ptr<Aws::S3::S3Client> MakeS3Client();

// For a call that failed even so, such as ("read", url).
Error S3Failure(std::string_view action, const std::string& url, const Aws::S3::S3Error& error);

}  // namespace nearjoin
