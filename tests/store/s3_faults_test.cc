// Replies that the S3 API allows, or that other servers give, and that MinIO cannot be made to.
#include <httplib.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "store/store.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::Field;
using Handler = std::function<void(const httplib::Request&, httplib::Response&)>;

Handler Refuse(int status, const std::string& code) {
  return [=](const httplib::Request&, httplib::Response& response) {
    response.status = status;
    response.set_content(std::format("<Error><Code>{}</Code><Message>no</Message></Error>", code),
                         "text/xml");
  };
}

Handler Answer(const std::string& body, const std::string& etag = "\"v1\"") {
  return [=](const httplib::Request&, httplib::Response& response) {
    response.set_header("ETag", etag);
    response.set_content(body, "text/xml");  // A request for a range gets that part of it.
  };
}

// A server on loopback that gives the scripted replies in turn, and then repeats the last.
class S3Faults : public testing::Test {
 protected:
  S3Faults() {
    const Handler next = [this](const httplib::Request& request, httplib::Response& response) {
      // An error's body is sent whole, whatever range was asked for.
      script[std::min(requests++, script.size() - 1)](request, response);
      if (response.status >= 400) const_cast<httplib::Request&>(request).ranges.clear();
    };
    server_.Get(".*", next).Put(".*", next).Post(".*", next).Delete(".*", next).set_keep_alive_max_count(1);
    const std::string endpoint = std::format("http://127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
    setenv("AWS_ENDPOINT_URL_S3", endpoint.c_str(), 1);
    setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
    setenv("AWS_CONFIG_FILE", "/dev/null", 1);
    setenv("AWS_REGION", "us-east-1", 1);
    setenv("AWS_ACCESS_KEY_ID", "test", 1);
    setenv("AWS_SECRET_ACCESS_KEY", "test", 1);
  }
  ~S3Faults() override { server_.stop(); }

  std::string Read() {
    std::string bytes(4, '\0');
    store->Read({.url = url, .size = 10, .version = "v1"}, 2, bytes);
    return bytes;
  }

  const std::string url = "s3://bucket/folder";
  std::vector<Handler> script;
  std::atomic<size_t> requests = 0;
  std::unique_ptr<Store> store = OpenStore();

 private:
  httplib::Server server_;
  std::jthread thread_;
};

TEST_F(S3Faults, AConflictIsRetriedUntilSomeoneWins) {
  script = {Refuse(409, "ConditionalRequestConflict"), Refuse(503, "SlowDown"),
            Refuse(412, "PreconditionFailed")};
  EXPECT_FALSE(store->PutIfAbsent(url, "mine"));
  EXPECT_EQ(requests, 3);
}

TEST_F(S3Faults, ARetrySendsTheWholeBodyAgain) {
  std::string received;
  script = {Refuse(500, "InternalError"),
            [&](const httplib::Request& request, httplib::Response&) { received = request.body; }};
  store->Put(url, "mine");
  EXPECT_EQ(received, "mine");
}

TEST_F(S3Faults, PassingFaultsEndAsUnavailableAndLastingOnesAtOnce) {
  script = {Refuse(403, "AccessDenied"), Refuse(404, "NoSuchBucket"), Refuse(501, "NotImplemented"),
            Refuse(507, "StorageFull")};
  EXPECT_THAT([&] { Read(); }, Fails(ErrorKind::kInput, "AccessDenied"));
  EXPECT_THAT([&] { store->Get(url); }, Fails(ErrorKind::kInput, "NoSuchBucket"));
  EXPECT_THAT([&] { store->PutIfAbsent(url, ""); }, Fails(ErrorKind::kInput, "NotImplemented"));
  EXPECT_EQ(requests, 3);
  EXPECT_THAT([&] { store->Put(url, ""); }, Fails(ErrorKind::kUnavailable, "StorageFull"));
}

TEST_F(S3Faults, HalfABodyIsFetchedAgain) {
  const Handler cut_off = [](const httplib::Request&, httplib::Response& response) {
    response.set_header("ETag", "\"v1\"");
    response.set_content_provider(10, "text/plain", [](size_t, size_t, httplib::DataSink& sink) {
      sink.write("xx", 2);
      return false;
    });
  };
  script = {cut_off, Answer("0123456789"), cut_off, Answer("0123456789")};
  EXPECT_EQ(Read(), "2345");
  EXPECT_EQ(store->Get(url), "0123456789");
}

TEST_F(S3Faults, AServerThatIgnoresIfMatchIsFoundOut) {
  script = {Answer("9876543210", "\"v2\"")};
  EXPECT_THAT([&] { Read(); }, Fails(ErrorKind::kInput, "changed"));
}

TEST_F(S3Faults, AListingGoesOnPastAnEmptyPageAndSkipsFolderMarkers) {
  const auto page = [](const std::string& inside) {
    return Answer("<ListBucketResult><Name>bucket</Name>" + inside + "</ListBucketResult>");
  };
  const std::string more = "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
  script = {page(more + "<Contents><Key>folder/</Key></Contents><Contents><Key>folder/z+z</Key></Contents>"),
            page(more),
            page("<EncodingType>url</EncodingType><Contents><Key>folder/a+%2B</Key></Contents>"
                 "<Contents><Key>folder/sub/</Key></Contents>")};
  EXPECT_THAT(store->List(url),
              ElementsAre(Field(&ObjectInfo::url, url + "/a +"), Field(&ObjectInfo::url, url + "/z+z")));
}

TEST_F(S3Faults, AReplyThatIsNoListingIsNotAnEmptyFolder) {
  script = {Answer("<html><body>Welcome</body></html>")};
  EXPECT_THAT([&] { store->List(url); }, Fails(ErrorKind::kUnavailable, "not an S3 listing"));
}

TEST_F(S3Faults, AnErrorInsideASuccessfulCompletionIsAnError) {
  script = {Answer("<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"),
            Answer(""), Refuse(200, "InternalError"), Answer("<CompleteMultipartUploadResult/>")};
  const auto upload = store->StartUpload(url);
  upload->Append(std::string(size_t{16} << 20, 'x'));
  upload->Finish();
  EXPECT_EQ(requests, 4);
}

}  // namespace
}  // namespace nearjoin
