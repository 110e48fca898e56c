// Replies that the S3 API allows, or that other servers give, and that MinIO cannot be made to.
#include <httplib.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "store/deadline.h"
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

Handler ProxyPage(int status, const std::string& text = "Back soon") {
  return [=](const httplib::Request&, httplib::Response& response) {
    response.status = status;
    response.set_content(text, "text/html");
  };
}

void HangUp(const httplib::Request& request, httplib::Response& /*response*/) {
  for (int socket = 0; socket < FD_SETSIZE; ++socket) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
        ntohs(peer.sin_port) == request.remote_port)
      shutdown(socket, SHUT_RDWR);
  }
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
    server_.new_task_queue = [] { return new httplib::ThreadPool(16); };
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

  void KeepConnections() { server_.set_keep_alive_max_count(100); }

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
            Refuse(412, "PreconditionFailed"), Answer("theirs")};
  EXPECT_FALSE(store->PutIfAbsent(url, "mine"));
  EXPECT_EQ(requests, 4);
}

TEST_F(S3Faults, ARefusalForAWriteThatThenFailedIsNotAnObject) {
  script = {Refuse(500, "InternalError"), Refuse(412, "PreconditionFailed"), Refuse(404, ""),
            Refuse(404, "NoSuchKey"), Answer("")};
  EXPECT_TRUE(store->PutIfAbsent(url, "mine"));
  EXPECT_EQ(requests, 5);
}

TEST_F(S3Faults, HalfAnObjectIsWrittenAgainOnlyIfItHasTheSameBytes) {
  const std::string etag_of_abc = "\"900150983cd24fb0d6963f7d28e17f72\"";
  std::vector<std::string> rewrites;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    if (request.has_header("If-None-Match")) {
      Refuse(412, "PreconditionFailed")(request, response);
    } else if (request.method == "PUT") {
      rewrites.push_back(request.get_header_value("If-Match") + request.body);
    }
    response.set_header("ETag", etag_of_abc);
  }};
  EXPECT_FALSE(store->PutIfAbsent(url, "other"));
  EXPECT_FALSE(store->PutIfAbsent(url, "abc"));
  EXPECT_THAT(rewrites, ElementsAre(etag_of_abc + "abc"));
}

TEST_F(S3Faults, AnUploadQuotesTheETagThatItReplaces) {
  std::string condition;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "PUT") condition = request.get_header_value("If-Match");
    Answer("")(request, response);
  }};
  const auto upload = store->StartUpload(url);
  upload->Append("new");
  upload->Finish();
  EXPECT_EQ(condition, "\"v1\"");
}

TEST_F(S3Faults, AnOverloadedStoreMustSayTwiceThatAnObjectIsMissing) {
  script = {Refuse(404, ""), Refuse(404, "NoSuchKey"), Refuse(429, "TooManyRequests"),
            Answer("there"), Refuse(404, ""),          Refuse(404, "NoSuchKey"),
            Answer("there"), Refuse(404, "NoSuchKey")};
  EXPECT_FALSE(store->Stat(url));
  EXPECT_EQ(requests, 2);
  EXPECT_EQ(store->Get(url), "there");
  EXPECT_TRUE(store->Stat(url));
  EXPECT_FALSE(store->Get(url));
  EXPECT_EQ(requests, 9);
}

TEST_F(S3Faults, OneFalseAbsenceIsNotAChangedInput) {
  script = {Refuse(404, "NoSuchKey"), Answer("0123456789")};
  EXPECT_EQ(Read(), "2345");
}

TEST_F(S3Faults, EachSignOfOverloadIsCountedThoughTheCallSucceeds) {
  EXPECT_EQ(store->TimesOverloaded(), 0);
  script = {Refuse(429, "TooManyRequests"), Refuse(500, "InternalError"), Refuse(503, "SlowDown"),
            Refuse(400, "RequestTimeout"), Answer("")};
  store->Put(url, "mine");
  EXPECT_EQ(store->TimesOverloaded(), 3);
}

TEST_F(S3Faults, ARefusedHeadIsJudgedByAGet) {
  script = {Refuse(403, ""), Refuse(403, "SignatureDoesNotMatch"),
            Refuse(400, ""), Refuse(400, "ExpiredToken"),
            Refuse(400, ""), Answer("x"),
            Answer("four")};
  EXPECT_THAT([&] { store->Stat(url); }, Fails(ErrorKind::kInput, "SignatureDoesNotMatch"));
  EXPECT_EQ(store->Stat(url)->size, 4);
  script = {Refuse(400, "ExpiredToken")};
  EXPECT_THAT([&] { store->Stat(url); }, Fails(ErrorKind::kUnavailable, "ExpiredToken"));
}

