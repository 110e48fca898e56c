#include "net/transport.h"

#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <chrono>
#include <cmath>
#include <deque>
#include <random>
#include <thread>
#include <vector>

namespace nearjoin {
namespace {

using asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

const Keys kKeys{.client = std::string(64, 'c'), .node = std::string(64, 'n')};
const HostPort kAnyPort{"127.0.0.1", 0};

Frame FrameOf(std::string text) {
  Frame frame;
  frame.push_back(std::move(text));
  return frame;
}

struct Endpoint {
  Endpoint(asio::io_context& loop, const TransportOptions& options)
      : transport(
            loop, options,
            [this](const Address& from, Frame frame) {
              if (frame[0] == "refuse this") throw Error(ErrorKind::kUsage, "refused");
              senders.push_back(from);
              texts.push_back(std::move(frame[0]));
            },
            [this](const Address&, const Error& cause) { losses.push_back(cause); }) {}

  std::vector<Address> senders;
  std::vector<std::string> texts;
  std::vector<Error> losses;
  Transport transport;
};

class TransportTest : public testing::Test {
 protected:
  void RunUntil(const std::function<bool()>& done) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!done()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      loop.restart();
      loop.run_one_for(std::chrono::milliseconds(10));
    }
  }

  asio::io_context loop;
  Endpoint server{loop, {.keys = kKeys, .listen = kAnyPort}};
  const Address address = server.transport.address();
};

TEST_F(TransportTest, DeliversMessagesOfEverySizeBothWaysInTheOrderOfTheirLane) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  std::mt19937 random(1);
  std::vector<std::string> texts;
  for (const size_t edge : {40, 16 << 10, 112 << 10, 1 << 20}) {
    for (size_t size = edge - 24; size < edge + 4; ++size) texts.emplace_back(size, 'a' + random() % 26);
  }
  texts.emplace_back(20 * kMiB, 'z');
  std::ranges::shuffle(texts, random);
  for (const std::string& text : texts) {
    node.transport.Send(address, FrameOf(text));
    server.transport.Send(node.transport.address(), FrameOf(text));
  }
  RunUntil([&] { return server.texts.size() == texts.size() && node.texts.size() == texts.size(); });
  for (auto* list : {&texts, &server.texts, &node.texts})
    std::ranges::stable_partition(*list, [](const std::string& text) { return text.size() < 100; });
  EXPECT_TRUE(server.texts == texts && node.texts == texts);
  EXPECT_THAT(server.senders, testing::Each(node.transport.address()));
}

TEST_F(TransportTest, OutlivesItsFirstKey) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  // A key lasts for 65,536 records, and frames that are sent together would share one.
  constexpr size_t kMessages = 70'000;
  for (size_t sent = 1; sent <= kMessages && node.losses.empty(); ++sent) {
    node.transport.Send(address, FrameOf("x"));
    RunUntil([&] { return server.texts.size() == sent || !node.losses.empty(); });
  }
  EXPECT_EQ(server.texts.size(), kMessages);
}

TEST_F(TransportTest, DeliversAnEmptyMessage) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  node.transport.Send(address, FrameOf(""));
  RunUntil([&] { return !server.texts.empty(); });
  EXPECT_THAT(server.texts, testing::ElementsAre(""));
}

TEST_F(TransportTest, AnswersOverTheCallersConnection) {
  // Nothing listens at the advertised address, so only the first connection can carry the answer.
  const tcp::acceptor deaf(loop, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  const HostPort advertised{"localhost", deaf.local_endpoint().port()};
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort, .advertise = advertised});
  node.transport.Send(std::format("localhost:{}", HostPort::Parse(address).port), FrameOf("ping"));
  RunUntil([&] { return !server.senders.empty(); });
  ASSERT_EQ(server.senders[0], advertised.ToString());
  server.transport.Send(server.senders[0], FrameOf("pong"));
  RunUntil([&] { return !node.texts.empty(); });
  EXPECT_EQ(node.texts[0], "pong");
}

TEST_F(TransportTest, AnswersAClientUntilTheReceiverRefusesIt) {
  Endpoint client(loop, {.keys = {.client = kKeys.client}});
  client.transport.Send(address, FrameOf("question"));
  RunUntil([&] { return !server.senders.empty(); });
  EXPECT_THAT(server.senders[0], StartsWith("client/"));
  server.transport.Send(server.senders[0], FrameOf("reply"));
  RunUntil([&] { return !client.senders.empty(); });

  client.transport.Send(address, FrameOf("refuse this"));
  client.transport.Send(address, FrameOf("too late"));
  RunUntil([&] { return !client.losses.empty(); });
  EXPECT_THAT(server.texts, testing::ElementsAre("question"));
  server.transport.Send(server.senders[0], FrameOf("reply"));
}

