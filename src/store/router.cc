// OpenStore: checks each URL, and passes the call to the store for its scheme.
#include <atomic>
#include <mutex>

#include "store/file_store.h"
#include "store/s3_store.h"
#include "store/served_roots.h"
#include "store/store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

class RoutingStore final : public Store {
 public:
  explicit RoutingStore(const std::vector<std::string>& served) : served_(served) {}

  std::vector<ObjectInfo> List(const std::string& folder) override { return Reader(folder).List(folder); }
  std::vector<std::string> ListNames(const std::string& folder) override {
    return Reader(folder).ListNames(folder);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return Reader(url).Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return Reader(url).Get(url); }
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    Reader(object.url).Read(object, offset, out);
  }

  void Put(const std::string& url, std::string_view bytes) override { Writer(url).Put(url, bytes); }
  void PutUnsynced(const std::string& url, std::string_view bytes) override {
    Writer(url).PutUnsynced(url, bytes);
  }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return Writer(url).PutIfAbsent(url, bytes);
  }
  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    return Writer(url).StartUpload(url);
  }
  void Delete(const std::string& url) override { Writer(url).Delete(url); }
  void DeleteFolder(const std::string& folder) override { Writer(folder).DeleteFolder(folder); }
  void DeleteEmptyFolders(const std::string& folder) override { Writer(folder).DeleteEmptyFolders(folder); }

  uint64_t TimesOverloaded() const override { return has_s3_ ? s3_->TimesOverloaded() : 0; }

 private:
  Store& Reader(const std::string& url) {
    served_.CheckRead(url);
    return StoreFor(url);
  }

  Store& Writer(const std::string& url) {
    served_.CheckWrite(url);
    return StoreFor(url);
  }

  Store& StoreFor(const std::string& url) {
    if (!(url.starts_with('/') || IsS3(url)) || url.find('\0') != std::string::npos) {
      throw Error(ErrorKind::kUsage, std::format("'{}' is not an absolute path", url.c_str()));
    }
    if (!IsS3(url)) return *files_;
    // Starting the SDK takes time that a job on local files should not pay.
    std::call_once(s3_opened_, [&] {
      s3_ = OpenS3Store();
      has_s3_ = true;
    });
    return *s3_;
  }

  ServedRoots served_;
  std::unique_ptr<Store> files_ = OpenFileStore(served_);
  std::once_flag s3_opened_;
  std::unique_ptr<Store> s3_;
  std::atomic<bool> has_s3_ = false;
};

}  // namespace

std::unique_ptr<Store> OpenStore(const std::vector<std::string>& served) {
  return std::make_unique<RoutingStore>(served);
}

}  // namespace nearjoin
