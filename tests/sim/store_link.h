// One process's way to the shared store. Calls take time, and fail in every way that store.h allows.
#pragma once

#include "base/patience.h"
#include "sim/world.h"
#include "store/deadline.h"

namespace nearjoin::sim {

class StoreLink final : public Store {
 public:
  StoreLink(World& world, Machine& machine, Process& process)
      : world_(world), machine_(machine), process_(process) {}

  std::vector<ObjectInfo> List(const std::string& folder) override;
  std::optional<ObjectInfo> Stat(const std::string& url) override;
  std::optional<std::string> Get(const std::string& url) override;
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;
  void Put(const std::string& url, std::string_view bytes) override;
  void PutOnce(const std::string& url, std::string_view bytes) override;
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  std::unique_ptr<Upload> StartUpload(const std::string& url) override;
  void Delete(const std::string& url) override;
  void DeleteFolder(const std::string& folder) override;
  std::shared_ptr<Store> Hold(const std::string& folder) override;
  uint64_t TimesOverloaded() const override { return record_->times_overloaded; }
  std::string UnansweredUrl() const override;

  // As this machine finds it, at once.
  std::filesystem::file_type TypeOf(const std::string& url) const;

 private:
  // Of the process, whichever folders it holds.
  struct Record {
    uint64_t times_overloaded = 0;
    Patience patience{kStorePatienceHalfLifeSeconds};
    std::set<std::string> silent_mounts;
    std::pair<std::string, double> unanswered;  // And when.
  };

  std::string Real(const std::string& url) const { return Follow(world_.links, url); }
  WatchedStore& StoreAt(const std::string& url) const;
  // The store that this machine finds at `url`. Throws if it may not use it.
  WatchedStore& Reach(std::string_view verb, const std::string& url, bool writes);
  // Waits while the store and this machine's link carry the request, or throws if the store has too many.
  void Serve(std::string_view verb, const std::string& url, Link& link, double bytes);
  // What `bytes` of an object of `size` stand for.
  double RealBytes(const std::string& url, uint64_t bytes, uint64_t size) const;
  // Gives up any wait within `step` as store/deadline.h does. `late` is what then happens if the wait ends.
  void WithinDeadline(
      std::string_view verb, const std::string& url, const std::function<void()>& step,
      const std::function<void()>& late = [] {});
  // Waits while the share of `url` hangs, or the store stalls for long.
  void Hang(const std::string& url);
  // A request or its reply travels, or is lost.
  void Travel(std::string_view verb, const std::string& url);
  template <typename Function>
  auto Query(std::string_view verb, const std::string& url, double bytes, Function function);
  // `effect` owns what it uses, as it may happen after the call has failed.
  bool Change(std::string_view verb, const std::string& url, uint64_t size,
              const std::function<bool(Store&)>& effect, bool may_repeat = true);

  World& world_;
  Machine& machine_;
  Process& process_;
  std::shared_ptr<Record> record_ = std::make_shared<Record>();
  Mounts held_;
};

}  // namespace nearjoin::sim
