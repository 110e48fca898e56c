#include "store/s3_session.h"

#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include "store/s3_calls.h"

namespace nearjoin {

std::string S3Session::RegionOf(const std::string& bucket) {
  const std::scoped_lock lock(mutex_);
  const auto found = regions_.find(bucket);
  return found == regions_.end() ? "" : found->second;
}

// A HEAD would not wait in line with an object's bytes.
void S3Session::Ask(const std::string& url, const Silences::OnEnd& on_end) {
  constexpr uint64_t kMostBytes = 16 << 10;  // Some servers ignore Range.
  const auto ask = [this, url, on_end, end = deadline::Now() + kSilentStoreSeconds] {
    Supervision supervision(
        [&](uint64_t bytes) { return !is_closing_ && bytes < kMostBytes && deadline::Now() < end; });
    const auto request = RequestFor<Aws::S3::Model::GetObjectRequest>(url).WithRange("bytes=0-0");
    on_end(IsAnswer(SendToRegion(&S3Client::GetObject, request)) ? std::optional(deadline::Now())
                                                                 : std::nullopt);
  };
  try {
    const std::scoped_lock lock(mutex_);
    questions_.remove_if([](const std::future<void>& question) {
      return question.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    questions_.push_back(std::async(std::launch::async, ask));
  } catch (const std::system_error&) {
    on_end(std::nullopt);  // No thread is to be had.
  }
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
