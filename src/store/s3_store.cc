#include "store/s3_store.h"

#include <aws/core/http/HttpResponse.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "base/arithmetic.h"
#include "base/listing_room.h"
#include "base/pool.h"
#include "store/numbered_keys.h"
#include "store/s3_calls.h"
#include "store/s3_pace.h"
#include "store/s3_parts.h"
#include "store/s3_streams.h"
#include "store/s3_upload.h"

namespace nearjoin {
namespace {

namespace model = Aws::S3::Model;
using Aws::Http::HttpResponse;

// S3 takes 5 GiB in one put, but a retry repeats all of it.
constexpr size_t kMaxPutBytes = 256 * kMiB;
// How often to ask when the store's answers contradict each other.
constexpr int kRounds = 3;
// A server takes about a second over each page of keys.
constexpr size_t kDeletesAtOnce = 8;
constexpr size_t kPagesAtOnce = 16;

// The SDK takes any XML for a listing, such as a proxy's page, and finds no keys in it.
model::ListObjectsV2Outcome RequireListing(model::ListObjectsV2Outcome outcome) {
  if (!outcome.IsSuccess()) return outcome;
  const auto& page = outcome.GetResult();
  if (page.GetName().empty() || (page.GetIsTruncated() && page.GetNextContinuationToken().empty()))
    return UnconvincingReply("the reply is not an S3 listing");
  return outcome;
}

std::string KeyIn(const model::ListObjectsV2Result& page, const std::string& key) {
  const bool is_encoded = page.GetEncodingType() == model::EncodingType::url;
  return is_encoded ? Aws::Utils::StringUtils::URLDecode(key.c_str()) : key;
}

// One page of a listing, with paths relative to the folder. A path that is empty or ends in a slash is a
// subfolder, or an object that some tool made to stand for a folder. "//" makes a folder with an empty name.
using Page = std::vector<ObjectInfo>;

model::ListObjectsV2Request RequestToList(const std::string& folder, const KeyQuery& query) {
  const S3Location location(folder + "/");
  model::ListObjectsV2Request request;
  request.WithBucket(location.bucket).SetPrefix(location.key + query.prefix);
  if (!query.after.empty()) request.SetStartAfter(location.key + query.after);
  if (!query.token.empty()) request.SetContinuationToken(query.token);
  if (query.wants_one) request.SetMaxKeys(1);
  return request;
}

KeyPage PageIn(const model::ListObjectsV2Result& result, const std::string& folder) {
  const size_t folder_bytes = S3Location(folder + "/").key.size();
  const auto relative = [&](const std::string& key) { return KeyIn(result, key).substr(folder_bytes); };
  KeyPage page{.token = result.GetIsTruncated() ? result.GetNextContinuationToken() : ""};
  for (const auto& object : result.GetContents()) {
    page.objects.push_back({relative(object.GetKey()), static_cast<uint64_t>(object.GetSize()),
                            VersionOf(object.GetETag()), object.GetLastModified().Millis()});
  }
  for (const auto& subfolder : result.GetCommonPrefixes())
    page.objects.push_back({relative(subfolder.GetPrefix())});
  return page;
}

class S3Store final : public Store {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    ListingRoom room;
    auto [objects, token] = PageOf(folder, {});
    if (!token.empty()) {
      const auto take = [&](Page& page) {
        for (ObjectInfo& object : page) {
          room.Add(object.url);
          objects.push_back(std::move(object));
        }
      };
      auto rest = ListNumberedKeys(objects, std::bind_front(&S3Store::TryPages, this, folder));
      rest ? take(*rest) : ListPages(folder, {.token = token}, /*shallow=*/false, take);
    }
    for (ObjectInfo& object : objects) {
      room.Add(folder);
      object.url = std::format("{}/{}", folder, object.url);
    }
    std::erase_if(objects, [](const ObjectInfo& object) { return object.url.ends_with('/'); });
    std::ranges::sort(objects, {}, &ObjectInfo::url);
    objects.erase(std::ranges::unique(objects, {}, &ObjectInfo::url).begin(), objects.end());
    return objects;
  }

  std::vector<std::string> ListNames(const std::string& folder) override {
    return ListNamesAnywhere(folder, "");
  }

  std::vector<std::string> ListNamesAnywhere(const std::string& folder, const std::string& start) override {
    std::set<std::string> names;
    ListPages(folder, {.prefix = start}, /*shallow=*/true, [&](const Page& page) {
      for (const ObjectInfo& object : page) {
        if (!object.url.empty()) names.insert(object.url.substr(0, object.url.find('/')));
      }
    });
    return {names.begin(), names.end()};
  }

