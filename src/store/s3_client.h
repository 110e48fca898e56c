// The AWS SDK's S3 client as nearjoin sets it up.
#pragma once

#include <aws/s3/S3Client.h>

#include <memory>

namespace nearjoin {

// Takes endpoint, region, credentials and CA bundle from the standard AWS environment and files.
// Each of its calls makes one attempt.
std::unique_ptr<Aws::S3::S3Client> MakeS3Client();

}  // namespace nearjoin
