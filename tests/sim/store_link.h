// One process's way to the shared store. Calls take time, and fail in every way that store.h allows.
#pragma once

#include "sim/world.h"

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
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  std::unique_ptr<Upload> StartUpload(const std::string& url) override;
  void Delete(const std::string& url) override;
  void DeleteFolder(const std::string& folder) override;

 private:
  // A request or its reply travels, or is lost.
  void Travel(std::string_view verb, const std::string& url);
  template <typename Function>
  auto Query(std::string_view verb, const std::string& url, Function function);
  // `effect` owns what it uses, as it may happen after the call has failed.
  bool Change(std::string_view verb, const std::string& url, const std::function<bool(Store&)>& effect);

  World& world_;
  Machine& machine_;
  Process& process_;
};

}  // namespace nearjoin::sim