TEST_F(TransportTest, RefusesAClientsLargeMessage) {
  Endpoint client(loop, {.keys = kKeys});
  client.transport.Send(address, FrameOf(std::string(kMaxClientFrameBytes, 'x')));
  RunUntil([&] { return !client.losses.empty(); });
  EXPECT_TRUE(server.texts.empty());
}

TEST_F(TransportTest, RefusesOtherKeys) {
  Endpoint stranger(loop, {.keys = {.client = std::string(64, 'x')}});
  Endpoint client_as_node(loop, {.keys = {.node = kKeys.client}, .listen = kAnyPort});
  for (Endpoint* caller : {&stranger, &client_as_node}) {
    caller->transport.Send(address, FrameOf("let me in"));
    RunUntil([&] { return !caller->losses.empty(); });
    EXPECT_EQ(caller->losses[0].kind(), ErrorKind::kUsage);
    EXPECT_THAT(caller->losses[0].what(), HasSubstr("credentials"));
  }
  EXPECT_TRUE(server.texts.empty());
}

TEST_F(TransportTest, HangsUpOnPlainText) {
  tcp::socket socket(loop);
  socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(address).port});
  asio::write(socket, asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  std::string answer;
  bool closed = false;
  asio::async_read(socket, asio::dynamic_buffer(answer), [&](asio::error_code, size_t) { closed = true; });
  RunUntil([&] { return closed; });
  EXPECT_TRUE(server.texts.empty());
}

TEST_F(TransportTest, ReconnectsToARestartedPeer) {
  HostPort place = kAnyPort;
  for (int life = 0; life < 3; ++life) {
    asio::io_context own_loop;
    Endpoint node(own_loop, {.keys = kKeys, .listen = place});
    place = HostPort::Parse(node.transport.address());
    RunUntil([&] {
      server.transport.Send(place.ToString(), FrameOf("again"));
      own_loop.poll();
      return !node.texts.empty();
    });
  }
  EXPECT_GE(server.losses.size(), 2);
}

TEST_F(TransportTest, DropsMessagesBeyondTheQueuesBound) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort, .queue_bytes = 2500});
  for (int sent = 0; sent < 100; ++sent) node.transport.Send(address, FrameOf(std::string(1000, 'x')));
  RunUntil([&] { return server.texts.size() == 3; });
  node.transport.Send(address, FrameOf("after"));
  RunUntil([&] { return server.texts.size() == 4; });
  EXPECT_EQ(server.texts.back(), "after");
}

