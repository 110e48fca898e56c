// Thirty workers in a relay tree three deep. The test plays the leader and the network.
#include "cluster/worker/relay.h"

#include <gmock/gmock.h>

#include <format>
#include <ranges>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class RelayTest : public testing::Test {
 protected:
  struct Member {
    Member(const Address& address, RelayTest& test)
        : runtime(address, test.store),
          context(runtime, "run", [] {}),
          relay(context, {},
                {.go_to_source =
                     [this, &test] {
                       test.went_to_source.push_back(runtime.address());
                       runtime.After(test.source_seconds,
                                     [this, &test] { relay.Have(RowsOfBytes(test.thing)); });
                     },
                 .on_arrival = [this](const Batch& rows) { arrived = BytesIn(*rows); }}) {}

    ScriptedRuntime runtime;
    JobContext context;
    Relay relay;
    std::string arrived;
  };

  RelayTest() {
    for (size_t place = 0; thing.size() < 2'500'000; ++place) thing += std::to_string(place);
    RouteChange change;
    for (int number = 0; number < 30; ++number) {
      change.add_joined(std::format("w{:02}", number));
      members.try_emplace(change.joined(number), change.joined(number), *this);
    }
    Publish(change);
  }

  void Publish(const RouteChange& change) {
    log.Append(change);
    log.Send(log.table().Roots(), log.size() - 1);
    DeliverAll();
  }

  void DeliverAll() {
    for (bool again = true; std::exchange(again, false);) {
      again = DeliverFrom(leader);
      for (Member& member : members | std::views::values) again |= DeliverFrom(member.runtime);
    }
  }

  bool DeliverFrom(ScriptedRuntime& sender) {
    sender.Settle();
    auto sent = sender.TakeSent();
    for (auto& [to, message] : sent) {
      if (stalled.contains(std::minmax(to, sender.address()))) {
        held.emplace_back(&sender, to, message);
        continue;
      }
      if (silent.contains(to) || silent.contains(sender.address()) ||
          broken.contains(std::minmax(to, sender.address())))
        continue;
      auto& [runtime, context, relay, arrived] = members.at(to);
      const PeerMessage& peer = message.peer();
      runtime.Hear(sender.address());
      if (message.has_ping()) sender.Hear(to);
      if (message.has_routes()) context.peers.route_log().Receive(sender.address(), message.routes());
      if (peer.has_answer()) context.calls.OnAnswer(sender.address(), peer.answer());
      if (!peer.has_question()) continue;
      ++questions[{sender.address(), to}];
      const Caller caller = context.calls.OnQuestion(sender.address(), peer.question());
      peer.question().meant_for().empty() ? relay.OnQuestion(caller, peer.question().piece())
                                          : context.calls.PassOn(caller, peer.question());
    }
    return !sent.empty();
  }

  void Wait(double seconds) {
    for (int tick = 0; tick < seconds / kTickSeconds; ++tick) {
      for (auto& [runtime, context, relay, arrived] : members | std::views::values) {
        runtime.Advance(kTickSeconds);
        context.peers.Tick();
        context.calls.Tick();
        if (!silent.contains(runtime.address())) relay.Tick(true);
      }
      DeliverAll();
    }
  }

  std::vector<Address> Those(const std::function<bool(const Member&)>& are) const {
    std::vector<Address> those;
    for (const auto& [address, member] : members) {
      if (are(member)) those.push_back(address);
    }
    return those;
  }

  MemoryStore store;
  ScriptedRuntime leader{"leader", store};
  RouteLog log{leader, 1};
  std::map<Address, Member> members;
  std::set<Address> silent;
  std::set<std::pair<Address, Address>> broken;
  std::set<std::pair<Address, Address>> stalled;  // These links lose nothing.
  std::vector<std::tuple<ScriptedRuntime*, Address, Message>> held;
  std::map<std::pair<Address, Address>, int> questions;
  std::string thing;
  double source_seconds = 0;
  std::vector<Address> went_to_source;
};

TEST_F(RelayTest, AWorkerThatMissedChangesGetsThemWithTheNext) {
  const auto lacks_some = [&](const Member& member) {
    return member.context.routes().workers() != log.table().workers();
  };
  RouteChange change;
  change.add_left(29);
  silent = {"w04"};
  Publish(change);
  EXPECT_THAT(Those(lacks_some), ElementsAre("w04", "w20", "w21", "w22", "w23", "w29"));
  silent.clear();
  change.set_left(0, 28);
  Publish(change);
  EXPECT_THAT(Those(lacks_some), ElementsAre("w28", "w29"));
}

TEST_F(RelayTest, OnlyTheRootsGoToTheSourceAndASilentParentIsPassedOver) {
  silent = {"w04"};
  Wait(1.5);
  EXPECT_THAT(Those([&](const Member& member) { return member.arrived != thing; }), ElementsAre("w04"));
  EXPECT_THAT(went_to_source, SizeIs(4));
}

TEST_F(RelayTest, OnlyASmallQuestionGoesRoundABrokenLink) {
  Wait(0.5);
  for (int number = 0; number < 15; ++number) broken.emplace(std::format("w{:02}", number), "w29");
  Member& asker = members.at("w00");
  const Scope scope(asker.runtime);
  std::vector<bool> answered;
  for (const bool is_small : {false, true}) {
    const auto on_reply = [&, is_small](const std::optional<Reply>& reply) {
      if (reply && thing.starts_with(BytesIn(*reply->rows))) answered.push_back(is_small);
    };
    asker.context.calls.Ask(scope, "w29", {}, on_reply, {.detours = is_small});
  }
  Wait(2.5);
  EXPECT_THAT(answered, ElementsAre(true));
}

TEST_F(RelayTest, ASlowSourceGetsNoMoreCallers) {
  source_seconds = 30;
  Wait(31);
  EXPECT_THAT(Those([&](const Member& member) { return member.arrived == thing; }), SizeIs(30));
  EXPECT_THAT(went_to_source, SizeIs(4));
}

TEST_F(RelayTest, ALinkThatStallsAgainAndAgainCarriesEachPieceOnce) {
  source_seconds = 30;
  for (int stall = 0; stall < 4; ++stall) {
    stalled = {{"w04", "w20"}};
    Wait(5);
    stalled.clear();
    for (const auto& [sender, to, message] : std::exchange(held, {})) sender->Send(to, message);
    Wait(0.3);
  }
  EXPECT_EQ(questions.at({"w20", "w04"}), 1);
  EXPECT_EQ(questions.at({"w20", "w00"}), 1);
  Wait(10);
  EXPECT_TRUE(members.at("w20").arrived == thing);
}

TEST_F(RelayTest, PiecesOfTwoSourcesAreNotJoined) {
  Member& root = members.at("w00");
  Member& child = members.at("w04");
  root.relay.Have(RowsOfBytes(std::string(thing.size(), 'x')));
  child.relay.Tick(true);
  DeliverFrom(child.runtime);
  DeliverFrom(root.runtime);
  silent = {"w00"};
  Wait(3);
  EXPECT_THAT(Those([&](const Member& member) { return member.arrived != thing; }), ElementsAre("w00"));
}

}  // namespace
}  // namespace nearjoin
