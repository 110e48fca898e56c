// A process's connections to S3: a client for each region, and the region of each bucket.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "store/s3_client.h"
#include "store/s3_keys.h"
#include "store/s3_retries.h"

namespace nearjoin {

class S3Session {
 public:
  // One attempt, and one more if the store says that the bucket is in another region.
  template <typename Request, typename Outcome>
  Outcome Send(Outcome (Aws::S3::S3Client::*method)(const Request&) const, Request request) {
    if (settings_.requester_pays) request.SetRequestPayer(Aws::S3::Model::RequestPayer::requester);
    if constexpr (requires { request.GetServerSideEncryption(); }) {
      if (!settings_.encryption.empty()) {
        request.SetServerSideEncryption(
            Aws::S3::Model::ServerSideEncryptionMapper::GetServerSideEncryptionForName(settings_.encryption));
      }
      if (!settings_.kms_key.empty()) request.SetSSEKMSKeyId(settings_.kms_key);
    }
    const std::string region = RegionOf(request.GetBucket());
    Outcome outcome = (ClientIn(region).*method)(request);
    if (outcome.IsSuccess() || !LearnRegion(request.GetBucket(), region, outcome.GetError())) return outcome;
    if (const auto body = request.GetBody()) {
      body->clear();
      body->seekg(0);
    }
    return (ClientIn(RegionOf(request.GetBucket())).*method)(request);
  }

  // Empty until the store has named another than that of the settings.
  std::string RegionOf(const std::string& bucket);

  Retries retries;

 private:
  Aws::S3::S3Client& ClientIn(const std::string& region);
  bool LearnRegion(const std::string& bucket, const std::string& tried, const S3Error& error);

  const S3Settings settings_ = FindS3Settings();
  const Aws::S3::S3ClientConfiguration config_ = S3Configuration(settings_);
  const std::shared_ptr<S3Keys> keys_ = std::make_shared<S3Keys>(config_);
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Aws::S3::S3Client>> clients_;
  std::map<std::string, std::string> regions_;
};

}  // namespace nearjoin