  std::optional<ObjectInfo> Stat(const std::string& url) override {
    if (S3Location(url).key.empty()) return std::nullopt;
    auto outcome = Find(retries_.WasOverloadedLately(), [&] { return Head(url); });
    if (IsAbsent(outcome, url)) return std::nullopt;
    const auto result = ResultOf(std::move(outcome), "read", url);
    return ObjectInfo{url, static_cast<uint64_t>(result.GetContentLength()), VersionOf(result.GetETag()),
                      result.GetLastModified().Millis()};
  }

  std::optional<std::string> Get(const std::string& url) override {
    if (S3Location(url).key.empty()) return std::nullopt;
    for (int round = 0; round < kRounds; ++round) {
      DownloadPace pace(usual_pace_, url);
      ObjectInfo object{.url = url};
      std::string bytes;
      auto outcome = Find(retries_.WasOverloadedLately(), [&] { return ReadStart(object, bytes, pace); });
      if (IsAbsent(outcome, url)) return std::nullopt;
      ResultOf(std::move(outcome), "read", url);
      const size_t done = bytes.size();
      bytes.resize(std::max(done, object.size));
      if (ReadUnlessChanged(object, done, std::span(bytes).subspan(done), pace)) return bytes;
    }
    throw S3Failure("read", url, UnconvincingReply("it was replaced during each download"));
  }

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    if (out.empty()) return;  // HTTP has no empty range.
    DownloadPace pace(usual_pace_, object.url);
    if (offset + out.size() > object.size || !ReadUnlessChanged(object, offset, out, pace))
      throw ChangedError(object);
  }

  void Put(const std::string& url, std::string_view bytes) override {
    if (bytes.size() <= kMaxPutBytes) {
      PutS3Object(session_, url, bytes, IfExists::kReplace);
      return;
    }
    const auto upload = StartS3Upload(session_, url, std::nullopt);
    upload->Append(bytes);
    upload->Finish();
  }

