#include "store/s3_upload.h"

#include <absl/cleanup/cleanup.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/core/utils/UUID.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CompleteMultipartUploadRequest.h>
#include <aws/s3/model/CreateMultipartUploadRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/PutObjectRequest.h>

#include <optional>

#include "store/s3_parts.h"

namespace nearjoin {
namespace {

namespace model = Aws::S3::Model;

// The ETag that a refusal names, if it is the MD5 of these bytes.
std::optional<std::string> ETagIfSame(const S3Error& refusal, std::string_view bytes) {
  using Aws::Utils::HashingUtils;
  const auto etag = refusal.GetResponseHeaders().find("etag");
  if (etag == refusal.GetResponseHeaders().end()) return std::nullopt;
  RequestBody body(bytes);
  if (etag->second != Quoted(HashingUtils::HexEncode(HashingUtils::CalculateMD5(body)))) return std::nullopt;
  return etag->second;
}

// An attempt that met a passing fault may still land, so a denial of the next one is no lasting answer.
template <typename Attempt>
auto RunWrite(S3Session& session, const Attempt& attempt, std::optional<int> fatal = {}) {
  std::optional<S3Error> doubt;
  const auto noting_doubt = [&] {
    auto latest = attempt();
    if (!latest.IsSuccess() && IsPassing(latest.GetError())) doubt = latest.GetError();
    return latest;
  };
  auto outcome = session.retries.Run(noting_doubt, fatal);
  if (doubt && !outcome.IsSuccess() && !HasStatus(outcome, 412) && !IsMissing(outcome)) outcome = *doubt;
  return outcome;
}

constexpr std::string_view kProbeBytes = "probe";

std::string ProbeIn(const std::string& folder) {
  return std::format("{}/_{}.probe", folder, std::string(Aws::Utils::UUID::RandomUUID()));
}

// A passing fault is thrown.
std::optional<Error> DenialIn(const auto& write) {
  try {
    write();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return error;
  }
}

class MultipartUpload final : public Upload {
 public:
  MultipartUpload(S3Session& session, std::string url, std::optional<std::string> replaced_etag)
      : session_(session), url_(std::move(url)), replaced_etag_(std::move(replaced_etag)) {}

  // If this fails too, the bucket's lifecycle rule has to drop the parts.
  ~MultipartUpload() override {
    parts_.reset();
    if (id_.empty()) return;
    const auto request = RequestFor<model::AbortMultipartUploadRequest>(url_).WithUploadId(id_);
    session_.retries.Run([&] { return session_.Send(&S3Client::AbortMultipartUpload, request); });
  }

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const size_t part_bytes = S3PartBytes(parts_ ? parts_->count() : 0);
      const std::string_view piece = bytes.substr(0, part_bytes - pending_.size());
      bytes.remove_prefix(piece.size());
      if (Keep(piece) == part_bytes) EndPart();
    }
  }

  // A small object goes in one request, which a server may take whatever its condition. So its bytes go
  // ahead as the part of an upload that is dropped, which replaces nothing. A policy may deny such uploads
  // and allow that request, which the same writes to a neighbour tell.
  void Check() override {
    if (!id_.empty()) return;
    MultipartUpload trial(session_, url_, std::nullopt);
    const auto denial = trial.DenialOf(pending_);
    if (!denial) return;
    const std::string probe = ProbeIn(url_.substr(0, url_.rfind('/')));
    if (!MultipartUpload(session_, probe, std::nullopt).DenialOf(pending_)) throw Error(*denial);
    if (!trial.id_.empty()) return;  // It may write this object.
    if (DenialIn([&] { PutS3Object(session_, probe, kProbeBytes, IfExists::kKeep); })) throw Error(*denial);
    session_.Send(&S3Client::DeleteObject, RequestFor<model::DeleteObjectRequest>(probe));
  }

  void Finish() override {
    if (FinishUnlessReplaced()) return;
    throw Error(ErrorKind::kUnavailable, std::format("cannot write {}: it was replaced meanwhile", url_));
  }

