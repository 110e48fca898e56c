#include "store/s3_parts.h"

#include <aws/s3/model/UploadPartRequest.h>

#include "base/arithmetic.h"
#include "base/free_memory.h"
#include "store/s3_calls.h"

namespace nearjoin {
namespace {

namespace model = Aws::S3::Model;

// S3 takes 10,000 parts of up to 5 GiB. These end at 4 GiB, and hold 7.8 TiB.
constexpr size_t kFirstPartBytes = 8 * kMiB;
constexpr size_t kPartsPerDoubling = 1000;
constexpr size_t kMostDoublings = 9;

constexpr size_t kMostPartsUnderWay = 8;
constexpr size_t kMostBytesUnderWay = 256 * kMiB;

}  // namespace

size_t S3PartBytes(size_t earlier_parts) {
  return kFirstPartBytes << std::min(earlier_parts / kPartsPerDoubling, kMostDoublings);
}

std::string PartSender::Send(std::string bytes) {
  const size_t most = std::min(kMostPartsUnderWay, kMostBytesUnderWay / S3PartBytes(count()));
  const int number = static_cast<int>(count()) + 1;
  const auto send = [this, number, part = std::make_shared<std::string>(std::move(bytes))] {
    return Upload(number, std::move(*part));
  };
  try {
    under_way_.push_back(std::async(std::launch::async, send));
  } catch (const std::system_error&) {
    under_way_.push_back(std::async(std::launch::deferred, send));  // No thread is to be had.
    under_way_.back().wait();
  }
  // No plan counts a further buffer, so one is taken only while there is room for many.
  const bool takes_buffer =
      under_way_.size() < most && MemoryClaim(most * S3PartBytes(count())).lacking_bytes().value_or(0) == 0;
  return takes_buffer ? "" : AwaitOldest();
}

model::CompletedMultipartUpload PartSender::Finish() {
  while (!under_way_.empty()) AwaitOldest();
  return sent_;
}

PartSender::Sent PartSender::Upload(int number, std::string bytes) {
  const std::string checksum = ChecksumOf(bytes);
  const auto attempt = [&] {
    if (is_dropped_) throw Error(ErrorKind::kUnavailable, "the upload was dropped");
    auto request = RequestToWrite<model::UploadPartRequest>(url_, bytes, checksum);
    request.WithUploadId(upload_id_).SetPartNumber(number);
    request.SetContinueRequestHandler([&](const auto*) { return !is_dropped_; });
    request.SetDataSentEventHandler([&](const auto*, auto) { has_progressed_ = true; });
    request.SetHeadersReceivedEventHandler([&](const auto*, auto*) { has_progressed_ = true; });
    return RequireETag(
        session_.Send(&S3Client::UploadPart, std::move(request), [&] { has_progressed_ = true; }));
  };
  const std::string etag = ResultOf(session_.retries.Run(attempt), "write", url_).GetETag();
  bytes.clear();
  return {model::CompletedPart().WithPartNumber(number).WithETag(etag).WithChecksumCRC32C(checksum),
          std::move(bytes)};
}

// The call's deadline knows only this thread.
std::string PartSender::AwaitOldest() {
  for (bool is_done = false; !is_done;) {
    is_done = under_way_.front().wait_for(std::chrono::milliseconds(100)) == std::future_status::ready;
    if (has_progressed_.exchange(false)) deadline::NoteProgress();
  }
  auto [part, buffer] = under_way_.front().get();
  under_way_.pop_front();
  sent_.AddParts(std::move(part));
  return std::move(buffer);
}

}  // namespace nearjoin