TEST_F(S3Faults, AProxysPageIsNeitherAnObjectNorItsAbsence) {
  script = {ProxyPage(200), Answer(""),           ProxyPage(200), ProxyPage(404), Answer("record"),
            ProxyPage(200), Answer("0123456789"), ProxyPage(200), Answer("four")};
  store->Put(url, "mine");
  EXPECT_EQ(requests, 2);
  EXPECT_EQ(store->Get(url), "record");
  EXPECT_EQ(Read(), "2345");
  EXPECT_EQ(store->Stat(url)->size, 4);
}

TEST_F(S3Faults, A404ToAHeadIsJudgedByAGet) {
  script = {ProxyPage(404), Answer("four")};
  EXPECT_THAT(store->Stat(url), testing::Optional(Field(&ObjectInfo::size, 4)));
  script = {Refuse(404, "NoSuchKey")};
  EXPECT_FALSE(store->Stat(url));
  script = {Refuse(404, "NoSuchBucket")};
  EXPECT_THAT([&] { store->Stat(url); }, Fails(ErrorKind::kInput, "NoSuchBucket"));
}

TEST_F(S3Faults, AProxys404IsAPassingFaultOfEveryCall) {
  script = {ProxyPage(404, "<html><body>No such page</body></html>")};
  const auto passes = Fails(ErrorKind::kUnavailable, "HTTP status 404");
  EXPECT_THAT([&] { store->Stat(url); }, passes);
  EXPECT_THAT([&] { store->Get(url); }, passes);
  EXPECT_THAT([&] { Read(); }, passes);
  EXPECT_THAT([&] { store->List(url); }, passes);
  EXPECT_THAT([&] { store->Put(url, "mine"); }, passes);
  EXPECT_THAT([&] { store->PutIfAbsent(url, "mine"); }, passes);
  EXPECT_THAT([&] { store->Delete(url); }, passes);
  requests = 0;
  script.insert(script.begin(), Answer("old"));
  EXPECT_THAT([&] { store->StartUpload(url)->Finish(); }, passes);
}

TEST_F(S3Faults, ADenialIsLastingOnlyIfNoEarlierAttemptMayLand) {
  const auto finish_after = [&](std::vector<Handler> replies) {
    requests = 0;
    script = std::move(replies);
    store->StartUpload(url)->Finish();
  };
  const Handler denial = Refuse(403, "AccessDenied");
  const Handler missing = Refuse(404, "NoSuchKey");
  const auto passes = Fails(ErrorKind::kUnavailable, "502");
  EXPECT_THAT([&] { finish_after({Answer("old"), denial}); }, Fails(ErrorKind::kInput, "AccessDenied"));
  EXPECT_THAT([&] { finish_after({Answer("old"), ProxyPage(502), denial}); }, passes);
  EXPECT_THAT([&] { finish_after({missing, missing, ProxyPage(502), denial}); }, passes);
}

TEST_F(S3Faults, APutOnceIsRepeatedOnlyIfItWasTurnedAway) {
  script = {Refuse(503, "SlowDown"), ProxyPage(502), Answer("")};
  EXPECT_THAT([&] { store->PutOnce(url, "marker"); }, Fails(ErrorKind::kUnavailable, "502"));
  EXPECT_EQ(requests, 2);
}

TEST_F(S3Faults, ADenialAfterAKeptConnectionWasCutIsNotLasting) {
  KeepConnections();
  for (const Handler& refusal : {Refuse(403, "AccessDenied"), Refuse(405, "MethodNotAllowed")}) {
    requests = 0;
    script = {Answer("old"), HangUp, refusal};
    EXPECT_THAT([&] { store->StartUpload(url)->Finish(); }, Fails(ErrorKind::kUnavailable));
  }
}

TEST_F(S3Faults, AWriteCarriesItsChecksum) {
  std::string checksum;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    checksum = request.get_header_value("x-amz-checksum-crc32c");
    Answer("")(request, response);
  }};
  store->Put(url, "123456789");
  EXPECT_EQ(checksum, "4waSgw==");  // 0xE3069283, the standard check value.
}

