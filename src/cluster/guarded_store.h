// The store as the nodes of a cluster use it.
//
// A share that is unmounted leaves an empty folder, where files seem absent and writes seem to succeed. So a
// call under the state folder counts only if that has the expected identity before and after it.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "job/identity.h"
#include "store/store.h"

namespace nearjoin {

class GuardedStore final : public Store {
 public:
  enum class Role : uint8_t { kCoordinator, kWorker };

  GuardedStore(Store& store, std::string state_url, Role role = Role::kCoordinator)
      : store_(store), state_url_(std::move(state_url)), role_(role) {}

  // Until this is called, the state folder is trusted.
  void Expect(std::string identity);
  // Throws kUsage if the state folder is another one now, and otherwise what the store throws.
  void CheckIdentity();
  // Throws kUnavailable if the state folder is a mount, and fails that check.
  void Prove();
  // For work outside the state folder, which often goes with the same share. A lasting error counts only if
  // it comes again after a check of that folder.
  template <typename Work>
  auto Confirm(const Work& work) {
    try {
      return work();
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable || !IsGuarded()) throw;
    }
    Prove();
    return work();
  }
  Store& unguarded() { return store_; }
  // How many files Get has found and PutUnsynced has written.
  uint64_t working_files() const { return working_files_; }

  // Under a state folder that fails its check, these throw kUnavailable: another node may do better.
  std::vector<ObjectInfo> List(const std::string& folder) override;
  std::vector<std::string> ListNames(const std::string& folder) override;
  std::vector<std::string> ListNamesAnywhere(const std::string& folder, const std::string& start) override {
    return store_.ListNamesAnywhere(folder, start);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override;
  std::optional<std::string> Get(const std::string& url) override;
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;
  void ReadExcerpts(const std::vector<Excerpts>& all) override;
  void Put(const std::string& url, std::string_view bytes) override;
  void PutUnsynced(const std::string& url, std::string_view bytes) override;
  void PutOnce(const std::string& url, std::string_view bytes) override;
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  std::unique_ptr<Upload> StartUpload(const std::string& url) override;
  void RequireSafeUpload(const std::string& folder, uint64_t bytes) override {
    store_.RequireSafeUpload(folder, bytes);
  }
  void Delete(const std::string& url) override;
  void DeleteFolder(const std::string& folder) override;
  void DeleteEmptyFolders(const std::string& folder) override;
  std::shared_ptr<Store> Hold(const std::string& folder) override;
  uint64_t TimesOverloaded() const override { return store_.TimesOverloaded(); }
  std::string UnansweredUrl() const override { return store_.UnansweredUrl(); }

 private:
  bool IsGuarded() const;
  template <typename Function>
  std::invoke_result_t<Function> Guard(const std::string& url, Function function);
  template <typename Function>
  std::invoke_result_t<Function> GuardRead(const std::string& url, Function function);

  Store& store_;
  std::shared_ptr<Store> held_;  // It owns that, if this is a view.
  const std::string state_url_;
  const Role role_;
  mutable std::mutex mutex_;
  std::optional<std::string> identity_;
  std::atomic<uint64_t> working_files_ = 0;
};

}  // namespace nearjoin
