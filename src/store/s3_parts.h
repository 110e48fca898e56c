// Sends the parts of one multipart upload side by side, since one connection to S3 carries under 100 MB/s.
#pragma once

#include <aws/s3/model/CompletedMultipartUpload.h>

#include <atomic>
#include <deque>
#include <future>
#include <string>

#include "store/s3_session.h"

namespace nearjoin {

// The size of the part that follows so many.
size_t S3PartBytes(size_t earlier_parts);

class PartSender {
 public:
  PartSender(S3Session& session, std::string url, std::string upload_id)
      : session_(session), url_(std::move(url)), upload_id_(std::move(upload_id)) {}
  // Breaks off the parts that are under way.
  ~PartSender() { is_dropped_ = true; }

  // Waits while too much is under way. Returns an empty buffer for the next part.
  // This and Finish throw what an earlier part has met.
  std::string Send(std::string bytes);
  Aws::S3::Model::CompletedMultipartUpload Finish();

  size_t count() const { return sent_.GetParts().size() + under_way_.size(); }

 private:
  using Sent = std::pair<Aws::S3::Model::CompletedPart, std::string>;

  Sent Upload(int number, std::string bytes);
  std::string AwaitOldest();

  S3Session& session_;
  const std::string url_;
  const std::string upload_id_;
  std::atomic<bool> is_dropped_ = false;
  std::atomic<bool> has_progressed_ = false;
  Aws::S3::Model::CompletedMultipartUpload sent_;
  std::deque<std::future<Sent>> under_way_;  // Last, since its threads use the rest until it is destroyed.
};

}  // namespace nearjoin
