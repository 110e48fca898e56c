#include "store/s3_store.h"

#include <aws/core/utils/stream/PreallocatedStreamBuf.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CompleteMultipartUploadRequest.h>
#include <aws/s3/model/CreateMultipartUploadRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>
#include <aws/s3/model/UploadPartRequest.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/arithmetic.h"
#include "store/s3_client.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace model = Aws::S3::Model;
using Aws::Http::HttpResponseCode;

// S3 takes 5 GiB in one put, but a retry repeats all of it.
constexpr size_t kMaxPutBytes = 256 * kMiB;
constexpr size_t kFirstPartBytes = 16 * kMiB;
// Parts double in size after this many, so that the largest object fits S3's 10,000 parts.
constexpr size_t kPartsPerDoubling = 1000;

struct Location {
  explicit Location(const std::string& url) {
    const size_t slash = std::min(url.find('/', kS3Scheme.size()), url.size());
    bucket = url.substr(kS3Scheme.size(), slash - kS3Scheme.size());
    key = url.substr(std::min(slash + 1, url.size()));
  }

  std::string bucket;
  std::string key;
};

template <typename Request>
Request RequestFor(const std::string& url) {
  const Location location(url);
  Request request;
  request.SetBucket(location.bucket);
  request.SetKey(location.key);
  return request;
}

template <typename Outcome>
auto ResultOf(Outcome outcome, std::string_view action, const std::string& url) {
  if (!outcome.IsSuccess()) throw S3Failure(action, url, outcome.GetError());
  return std::move(outcome.GetResult());
}

template <typename Outcome>
bool HasStatus(const Outcome& outcome, HttpResponseCode status) {
  return !outcome.IsSuccess() && outcome.GetError().GetResponseCode() == status;
}

template <typename Outcome>
bool IsMissing(const Outcome& outcome) {
  return HasStatus(outcome, HttpResponseCode::NOT_FOUND) &&
         outcome.GetError().GetExceptionName() != "NoSuchBucket";
}

// The ETag, as listings show no version id. Servers differ on whether they quote it.
std::string VersionOf(std::string etag) {
  std::erase(etag, '"');
  return etag;
}

// A request's body, with no copy.
class Body final : private Aws::Utils::Stream::PreallocatedStreamBuf, public Aws::IOStream {
 public:
  explicit Body(std::string_view bytes)
      : PreallocatedStreamBuf(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                              bytes.size()),
        Aws::IOStream(this) {}
};

// Writes a reply's body straight into the caller's memory. An error's body comes the same way and may be
// longer than the range, so the start is also kept for the SDK to read back.
class Reply final : private std::stringbuf, public Aws::IOStream {
 public:
  explicit Reply(std::span<char> out) : Aws::IOStream(this), out_(out) {}

  size_t received() const { return received_; }

 private:
  static constexpr size_t kKeptBytes = 4096;

  std::streamsize xsputn(const char* bytes, std::streamsize count) override {
    const auto fitting = [&](size_t limit) { return std::min<size_t>(count, limit - received_); };
    if (received_ < out_.size()) std::copy_n(bytes, fitting(out_.size()), out_.data() + received_);
    if (received_ < kKeptBytes) std::stringbuf::xsputn(bytes, fitting(kKeptBytes));
    received_ += count;
    return count;
  }

  std::span<char> out_;
  size_t received_ = 0;
};

model::PutObjectRequest PutRequest(const std::string& url, std::string_view bytes) {
  auto request = RequestFor<model::PutObjectRequest>(url);
  request.SetBody(std::make_shared<Body>(bytes));
  return request;
}

class MultipartUpload final : public Upload {
 public:
  MultipartUpload(Aws::S3::S3Client& client, std::string url) : client_(client), url_(std::move(url)) {}

