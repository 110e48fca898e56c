#include "store/cache.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "store/deadline.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

// A piece's file is a row of records, each a checksum and then a block. A block is about one vector, since
// a small batch reads single ones.
constexpr uint64_t kBlockBytes = 2 << 10;
constexpr uint64_t kSumBytes = sizeof(uint64_t);
constexpr uint64_t kRecordBytes = kSumBytes + kBlockBytes;
constexpr uint64_t kBytesPerCall = 48 * kBlockBytes;

uint64_t StoredBytes(uint64_t bytes) { return bytes + DivideUp(bytes, kBlockBytes) * kSumBytes; }

uint64_t SeedOf(const ObjectInfo& object, uint64_t size) {
  return Hash(object.url, Hash(object.version, size));
}

// `start` is the block's place in the file.
uint64_t SumOf(uint64_t seed, uint64_t start, std::string_view block) {
  return Hash(Hash(block), Hash(start, seed));
}

bool MakePrivateFolder(const fs::path& folder) {
  std::error_code unseen;
  fs::create_directories(folder, unseen);
  return chmod(folder.c_str(), S_IRWXU) == 0;
}

// Lets the disk fetch them side by side.
void AskDiskFor(const posix::Descriptor& file, std::span<const Excerpts::Range> ranges) {
  for (const auto& [offset, out] : ranges) {
    const uint64_t first = offset % Cache::kPieceBytes / kBlockBytes;
    const uint64_t blocks = DivideUp(offset % kBlockBytes + out.size(), kBlockBytes);
    posix_fadvise(file.fd(), first * kRecordBytes, blocks * kRecordBytes, POSIX_FADV_WILLNEED);
  }
}

bool ReadPiece(const fs::path& path, const Cache::Piece& piece, std::span<const Excerpts::Range> ranges) {
  const posix::Descriptor file(path, O_RDONLY | O_NOFOLLOW);
  const uint64_t seed = SeedOf(piece.object, piece.object.size);
  std::string records;
  bool may_ask = ranges.size() > 1;
  const auto read_at = [&](uint64_t place) {
    if (may_ask && posix::ReadCached(file, place, records) == records.size()) return true;
    if (std::exchange(may_ask, false)) AskDiskFor(file, ranges);
    return posix::ReadSome(file, place, records) == std::ssize(records);
  };
  for (const auto& [offset, out] : ranges) {
    const uint64_t wanted_end = offset + out.size();
    const uint64_t end = std::min(RoundUp(wanted_end, kBlockBytes), piece.object.size);
    for (uint64_t start = offset / kBlockBytes * kBlockBytes; start < end;) {
      records.resize(StoredBytes(std::min(kBytesPerCall, end - start)));
      if (!read_at(StoredBytes(start % Cache::kPieceBytes))) return false;
      const auto held = deadline::HoldCaller();
      for (size_t at = 0; at < records.size(); at += kRecordBytes, start += kBlockBytes) {
        const std::string_view block = std::string_view(records).substr(at + kSumBytes, kBlockBytes);
        const uint64_t sum = SumOf(seed, start, block);
        if (std::memcmp(&sum, &records[at], kSumBytes) != 0) return false;
        const uint64_t first = std::max(start, offset);
        block.copy(&out[first - offset], wanted_end - first, first - start);
      }
    }
  }
  // The next process learns the order of use from this time.
  futimens(file.fd(), nullptr);
  return true;
}

bool WritePiece(const fs::path& path, const Cache::Piece& piece, std::string_view bytes) {
  // The folder may be deleted at any time.
  if (!MakePrivateFolder(path.parent_path())) return false;
  const posix::Descriptor file(path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, S_IRUSR | S_IWUSR);
  const uint64_t seed = SeedOf(piece.object, std::max<uint64_t>(piece.object.size, bytes.size()));
  std::string records;
  for (uint64_t start = 0; start < bytes.size(); records.clear()) {
    auto held = deadline::HoldCaller();
    for (const uint64_t end = std::min(start + kBytesPerCall, bytes.size()); start < end;
         start += kBlockBytes) {
      const std::string_view block = bytes.substr(start, kBlockBytes);
      const uint64_t sum = SumOf(seed, piece.number * Cache::kPieceBytes + start, block);
      records.append(reinterpret_cast<const char*>(&sum), kSumBytes).append(block);
    }
    held = {};
    if (posix::WriteSome(file, records) != std::ssize(records)) return false;
  }
  return true;
}

}  // namespace