TEST_F(S3Faults, ARetrySendsTheWholeBodyAgain) {
  std::string received;
  script = {Refuse(500, "InternalError"), [&](const httplib::Request& request, httplib::Response& response) {
              received = request.body;
              Answer("")(request, response);
            }};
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

void SendTwoBytes(const httplib::Request&, httplib::Response& response) {
  response.set_header("ETag", "\"v1\"");
  response.set_content_provider(10, "text/plain", [](size_t offset, size_t, httplib::DataSink& sink) {
    sink.write(&"0123456789"[offset], 2);
    return false;
  });
}

TEST_F(S3Faults, HalfAnObjectIsFetchedAgainIfItWasReplaced) {
  script = {SendTwoBytes, Answer("abcdefghij", "\"v2\"")};
  EXPECT_EQ(store->Get(url), "abcdefghij");
}

TEST_F(S3Faults, AWholeObjectGoesOnFromWhereItBrokeOff) {
  script = {SendTwoBytes};
  EXPECT_EQ(store->Get(url), "0123456789");
}

TEST_F(S3Faults, ARangeGoesOnFromWhereItBrokeOff) {
  std::string range;
  script = {SendTwoBytes, Refuse(500, "InternalError"),
            [&](const httplib::Request& request, httplib::Response& response) {
              range = request.get_header_value("Range");
              Answer("0123456789")(request, response);
            }};
  EXPECT_EQ(Read(), "2345");
  EXPECT_EQ(range, "bytes=4-5");
}

TEST_F(S3Faults, ARangeNeverJoinsTwoVersions) {
  script = {SendTwoBytes, Answer("9876543210", "\"v2\"")};
  EXPECT_THAT([&] { Read(); }, Fails(ErrorKind::kInput, "changed"));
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

TEST_F(S3Faults, AListingGoesOnPageByPageIfLongerPrefixesAreDenied) {
  script = {[](const httplib::Request& request, httplib::Response& response) {
    if (request.get_param_value("prefix") != "folder/") return Refuse(403, "AccessDenied")(request, response);
    const bool is_first = !request.has_param("continuation-token");
    Answer(
        std::format("<ListBucketResult><Name>bucket</Name><IsTruncated>{}</IsTruncated>"
                    "<NextContinuationToken>t</NextContinuationToken>"
                    "<Contents><Key>folder/{}</Key></Contents></ListBucketResult>",
                    is_first, is_first ? 1 : 2))(request, response);
  }};
  EXPECT_THAT(store->List(url),
              ElementsAre(Field(&ObjectInfo::url, url + "/1"), Field(&ObjectInfo::url, url + "/2")));
}

TEST_F(S3Faults, AReplyThatIsNoListingIsNotAnEmptyFolder) {
  script = {Answer("<html><body>Welcome</body></html>")};
  EXPECT_THAT([&] { store->List(url); }, Fails(ErrorKind::kUnavailable, "not an S3 listing"));
}

TEST_F(S3Faults, AKeyWithTwoSlashesIsListedAndAskedForAsItIs) {
  std::string path;
  script = {
      Answer("<ListBucketResult><Name>bucket</Name><Contents><Key>folder/</Key></Contents>"
             "<Contents><Key>folder//a</Key></Contents></ListBucketResult>")};
  EXPECT_THAT(store->List(url), ElementsAre(Field(&ObjectInfo::url, url + "//a")));
  EXPECT_THAT(store->ListNames(url), ElementsAre(""));
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    path = request.path;
    Answer("")(request, response);
  }};
  store->Get(url + "//a");
  EXPECT_EQ(path, "/bucket/folder//a");
}

TEST_F(S3Faults, AnUploadIsCompleteOnlyOnceTheStoreNamesTheObject) {
  script = {Refuse(404, ""),
            Refuse(404, "NoSuchKey"),
            Answer(""),
            Answer("<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"),
            Answer(""),
            Refuse(200, "InternalError"),
            Answer(""),
            Answer("<CompleteMultipartUploadResult/>"),
            Answer("<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>")};
  const auto upload = store->StartUpload(url);
  upload->Append(std::string(size_t{8} << 20, 'x'));
  upload->Finish();
  EXPECT_EQ(requests, script.size());
}

constexpr const char* kBegun =
    "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>";
constexpr std::string_view kCompleted =
    "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>";

