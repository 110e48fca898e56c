// A machine's own disk, as far as scratch needs it. The simulator stands in for it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace nearjoin {

// Its methods may run on any thread, and throw kInput if the disk fails.
class Disk {
 public:
  // It has no name, so nothing else can open it, and it ends with this object or with the process.
  class File {
   public:
    virtual ~File() = default;
    virtual void Append(std::string_view bytes) = 0;
    virtual void Read(uint64_t offset, std::span<char> bytes) const = 0;
    // The same, if that needs no wait for the disk. Otherwise it returns false, and the bytes are
    // unspecified.
    virtual bool ReadAtOnce(uint64_t /*offset*/, std::span<char> /*bytes*/) const { return false; }
    // Starts a read that will follow, so that the disk works on many at once.
    virtual void Prefetch(uint64_t /*offset*/, uint64_t /*size*/) const {}
    // Before the first write. All offsets, sizes and addresses are then multiples of 4,096, and skip the
    // cache.
    virtual void BypassCache() {}
  };

  virtual ~Disk() = default;
  virtual std::string name() const = 0;
  virtual std::unique_ptr<File> Create() = 0;
};

// Giving back a file's room takes long, so `later` may have it done on another thread.
using Deferrer = std::function<void(std::function<void()>)>;
std::unique_ptr<Disk> OpenDisk(
    std::filesystem::path folder, Deferrer later = [](const auto& task) { task(); });

struct FolderRoom {
  uint64_t free_bytes = 0;
  bool is_in_memory = false;
};
// Empty if no file can be made there.
std::optional<FolderRoom> RoomIn(const std::filesystem::path& folder);

}  // namespace nearjoin