Cache::Cache(const fs::path& folder, uint64_t most_bytes) : most_bytes_(most_bytes) {
  for (int number = 0;; ++number) {
    folder_ = folder / std::format("worker-{}", number);
    const bool is_open = MakePrivateFolder(folder_) && claim_.emplace(folder_, O_DIRECTORY).is_open();
    if (is_open && flock(claim_->fd(), LOCK_EX | LOCK_NB) == 0) break;
    if (errno == EWOULDBLOCK) continue;
    throw Error(ErrorKind::kUsage,
                std::format("cannot keep a cache in {}: {}", folder_.string(),
                            std::generic_category().message(errno)),
                "give --cache a folder on a local disk");
  }
  FindPieces();
  Delete(MakeRoom(0, UINT64_MAX));
}

void Cache::FindPieces() {
  std::multimap<fs::file_time_type, std::pair<Key, uint64_t>> oldest_first;
  std::error_code failure;
  for (fs::directory_iterator file(folder_, failure), end; file != end; file.increment(failure)) {
    const std::vector<std::string> words =
        absl::StrSplit(file->path().filename().string(), absl::ByAnyChar("-."));
    Key key{};
    if (words.size() < 3 || !absl::SimpleHexAtoi(words[0], &key.table) ||
        !absl::SimpleHexAtoi(words[1], &key.file) || !absl::SimpleAtoi(words[2], &key.piece) ||
        PathOf(key) != file->path())
      continue;
    const uint64_t bytes = file->file_size(failure);
    if (!failure) oldest_first.emplace(file->last_write_time(failure), std::pair(key, bytes));
  }
  for (const auto& [key, bytes] : oldest_first | std::views::values) Remember(key, bytes, clock_);
}

Cache::Key Cache::KeyOf(const Use& use, const Piece& piece) {
  return {use.table, Hash(piece.object.url), piece.number};
}

fs::path Cache::PathOf(const Key& key) const {
  return folder_ / std::format("{:016x}-{:016x}-{}.v1", key.table, key.file, key.piece);
}

uint32_t Cache::MarkOf(const std::string& url) { return Hash(url); }

std::vector<uint32_t> Cache::Marks() const {
  const std::scoped_lock lock(mutex_);
  if (IsSilent()) return {};
  const auto marks = pieces_of_mark_ | std::views::keys;
  return {marks.begin(), marks.end()};
}

Cache::Use Cache::Begin(const std::string& table_url, std::span<const std::string> file_urls) {
  std::set<uint64_t> files;
  for (const std::string& url : file_urls) files.insert(Hash(url));
  DropPieces(Hash(table_url), [&](const Key& key) { return !files.contains(key.file); });
  const std::scoped_lock lock(mutex_);
  return {Hash(table_url), ++clock_};
}

bool Cache::Has(const Use& use, const Piece& piece) const {
  const std::scoped_lock lock(mutex_);
  return !IsSilent() && entries_.contains(KeyOf(use, piece));
}

Cache::Found Cache::Read(const Use& use, const Piece& piece, std::span<const Excerpts::Range> ranges) {
  const Key key = KeyOf(use, piece);
  Entry entry{};
  if (const std::scoped_lock lock(mutex_); !IsSilent() && entries_.contains(key)) {
    entry = entries_.at(key);
    Remember(key, entry.bytes, entry.written);
  }
  if (entry.written == 0) return Found::kNothing;
  const auto read = [path = PathOf(key), object = piece.object, number = piece.number,
                     wanted = std::vector(ranges.begin(), ranges.end())] {
    return ReadPiece(path, {object, number}, wanted);
  };
  if (AskDisk(read)) return entry.written < use.began ? Found::kOfEarlierUse : Found::kOfThisUse;
  Discard(key);
  return Found::kNothing;
}

