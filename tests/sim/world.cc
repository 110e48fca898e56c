#include "sim/world.h"

#include <google/protobuf/text_format.h>

#include <ranges>

#include "sim/process.h"

namespace nearjoin::sim {
namespace {

constexpr double kLongestDelaySeconds = 10;

std::string Describe(Message message) {
  if (message.peer().has_tile()) {
    message.mutable_peer()->mutable_tile()->clear_queries();
    message.mutable_peer()->mutable_tile()->clear_floors();
  }
  if (message.peer().has_result()) message.mutable_peer()->mutable_result()->clear_candidates();
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseShortRepeatedPrimitives(true);
  printer.SetTruncateStringFieldLongerThan(message.peer().has_chunk() ? 8 : 200);
  std::string text;
  return printer.PrintToString(message, &text) ? text : "?";
}

}  // namespace

void WatchedStore::Put(const std::string& url, std::string_view bytes) {
  const bool existed = Stat(url).has_value();
  MemoryStore::Put(url, bytes);
  on_change(url, existed ? Change::kReplaced : Change::kCreated);
}

bool WatchedStore::PutIfAbsent(const std::string& url, std::string_view bytes) {
  if (!MemoryStore::PutIfAbsent(url, bytes)) return false;
  on_change(url, Change::kCreated);
  return true;
}

void WatchedStore::Delete(const std::string& url) {
  if (!Stat(url)) return;
  MemoryStore::Delete(url);
  on_change(url, Change::kDeleted);
}

World::World(uint64_t seed, std::ostream* trace) : timeline(trace), dice(seed) {}

World::~World() {
  CrashAll();
  timeline.Clear();
}

void World::Add(Machine machine, double start_seconds) {
  const Address address = machine.address;
  machines_.emplace(address, std::move(machine));
  timeline.After(start_seconds, [this, address] { Start(address); });
}

void World::Start(const Address& address) {
  Machine& machine = at(address);
  if (machine.process != nullptr) return;
  timeline.Trace("{} starts", address);
  machine.process = processes_.emplace_back(std::make_unique<Process>(*this, machine)).get();
}

void World::Crash(const Address& address) {
  if (Process* process = std::exchange(at(address).process, nullptr)) {
    timeline.Trace("{} crashes", address);
    process->Crash();
  }
}

void World::CrashAll() {
  for (const Address& address : machines_ | std::views::keys) Crash(address);
}

void World::Send(Machine& from, const Address& to, Message message) {
  Machine& receiver = at(to);
  if (&receiver == &from) return Carry(from.address, receiver, std::move(message), 0);
  ++from.messages;
  const auto blocks = [&](const Cut& cut) { return cut.from.contains(from.address) && cut.to.contains(to); };
  if (std::ranges::any_of(cuts, blocks) || dice.Chance(weather.loss)) {
    if (timeline.tracing()) timeline.Trace("{} -x {} {}", from.address, to, Describe(message));
    return;
  }
  const auto latency = [&] {
    return dice.Chance(weather.delay) ? dice.LogReal(0.01, kLongestDelaySeconds)
                                      : weather.message_seconds * dice.Real(0.5, 1.5);
  };
  if (dice.Chance(weather.repeat)) Carry(from.address, receiver, message, latency());
  Carry(from.address, receiver, std::move(message), latency());
}

void World::Carry(const Address& from, Machine& to, Message message, double seconds) {
  timeline.After(seconds, [this, &from, &to, message = std::move(message)]() mutable {
    if (to.process == nullptr) return;
    to.messages += from == to.address ? 0 : 1;
    timeline.Digest(Hash(to.address, message.ByteSizeLong()));
    if (timeline.tracing()) timeline.Trace("{} -> {} {}", from, to.address, Describe(message));
    to.process->Deliver(from, std::move(message));
  });
}

void World::Fail(const std::string& reason) {
  if (!failure_.empty()) return;
  timeline.Trace("FAILURE: {}", reason);
  failure_ = std::format("at {:.3f} s: {}", timeline.now(), reason);
}

}  // namespace nearjoin::sim
