// A Store in memory, for tests and the simulator. The same calls always give the same versions.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <utility>

#include "store/store.h"

namespace nearjoin {

// No method calls another virtual one, except that an upload uses Stat and Put and ListNames uses List, so a
// subclass can inject faults by overriding.
class MemoryStore : public Store {
 public:
  // The time that writes are stamped with.
  std::atomic<int64_t> now_ms = 0;

  std::vector<ObjectInfo> List(const std::string& folder) override {
    const std::lock_guard lock(mutex_);
    std::vector<ObjectInfo> found;
    for (auto [it, end] = Below(folder); it != end; ++it) found.push_back(it->second.info);
    return found;
  }

  std::optional<ObjectInfo> Stat(const std::string& url) override {
    const auto object = Find(url);
    return object ? std::optional(object->info) : std::nullopt;
  }

  std::optional<std::string> Get(const std::string& url) override {
    const auto object = Find(url);
    return object ? std::optional(*object->bytes) : std::nullopt;
  }

  void Read(const ObjectInfo& pinned, uint64_t offset, std::span<char> out) override {
    const auto object = Find(pinned.url);
    if (!object || object->info.version != pinned.version || offset + out.size() > object->info.size) {
      throw ChangedError(pinned);
    }
    std::copy_n(object->bytes->data() + offset, out.size(), out.data());
  }

  void Put(const std::string& url, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    Write(url, bytes);
  }

  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    if (objects_.contains(url)) return false;
    Write(url, bytes);
    return true;
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    return std::make_unique<BufferedUpload>(
        url, [this, url, version = VersionOf(Stat(url))](const std::string& bytes) {
          return PutIfUnchanged(*this, url, version, bytes);
        });
  }

  static std::string VersionOf(const std::optional<ObjectInfo>& object) {
    return object ? object->version : "";
  }

  static bool PutIfUnchanged(Store& store, const std::string& url, const std::string& version,
                             std::string_view bytes) {
    if (VersionOf(store.Stat(url)) != version) return false;
    store.Put(url, bytes);
    return true;
  }

  void Delete(const std::string& url) override {
    const std::lock_guard lock(mutex_);
    objects_.erase(url);
  }

  void DeleteFolder(const std::string& folder) override {
    const std::lock_guard lock(mutex_);
    const auto [begin, end] = Below(folder);
    objects_.erase(begin, end);
  }

  // Collects the bytes, and ends in one call of `put`, which returns false if the object has changed.
  class BufferedUpload final : public Upload {
   public:
    BufferedUpload(std::string url, std::function<bool(const std::string&)> put)
        : url_(std::move(url)), put_(std::move(put)) {}
    void Append(std::string_view bytes) override { bytes_ += bytes; }
    void Finish() override {
      if (!put_(bytes_)) throw Error(ErrorKind::kUnavailable, url_ + " was replaced meanwhile");
    }

   private:
    std::string url_;
    std::function<bool(const std::string&)> put_;
    std::string bytes_;
  };

 private:
  struct Object {
    ObjectInfo info;
    std::shared_ptr<const std::string> bytes;
  };
  using Objects = std::map<std::string, Object>;

  std::pair<Objects::iterator, Objects::iterator> Below(const std::string& folder) {
    return {objects_.lower_bound(folder + '/'), objects_.lower_bound(folder + static_cast<char>('/' + 1))};
  }

  std::optional<Object> Find(const std::string& url) {
    const std::lock_guard lock(mutex_);
    const auto it = objects_.find(url);
    return it == objects_.end() ? std::nullopt : std::optional(it->second);
  }

  void Write(const std::string& url, std::string_view bytes) {
    objects_[url] = {{url, bytes.size(), std::to_string(++writes_), now_ms},
                     std::make_shared<const std::string>(bytes)};
  }

  std::mutex mutex_;
  Objects objects_;
  uint64_t writes_ = 0;
};

}  // namespace nearjoin