TEST_F(TransportTest, TheBoundIsForAllPeersTogetherAndSparesSmallFrames) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort, .queue_bytes = 25'000});
  Endpoint other(loop, {.keys = kKeys, .listen = kAnyPort});
  for (const Address& to : {address, other.transport.address()}) {
    for (int sent = 0; sent < 2; ++sent) node.transport.Send(to, FrameOf(std::string(10'000, 'x')));
    node.transport.Send(to, FrameOf("heartbeat"));
  }
  RunUntil([&] { return server.texts.size() == 3 && other.texts.size() >= 2; });
  node.transport.Send(other.transport.address(), FrameOf(std::string(10'000, 'y')));
  RunUntil([&] { return other.texts.back()[0] == 'y'; });
  EXPECT_EQ(other.texts.size(), 3);
}

TEST_F(TransportTest, APeerThatNeverAnswersGivesUpItsShareOfTheBound) {
  const tcp::acceptor deaf(loop, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort, .queue_bytes = 1});
  const Frame large = FrameOf(std::string(10'000, 'x'));
  node.transport.Send(std::format("127.0.0.1:{}", deaf.local_endpoint().port()), large);
  RunUntil([&] {
    node.transport.Send(address, large);
    return !server.texts.empty();
  });
  EXPECT_TRUE(node.losses.empty());
}

TEST_F(TransportTest, ANodesFrameOfOverAGibibyteArrives) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort, .queue_bytes = SIZE_MAX});
  node.transport.Send(address, FrameOf(std::string(1025 * kMiB, 'x')));
  node.transport.Send(address, FrameOf(std::string(10'000, 'y')));
  RunUntil([&] { return !server.texts.empty(); });
  EXPECT_EQ(server.texts[0].size(), 1025 * kMiB);
  EXPECT_EQ(server.texts[0].find_first_not_of('x'), std::string::npos);
}

TEST_F(TransportTest, ABadAddressLosesOnlyThatFrame) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  node.transport.Send("no port", FrameOf("lost"));
  node.transport.Send(address, FrameOf(std::string(10'000, 'y')));
  RunUntil([&] { return !server.texts.empty(); });
  EXPECT_EQ(server.texts[0].size(), 10'000);
}

TEST_F(TransportTest, PartOfAFrameBreaksTheSilence) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  const auto silence = [&] { return server.transport.SilentFor(node.transport.address()); };
  EXPECT_TRUE(std::isinf(silence()));
  node.transport.Send(address, FrameOf(std::string(20 * kMiB, 'x')));
  RunUntil([&] { return std::isfinite(silence()); });
  EXPECT_TRUE(server.texts.empty());
}

TEST_F(TransportTest, AClosedConnectionIsEndlessSilence) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  node.transport.Send(address, FrameOf("hello"));
  RunUntil([&] { return !server.texts.empty(); });
  ASSERT_TRUE(std::isfinite(server.transport.SilentFor(node.transport.address())));
  server.transport.Send(node.transport.address(), FrameOf("refuse this"));
  RunUntil([&] { return !server.losses.empty(); });
  EXPECT_TRUE(std::isinf(server.transport.SilentFor(node.transport.address())));
}

TEST_F(TransportTest, SilenceGrowsWithEachOwnPauseButNotWithItsLength) {
  Endpoint node(loop, {.keys = kKeys, .listen = kAnyPort});
  node.transport.Send(address, FrameOf("hello"));
  RunUntil([&] { return !server.texts.empty(); });
  const auto silence_after_a_pause = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    return server.transport.SilentFor(node.transport.address());
  };
  const double first = silence_after_a_pause();
  EXPECT_EQ(silence_after_a_pause(), first);
  loop.poll();
  EXPECT_GE(silence_after_a_pause(), first + 0.2);
}

TEST_F(TransportTest, APeerIsNotSilentWhileTheReceiverHoldsUpItsConnection) {
  asio::io_context own_loop;
  std::atomic<bool> is_held = false;
  Transport slow(
      own_loop, {.keys = kKeys, .listen = kAnyPort},
      [&](const Address&, const Frame&) {
        is_held = true;
        is_held.wait(true);
      },
      [](const Address&, const Error&) {});
  const auto run = [&] { own_loop.run(); };
  const std::array threads{std::jthread(run), std::jthread(run)};
  server.transport.Send(slow.address(), FrameOf("hello"));
  RunUntil([&] { return is_held.load(); });
  const double before = slow.SilentFor(address);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_LT(slow.SilentFor(address), before + 0.6);
  is_held = false;
  is_held.notify_all();
  own_loop.stop();
}

TEST_F(TransportTest, TakesManyCallersAtOnce) {
  // Each needs two descriptors, and a process may start with a limit of 1,024.
  std::deque<Endpoint> callers;
  for (int i = 0; i < 400; ++i)
    callers.emplace_back(loop, TransportOptions{.keys = kKeys}).transport.Send(address, FrameOf("hello"));
  RunUntil([&] { return server.texts.size() == callers.size(); });
}

TEST(HostPort, ParsesNamesAndBothIpVersions) {
  for (const char* text : {"worker.example:80", "192.0.2.1:7700", "[::1]:65535"}) {
    EXPECT_EQ(HostPort::Parse(text).ToString(), text);
  }
  for (const char* text :
       {"", "host", ":80", "host:", "host:65536", "host:-1", "host:8o", "http://host:80"}) {
    EXPECT_THROW(HostPort::Parse(text), Error) << text;
  }
  for (const char* text : {"127.0.0.9:1", "[::1]:1", "localhost:1"})
    EXPECT_TRUE(HostPort::Parse(text).IsLoopback());
  for (const char* text : {"0.0.0.0:1", "[::]:1", "worker.example:1"})
    EXPECT_FALSE(HostPort::Parse(text).IsLoopback());
  EXPECT_THAT(ParseAddresses("a:1,b:2,a:1"), testing::ElementsAre("a:1", "b:2"));
}

}  // namespace
}  // namespace nearjoin
