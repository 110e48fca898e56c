#include "sim/store_link.h"

#include "sim/process.h"
#include "store/s3_pauses.h"
#include "store/url.h"

namespace nearjoin::sim {
namespace {

constexpr double kLongestStallSeconds = 10;
constexpr double kLongestHangSeconds = 40;
constexpr double kRequestBytes = 500;  // Headers, which make even an empty request take its turn.
constexpr double kForEver = 1e6;

void WakeUnless(Timeline& timeline, const std::function<bool()>& hangs, const std::function<void()>& wake) {
  timeline.After(1, [=, &timeline] { hangs() ? WakeUnless(timeline, hangs, wake) : wake(); });
}

Error NoAnswer(std::string_view verb, const std::string& url) {
  return {ErrorKind::kUnavailable, std::format("the store does not answer about {} ({})", url, verb)};
}

std::function<bool(Store&)> Putting(const std::string& url, std::string_view bytes) {
  return [url, bytes = std::string(bytes)](Store& store) {
    store.Put(url, bytes);
    return true;
  };
}

}  // namespace

std::string StoreLink::UnansweredUrl() const {
  return world_.timeline.now() - record_->unanswered.second < kUnansweredLatelySeconds
             ? record_->unanswered.first
             : "";
}

void StoreLink::WithinDeadline(std::string_view verb, const std::string& url,
                               const std::function<void()>& step, const std::function<void()>& late) {
  const double began = world_.timeline.now();
  const std::string mount = url.substr(0, url.find('/', 1));
  const double least =
      kStoreDeadlineSeconds * (record_->silent_mounts.contains(mount) ? kSilentMountShare : 1);
  const double deadline = record_->patience.Seconds(least, began);
  const auto learn = [record = record_, &timeline = world_.timeline, began, deadline, mount, late] {
    record->silent_mounts.erase(mount);
    record->patience.NoteLateAnswer(timeline.now() - began, deadline, timeline.now());
    ++record->times_overloaded;
    late();
  };
  if (process_.EndsWithin(deadline, step, learn)) {
    record_->patience.NoteTimelyAnswer();
    return void(record_->silent_mounts.erase(mount));
  }
  record_->silent_mounts.insert(mount);
  world_.timeline.Trace("{} gives up {} {}", machine_.address, verb, url);
  record_->unanswered = {url, world_.timeline.now()};
  throw NoAnswer(verb, url);
}

void StoreLink::Hang(const std::string& url) {
  const Defects& defects = machine_.defects;
  defects.on_store(process_, url);
  if (world_.weather.store_hang > 0 && world_.dice.Chance(world_.weather.store_hang))
    process_.Sleep(world_.dice.Chance(0.5) ? kForEver
                                           : world_.dice.Real(kStoreDeadlineSeconds, kLongestHangSeconds));
  const auto hangs = [&defects, url] { return !defects.hung.empty() && IsWithin(url, defects.hung); };
  if (!hangs()) return;
  if (defects.hangs_for_good) process_.Sleep(kForEver);
  process_.Await([&](const auto& wake) { WakeUnless(world_.timeline, hangs, wake); });
}

void StoreLink::Travel(std::string_view verb, const std::string& url) {
  Dice& dice = world_.dice;
  process_.Sleep(dice.Chance(world_.weather.store_stall / 2)
                     ? dice.LogReal(0.1, kLongestStallSeconds)
                     : world_.weather.store_seconds * dice.Real(0.1, 0.9));
  if (machine_.store_cuts > 0 || dice.Chance(world_.weather.store_error / 2)) throw NoAnswer(verb, url);
}

std::shared_ptr<Store> StoreLink::Hold(const std::string& folder) {
  if (IsS3(folder)) return Store::Hold(folder);
  const auto view = std::make_shared<StoreLink>(*this);
  view->held_.clear();
  view->held_ = {{Real(folder), &view->StoreAt(folder)}};
  return view->held_ == held_ ? Store::Hold(folder) : view;
}

WatchedStore& StoreLink::StoreAt(const std::string& url) const {
  for (const Mounts* mounts : std::array<const Mounts*, 3>{&held_, &machine_.mounts, &world_.mounts}) {
    for (const auto& [path, folder] : *mounts) {
      if (IsWithin(Real(url), path)) return *folder;
    }
  }
  const std::string& unmounted = machine_.defects.unmounted;
  return !unmounted.empty() && IsWithin(url, unmounted) ? *machine_.own_disk : world_.store;
}

std::filesystem::file_type StoreLink::TypeOf(const std::string& url) const {
  using enum std::filesystem::file_type;
  WatchedStore& store = StoreAt(url);
  if (store.Stat(url)) return regular;
  const auto lies_below = [&](const auto& each) { return IsWithin(each.first, url); };
  const bool is_folder = std::ranges::any_of(world_.mounts, lies_below) ||
                         std::ranges::any_of(world_.links, lies_below) || !store.List(url).empty();
  return is_folder ? directory : not_found;
}

WatchedStore& StoreLink::Reach(std::string_view verb, const std::string& url, bool writes) {
  const auto is_in = [&](const std::string& folder) {
    return !folder.empty() && IsWithin(Real(url), folder);
  };
  const Defects& defects = machine_.defects;
  if (defects.refusal || is_in(defects.unmounted) || (writes && is_in(defects.read_only))) {
    world_.on_defect(machine_);
  }
  if (const auto& refusal = defects.refusal) {
    throw Error(refusal->kind(), std::format("cannot {} {}: {}", verb, url, refusal->what()));
  }
  const bool is_spared = (defects.caches_attributes && verb == "STAT") || (defects.still_reads && !writes);
  if (is_in(defects.down) && !is_spared) throw NoAnswer(verb, url);
  WatchedStore& store = StoreAt(url);
  if (&store == machine_.own_disk.get()) return store;
  if (store.is_deleted && !writes) return world_.nowhere;
  if (store.is_deleted)
    throw Error(ErrorKind::kInput, std::format("cannot {} {}: No such file or directory", verb, url));
  if (writes && (is_in(defects.read_only) || is_in(world_.read_only))) {
    const Error error(ErrorKind::kInput, std::format("cannot {} {}: Read-only file system", verb, url));
    world_.on_read_only(machine_, url, error);
    throw Error(error);
  }
  return store;
}

void StoreLink::Serve(std::string_view verb, const std::string& url, Link& link, double bytes) {
  const Weather& weather = world_.weather;
  const bool is_throttled = weather.throttles_writes && verb.starts_with("PUT");
  const auto is_full = [&, &defects = machine_.defects] {
    return world_.store_requests >= weather.store_requests ||
           (!defects.busy.empty() && IsWithin(url, defects.busy) && world_.dice.Chance(defects.busy_share));
  };
  // A request that finds the store full is repeated as the real client repeats it.
  for (int failures = 1; is_throttled || is_full(); ++failures) {
    ++record_->times_overloaded;
    ++world_.slow_downs;
    Travel(verb, url);
    if (is_throttled || failures == kS3AttemptsWhenSlowedDown)
      throw Error(ErrorKind::kUnavailable,
                  std::format("the store answers \"slow down\" to {} {}", verb, url));
    process_.Sleep(world_.dice.Real(0, LongestS3PauseSeconds(failures)));
  }
  if (Hash(url) % weather.shards == 0) {
    world_.slow_shard_bytes += bytes;
    if (!std::isinf(weather.slow_shard_bytes_per_second))
      process_.Await([&](const auto& wake) { world_.slow_shard.Transfer(kRequestBytes + bytes, wake); });
  }
  if (std::isinf(weather.store_bytes_per_second) && std::isinf(weather.link_bytes_per_second)) return;
  process_.Await([&](std::function<void()> wake) {
    ++world_.store_requests;
    TransferOver(world_.store_link, link, kRequestBytes + bytes,
                 [&world = world_, bytes, wake = std::move(wake)] {
                   world.store_bytes += bytes;
                   --world.store_requests;
                   wake();
                 });
  });
}

double StoreLink::RealBytes(const std::string& url, uint64_t bytes, uint64_t size) const {
  if (size == 0 || !world_.real_sizes.of_object) return static_cast<double>(bytes);
  const auto whole = static_cast<double>(size);
  return world_.real_sizes.of_object(url, whole) * static_cast<double>(bytes) / whole;
}

template <typename Function>
auto StoreLink::Query(std::string_view verb, const std::string& url, double bytes, Function function) {
  WithinDeadline(verb, url, [&] { Hang(url); });
  Travel(verb, url);
  Serve(verb, url, *machine_.downlink, bytes);
  world_.timeline.Digest(Hash(url));
  world_.timeline.Trace("{} {} {}", machine_.address, verb, url);
  auto result = function(Reach(verb, url, false));
  Travel(verb, url);
  return result;
}

bool StoreLink::Change(std::string_view verb, const std::string& url, uint64_t size,
                       const std::function<bool(Store&)>& effect, bool may_repeat) {
  const auto apply_to = [&world = world_, &machine = machine_, verb, url, effect](WatchedStore& store) {
    if (store.is_deleted) return false;
    world.timeline.Digest(Hash(url));
    world.timeline.Trace("{} {} {}", machine.address, verb, url);
    store.now_ms = static_cast<int64_t>((world.epoch_seconds + world.timeline.now()) * 1000);
    world.store.writer = &machine;
    const bool result = effect(store);
    world.store.writer = nullptr;
    return result;
  };
  const auto land_late = [&world = world_, &defects = machine_.defects, apply_to, &store = StoreAt(url)] {
    if (defects.unmounted.empty() && defects.read_only.empty() && !defects.refusal && world.read_only.empty())
      apply_to(store);
  };
  const auto pass_watchers = [&] { world_.around_write(machine_.address, url); };
  WithinDeadline(verb, url, [&] { Hang(url), pass_watchers(); }, land_late);
  Travel(verb, url);
  Serve(verb, url, *machine_.uplink, RealBytes(url, size, size));
  const auto apply = std::bind_front(apply_to, std::ref(Reach(verb, url, true)));
  if (world_.dice.Chance(world_.weather.store_error / 4)) {
    // The caller gives up on a request that is still on its way.
    world_.timeline.After(world_.dice.LogReal(0.01, kLongestStallSeconds), apply);
    throw NoAnswer(verb, url);
  }
  bool result = apply();
  WithinDeadline(verb, url, pass_watchers);
  if (world_.dice.Chance(world_.weather.store_error)) {
    // The reply is lost, and the store's client tries again by itself.
    if (!may_repeat) throw NoAnswer(verb, url);
    Travel(verb, url);
    result = apply();
  }
  Travel(verb, url);
  return result;
}

std::vector<ObjectInfo> StoreLink::List(const std::string& folder) {
  const std::string real = Real(folder);
  auto objects = Query("LIST", folder, 0, [&](Store& store) { return store.List(real); });
  for (ObjectInfo& object : objects) object.url.replace(0, real.size(), folder);
  return objects;
}

std::optional<ObjectInfo> StoreLink::Stat(const std::string& url) {
  auto object = Query("STAT", url, 0, [&](Store& store) { return store.Stat(Real(url)); });
  if (object) object->url = url;
  return object;
}

std::optional<std::string> StoreLink::Get(const std::string& url) {
  const uint64_t size = world_.store.Stat(url).value_or(ObjectInfo()).size;
  return Query("GET", url, RealBytes(url, size, size), [&](Store& store) { return store.Get(Real(url)); });
}

void StoreLink::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  auto& bytes_read = process_.BytesRead();
  // A sample of a tiny table reads all its files. Of the large one it would read about a file's worth.
  if (world_.real_sizes.of_object && !bytes_read.empty() && !bytes_read.contains(object.url))
    return world_.store.Read(object, offset, out);
  // A tiny file is mostly footer, and so is read several times over. The large one that it stands for is not.
  uint64_t& so_far = bytes_read[object.url];
  const uint64_t bytes = std::min<uint64_t>(out.size(), object.size - so_far);
  so_far += bytes;
  Query("READ", object.url, RealBytes(object.url, bytes, object.size), [&](Store& store) {
    ObjectInfo real = object;
    real.url = Real(object.url);
    store.Read(real, offset, out);
    return true;
  });
}