// Takes uploads in parts.
Handler Multipart(const Handler& completion, const Handler& part = Answer("")) {
  return [=](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "POST" && request.has_param("uploadId")) return completion(request, response);
    (request.method == "PUT" ? part : Answer(kBegun))(request, response);
  };
}

TEST_F(S3Faults, AConflictEndsAnUploadAtOnce) {
  int completions = 0;
  script = {Multipart([&](const httplib::Request& request, httplib::Response& response) {
    ++completions;
    Refuse(409, "ConditionalRequestConflict")(request, response);
  })};
  const auto upload = store->StartUpload(url);
  upload->Append(std::string(size_t{16} << 20, 'x'));
  EXPECT_THAT([&] { upload->Finish(); }, Fails(ErrorKind::kUnavailable, "Conflict"));
  EXPECT_EQ(completions, 1);
}

TEST_F(S3Faults, ACompletionThatSendsOnlyBlanksIsWaitedFor) {
  const Handler slowly = [](const httplib::Request&, httplib::Response& response) {
    response.set_chunked_content_provider("text/xml", [](size_t blanks, httplib::DataSink& sink) {
      std::this_thread::sleep_for(std::chrono::seconds(4));
      if (blanks < 10) return sink.write(" ", 1);
      sink.write(kCompleted.data(), kCompleted.size());
      sink.done();
      return true;
    });
  };
  script = {Multipart(slowly)};
  SetDeadlines(Deadlines::kOnBuckets);
  const auto upload = store->StartUpload(url);
  upload->Append(std::string(size_t{16} << 20, 'x'));
  EXPECT_NO_THROW(upload->Finish());
  EXPECT_EQ(store->TimesOverloaded(), 0);
  SetDeadlines(Deadlines::kNone);
}

TEST_F(S3Faults, EightPartsGoUpAtOnceAndAreCompletedInOrder) {
  std::atomic<int> arrived = 0;
  int arrived_before_first_answer = 0;
  const Handler part = [&](const httplib::Request& request, httplib::Response& response) {
    ++arrived;
    if (request.get_param_value("partNumber") == "1") {
      for (int wait = 0; wait < 2000 && arrived < 8; ++wait)
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      std::this_thread::sleep_for(std::chrono::milliseconds(300));  // For a ninth.
      arrived_before_first_answer = arrived;
    }
    Answer("", {'~', request.body.front(), request.body.back()})(request, response);
  };
  std::string order;
  const Handler completion = [&](const httplib::Request& request, httplib::Response& response) {
    for (size_t at = 0; (at = request.body.find('~', at + 1)) != std::string::npos;)
      order += request.body.substr(at + 1, 2);
    Answer(std::string(kCompleted))(request, response);
  };
  script = {Multipart(completion, part)};
  const auto upload = store->StartUpload(url);
  for (char letter = 'a'; letter <= 'k'; ++letter) upload->Append(std::string(size_t{8} << 20, letter));
  upload->Append("yz");
  upload->Finish();
  EXPECT_EQ(arrived_before_first_answer, 8);
  EXPECT_EQ(order, "aabbccddeeffgghhiijjkkyz");
}

TEST_F(S3Faults, APartThatIsRefusedAbortsTheUpload) {
  std::atomic<int> aborts = 0;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    aborts += request.method == "DELETE" ? 1 : 0;
    const bool is_refused = request.get_param_value("partNumber") == "2";
    Multipart([](const auto&, auto&) { ADD_FAILURE() << "it was completed"; },
              is_refused ? Refuse(403, "AccessDenied") : Answer(""))(request, response);
  }};
  const auto write = [&] {
    const auto upload = store->StartUpload(url);
    upload->Append(std::string(size_t{30} << 20, 'x'));
    upload->Finish();
  };
  EXPECT_THAT(write, Fails(ErrorKind::kInput, "AccessDenied"));
  EXPECT_EQ(aborts, 1);
}

TEST_F(S3Faults, ARangeThatCrawlsGoesOnOverANewConnection) {
  KeepConnections();
  std::string content;
  for (int number = 0; number < 300; ++number) content += std::to_string(number);
  int first_port = 0;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
              first_port = request.remote_port;
              response.set_header("ETag", "\"v1\"");
              response.set_content_provider(content.size(), "text/plain",
                                            [content](size_t offset, size_t, httplib::DataSink& sink) {
                                              std::this_thread::sleep_for(std::chrono::milliseconds(50));
                                              return sink.write(&content[offset], 1);
                                            });
            },
            [&](const httplib::Request& request, httplib::Response& response) {
              EXPECT_NE(request.remote_port, first_port);
              EXPECT_GT(request.ranges.at(0).first, 0);
              Answer(content)(request, response);
            }};
  std::string bytes(content.size(), ' ');
  store->Read({.url = url, .size = content.size(), .version = "v1"}, 0, bytes);
  EXPECT_EQ(bytes, content);
  EXPECT_EQ(requests, 2);
  EXPECT_EQ(store->TimesOverloaded(), 0);
}

