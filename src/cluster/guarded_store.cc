#include "cluster/guarded_store.h"

#include <format>
#include <functional>

#include "store/url.h"

namespace nearjoin {
namespace {

// With one try, the proofs would triple the chance that a passing fault spoils a call.
constexpr int kTriesOfAProof = 3;

void RunProof(const std::function<void()>& proof) {
  for (int tries = 1;; ++tries) {
    try {
      return proof();
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable || tries == kTriesOfAProof)
        throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
    }
  }
}

}  // namespace

void GuardedStore::Expect(std::string identity) {
  const std::lock_guard lock(mutex_);
  identity_ = std::move(identity);
}

void GuardedStore::CheckIdentity() {
  const auto expected = [this] {
    const std::lock_guard lock(mutex_);
    return identity_;
  }();
  if (!expected || store_.Get(IdentityUrl(state_url_)) == expected) return;
  if (role_ == Role::kWorker) {
    throw Error(ErrorKind::kUsage,
                std::format("a worker no longer finds the job's records in {}", state_url_),
                "mount that folder again");
  }
  throw Error(ErrorKind::kUsage, std::format("the coordinator no longer finds its records in {}", state_url_),
              "mount that folder again; if it was emptied or replaced on purpose, restart the coordinator");
}

std::shared_ptr<Store> GuardedStore::Hold(const std::string& folder) {
  const auto held = store_.Hold(folder);
  if (held.get() == &store_) return Store::Hold(folder);
  const auto view = std::make_shared<GuardedStore>(*held, state_url_, role_);
  view->held_ = held;
  const std::lock_guard lock(mutex_);
  view->identity_ = identity_;
  return view;
}

// A bucket is no mount, so the election's check is enough for one.
bool GuardedStore::IsGuarded() const {
  const std::lock_guard lock(mutex_);
  return identity_ && !IsS3(state_url_);
}

void GuardedStore::Prove() {
  if (IsGuarded()) RunProof([this] { CheckIdentity(); });
}

template <typename Function>
std::invoke_result_t<Function> GuardedStore::Guard(const std::string& url, Function function) {
  if (!IsWithin(url, state_url_)) return function();
  Prove();
  std::optional<decltype(function())> result;
  std::optional<Error> failure;
  try {
    result.emplace(function());
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    failure.emplace(error.kind(), error.what(), error.hint(), url);  // It may be the bare mount point's.
  }
  Prove();
  if (failure) throw Error(*failure);
  return std::move(*result);
}

// An admission or a commit makes dozens of reads, and starts over if one fails. So a mount gets a second try,
// as a bucket does within each call, unless it is silent.
template <typename Function>
std::invoke_result_t<Function> GuardedStore::GuardRead(const std::string& url, Function function) {
  try {
    return Guard(url, function);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUnavailable || role_ == Role::kWorker || IsS3(url) ||
        !UnansweredUrl().empty())
      throw;
  }
  return Guard(url, function);
}

std::vector<ObjectInfo> GuardedStore::List(const std::string& folder) {
  return GuardRead(folder, [&] { return store_.List(folder); });
}

std::vector<std::string> GuardedStore::ListNames(const std::string& folder) {
  return GuardRead(folder, [&] { return store_.ListNames(folder); });
}

std::optional<ObjectInfo> GuardedStore::Stat(const std::string& url) {
  return GuardRead(url, [&] { return store_.Stat(url); });
}

std::optional<std::string> GuardedStore::Get(const std::string& url) {
  auto bytes = GuardRead(url, [&] { return store_.Get(url); });
  if (bytes) ++working_files_;
  return bytes;
}

void GuardedStore::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  GuardRead(object.url, [&] { return store_.Read(object, offset, out), true; });
}

void GuardedStore::ReadExcerpts(const std::vector<Excerpts>& all) {
  if (!all.empty()) GuardRead(all.front().object.url, [&] { return store_.ReadExcerpts(all), true; });
}

void GuardedStore::Put(const std::string& url, std::string_view bytes) {
  Guard(url, [&] { return store_.Put(url, bytes), true; });
}

void GuardedStore::PutUnsynced(const std::string& url, std::string_view bytes) {
  Guard(url, [&] { return store_.PutUnsynced(url, bytes), true; });
  ++working_files_;
}

void GuardedStore::PutOnce(const std::string& url, std::string_view bytes) {
  Guard(url, [&] { return store_.PutOnce(url, bytes), true; });
}

bool GuardedStore::PutIfAbsent(const std::string& url, std::string_view bytes) {
  const bool is_new = Guard(url, [&] { return store_.PutIfAbsent(url, bytes); });
  if (!is_new || !IsWithin(url, state_url_) || !IsGuarded() || role_ == Role::kWorker) return is_new;
  // This write decides something, and the share may have gone and come back since the first check.
  RunProof([&] {
    if (store_.Get(url) != bytes)
      throw Error(ErrorKind::kInput, std::format("{} was written, yet is not there", url));
  });
  return true;
}

std::unique_ptr<Upload> GuardedStore::StartUpload(const std::string& url) {
  return Guard(url, [&] { return store_.StartUpload(url); });
}

void GuardedStore::Delete(const std::string& url) {
  Guard(url, [&] { return store_.Delete(url), true; });
}

void GuardedStore::DeleteFolder(const std::string& folder) {
  Guard(folder, [&] { return store_.DeleteFolder(folder), true; });
}

void GuardedStore::DeleteEmptyFolders(const std::string& folder) {
  Guard(folder, [&] { return store_.DeleteEmptyFolders(folder), true; });
}

}  // namespace nearjoin