  // If this fails too, the bucket's lifecycle rule has to drop the parts.
  ~MultipartUpload() override {
    if (!id_.empty())
      client_.AbortMultipartUpload(RequestFor<model::AbortMultipartUploadRequest>(url_).WithUploadId(id_));
  }

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const size_t part_bytes = kFirstPartBytes << (parts_.GetParts().size() / kPartsPerDoubling);
      const std::string_view piece = bytes.substr(0, part_bytes - pending_.size());
      pending_ += piece;
      bytes.remove_prefix(piece.size());
      if (pending_.size() == part_bytes) SendPart();
    }
  }

  void Finish() override {
    if (id_.empty()) {
      ResultOf(client_.PutObject(PutRequest(url_, pending_)), "write", url_);
      return;
    }
    if (!pending_.empty()) SendPart();
    auto request = RequestFor<model::CompleteMultipartUploadRequest>(url_);
    ResultOf(client_.CompleteMultipartUpload(request.WithUploadId(id_).WithMultipartUpload(parts_)), "write",
             url_);
    id_.clear();
  }

 private:
  void SendPart() {
    if (id_.empty()) {
      const auto request = RequestFor<model::CreateMultipartUploadRequest>(url_);
      id_ = ResultOf(client_.CreateMultipartUpload(request), "write", url_).GetUploadId();
    }
    const int number = static_cast<int>(parts_.GetParts().size()) + 1;
    auto request = RequestFor<model::UploadPartRequest>(url_);
    request.WithUploadId(id_).WithPartNumber(number).SetBody(std::make_shared<Body>(pending_));
    const auto result = ResultOf(client_.UploadPart(request), "write", url_);
    parts_.AddParts(model::CompletedPart().WithPartNumber(number).WithETag(result.GetETag()));
    pending_.clear();
  }

  Aws::S3::S3Client& client_;
  std::string url_;
  std::string id_;
  std::string pending_;
  model::CompletedMultipartUpload parts_;
};

// One page of a listing, with paths relative to the folder. A path that is empty or ends in a slash is a
// subfolder, or an object that some tool made to stand for a folder.
using Page = std::vector<ObjectInfo>;