  void PutOnce(const std::string& url, std::string_view bytes) override {
    PutS3ObjectOnce(session_, url, bytes);
  }

  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    for (int round = 0; round < kRounds; ++round) {
      if (PutS3Object(session_, url, bytes, IfExists::kKeep)) return true;
      // The refusal may have been for a write that was under way, and that then failed.
      if (Stat(url)) return false;
    }
    throw S3Failure("write", url, UnconvincingReply("the store says that it exists, and cannot find it"));
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    return StartS3Upload(session_, url, Stat(url).value_or(ObjectInfo()).version);
  }

  void RequireSafeUpload(const std::string& folder, uint64_t bytes) override {
    const bool in_parts = bytes > S3PartBytes(0) / 2;
    const std::pair kind(S3Location(folder).bucket, in_parts);
    if (const std::scoped_lock lock(mutex_); safe_uploads_.contains(kind)) return;
    RequireS3Conditions(session_, folder, in_parts);
    const std::scoped_lock lock(mutex_);
    safe_uploads_.insert(kind);
  }

  void Delete(const std::string& url) override {
    auto outcome = retries_.Run(
        [&] { return session_.Send(&S3Client::DeleteObject, RequestFor<model::DeleteObjectRequest>(url)); });
    if (!IsMissing(outcome)) ResultOf(std::move(outcome), "delete", url);
  }

  // A page has at most the 1,000 keys that one request may delete.
  void DeleteFolder(const std::string& folder) override {
    const S3Location location(folder + "/");
    std::vector<Page> pages;
    ListPages(folder, {}, /*shallow=*/false, [&](Page& page) {
      if (!page.empty()) pages.push_back(std::move(page));
    });
    Pool(pages.size() > 1 ? kDeletesAtOnce : 0).ParallelFor(pages.size(), [&](size_t page) {
      model::Delete keys;
      for (const ObjectInfo& object : pages[page])
        keys.AddObjects(model::ObjectIdentifier().WithKey(location.key + object.url));
      model::DeleteObjectsRequest request;
      request.WithBucket(location.bucket)
          .WithDelete(keys.WithQuiet(true))
          .SetChecksumAlgorithm(model::ChecksumAlgorithm::CRC32);
      const auto result = ResultOf(
          retries_.Run([&] { return session_.Send(&S3Client::DeleteObjects, request); }), "delete", folder);
      // The reply is a success even if keys failed. Alone, each one gets its retries and its message.
      for (const auto& failed : result.GetErrors())
        Delete(std::format("{}{}/{}", kS3Scheme, location.bucket, failed.GetKey()));
    });
  }

  uint64_t TimesOverloaded() const override { return retries_.times_overloaded(); }

 private:
  // An overloaded server may answer 404 for an object that it has, so that answer can be put to the test.
  template <typename Attempt>
  auto Find(bool doubt_absence, const Attempt& attempt) -> decltype(attempt()) {
    auto outcome = retries_.Run(attempt);
    if (!doubt_absence || !IsMissing(outcome)) return outcome;
    retries_.PauseAfter(UnconvincingReply("the object seems to be missing"), /*failures=*/2);
    return retries_.Run(attempt);
  }

  // A policy for FOLDER/* denies the key FOLDER, and may deny a key within it that has no object. A listing
  // tells. If even that is denied, the URL is a folder's if something lies below it. Otherwise the denial
  // stands.
  template <typename Outcome>
  bool IsAbsent(const Outcome& outcome, const std::string& url) {
    if (outcome.IsSuccess() || outcome.GetError().GetExceptionName() != "AccessDenied")
      return IsMissing(outcome);
    const S3Location location(url);
    // A directory bucket has no such policies, and lists only prefixes that end in a slash.
    if (location.bucket.ends_with("--x-s3")) return false;
    for (const std::string& prefix : {location.key, location.key + "/"}) {
      auto listing = ListPage(
          model::ListObjectsV2Request().WithBucket(location.bucket).WithPrefix(prefix).WithMaxKeys(1));
      if (HasStatus(listing, 403)) continue;
      const auto page = ResultOf(std::move(listing), "list", url);
      if (page.GetContents().empty()) return prefix == location.key && !page.GetIsTruncated();
      return KeyIn(page, page.GetContents()[0].GetKey()) != location.key;
    }
    return false;
  }

  // XML cannot carry every key as it is.
  model::ListObjectsV2Outcome TryPage(model::ListObjectsV2Request request) {
    request.SetEncodingType(model::EncodingType::url);
    return RequireListing(session_.Send(&S3Client::ListObjectsV2, request));
  }

  model::ListObjectsV2Outcome ListPage(const model::ListObjectsV2Request& request) {
    return retries_.Run([&] { return TryPage(request); });
  }

  // The reply to a HEAD has no body, so wrong keys and an expired token look alike, as do a missing object
  // and a proxy's 404 page. A GET tells them apart.
  model::HeadObjectOutcome Head(const std::string& url) {
    auto head = RequireETag(session_.Send(&S3Client::HeadObject, RequestFor<model::HeadObjectRequest>(url)));
    if (!HasStatus(head, 400) && !HasStatus(head, 403) && !HasStatus(head, 404)) return head;
    const auto get =
        session_.Send(&S3Client::GetObject, RequestFor<model::GetObjectRequest>(url).WithRange("bytes=0-0"));
    if (get.IsSuccess() || HasStatus(get, 416))
      return UnconvincingReply("a HEAD was refused, and a GET was not");
    return get.GetError();
  }

  model::GetObjectOutcome Download(model::GetObjectRequest request,
                                   const std::function<void(const HttpResponse&)>& on_headers,
                                   const std::function<void(std::string_view)>& on_bytes) {
    request.SetHeadersReceivedEventHandler(
        [&](const Aws::Http::HttpRequest*, const HttpResponse* reply) { on_headers(*reply); });
    request.SetResponseStreamFactory([&] { return Aws::New<ReplyBody>("nearjoin", on_bytes); });
    return RequireETag(session_.Send(&S3Client::GetObject, request));
  }

  // Asks for a whole object. If only its start arrives, that is a success too, and `object` describes it.
  model::GetObjectOutcome ReadStart(ObjectInfo& object, std::string& bytes, DownloadPace& pace) {
    auto request = RequestFor<model::GetObjectRequest>(object.url);
    bool may_go_on = true;
    request.SetContinueRequestHandler([&](const auto*) { return may_go_on; });
    // A request has two replies if the first names another region.
    request.SetResponseStreamFactory([&] {
      bytes.clear();
      object.size = 0;
      return Aws::New<ReplyBody>("nearjoin", [&](std::string_view piece) {
        bytes += piece;
        may_go_on = bytes.size() >= object.size || pace.MayGoOn(bytes.size(), deadline::Now());
      });
    });
    request.SetHeadersReceivedEventHandler([&](const Aws::Http::HttpRequest*, const HttpResponse* reply) {
      if (reply->GetResponseCode() != Aws::Http::HttpResponseCode::OK || !reply->HasHeader("etag") ||
          !reply->HasHeader("content-length"))
        return;
      object.version = VersionOf(reply->GetHeader("etag"));
      object.size = std::strtoull(reply->GetHeader("content-length").c_str(), nullptr, 10);
      bytes.reserve(std::min(object.size, kMaxPutBytes));
      pace.BeginRequest(object.size, deadline::Now());
    });
    auto outcome = RequireETag(session_.Send(&S3Client::GetObject, request));
    if (!bytes.empty() && bytes.size() < object.size) return model::GetObjectResult();
    return outcome;
  }

  // A transfer that breaks off goes on from where it stopped, for as long as there is progress.
  bool ReadUnlessChanged(const ObjectInfo& object, uint64_t offset, std::span<char> out, DownloadPace& pace) {
    for (size_t done = 0; done < out.size();) {
      const size_t done_before = done;
      auto outcome = Find(/*doubt_absence=*/true, [&] { return ReadRest(object, offset, out, done, pace); });
      if (IsMissing(outcome) || HasStatus(outcome, 412) || HasStatus(outcome, 416) ||
          (outcome.IsSuccess() && done < out.size()))
        return false;
      if (done == done_before) ResultOf(std::move(outcome), "read", object.url);
    }
    return true;
  }

  // Asks for the part of `out` after the first `done` bytes, and adds what arrives to `done`. A success
  // that leaves some undone is of another version.
  model::GetObjectOutcome ReadRest(const ObjectInfo& object, uint64_t offset, std::span<char> out,
                                   size_t& done, DownloadPace& pace) {
    const std::string range = std::format("{}-{}", offset + done, offset + out.size() - 1);
    auto request = RequestFor<model::GetObjectRequest>(object.url);
    request.WithRange("bytes=" + range).SetIfMatch(Quoted(object.version));
    const size_t done_before = done;
    pace.BeginRequest(out.size() - done, deadline::Now());
    bool may_go_on = true;
    request.SetContinueRequestHandler([&](const auto*) { return may_go_on; });
    // Some servers ignore If-Match, and some Range.
    bool is_wanted = false;
    const bool wants_all = out.size() - done == object.size;
    auto outcome = Download(
        std::move(request),
        [&](const HttpResponse& reply) {
          const auto header = [&](const char* name) {
            return reply.HasHeader(name) ? reply.GetHeader(name) : "";
          };
          is_wanted = VersionOf(header("etag")) == object.version &&
                      (header("content-range").starts_with(std::format("bytes {}/", range)) ||
                       (wants_all && header("content-length") == std::to_string(object.size)));
        },
        [&](std::string_view piece) {
          if (is_wanted) done += piece.copy(out.data() + done, out.size() - done);
          may_go_on = pace.MayGoOn(done - done_before, deadline::Now());
        });
    if (done == out.size()) {
      pace.Finish(deadline::Now());
      return model::GetObjectResult();
    }
    if (!outcome.IsSuccess() || VersionOf(outcome.GetResult().GetETag()) != object.version) return outcome;
    return UnconvincingReply("the store sent the wrong range");
  }

  KeyPage PageOf(const std::string& folder, const KeyQuery& query, bool shallow = false) {
    model::ListObjectsV2Request request = RequestToList(folder, query);
    if (shallow) request.SetDelimiter("/");
    return PageIn(ResultOf(ListPage(request), "list", folder), folder);
  }

  // Only the token tells the end: a page before it may be short, or empty.
  void ListPages(const std::string& folder, KeyQuery query, bool shallow,
                 const std::function<void(Page&)>& take) {
    do {
      KeyPage page = PageOf(folder, query, shallow);
      take(page.objects);
      query.token = std::move(page.token);
    } while (!query.token.empty());
  }

  // Each gets one attempt, since the plain listing takes over after a fault, and has the retries.
  std::optional<std::vector<KeyPage>> TryPages(const std::string& folder,
                                               const std::vector<KeyQuery>& queries) {
    std::vector<KeyPage> pages(queries.size());
    std::atomic<bool> has_failed = false;
    Pool(std::min(queries.size(), kPagesAtOnce)).ParallelFor(queries.size(), [&](size_t i) {
      const auto outcome = TryPage(RequestToList(folder, queries[i]));
      if (!outcome.IsSuccess()) return has_failed.store(true);
      pages[i] = PageIn(outcome.GetResult(), folder);
      deadline::NoteProgress();
    });
    if (has_failed) return std::nullopt;
    deadline::NoteProgress();
    return pages;
  }

  S3Session session_;
  Retries& retries_ = session_.retries;
  UsualPace usual_pace_;
  std::mutex mutex_;
  std::set<std::pair<std::string, bool>> safe_uploads_;  // By bucket, and whether they may have parts.
};

}  // namespace

std::unique_ptr<Store> OpenS3Store() { return std::make_unique<S3Store>(); }

}  // namespace nearjoin
