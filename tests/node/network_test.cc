#include "node/network.h"

#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <deque>
#include <random>

#include "node/message_frames.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

const Keys kKeys{.client = std::string(64, 'c'), .node = std::string(64, 'n')};
const HostPort kAnyPort{"127.0.0.1", 0};

// Fills every singular bytes field of the message, and of the last choice of each oneof, at any depth.
void FillBytes(google::protobuf::Message& message, const std::function<std::string()>& make, int depth = 5) {
  using google::protobuf::FieldDescriptor;
  const auto& reflection = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->type() == FieldDescriptor::TYPE_BYTES && !field->is_repeated()) {
      reflection.SetString(&message, field, make());
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_map() && depth > 0) {
      FillBytes(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                     : *reflection.MutableMessage(&message, field),
                make, depth - 1);
    }
  }
}

Message LargeMessage() {
  Message message;
  message.mutable_peer()->mutable_answer()->set_rows(std::string(100'000, 'x'));
  return message;
}

TEST(MessageFrames, ALargeFieldIsNeverCopied) {
  Message message = LargeMessage();
  const void* const bytes = message.peer().answer().rows().data();
  const Message back = ToMessage(ToFrame(std::move(message)));
  EXPECT_EQ(back.peer().answer().rows().data(), bytes);
  EXPECT_TRUE(back.SerializeAsString() == LargeMessage().SerializeAsString());
}

TEST(MessageFrames, EveryKindOfPeerMessageComesBackWithAnyMixOfSizes) {
  const auto& kinds = *PeerMessage::descriptor();
  std::minstd_rand random(1);
  const auto make = [&] { return std::string(random() % 3 * 20'000, static_cast<char>(random())); };
  for (int trial = 0; trial < 20 * kinds.field_count(); ++trial) {
    const auto* kind = kinds.field(trial % kinds.field_count());
    if (kind->message_type() == nullptr || kind->is_repeated()) continue;
    Message message;
    FillBytes(*PeerMessage::GetReflection()->MutableMessage(message.mutable_peer(), kind), make);
    EXPECT_TRUE(ToMessage(ToFrame(message)).SerializeAsString() == message.SerializeAsString())
        << kind->name();
  }
}

TEST(MessageFrames, APartWithNoPlaceIsRefused) {
  Frame frame = ToFrame(LargeMessage());
  frame.front().clear();
  EXPECT_THAT([&] { ToMessage(frame); }, Fails(ErrorKind::kUsage));
  frame.pop_back();
  EXPECT_THAT([&] { ToMessage(frame); }, Fails(ErrorKind::kUsage));
}

TEST(Network, AClientMaySendOnlyRequests) {
  asio::io_context loop;
  const auto keep_waiting = asio::make_work_guard(loop);
  std::vector<Address> senders;
  bool answered = false;
  bool lost = false;
  Network server(
      loop, {.keys = kKeys, .listen = kAnyPort},
      [&](const Address& from, const Message&) { senders.push_back(from); },
      [](const Address&, const Error&) {});
  Network client(
      loop, {.keys = {.client = kKeys.client}}, [&](const Address&, const Message&) { answered = true; },
      [&](const Address&, const Error&) { lost = true; });
  Message request;
  request.mutable_request()->mutable_survey();
  Message response;
  response.mutable_response()->set_number(7);

  client.Send(server.address(), request);
  while (senders.empty()) loop.run_one();
  EXPECT_TRUE(IsClient(senders[0]));
  server.Send(senders[0], response);
  while (!answered) loop.run_one();

  client.Send(server.address(), response);
  while (!lost) loop.run_one();
  EXPECT_EQ(senders.size(), 1);
}

TEST(Network, SeveralThreadsKeepEachPeersOrderBothWays) {
  constexpr size_t kPeers = 6;
  constexpr uint64_t kMessages = 500;
  asio::io_context loop;
  const auto keep_waiting = asio::make_work_guard(loop);
  const auto ignore = [](const Address&, const Error&) {};
  const auto rows_of = [](uint64_t number) {
    return std::string(number % 4 * 70'001, static_cast<char>(number));
  };
  Network echo(
      loop, {.keys = kKeys, .listen = kAnyPort},
      [&](const Address& from, Message message) { echo.Send(from, std::move(message)); }, ignore, 4);
  size_t returned = 0;
  const auto check = [&, next = uint64_t{0}](const Address&, const Message& message) mutable {
    EXPECT_EQ(message.peer().answer().number(), next);
    EXPECT_TRUE(message.peer().answer().rows() == rows_of(next++));
    ++returned;
  };
  std::deque<Network> peers;
  while (peers.size() < kPeers)
    peers.emplace_back(loop, TransportOptions{.keys = kKeys, .listen = kAnyPort}, check, ignore, 2);
  for (size_t sent = 0; returned < kPeers * kMessages;) {
    for (; sent < std::min(returned + 100, kPeers * kMessages); ++sent) {
      Message message;
      message.mutable_peer()->mutable_answer()->set_number(sent / kPeers);
      message.mutable_peer()->mutable_answer()->set_rows(rows_of(sent / kPeers));
      peers[sent % kPeers].Send(echo.address(), std::move(message));
    }
    ASSERT_GT(loop.run_one_for(std::chrono::seconds(60)), 0);
  }
}

TEST(Network, ASlowLoopLosesNothing) {
  asio::io_context loop;
  const auto keep_waiting = asio::make_work_guard(loop);
  size_t received = 0;
  const auto count = [&](const Address&, const Message&) { ++received; };
  const auto ignore = [](const Address&, const Error&) {};
  Network slow(loop, {.keys = kKeys, .listen = kAnyPort, .queue_bytes = 1}, count, ignore);
  Network sender(loop, {.keys = kKeys, .listen = kAnyPort}, count, ignore);
  for (int i = 0; i < 200; ++i) sender.Send(slow.address(), LargeMessage());
  sender.Flush(std::chrono::milliseconds(50));
  while (received < 200 && loop.run_one_for(std::chrono::seconds(60)) > 0) {
  }
  EXPECT_EQ(received, 200);
}

}  // namespace
}  // namespace nearjoin