class S3Silences : public S3Faults {
 protected:
  S3Silences() { SetDeadlines(Deadlines::kOnBuckets); }
  ~S3Silences() override { SetDeadlines(Deadlines::kNone); }

  static void OutlastTheDeadline() {
    std::this_thread::sleep_for(std::chrono::duration<double>(1.5 * kStoreDeadlineSeconds));
  }
};

TEST_F(S3Silences, AnObjectThatIsSlowForAllIsReadAndWrittenOnce) {
  const auto transfers = std::make_shared<std::atomic<int>>();
  script = {[transfers](const httplib::Request& request, httplib::Response& response) {
    if (request.path != "/bucket/folder") return Refuse(404, "NoSuchKey")(request, response);
    *transfers += request.get_header_value("Range") == "bytes=0-0" ? 0 : 1;
    OutlastTheDeadline();
    Answer(request.method == "GET" ? "0123456789" : "")(request, response);
  }};
  std::jthread writer([&] { EXPECT_NO_THROW(store->Put(url, "mine")); });
  EXPECT_EQ(Read(), "2345");
  writer.join();
  EXPECT_EQ(*transfers, 2);
  EXPECT_EQ(store->TimesOverloaded(), 0);
}

TEST_F(S3Silences, AReadWhoseConnectionHangsKeepsItsBytes) {
  std::atomic<bool> has_resumed = false;
  script = {[](const httplib::Request&, httplib::Response& response) {
              response.set_header("ETag", "\"v1\"");
              response.set_content_provider(10, "text/plain", [](size_t, size_t, httplib::DataSink& sink) {
                sink.write("23", 2);
                OutlastTheDeadline();
                return false;
              });
            },
            [&](const httplib::Request& request, httplib::Response& response) {
              if (request.get_header_value("Range") == "bytes=4-5") has_resumed = true;
              Answer("0123456789")(request, response);
            }};
  EXPECT_EQ(Read(), "2345");
  EXPECT_TRUE(has_resumed);
}

TEST_F(S3Faults, ThrottlingByKmsIsOverload) {
  script = {Refuse(400, "ThrottlingException"), Refuse(400, "KMS.ThrottlingException"), Answer("")};
  store->Put(url, "mine");
  EXPECT_EQ(store->TimesOverloaded(), 2);
}

TEST_F(S3Faults, AWriteGoesWholeToTheRegionThatTheStoreNames) {
  std::string region = "no.region/";
  std::string received;
  script = {[&](const httplib::Request& request, httplib::Response& response) {
    received = request.body;
    const bool is_right = request.get_header_value("Authorization").find(region) != std::string::npos;
    (is_right ? Answer("") : Refuse(400, "AuthorizationHeaderMalformed"))(request, response);
    response.set_header("x-amz-bucket-region", region);
  }};
  EXPECT_THAT([&] { store->Put(url, "mine"); }, Fails(ErrorKind::kInput, "Malformed"));
  region = "eu-west-1";
  store->Put(url, "mine");
  EXPECT_EQ(received, "mine");
  store->Put(url, "mine");
  EXPECT_EQ(requests, 4);
}

TEST_F(S3Faults, ADenialByADirectoryBucketIsNotPutToAListing) {
  script = {[](const httplib::Request& request, httplib::Response& response) {
    if (request.has_param("prefix")) return Refuse(400, "InvalidRequest")(request, response);
    if (!request.has_param("session")) return Refuse(403, "AccessDenied")(request, response);
    Answer(
        "<CreateSessionResult><Credentials><SessionToken>t</SessionToken><AccessKeyId>a</AccessKeyId>"
        "<SecretAccessKey>s</SecretAccessKey></Credentials></CreateSessionResult>")(request, response);
  }};
  EXPECT_THAT([&] { store->Get("s3://ours--use1-az4--x-s3/key"); }, Fails(ErrorKind::kInput, "AccessDenied"));
}

}  // namespace
}  // namespace nearjoin
