// A store that passes every call on to another, for those that change only a few.
#pragma once

#include "store/store.h"

namespace nearjoin {

class StoreWrapper : public Store {
 public:
  explicit StoreWrapper(Store* store) : store_(*store) {}

  std::vector<ObjectInfo> List(const std::string& folder) override { return store_.List(folder); }
  std::vector<std::string> ListNamesAnywhere(const std::string& folder, const std::string& start) override {
    return store_.ListNamesAnywhere(folder, start);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return store_.Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return store_.Get(url); }
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    store_.Read(object, offset, out);
  }
  void ReadExcerpts(const std::vector<Excerpts>& all) override { store_.ReadExcerpts(all); }
  void Put(const std::string& url, std::string_view bytes) override { store_.Put(url, bytes); }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return store_.PutIfAbsent(url, bytes);
  }
  std::unique_ptr<Upload> StartUpload(const std::string& url) override { return store_.StartUpload(url); }
  void Delete(const std::string& url) override { store_.Delete(url); }
  void DeleteFolder(const std::string& folder) override { store_.DeleteFolder(folder); }

 protected:
  Store& inner() const { return store_; }

 private:
  Store& store_;
};

}  // namespace nearjoin