  bool FinishUnlessReplaced() {
    if (id_.empty() && replaced_etag_ == "") return PutS3Object(session_, url_, pending_, IfExists::kKeep);
    if (id_.empty()) {
      const std::string checksum = ChecksumOf(pending_);
      return Replace([&] {
        auto request = RequestToWrite<model::PutObjectRequest>(url_, pending_, checksum);
        return RequireETag(session_.Send(&S3Client::PutObject, WithCondition(request)));
      });
    }
    if (!pending_.empty()) EndPart();
    auto request = RequestFor<model::CompleteMultipartUploadRequest>(url_);
    request.WithUploadId(id_).SetMultipartUpload(parts_->Finish());
    request.SetDataReceivedEventHandler([](const auto*, auto*, auto) { deadline::NoteProgress(); });
    const auto complete = [&] {
      return RequireETag(session_.Send(&S3Client::CompleteMultipartUpload, WithCondition(request)));
    };
    // A conflict ends the upload.
    if (!Replace(complete, /*fatal=*/409)) return false;
    id_.clear();
    return true;
  }

  // Only the last part may end early.
  void EndPart() {
    if (!parts_) Begin(TryToBegin());
    pending_ = parts_->Send(std::move(pending_));
    pending_.reserve(S3PartBytes(parts_->count()));
  }

 private:
  std::optional<Error> DenialOf(const std::string& part) {
    auto begun = TryToBegin();
    // A small object does not need a server that takes parts.
    if (!begun.IsSuccess() && !HasStatus(begun, 403) && !IsPassing(begun.GetError())) return std::nullopt;
    return DenialIn([&] {
      Begin(std::move(begun));
      if (part.empty()) return;
      parts_->Send(part);
      parts_->Finish();
    });
  }

  // Returns how many bytes are pending.
  size_t Keep(std::string_view piece) {
    const auto held = deadline::HoldCaller();
    return pending_.append(piece).size();
  }

  template <typename Request>
  Request& WithCondition(Request& request) const {
    if (replaced_etag_ == "") {
      request.SetIfNoneMatch("*");
    } else if (replaced_etag_) {
      request.SetIfMatch(Quoted(*replaced_etag_));
    }
    return request;
  }

  template <typename Attempt>
  bool Replace(const Attempt& attempt, std::optional<int> fatal = {}) {
    auto outcome = RunWrite(session_, attempt, fatal);
    if (replaced_etag_ && (HasStatus(outcome, 412) || IsMissing(outcome))) return false;
    ResultOf(std::move(outcome), "write", url_);
    return true;
  }

  model::CreateMultipartUploadOutcome TryToBegin() {
    auto request = RequestFor<model::CreateMultipartUploadRequest>(url_);
    request.SetChecksumAlgorithm(model::ChecksumAlgorithm::CRC32C);
    const auto attempt = [&]() -> model::CreateMultipartUploadOutcome {
      auto outcome = session_.Send(&S3Client::CreateMultipartUpload, request);
      if (outcome.IsSuccess() && outcome.GetResult().GetUploadId().empty())
        return UnconvincingReply("the store's reply names no upload");
      return outcome;
    };
    return session_.retries.Run(attempt);
  }

  void Begin(model::CreateMultipartUploadOutcome begun) {
    id_ = ResultOf(std::move(begun), "write", url_).GetUploadId();
    parts_.emplace(session_, url_, id_);
  }

  S3Session& session_;
  std::string url_;
  std::optional<std::string> replaced_etag_;
  std::string id_;
  std::string pending_;
  std::optional<PartSender> parts_;
};

}  // namespace

