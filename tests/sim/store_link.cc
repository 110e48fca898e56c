#include "sim/store_link.h"

#include "sim/process.h"

namespace nearjoin::sim {
namespace {

constexpr double kLongestStallSeconds = 10;

Error NoAnswer(std::string_view verb, const std::string& url) {
  return {ErrorKind::kUnavailable, std::format("the store does not answer to {} {}", verb, url)};
}

}  // namespace

void StoreLink::Travel(std::string_view verb, const std::string& url) {
  Dice& dice = world_.dice;
  process_.Sleep(dice.Chance(world_.weather.store_stall / 2)
                     ? dice.LogReal(0.1, kLongestStallSeconds)
                     : world_.weather.store_seconds * dice.Real(0.1, 0.9));
  if (machine_.store_cuts > 0 || dice.Chance(world_.weather.store_error / 2)) throw NoAnswer(verb, url);
}

template <typename Function>
auto StoreLink::Query(std::string_view verb, const std::string& url, Function function) {
  Travel(verb, url);
  world_.timeline.Digest(Hash(url));
  world_.timeline.Trace("{} {} {}", machine_.address, verb, url);
  auto result = function();
  Travel(verb, url);
  return result;
}

bool StoreLink::Change(std::string_view verb, const std::string& url,
                       const std::function<bool(Store&)>& effect) {
  const auto apply = [&world = world_, &machine = machine_, verb, url, effect] {
    world.timeline.Digest(Hash(url));
    world.timeline.Trace("{} {} {}", machine.address, verb, url);
    world.store.now_ms = static_cast<int64_t>((kEpochSeconds + world.timeline.now()) * 1000);
    return effect(world.store);
  };
  world_.around_write(machine_.address, url);
  Travel(verb, url);
  if (world_.dice.Chance(world_.weather.store_error / 4)) {
    // The caller gives up on a request that is still on its way.
    world_.timeline.After(world_.dice.LogReal(0.01, kLongestStallSeconds), apply);
    throw NoAnswer(verb, url);
  }
  bool result = apply();
  world_.around_write(machine_.address, url);
  if (world_.dice.Chance(world_.weather.store_error)) {
    // The reply is lost, and the store's client tries again by itself.
    Travel(verb, url);
    result = apply();
  }
  Travel(verb, url);
  return result;
}

std::vector<ObjectInfo> StoreLink::List(const std::string& folder) {
  return Query("LIST", folder, [&] { return world_.store.List(folder); });
}

std::optional<ObjectInfo> StoreLink::Stat(const std::string& url) {
  return Query("STAT", url, [&] { return world_.store.Stat(url); });
}

std::optional<std::string> StoreLink::Get(const std::string& url) {
  return Query("GET", url, [&] { return world_.store.Get(url); });
}

void StoreLink::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  Query("READ", object.url, [&] {
    world_.store.Read(object, offset, out);
    return true;
  });
}

void StoreLink::Put(const std::string& url, std::string_view bytes) {
  Change("PUT", url, [url, bytes = std::string(bytes)](Store& store) {
    store.Put(url, bytes);
    return true;
  });
}

bool StoreLink::PutIfAbsent(const std::string& url, std::string_view bytes) {
  return Change("PUT-IF-ABSENT", url,
                [url, bytes = std::string(bytes)](Store& store) { return store.PutIfAbsent(url, bytes); });
}

std::unique_ptr<Upload> StoreLink::StartUpload(const std::string& url) {
  return std::make_unique<MemoryStore::BufferedUpload>(*this, url);
}

void StoreLink::Delete(const std::string& url) {
  Change("DELETE", url, [url](Store& store) {
    store.Delete(url);
    return true;
  });
}

// As on a real store, it is not atomic.
void StoreLink::DeleteFolder(const std::string& folder) {
  for (const ObjectInfo& object : List(folder)) Delete(object.url);
}

}  // namespace nearjoin::sim
