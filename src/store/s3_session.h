// A process's connections to S3: a client for each region, and the region of each bucket.
#pragma once

#include <atomic>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "store/s3_client.h"
#include "store/s3_keys.h"
#include "store/s3_retries.h"
#include "store/s3_silence.h"
#include "store/url.h"

namespace nearjoin {

class S3Session {
 public:
  ~S3Session() { is_closing_ = true; }

  // One attempt. `on_life` hears that the store is only slow, while a request about an object is silent.
  template <typename Request, typename Outcome>
  Outcome Send(Outcome (Aws::S3::S3Client::*method)(const Request&) const, Request request,
               const std::function<void()>& on_life = deadline::NoteProgress) {
    // The completion of an upload may rightly be silent for minutes.
    if constexpr (requires { request.GetKey(); } && !requires { request.GetMultipartUpload(); }) {
      const std::string url = std::format("{}{}/{}", kS3Scheme, request.GetBucket(), request.GetKey());
      SilenceWatch::Request watched{.url = url, .resumes = false, .on_life = on_life};
      if (!deadline::IsInCall() && !deadline::Applies(url)) watched.least_seconds = kSilentStoreSeconds;
      if constexpr (requires { request.GetRange(); }) watched.resumes = request.RangeHasBeenSet();
      SilenceWatch watch(silences_, std::move(watched), deadline::Now());
      Supervision supervision([&](uint64_t bytes) { return watch.MayGoOn(bytes, deadline::Now()); });
      Outcome outcome = SendToRegion(method, std::move(request));
      if (supervision.has_cut() && !outcome.IsSuccess()) return SilentRequest();
      if (IsAnswer(outcome)) watch.NoteAnswer();
      return outcome;
    } else {
      return SendToRegion(method, std::move(request));
    }
  }

  // Empty until the store has named another than that of the settings.
  std::string RegionOf(const std::string& bucket);

  Retries retries;

 private:
  // Sends it once more if the store says that the bucket is in another region.
  template <typename Request, typename Outcome>
  Outcome SendToRegion(Outcome (Aws::S3::S3Client::*method)(const Request&) const, Request request) {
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

  void Ask(const std::string& url, const Silences::OnEnd& on_end);
  Aws::S3::S3Client& ClientIn(const std::string& region);
  bool LearnRegion(const std::string& bucket, const std::string& tried, const S3Error& error);

  const S3Settings settings_ = FindS3Settings();
  const Aws::S3::S3ClientConfiguration config_ = S3Configuration(settings_);
  const std::shared_ptr<S3Keys> keys_ = std::make_shared<S3Keys>(config_);
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Aws::S3::S3Client>> clients_;
  std::map<std::string, std::string> regions_;
  Silences silences_{std::bind_front(&S3Session::Ask, this)};
  std::atomic<bool> is_closing_ = false;
  std::list<std::future<void>>
      questions_;  // Last, since their threads use the rest until they are destroyed.
};

}  // namespace nearjoin