void PutS3ObjectOnce(S3Session& session, const std::string& url, std::string_view bytes) {
  const std::string checksum = ChecksumOf(bytes);
  for (int failures = 1;; ++failures) {
    auto request = RequestToWrite<model::PutObjectRequest>(url, bytes, checksum);
    auto outcome = RequireETag(session.Send(&S3Client::PutObject, request));
    // A store that says to slow down has turned the request away.
    if (outcome.IsSuccess() || !IsSlowDown(outcome.GetError()) ||
        !session.retries.PauseAfter(outcome.GetError(), failures))
      return void(ResultOf(std::move(outcome), "write", url));
  }
}

bool PutS3Object(S3Session& session, const std::string& url, std::string_view bytes, IfExists if_exists) {
  const std::string checksum = ChecksumOf(bytes);
  const auto put = [&](const auto& set_condition) {
    return RunWrite(session, [&] {
      auto request = RequestToWrite<model::PutObjectRequest>(url, bytes, checksum);
      set_condition(request);
      return RequireETag(session.Send(&S3Client::PutObject, request));
    });
  };
  auto outcome = put([&](auto& request) {
    if (if_exists == IfExists::kKeep) request.SetIfNoneMatch("*");
  });
  if (if_exists == IfExists::kReplace || !HasStatus(outcome, 412)) {
    ResultOf(std::move(outcome), "write", url);
    return true;
  }
  // A put that timed out can leave MinIO with half an object, which refuses other puts and which only some
  // reads find. If it has our very bytes, writing them over it changes nothing, and makes it whole.
  if (const auto etag = ETagIfSame(outcome.GetError(), bytes)) {
    outcome = put([&](auto& request) { request.SetIfMatch(*etag); });
    if (!HasStatus(outcome, 412) && !IsMissing(outcome)) ResultOf(std::move(outcome), "write", url);
  }
  return false;
}

std::unique_ptr<Upload> StartS3Upload(S3Session& session, const std::string& url,
                                      std::optional<std::string> replaced_etag) {
  return std::make_unique<MultipartUpload>(session, url, std::move(replaced_etag));
}

void RequireS3Conditions(S3Session& session, const std::string& folder, bool may_have_parts) {
  const std::string url = ProbeIn(folder);
  const auto put = [&] {
    return RequireETag(session.Send(&S3Client::PutObject, RequestToWrite<model::PutObjectRequest>(
                                                              url, kProbeBytes, ChecksumOf(kProbeBytes))));
  };
  const auto write_anew = [&]() -> std::string {
    return ResultOf(session.retries.Run(put), "write", url).GetETag();
  };
  std::string etag = write_anew();
  const absl::Cleanup deletion = [&] {
    session.Send(&S3Client::DeleteObject, RequestFor<model::DeleteObjectRequest>(url));
  };

  const auto replaces = [&](const std::string& replaced_etag, bool in_parts) {
    MultipartUpload upload(session, url, replaced_etag);
    upload.Append(kProbeBytes);
    if (in_parts) upload.EndPart();
    return upload.FinishUnlessReplaced();
  };
  const auto require = [&](const std::string& replaced_etag, bool in_parts) {
    if (replaces(replaced_etag, in_parts) == (replaced_etag == etag)) return;
    throw Error(ErrorKind::kUsage,
                std::format("the server of {}{} {} {} on {}, so it cannot replace a file safely", kS3Scheme,
                            S3Location(url).bucket, replaced_etag == etag ? "refuses a true" : "ignores",
                            replaced_etag.empty() ? "If-None-Match" : "If-Match",
                            in_parts ? "a multipart upload" : "a put"),
                "name a folder as --out: a Delta table does not need that");
  };
  const std::string wrong(32, '0');
  require(wrong, /*in_parts=*/false);
  if (may_have_parts) {
    require(wrong, /*in_parts=*/true);
    require("", /*in_parts=*/true);
  }
  // Under encryption each write has a new ETag, so one whose reply was lost makes its own retry fail.
  constexpr int kMostLostReplies = 4;
  for (int lost = 0; lost < kMostLostReplies; ++lost) {
    if (replaces(etag, /*in_parts=*/false)) return;
    etag = write_anew();
  }
  require(etag, /*in_parts=*/false);
}

}  // namespace nearjoin
