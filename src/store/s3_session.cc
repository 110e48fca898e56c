#include "store/s3_session.h"

#include <aws/s3/model/ListObjectsV2Request.h>

namespace nearjoin {

std::string S3Session::RegionOf(const std::string& bucket) {
  const std::scoped_lock lock(mutex_);
  const auto found = regions_.find(bucket);
  return found == regions_.end() ? "" : found->second;
}

Aws::S3::S3Client& S3Session::ClientIn(const std::string& region) {
  const std::scoped_lock lock(mutex_);
  auto& client = clients_[region];
  if (!client) {
    Aws::S3::S3ClientConfiguration config = config_;
    if (!region.empty()) config.region = region;
    client = std::make_unique<Aws::S3::S3Client>(keys_, /*endpointProvider=*/nullptr, config);
  }
  return *client;
}

bool S3Session::LearnRegion(const std::string& bucket, const std::string& tried, const S3Error& error) {
  const std::string region = RegionNamedBy(error);
  if (region.empty() || region == (tried.empty() ? config_.region : tried)) return false;
  const std::scoped_lock lock(mutex_);
  regions_[bucket] = region;
  return true;
}

// S3 names the region before it looks at permissions.
std::string FindS3Region(const std::string& bucket) {
  S3Session session;
  session.Send(&Aws::S3::S3Client::ListObjectsV2,
               Aws::S3::Model::ListObjectsV2Request().WithBucket(bucket).WithMaxKeys(0));
  return session.RegionOf(bucket);
}

}  // namespace nearjoin
