// OpenStore: checks each URL, and passes the call to the store for its scheme, with a deadline.
#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

#include "base/pool.h"
#include "store/deadline.h"
#include "store/file_store.h"
#include "store/held_folder.h"
#include "store/s3_store.h"
#include "store/served_roots.h"
#include "store/store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr size_t kSmallRequestsAtOnce = 32;

class Schemes {
 public:
  explicit Schemes(const std::vector<std::string>& served) : served_(served) {}

  Store& Reader(const std::string& url) {
    served_.CheckRead(url);
    return StoreFor(url);
  }

  Store& Writer(const std::string& url) {
    served_.CheckWrite(url);
    return StoreFor(url);
  }

  Store& Unconfined(const std::string& url) { return IsS3(url) ? StoreFor(url) : *all_files_; }

  const ServedRoots& served() const { return served_; }
  uint64_t TimesOverloaded() const { return has_s3_ ? s3_->TimesOverloaded() : 0; }

 private:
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
  ServedRoots everything_{std::vector<std::string>()};
  std::unique_ptr<Store> all_files_ = OpenFileStore(everything_);
  std::once_flag s3_opened_;
  std::unique_ptr<Store> s3_;
  std::atomic<bool> has_s3_ = false;
};

// The way of a store's calls. Those for the `paths` go through the folder that it holds.
struct Route {
  using Pick = Store& (Schemes::*)(const std::string&);

  bool Holds(const std::string& url) const {
    return std::ranges::any_of(paths, std::bind_front(IsWithin, url)) && !(lets_go && held->IsDeleted());
  }

  template <typename Method, typename... Arguments>
  auto Call(Pick pick, const std::string& url, const Method& method, const Arguments&... arguments) const {
    Store& store = std::invoke(pick, schemes, url);
    return Holds(url) ? held->Call(method, arguments...) : std::invoke(method, store, arguments...);
  }

  std::shared_ptr<Schemes> schemes;
  std::unique_ptr<HeldFolder> held;
  std::vector<std::string> paths;
  bool lets_go = false;  // Of a folder that is deleted.
};

class RoutedUpload final : public Upload {
 public:
  RoutedUpload(const std::shared_ptr<const Route>& route, const std::string& url)
      : url_(url), state_(WithDeadline(url, [route, url] {
          return std::make_shared<State>(route, route->Call(&Schemes::Writer, url, &Store::StartUpload, url));
        })) {}

  // Dropping an upload calls the store too.
  ~RoutedUpload() override {
    try {
      if (deadline::Applies(url_)) WithDeadline(url_, [state = state_] { state->Drop(); });
    } catch (const Error&) {
      try {
        std::thread([state = std::move(state_)] { state->Drop(); }).detach();
      } catch (const std::system_error&) {
        return;  // No thread is to be had, so the state has gone on this one.
      }
    }
  }

  void Append(std::string_view bytes) override {
    Call([bytes](Upload& upload) { upload.Append(bytes); });
  }
  void Check() override { Call(&Upload::Check, Seconds()); }
  void Finish() override { Call(&Upload::Finish, Seconds()); }

 private:
  using Clock = std::chrono::steady_clock;

  struct State {
    void Drop() {
      if (const std::unique_lock lock(in_use, std::try_to_lock); lock) upload.reset();
    }

    std::shared_ptr<const Route> route;
    std::unique_ptr<Upload> upload;
    std::mutex in_use;  // A call that was given up drops the upload itself, once it returns.
  };

  double Seconds() const { return std::chrono::duration<double>(Clock::now() - began_).count(); }

