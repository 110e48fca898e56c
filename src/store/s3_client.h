// The AWS SDK's S3 client as nearjoin sets it up.
#pragma once

#include <aws/s3/S3Client.h>

#include "store/s3_settings.h"

namespace nearjoin {

// Takes the region from the standard AWS environment and files. Each call of such a client makes one attempt.
Aws::S3::S3ClientConfiguration S3Configuration(const S3Settings& settings);

}  // namespace nearjoin