std::string Cache::ReadWhole(const Use& use, const Piece& piece) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(KeyOf(use, piece));
  if (entry == entries_.end()) return "";
  const uint64_t stored = std::max(entry->second.bytes, kSumBytes);
  lock.unlock();
  ObjectInfo object = piece.object;
  // The checksums cover the size, so they also tell if the piece's file has another length.
  if (object.size == 0)
    object.size = std::clamp<uint64_t>(stored - DivideUp(stored, kRecordBytes) * kSumBytes, 1, kPieceBytes);
  const uint64_t start = piece.number * kPieceBytes;
  std::string bytes(std::min(kPieceBytes, object.size - start), '\0');
  const Excerpts::Range all{start, bytes};
  if (Read(use, {object, piece.number}, {&all, 1}) == Found::kNothing) bytes.clear();
  return bytes;
}

void Cache::Offer(const Use& use, const Piece& piece, std::string_view bytes, bool is_from_cache) {
  const Key key = KeyOf(use, piece);
  const uint64_t size = StoredBytes(bytes.size());
  std::unique_lock lock(mutex_);
  if (IsSilent() || entries_.contains(key) || size > most_bytes_) return;
  std::vector<Key> displaced = MakeRoom(size, use.began);
  std::ranges::copy(std::exchange(undeleted_, {}), std::back_inserter(displaced));
  const bool fits = bytes_ + size <= most_bytes_;
  if (fits) Remember(key, size, 0);
  lock.unlock();
  Delete(displaced);
  if (!fits) return;
  const auto write = [path = PathOf(key), object = piece.object, number = piece.number, bytes] {
    return WritePiece(path, {object, number}, bytes);
  };
  if (AskDisk(write)) {
    const std::scoped_lock again(mutex_);
    if (entries_.contains(key)) return Remember(key, size, is_from_cache ? 1 : clock_);
  }
  Discard(key);
}

void Cache::Drop(const Use& use, const std::string& file_url) {
  DropPieces(use.table, [file = Hash(file_url)](const Key& key) { return key.file == file; });
}

void Cache::DropPieces(uint64_t table, const std::function<bool(const Key&)>& is_dropped) {
  std::vector<Key> dropped;
  {
    const std::scoped_lock lock(mutex_);
    for (const Key& key : entries_ | std::views::keys) {
      if (key.table == table && is_dropped(key)) dropped.push_back(key);
    }
  }
  for (const Key& key : dropped) Discard(key);
}

void Cache::Discard(const Key& key) {
  Delete({&key, 1});
  const std::scoped_lock lock(mutex_);
  Forget(key);
}

void Cache::Delete(std::span<const Key> keys) {
  for (const Key& key : keys) {
    if (AskDisk([path = PathOf(key)] { return unlink(path.c_str()), true; })) continue;
    const std::scoped_lock lock(mutex_);
    undeleted_.insert(key);
  }
}

bool Cache::AskDisk(std::function<bool()> call) {
  if (const std::scoped_lock lock(mutex_); IsSilent()) return false;
  const auto shared = std::make_shared<const std::function<bool()>>(std::move(call));
  try {
    return WithDeadline(folder_, [shared] { return (*shared)(); });
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (!IsSilent()) spdlog::warn("going on without the cache: {}", error.what());
    unanswered_ = shared;
    return false;
  }
}

void Cache::Remember(const Key& key, uint64_t bytes, uint64_t written) {
  Forget(key);
  entries_[key] = {bytes, written, ++clock_};
  by_use_[clock_] = key;
  ++pieces_of_mark_[key.file];
  bytes_ += bytes;
}

void Cache::Forget(const Key& key) {
  const auto node = entries_.extract(key);
  if (!node) return;
  by_use_.erase(node.mapped().used);
  if (--pieces_of_mark_[key.file] == 0) pieces_of_mark_.erase(key.file);
  bytes_ -= node.mapped().bytes;
}

std::vector<Cache::Key> Cache::MakeRoom(uint64_t bytes, uint64_t used_before) {
  std::vector<Key> displaced;
  while (bytes_ + bytes > most_bytes_ && !by_use_.empty() && by_use_.begin()->first < used_before)
    Forget(displaced.emplace_back(by_use_.begin()->second));
  return displaced;
}

}  // namespace nearjoin
