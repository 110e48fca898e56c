// The shared store: everything that must last goes through this interface.
//
// Objects are named by URL: an absolute path, or s3://bucket/key. Folders exist only as prefixes.
// A write is atomic, and durable once it returns. Calls block, and any thread may make them.
// A passing fault throws ErrorKind::kUnavailable; a write that threw may or may not have happened.
// A lasting one (no permission, no such bucket) throws ErrorKind::kInput.
// Never hold a lock across a call: the simulator switches to other work inside them.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace nearjoin {

struct ObjectInfo {
  std::string url;
  uint64_t size = 0;
  std::string version;      // Changes whenever the content does.
  int64_t modified_ms = 0;  // By the store's clock.
  // For files that others write, who can set `version` back but not `modified_ms`: Read requires both.
  bool pins_time = false;
};

// Parts of one object, and where they are to go.
struct Excerpts {
  struct Range {
    uint64_t offset;
    std::span<char> out;
  };

  ObjectInfo object;
  std::vector<Range> ranges;
};

// One large object, written in pieces. It replaces the old one in Finish, and is dropped without it.
// If another upload of that object has finished since this one began, Finish throws a passing fault. So a
// writer that was paused cannot put back what it had decided to write before.
class Upload {
 public:
  virtual ~Upload() = default;
  virtual void Append(std::string_view bytes) = 0;
  // After the last bytes. Throws now what Finish would for their sake, and replaces nothing.
  virtual void Check() {}
  virtual void Finish() = 0;
};

class Store {
 public:
  virtual ~Store() = default;

  // Every object below `folder`, at any depth, in byte order of URL. A missing folder is empty.
  virtual std::vector<ObjectInfo> List(const std::string& folder) = 0;
  // The sorted names of the objects and folders directly in `folder`.
  virtual std::vector<std::string> ListNames(const std::string& folder);
  // Empty for a folder, as for a missing object.
  virtual std::optional<ObjectInfo> Stat(const std::string& url) = 0;
  virtual std::optional<std::string> Get(const std::string& url) = 0;
  // Fills `out` from that very version of the object, or throws kInput if it is gone or changed.
  virtual void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) = 0;
  // The same for many small ranges, which a store may wait for side by side.
  virtual void ReadExcerpts(const std::vector<Excerpts>& all);

  virtual void Put(const std::string& url, std::string_view bytes) = 0;
  // For bytes that have a checksum and can be made again: after a power loss they may be missing or damaged.
  virtual void PutUnsynced(const std::string& url, std::string_view bytes) { Put(url, bytes); }
  // Like Put, but a request that gets no answer is not repeated, so no write lands after this has returned.
  virtual void PutOnce(const std::string& url, std::string_view bytes) { Put(url, bytes); }
  // False if the object exists, in which case it is durable too. After a retry inside the call it may be
  // the caller's own write, so a caller that needs the winner reads it back.
  virtual bool PutIfAbsent(const std::string& url, std::string_view bytes) = 0;
  virtual std::unique_ptr<Upload> StartUpload(const std::string& url) = 0;
  // Throws kUsage if an upload of about `bytes` under `folder` would not keep Upload's promise. It may write
  // there for a moment.
  virtual void RequireSafeUpload(const std::string& /*folder*/, uint64_t /*bytes*/) {}
  // A missing object is no error.
  virtual void Delete(const std::string& url) = 0;
  // Deletes everything below `folder`, and the folder.
  virtual void DeleteFolder(const std::string& folder) = 0;
  // Deletes the folder and those below it, but none that holds an object, however new.
  virtual void DeleteEmptyFolders(const std::string& /*folder*/) {}

  // A view of this store, which must outlive it. Its calls within `folder` reach the folder that has this
  // path now, or nothing, whatever is mounted or moved later. A view that holds that very one gives itself.
  virtual std::shared_ptr<Store> Hold(const std::string& /*folder*/) {
    return {std::shared_ptr<Store>(), this};
  }

  // Those of ListNames that begin with `start`, also outside the served roots. It is for checks of what lies
  // around a served path, and no name may be shown to a client.
  virtual std::vector<std::string> ListNamesAnywhere(const std::string& folder,
                                                     const std::string& start = "");

  // How many requests so far were answered with "slow down" or timed out, retried ones included.
  virtual uint64_t TimesOverloaded() const { return 0; }
  // That of a call which has just been given up for want of an answer, or nothing. See store/deadline.h.
  virtual std::string UnansweredUrl() const { return ""; }
};

// What Store::Read throws when the pinned version is gone.
Error ChangedError(const ObjectInfo& object);

// File systems and S3, by each URL's scheme. With `served` roots, any URL outside them, also by way of a
// symbolic link, throws kUsage.
std::unique_ptr<Store> OpenStore(const std::vector<std::string>& served = {});
// For a process that works on these `paths`, which lie in one folder. That is held, or the nearest above it
// that exists, until it is deleted.
std::unique_ptr<Store> OpenStoreHolding(const std::vector<std::string>& paths);

// The form of a user's path that a Store takes: absolute, with no dot segments or trailing slash.
std::string NormalizeUrl(const std::string& path);

inline constexpr std::string_view kJobMarkerName = "_put_if_absent.probe";
// Throws kUsage if the store under `folder` ignores put-if-absent, as some do silently.
// It leaves one small object there, and is safe to race.
void RequirePutIfAbsent(Store& store, const std::string& folder, std::string_view name = kJobMarkerName);

}  // namespace nearjoin