void StoreLink::Put(const std::string& url, std::string_view bytes) {
  Change("PUT", url, bytes.size(), Putting(Real(url), bytes));
}

void StoreLink::PutOnce(const std::string& url, std::string_view bytes) {
  Change("PUT", url, bytes.size(), Putting(Real(url), bytes), /*may_repeat=*/false);
}

bool StoreLink::PutIfAbsent(const std::string& url, std::string_view bytes) {
  return Change(
      "PUT-IF-ABSENT", url, bytes.size(),
      [url = Real(url), bytes = std::string(bytes)](Store& store) { return store.PutIfAbsent(url, bytes); });
}

std::unique_ptr<Upload> StoreLink::StartUpload(const std::string& url) {
  const auto put = [this, url, version = MemoryStore::VersionOf(Stat(url))](const std::string& bytes) {
    return Change("PUT-IF-UNCHANGED", url, bytes.size(), [=, url = Real(url)](Store& store) {
      return MemoryStore::PutIfUnchanged(store, url, version, bytes);
    });
  };
  Reach("write", url, /*writes=*/true);  // It begins with a temporary file.
  return std::make_unique<MemoryStore::BufferedUpload>(url, put);
}

void StoreLink::Delete(const std::string& url) {
  Change("DELETE", url, 0, [url = Real(url)](Store& store) {
    store.Delete(url);
    return true;
  });
}

// As on a real store, it is not atomic.
void StoreLink::DeleteFolder(const std::string& folder) {
  for (const ObjectInfo& object : List(folder)) Delete(object.url);
}

}  // namespace nearjoin::sim