  // After a call that was given up, nobody knows which bytes the upload has.
  void Call(std::function<void(Upload&)> step, double least_seconds = 0) {
    if (failure_) std::rethrow_exception(failure_);
    try {
      WithDeadline(
          url_,
          [state = state_, step = std::move(step)] {
            const std::lock_guard lock(state->in_use);
            if (!state->upload) return;
            const auto& held = state->route->held;
            held ? held->Naming([&] { step(*state->upload); }) : step(*state->upload);
          },
          least_seconds);
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

  Clock::time_point began_ = Clock::now();
  std::string url_;
  std::shared_ptr<State> state_;
  std::exception_ptr failure_;
};

class RoutingStore final : public Store {
  // The call gets copies of its arguments. The stores touch the caller's bytes only under HoldCaller.
  template <typename Method, typename... Arguments>
  auto Call(Route::Pick pick, const std::string& url, const Method& method, const Arguments&... arguments) {
    return WithDeadline(url, [=, route = route_] { return route->Call(pick, url, method, arguments...); });
  }
  template <typename Method>
  auto Query(Method method, const std::string& url) {
    return Call(&Schemes::Reader, url, method, url);
  }
  template <typename Method, typename... Bytes>
  auto Change(Method method, const std::string& url, Bytes... bytes) {
    return Call(&Schemes::Writer, url, method, url, bytes...);
  }

 public:
  explicit RoutingStore(Route route) : route_(std::make_shared<const Route>(std::move(route))) {}

  std::shared_ptr<Store> Hold(const std::string& folder) override {
    if (IsS3(folder) || folder == "/") return Store::Hold(folder);
    const auto view = WithDeadline(folder, [folder, route = route_] {
      auto held = std::make_unique<HeldFolder>(route->schemes->served(), folder);
      if (route->paths == std::vector{folder} && held->IsSameAs(*route->held))
        return std::shared_ptr<Store>();
      return std::shared_ptr<Store>(
          std::make_shared<RoutingStore>(Route{route->schemes, std::move(held), {folder}}));
    });
    return view ? view : Store::Hold(folder);
  }

  std::vector<ObjectInfo> List(const std::string& folder) override { return Query(&Store::List, folder); }
  std::vector<std::string> ListNames(const std::string& folder) override {
    return Query(&Store::ListNames, folder);
  }
  std::vector<std::string> ListNamesAnywhere(const std::string& folder, const std::string& start) override {
    // A held folder takes each string argument for a URL.
    const auto list = [start](Store& store, const std::string& url) {
      return store.ListNamesAnywhere(url, start);
    };
    return Call(&Schemes::Unconfined, folder, list, folder);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return Query(&Store::Stat, url); }
  std::optional<std::string> Get(const std::string& url) override { return Query(&Store::Get, url); }
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    Call(&Schemes::Reader, object.url, &Store::Read, object, offset, out);
  }
  void ReadExcerpts(const std::vector<Excerpts>& all) override {
    std::vector<std::pair<const ObjectInfo*, Excerpts::Range>> requests;
    for (const Excerpts& some : all) {
      if (IsS3(some.object.url)) {
        for (const Excerpts::Range& range : some.ranges) requests.emplace_back(&some.object, range);
      } else {
        Call(&Schemes::Reader, some.object.url, &Store::ReadExcerpts, std::vector{some});
      }
    }
    if (requests.empty()) return;
    std::call_once(requesters_started_, [&] { requesters_.emplace(kSmallRequestsAtOnce); });
    requesters_->ParallelFor(requests.size(), [&](size_t i) {
      Read(*requests[i].first, requests[i].second.offset, requests[i].second.out);
    });
  }

  void Put(const std::string& url, std::string_view bytes) override { Change(&Store::Put, url, bytes); }
  void PutUnsynced(const std::string& url, std::string_view bytes) override {
    Change(&Store::PutUnsynced, url, bytes);
  }
  void PutOnce(const std::string& url, std::string_view bytes) override {
    Change(&Store::PutOnce, url, bytes);
  }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return Change(&Store::PutIfAbsent, url, bytes);
  }
  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    return std::make_unique<RoutedUpload>(route_, url);
  }
  void RequireSafeUpload(const std::string& folder, uint64_t bytes) override {
    Change(&Store::RequireSafeUpload, folder, bytes);
  }
  void Delete(const std::string& url) override { Change(&Store::Delete, url); }
  void DeleteFolder(const std::string& folder) override { Change(&Store::DeleteFolder, folder); }
  void DeleteEmptyFolders(const std::string& folder) override { Change(&Store::DeleteEmptyFolders, folder); }

  uint64_t TimesOverloaded() const override {
    return route_->schemes->TimesOverloaded() + deadline::LateAnswers() - late_answers_before_;
  }
  std::string UnansweredUrl() const override { return deadline::UnansweredUrl(); }

 private:
  std::shared_ptr<const Route> route_;
  std::once_flag requesters_started_;
  std::optional<Pool> requesters_;
  const uint64_t late_answers_before_ = deadline::LateAnswers();  // The count is the whole process's.
};

}  // namespace

std::unique_ptr<Store> OpenStore(const std::vector<std::string>& served) {
  return std::make_unique<RoutingStore>(Route{std::make_shared<Schemes>(served)});
}

std::unique_ptr<Store> OpenStoreHolding(const std::vector<std::string>& paths) {
  std::filesystem::path folder = IsS3(paths.front()) ? "/" : paths.front();
  do {
    folder = folder.parent_path();
  } while (folder.has_relative_path() && !IsFolder(folder));
  if (!folder.has_relative_path()) return OpenStore();
  MakeDurable(folder);
  const auto schemes = std::make_shared<Schemes>(std::vector<std::string>());
  return std::make_unique<RoutingStore>(
      Route{schemes, std::make_unique<HeldFolder>(schemes->served(), folder), paths, /*lets_go=*/true});
}

}  // namespace nearjoin
