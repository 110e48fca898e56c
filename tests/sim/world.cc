#include "sim/world.h"

#include <google/protobuf/text_format.h>

#include <ranges>

#include "sim/payloads.h"
#include "sim/process.h"

namespace nearjoin::sim {
namespace {

constexpr double kLongestDelaySeconds = 10;
constexpr double kFirstTcpTimeoutSeconds = 0.2;
constexpr int kMostTcpTimeouts = 5;
constexpr double kMessageGapSeconds = 1e-9;  // More than rounding can undo, so that the order holds.

std::string Describe(Message message) {
  if (message.peer().has_tile_batch()) message.mutable_peer()->mutable_tile_batch()->clear_packed();
  for (int tile = 0; tile < message.peer().result().tiles_size(); ++tile)
    message.mutable_peer()->mutable_result()->mutable_tiles(tile)->clear_candidates();
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseShortRepeatedPrimitives(true);
  printer.SetTruncateStringFieldLongerThan(message.peer().has_answer() ? 8 : 200);
  std::string text;
  return printer.PrintToString(message, &text) ? text : "?";
}

}  // namespace

void WatchedStore::Tell(const std::string& url, Change change) {
  for (const auto& watcher : watchers) watcher(url, change);
}

void WatchedStore::Put(const std::string& url, std::string_view bytes) {
  const bool existed = Stat(url).has_value();
  MemoryStore::Put(url, bytes);
  Tell(url, existed ? Change::kReplaced : Change::kCreated);
}

bool WatchedStore::PutIfAbsent(const std::string& url, std::string_view bytes) {
  if (!MemoryStore::PutIfAbsent(url, bytes)) return false;
  Tell(url, Change::kCreated);
  return true;
}

void WatchedStore::Delete(const std::string& url) {
  if (!Stat(url)) return;
  MemoryStore::Delete(url);
  Tell(url, Change::kDeleted);
}

World::World(uint64_t seed, std::ostream* trace) : timeline(trace), dice(seed) {
  store.now_ms = static_cast<int64_t>(kEpochSeconds * 1000);
}

World::~World() {
  CrashAll();
  timeline.Clear();
}

void World::Add(Machine machine, std::optional<double> start_seconds) {
  const Address address = machine.address;
  machine.uplink = std::make_unique<Link>(timeline, weather.link_bytes_per_second);
  machine.downlink = std::make_unique<Link>(timeline, weather.link_bytes_per_second);
  machine.own_disk = std::make_unique<WatchedStore>();
  machines_.emplace(address, std::move(machine));
  if (start_seconds) timeline.After(*start_seconds, [this, address] { Start(address); });
}

void World::Start(const Address& address) {
  Machine& machine = at(address);
  if (machine.process != nullptr) return;
  timeline.Trace("{} starts", address);
  machine.started_at = timeline.now();
  machine.process = processes_.emplace_back(std::make_unique<Process>(*this, machine)).get();
}

void World::Crash(const Address& address, Death death) {
  if (Process* process = std::exchange(at(address).process, nullptr)) {
    timeline.Trace("{} crashes", address);
    if (death == Death::kKilled) killed_.insert(process);
    process->Crash();
  }
}

void World::Exit(const Address& address, double seconds) {
  constexpr double kPollSeconds = 0.001;
  const Machine& machine = at(address);
  if (machine.process == nullptr) return;
  const bool is_sending = std::ranges::any_of(connections_, [&](const auto& each) {
    return &each.second.from == &machine && !each.second.queue.empty();
  });
  if (!is_sending || seconds <= 0) return Crash(address);
  machine.process->Pause();
  timeline.After(kPollSeconds, [=, this] { Exit(address, seconds - kPollSeconds); });
}

void World::CrashAll() {
  for (const Address& address : machines_ | std::views::keys) Crash(address);
}

bool World::IsCut(const Address& from, const Address& to) const {
  return std::ranges::any_of(cuts,
                             [&](const Cut& cut) { return cut.from.contains(from) && cut.to.contains(to); });
}

void World::Send(Machine& from, const Address& to, Message message) {
  for (const auto& watcher : send_watchers) watcher(from, message);
  Machine& receiver = at(to);
  Connection& connection = connections_.try_emplace({&from, &receiver}, from, receiver).first->second;
  if (&receiver == &from || (!from.host.empty() && from.host == receiver.host))
    return SavedAnswers(connection, std::move(message), 0);
  ++from.messages;
  if (from.defects.tamper) from.defects.tamper(message);
  if (message.has_peer() && dice.Chance(damage)) DamagePayload(message, dice);
  const double wait = Charge(from, message);
  auto depart = [this, &connection, message = std::move(message), sender = from.process]() mutable {
    if (sender != connection.from.process) return;
    // The transport slips a ping in between the pieces of a large frame.
    if (std::isinf(weather.link_bytes_per_second) || message.has_ping())
      return Propagate(connection, std::move(message));
    connection.queue.push_back({std::move(message), sender});
    if (connection.queue.size() == 1) TransmitNext(connection);
  };
  wait > 0 ? timeline.After(wait, std::move(depart)) : depart();
}

double World::RealBytes(Message& message) const {
  const auto bytes = static_cast<double>(message.ByteSizeLong());
  if (!message.has_peer() || !real_sizes.of_payloads) return bytes;
  const auto payloads = static_cast<double>(PayloadBytes(message));
  return payloads > 0 ? bytes + real_sizes.of_payloads(message.peer(), payloads) - payloads : bytes;
}

double World::Charge(Machine& machine, Message& message) {
  if (weather.message_core_seconds == 0) return 0;
  const double seconds = weather.message_core_seconds + weather.byte_core_seconds * RealBytes(message);
  machine.message_core_seconds += seconds;
  machine.core_free_at = std::max(machine.core_free_at, timeline.now()) + seconds;
  if (message.has_peer()) return machine.core_free_at - timeline.now();
  machine.free_of_control_at = std::max(machine.free_of_control_at, timeline.now()) + seconds;
  return machine.free_of_control_at - timeline.now();
}

void World::TransmitNext(Connection& connection) {
  while (!connection.queue.empty() && connection.queue.front().sender != connection.from.process) {
    connection.queue.pop_front();
  }
  if (connection.queue.empty()) return;
  const double bytes = RealBytes(connection.queue.front().message);
  TransferOver(*connection.from.uplink, *connection.to.downlink, bytes, [this, &connection, bytes] {
    shipped_bytes += bytes;
    Connection::Queued sent = std::move(connection.queue.front());
    connection.queue.pop_front();
    if (sent.sender == connection.from.process) Propagate(connection, std::move(sent.message));
    TransmitNext(connection);
  });
}

void World::Propagate(Connection& connection, Message message) {
  const Address& from = connection.from.address;
  const Address& to = connection.to.address;
  if (IsCut(from, to) || dice.Chance(weather.loss)) {
    if (timeline.tracing()) timeline.Trace("{} -x {} {}", from, to, Describe(message));
    return;
  }
  if (weather.packet_loss > 0 && connection.stalled_until <= timeline.now() &&
      dice.Chance(weather.packet_loss)) {
    int timeouts = 1;
    while (timeouts < kMostTcpTimeouts && dice.Chance(0.5)) ++timeouts;
    connection.stalled_until = timeline.now() + kFirstTcpTimeoutSeconds * (std::exp2(timeouts) - 1);
  }
  const auto latency = [&] {
    if (dice.Chance(weather.delay)) return dice.LogReal(0.01, kLongestDelaySeconds);
    const double seconds = std::max(0.0, connection.stalled_until - timeline.now()) +
                           weather.message_seconds * dice.Real(0.5, 1.5);
    if (weather.reorders) return seconds;
    connection.last_arrival =
        std::max(connection.last_arrival + kMessageGapSeconds, timeline.now() + seconds);
    return connection.last_arrival - timeline.now();
  };
  if (dice.Chance(weather.repeat)) SavedAnswers(connection, message, latency());
  SavedAnswers(connection, std::move(message), latency());
}

void World::SavedAnswers(Connection& connection, Message message, double seconds) {
  timeline.After(seconds, [this, &connection, message = std::move(message), sender = connection.from.process,
                           drops = drops_]() mutable {
    const Address& from = connection.from.address;
    Machine& to = connection.to;
    if (to.process == nullptr || drops != drops_) return;
    to.messages += from == to.address ? 0 : 1;
    connection.heard_at = timeline.now();
    connection.heard_from = sender;
    connection.heard_by = to.process;
    timeline.Digest(Hash(to.address, message.ByteSizeLong()));
    if (timeline.tracing()) timeline.Trace("{} -> {} {}", from, to.address, Describe(message));
    on_delivery(to, message);
    const double wait = from == to.address ? 0 : Charge(to, message);
    to.process->Deliver(from, std::move(message), wait);
  });
}

double World::SilentFor(const Address& from, const Machine& to) {
  const auto found = connections_.find({&at(from), &to});
  if (found == connections_.end()) return kUnlimited;
  const Connection& connection = found->second;
  const bool is_sending =
      !connection.queue.empty() && connection.queue.front().sender == connection.from.process;
  if (is_sending && !IsCut(from, to.address)) return 0;
  if (killed_.contains(connection.heard_from) && !IsCut(from, to.address)) return kUnlimited;
  return connection.heard_by == to.process ? timeline.now() - connection.heard_at : kUnlimited;
}

bool World::Await(double seconds, const std::function<bool()>& done) {
  constexpr double kStep = 0.25;
  const double deadline = timeline.now() + seconds;
  while (failure_.empty() && !done()) {
    if (timeline.now() >= deadline) return false;
    timeline.RunUntil(std::min(deadline, timeline.now() + kStep), [&] { return !failure_.empty(); });
  }
  return true;
}

double World::WaitedSeconds() const {
  double seconds = timeline.now();
  for (const Machine& machine : machines_ | std::views::values) seconds -= machine.busy_seconds;
  return seconds;
}

void World::Fail(const std::string& reason) {
  if (!failure_.empty()) return;
  timeline.Trace("FAILURE: {}", reason);
  failure_ = std::format("at {:.3f} s: {}", timeline.now(), reason);
}

}  // namespace nearjoin::sim
