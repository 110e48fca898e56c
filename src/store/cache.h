// A worker's lasting, bounded copy of pieces of the store's files. Any thread may use it.
//
// Every block is checked against its file's URL, version and size when it is read, and nothing is synced. So
// whatever happens to the folder costs only time. A disk that misses a deadline gets no calls until it
// answers.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "store/posix_files.h"
#include "store/store.h"

namespace nearjoin {

class Cache {
 public:
  static constexpr uint64_t kPieceBytes = 2 << 20;

  // One job's use of one table.
  struct Use {
    uint64_t table;
    uint64_t began;
  };
  struct Piece {
    const ObjectInfo& object;  // With no size, it is one piece, and its URL never has other content.
    uint64_t number;
  };
  enum class Found { kNothing, kOfThisUse, kOfEarlierUse };

  // Takes the first subfolder that no other process has. Throws kUsage if it can make none.
  Cache(const std::filesystem::path& folder, uint64_t most_bytes);

  // A short name, by which others tell who has a file.
  static uint32_t MarkOf(const std::string& url);
  // Those of the files of which it has a piece.
  std::vector<uint32_t> Marks() const;

  // Drops the table's other files.
  Use Begin(const std::string& table_url, std::span<const std::string> file_urls);
  bool Has(const Use& use, const Piece& piece) const;
  // The ranges of the file all lie in that piece. A damaged piece is dropped.
  Found Read(const Use& use, const Piece& piece, std::span<const Excerpts::Range> ranges);
  // Empty if it has none.
  std::string ReadWhole(const Use& use, const Piece& piece);
  // Makes room by dropping what was used longest ago, but never what this use has read. So a table that is
  // too large keeps a part of itself here. A piece from another cache counts as of an earlier use.
  void Offer(const Use& use, const Piece& piece, std::string_view bytes, bool is_from_cache = false);
  void Drop(const Use& use, const std::string& file_url);

 private:
  struct Key {
    uint64_t table;
    uint64_t file;
    uint64_t piece;

    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    uint64_t bytes;
    uint64_t written;  // By `clock_`. It is 0 during the write.
    uint64_t used;
  };

  static Key KeyOf(const Use& use, const Piece& piece);
  std::filesystem::path PathOf(const Key& key) const;
  void FindPieces();
  void DropPieces(uint64_t table, const std::function<bool(const Key&)>& is_dropped);
  void Discard(const Key& key);
  void Delete(std::span<const Key> keys);
  // False if the disk is silent. The call may outlive its caller, as store/deadline.h says.
  bool AskDisk(std::function<bool()> call);

  // These need the lock.
  bool IsSilent() const { return !unanswered_.expired(); }
  void Remember(const Key& key, uint64_t bytes, uint64_t written);
  void Forget(const Key& key);
  std::vector<Key> MakeRoom(uint64_t bytes, uint64_t used_before);

  std::filesystem::path folder_;
  std::optional<posix::Descriptor> claim_;
  const uint64_t most_bytes_;

  mutable std::mutex mutex_;  // Never held across a call to the disk.
  std::map<Key, Entry> entries_;
  std::map<uint64_t, Key> by_use_;
  std::map<uint32_t, uint32_t> pieces_of_mark_;
  std::weak_ptr<const void> unanswered_;  // The latest call that was given up, until it returns.
  std::set<Key> undeleted_;               // Their files go before another is written.
  uint64_t bytes_ = 0;
  uint64_t clock_ = 1;
};

}  // namespace nearjoin
