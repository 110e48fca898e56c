// A worker's room on its own disk, for what its memory cannot hold.
//
// A file is appended to, finished, and then only read. All of it can be made again, so nothing is synced.
//
// - Files have no names, and end with their process. So no old disk is trusted, or needs cleaning.
// - The checksums stay in memory, and every read checks them. So a bad disk gives no wrong row.
// - No write passes `most_bytes`. One that would takes the room of spare files first.
// - Any error is this machine's, and has the kind kInput.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/page_range.h"
#include "store/disk.h"

namespace nearjoin {

class ScratchFile;

class Scratch {
 public:
  // One byte of memory holds the checksums of so many on disk.
  static constexpr uint64_t kBytesPerChecksumByte = 256;

  Scratch(std::unique_ptr<Disk> disk, uint64_t most_bytes)
      : disk_(std::move(disk)), most_bytes_(most_bytes) {}

  std::string name() const { return disk_->name(); }
  uint64_t most_bytes() const { return most_bytes_; }
  uint64_t held_bytes() const { return held_bytes_; }
  // What the disk has done since the start. A small call counts as the bytes that a seek is worth.
  uint64_t effort_bytes() const { return effort_bytes_; }
  // Those that met an error or a wrong checksum, since the start.
  uint64_t failed_reads() const { return failed_reads_; }
  // Whether some thread is waiting for the disk.
  bool is_busy() const { return calls_ > 0; }

  // Ends the newest spare file. False if there is none.
  bool DiscardSpare();

 private:
  friend class ScratchFile;
  friend class SpareFile;

  void CountCall(uint64_t bytes);

  std::unique_ptr<Disk> disk_;
  uint64_t most_bytes_;
  std::atomic<uint64_t> held_bytes_ = 0;
  std::atomic<uint64_t> effort_bytes_ = 0;
  std::atomic<uint64_t> failed_reads_ = 0;
  std::atomic<uint32_t> calls_ = 0;
  std::mutex mutex_;  // It guards the rest.
  uint64_t spares_made_ = 0;
  std::map<uint64_t, std::shared_ptr<const ScratchFile>> spares_;
};

// The page cache only costs time for bytes that it must drop before they are read again.
enum class Caching { kCached, kUncached };

// One thread appends to it and finishes it. From then on any thread may read it.
class ScratchFile {
 public:
  struct Extent {
    uint64_t offset = 0;
    std::span<char> bytes;
  };

  // Whole blocks that one call takes.
  struct Stretch {
    uint64_t size() const { return end - begin; }

    uint64_t begin = 0;
    uint64_t end = 0;
  };

  // A read that has taken what the page cache had, and started the disk on the rest. With several of these,
  // the disk works on many files at once.
  class StartedRead {
   public:
    // The extents must rise. Those that lie close together share a call.
    StartedRead(const ScratchFile& file, std::vector<Extent> extents);
    // Waits for the rest.
    void Finish() const;

   private:
    const ScratchFile* file_;
    std::vector<Extent> extents_;
    std::vector<Stretch> missed_;
    size_t started_ = 0;  // Of those.
  };

  // The scratch outlives it.
  explicit ScratchFile(Scratch& scratch, Caching caching = Caching::kCached);
  ~ScratchFile() { scratch_.held_bytes_ -= written_; }

  uint64_t size() const { return written_ + pending_bytes_; }
  void Append(std::string_view bytes);
  void Finish();

  // As in StartedRead.
  void Read(std::span<const Extent> extents) const;
  // Starts the disk on bytes that will be read soon.
  void Prefetch(uint64_t offset, uint64_t size) const;

 private:
  // The bytes of one call. A disk that skips the cache needs them aligned, and is quicker with one huge page.
  class CallBuffer {
   public:
    CallBuffer(Caching caching, uint64_t bytes);
    char* data() const { return pages_ ? pages_->data() : heap_.get(); }

   private:
    std::optional<PageRange> pages_;
    std::unique_ptr<char[]> heap_;
  };

  uint64_t CallBytes() const;
  // How many bytes the disk moves for so many, which begin at a block.
  uint64_t Padded(uint64_t bytes) const;
  void WritePending();
  // Gives the extents their bytes of the stretch. False if it would have had to wait, and may not.
  bool Take(Stretch stretch, std::span<const Extent> extents, bool may_wait, const CallBuffer& buffer) const;
  void CheckBlocks(uint64_t offset, std::string_view read) const;

  Scratch& scratch_;
  Caching caching_;
  std::unique_ptr<Disk::File> file_;
  uint64_t written_ = 0;
  std::optional<CallBuffer> pending_;
  uint64_t pending_bytes_ = 0;
  std::vector<uint32_t> checksums_;  // By block.
};

// A finished file that stays only while no write needs its room. Any thread may use it.
class SpareFile {
 public:
  SpareFile(Scratch& scratch, std::unique_ptr<ScratchFile> file);
  ~SpareFile();
  SpareFile(const SpareFile&) = delete;

  // Null once it is discarded. The result keeps its room, so it is for one read.
  std::shared_ptr<const ScratchFile> Get() const;

 private:
  Scratch& scratch_;
  uint64_t number_;
};

}  // namespace nearjoin