class S3Store final : public Store {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    std::vector<ObjectInfo> objects;
    ListPages(folder, /*shallow=*/false, [&](Page& page) {
      for (ObjectInfo& object : page) {
        object.url = std::format("{}/{}", folder, object.url);
        if (!object.url.ends_with('/')) objects.push_back(std::move(object));
      }
    });
    std::ranges::sort(objects, {}, &ObjectInfo::url);  // Directory buckets list in no order.
    return objects;
  }

  std::vector<std::string> ListNames(const std::string& folder) override {
    std::set<std::string> names;
    ListPages(folder, /*shallow=*/true, [&](const Page& page) {
      for (const ObjectInfo& object : page) names.insert(object.url.substr(0, object.url.find('/')));
    });
    names.erase("");
    return {names.begin(), names.end()};
  }

  std::optional<ObjectInfo> Stat(const std::string& url) override {
    if (Location(url).key.empty()) return std::nullopt;
    auto outcome = client_->HeadObject(RequestFor<model::HeadObjectRequest>(url));
    if (IsMissing(outcome)) return std::nullopt;
    const auto result = ResultOf(std::move(outcome), "read", url);
    return ObjectInfo{url, static_cast<uint64_t>(result.GetContentLength()), VersionOf(result.GetETag()),
                      result.GetLastModified().Millis()};
  }

  std::optional<std::string> Get(const std::string& url) override {
    if (Location(url).key.empty()) return std::nullopt;
    auto outcome = client_->GetObject(RequestFor<model::GetObjectRequest>(url));
    if (IsMissing(outcome)) return std::nullopt;
    std::ostringstream bytes;
    bytes << ResultOf(std::move(outcome), "read", url).GetBody().rdbuf();
    return std::move(bytes).str();
  }

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    if (out.empty()) return;  // HTTP has no empty range.
    auto request = RequestFor<model::GetObjectRequest>(object.url);
    request.SetRange(std::format("bytes={}-{}", offset, offset + out.size() - 1));
    request.SetIfMatch(std::format("\"{}\"", object.version));
    request.SetResponseStreamFactory([out] { return Aws::New<Reply>("nearjoin", out); });
    auto outcome = client_->GetObject(request);
    if (IsMissing(outcome) || HasStatus(outcome, HttpResponseCode::PRECONDITION_FAILED) ||
        HasStatus(outcome, HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE)) {
      throw ChangedError(object);
    }
    const auto result = ResultOf(std::move(outcome), "read", object.url);
    // Some servers ignore If-Match.
    if (VersionOf(result.GetETag()) != object.version || offset + out.size() > object.size)
      throw ChangedError(object);
    if (static_cast<const Reply&>(result.GetBody()).received() != out.size()) {
      throw Error(ErrorKind::kUnavailable, std::format("the store sent the wrong range of {}", object.url),
                  "try again");
    }
  }

  void Put(const std::string& url, std::string_view bytes) override {
    if (bytes.size() <= kMaxPutBytes) {
      ResultOf(client_->PutObject(PutRequest(url, bytes)), "write", url);
      return;
    }
    MultipartUpload upload(*client_, url);
    upload.Append(bytes);
    upload.Finish();
  }

  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    auto outcome = client_->PutObject(PutRequest(url, bytes).WithIfNoneMatch("*"));
    if (HasStatus(outcome, HttpResponseCode::PRECONDITION_FAILED)) return false;
    ResultOf(std::move(outcome), "write", url);
    return true;
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    return std::make_unique<MultipartUpload>(*client_, url);
  }

  void Delete(const std::string& url) override {
    auto outcome = client_->DeleteObject(RequestFor<model::DeleteObjectRequest>(url));
    if (!IsMissing(outcome)) ResultOf(std::move(outcome), "delete", url);
  }

  // A page has at most the 1,000 keys that one request may delete.
  void DeleteFolder(const std::string& folder) override {
    const Location location(folder + "/");
    ListPages(folder, /*shallow=*/false, [&](const Page& page) {
      if (page.empty()) return;
      model::Delete keys;
      for (const ObjectInfo& object : page)
        keys.AddObjects(model::ObjectIdentifier().WithKey(location.key + object.url));
      model::DeleteObjectsRequest request;
      request.WithBucket(location.bucket)
          .WithDelete(keys.WithQuiet(true))
          .SetChecksumAlgorithm(model::ChecksumAlgorithm::CRC32);
      const auto result = ResultOf(client_->DeleteObjects(request), "delete", folder);
      // The reply is a success even if keys failed. Alone, each one gets its retries and its message.
      for (const auto& failed : result.GetErrors())
        Delete(std::format("{}{}/{}", kS3Scheme, location.bucket, failed.GetKey()));
    });
  }

 private:
  void ListPages(const std::string& folder, bool shallow, const std::function<void(Page&)>& take) {
    const Location location(folder + "/");
    model::ListObjectsV2Request request;
    // XML cannot carry every key as it is.
    request.WithBucket(location.bucket).WithPrefix(location.key).SetEncodingType(model::EncodingType::url);
    if (shallow) request.SetDelimiter("/");
    // Only IsTruncated tells the end: a page before it may be short, or empty.
    for (bool more = true; more;) {
      const auto result = ResultOf(client_->ListObjectsV2(request), "list", folder);
      // The SDK takes any XML for a listing, such as a proxy's page, and finds no keys in it.
      if (result.GetName().empty()) {
        throw Error(ErrorKind::kUnavailable, std::format("the reply for {} is not an S3 listing", folder),
                    "check AWS_ENDPOINT_URL");
      }
      const auto relative = [&](const std::string& key) {
        const bool is_encoded = result.GetEncodingType() == model::EncodingType::url;
        return (is_encoded ? Aws::Utils::StringUtils::URLDecode(key.c_str()) : key)
            .substr(location.key.size());
      };
      Page page;
      for (const auto& object : result.GetContents()) {
        page.push_back({relative(object.GetKey()), static_cast<uint64_t>(object.GetSize()),
                        VersionOf(object.GetETag()), object.GetLastModified().Millis()});
      }
      for (const auto& subfolder : result.GetCommonPrefixes())
        page.push_back({relative(subfolder.GetPrefix())});
      take(page);
      more = result.GetIsTruncated();
      request.SetContinuationToken(result.GetNextContinuationToken());
    }
  }

  std::unique_ptr<Aws::S3::S3Client> client_ = MakeS3Client();
};

}  // namespace

std::unique_ptr<Store> OpenS3Store() { return std::make_unique<S3Store>(); }

}  // namespace nearjoin
