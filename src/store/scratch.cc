#include "store/scratch.h"

#include <algorithm>
#include <cstring>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "base/error.h"
#include "base/huge_pages.h"

namespace nearjoin {
namespace {

constexpr uint64_t kBlockBytes = sizeof(uint32_t) * Scratch::kBytesPerChecksumByte;
constexpr uint64_t kSectorBytes = 4096;  // Calls that skip the cache take whole ones.
// A call of this size keeps its bytes in the second-level cache until they are checked and copied.
constexpr uint64_t kCallBytes = 256 << 10;
constexpr uint64_t kPrefetchedBytes = 16 * kMiB;
constexpr uint64_t kPrefetchCallBytes = kMiB;   // Linux ignores what passes the disk's largest request.
constexpr uint64_t kBytesWorthACall = 2 << 10;  // To copy and check, from the page cache.
constexpr uint64_t kSeekBytes = 64 << 10;
constexpr uint64_t kBytesWorthARequest = kSeekBytes / 4;  // To read from the disk.

uint32_t ChecksumOf(std::string_view block) { return static_cast<uint32_t>(Checksum(block)); }

class Call {
 public:
  explicit Call(std::atomic<uint32_t>& calls) : calls_(calls) { ++calls_; }
  ~Call() { --calls_; }

 private:
  std::atomic<uint32_t>& calls_;
};

using Stretch = ScratchFile::Stretch;

struct Calls {
  uint64_t unit;  // Their bytes begin and end at its multiples.
  uint64_t most_bytes;
  uint64_t most_gap;  // Of unwanted bytes that they go across.
};

std::vector<Stretch> StretchesFor(std::span<const ScratchFile::Extent> extents, uint64_t file_size,
                                  Calls calls) {
  std::vector<Stretch> stretches;
  for (const auto& [offset, bytes] : extents) {
    Require(offset + bytes.size() <= file_size, "to read only what was written");
    const uint64_t end = std::min(file_size, RoundUp(offset + bytes.size(), calls.unit));
    uint64_t next = std::max(offset / calls.unit * calls.unit, stretches.empty() ? 0 : stretches.back().end);
    for (; next < end; next = stretches.back().end) {
      if (stretches.empty() || stretches.back().end + calls.most_gap < next ||
          next - stretches.back().begin >= calls.most_bytes)
        stretches.push_back({next});
      stretches.back().end = std::min(end, stretches.back().begin + calls.most_bytes);
    }
  }
  return stretches;
}

uint64_t LongestOf(std::span<const Stretch> stretches) {
  return std::ranges::max(stretches, {}, &Stretch::size).size();
}

}  // namespace

void Scratch::CountCall(uint64_t bytes) { effort_bytes_ += std::max(bytes, kSeekBytes); }

// The room is free before the lock is, so a writer that finds no spare file has seen all that they gave.
bool Scratch::DiscardSpare() {
  const std::lock_guard lock(mutex_);
  if (spares_.empty()) return false;
  spares_.erase(std::prev(spares_.end()));
  return true;
}

SpareFile::SpareFile(Scratch& scratch, std::unique_ptr<ScratchFile> file) : scratch_(scratch) {
  const std::lock_guard lock(scratch_.mutex_);
  scratch_.spares_.emplace(number_ = scratch_.spares_made_++, std::move(file));
}

SpareFile::~SpareFile() {
  const std::lock_guard lock(scratch_.mutex_);
  scratch_.spares_.erase(number_);
}

std::shared_ptr<const ScratchFile> SpareFile::Get() const {
  const std::lock_guard lock(scratch_.mutex_);
  const auto found = scratch_.spares_.find(number_);
  return found == scratch_.spares_.end() ? nullptr : found->second;
}

ScratchFile::CallBuffer::CallBuffer(Caching caching, uint64_t bytes) {
  if (caching == Caching::kUncached) {
    pages_.emplace(kHugePageBytes);
  } else {
    heap_ = std::make_unique_for_overwrite<char[]>(bytes);
  }
}

ScratchFile::ScratchFile(Scratch& scratch, Caching caching)
    : scratch_(scratch), caching_(caching), pending_(std::in_place, caching, CallBytes()) {
  const Call call(scratch_.calls_);
  file_ = scratch_.disk_->Create();
  if (caching == Caching::kUncached) file_->BypassCache();
  scratch_.CountCall(0);
}

uint64_t ScratchFile::CallBytes() const {
  return caching_ == Caching::kUncached ? kHugePageBytes : kCallBytes;
}

uint64_t ScratchFile::Padded(uint64_t bytes) const {
  return caching_ == Caching::kUncached ? RoundUp(bytes, kSectorBytes) : bytes;
}

void ScratchFile::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t count = bytes.copy(pending_->data() + pending_bytes_, CallBytes() - pending_bytes_);
    bytes.remove_prefix(count);
    pending_bytes_ += count;
    if (pending_bytes_ == CallBytes()) WritePending();
  }
}

void ScratchFile::Finish() {
  if (pending_bytes_ > 0) WritePending();
  pending_.reset();
  checksums_.shrink_to_fit();
}

void ScratchFile::WritePending() {
  const std::string_view bytes(pending_->data(), std::exchange(pending_bytes_, 0));
  std::fill(pending_->data() + bytes.size(), pending_->data() + Padded(bytes.size()), '\0');
  written_ += bytes.size();
  scratch_.held_bytes_ += bytes.size();
  const auto is_full = [&] { return scratch_.held_bytes_ > scratch_.most_bytes_; };
  while (is_full() && scratch_.DiscardSpare()) continue;
  if (is_full()) {
    throw Error(
        ErrorKind::kInput,
        std::format("the {} MiB of scratch in {} are full", scratch_.most_bytes_ / kMiB, scratch_.name()),
        "raise --scratch-size");
  }
  for (size_t first = 0; first < bytes.size(); first += kBlockBytes)
    checksums_.push_back(ChecksumOf(bytes.substr(first, kBlockBytes)));
  const Call call(scratch_.calls_);
  file_->Append({pending_->data(), Padded(bytes.size())});
  scratch_.CountCall(bytes.size());
}

void ScratchFile::CheckBlocks(uint64_t offset, std::string_view read) const {
  for (size_t first = 0; first < read.size(); first += kBlockBytes) {
    if (ChecksumOf(read.substr(first, kBlockBytes)) == checksums_[(offset + first) / kBlockBytes]) continue;
    throw Error(ErrorKind::kInput, std::format("a scratch file in {} fails its checksum", scratch_.name()),
                "check that disk, and the machine's memory");
  }
}

void ScratchFile::Prefetch(uint64_t offset, uint64_t size) const {
  if (caching_ == Caching::kUncached) return;
  const Call call(scratch_.calls_);
  for (uint64_t done = 0; done < size; done += kPrefetchCallBytes) {
    file_->Prefetch(offset + done, std::min(size - done, kPrefetchCallBytes));
    scratch_.CountCall(0);  // It waits while the disk's queue is full.
  }
}

bool ScratchFile::Take(Stretch stretch, std::span<const Extent> extents, bool may_wait,
                       const CallBuffer& buffer) const {
  const auto end_of = [](const Extent& extent) { return extent.offset + extent.bytes.size(); };
  auto extent = std::ranges::upper_bound(extents, stretch.begin, {}, end_of);
  // A stretch that lies within one extent is read straight into its place.
  const bool is_direct =
      caching_ == Caching::kCached && extent->offset <= stretch.begin && stretch.end <= end_of(*extent);
  char* out = is_direct ? &extent->bytes[stretch.begin - extent->offset] : buffer.data();
  try {
    if (may_wait) {
      file_->Read(stretch.begin, {out, Padded(stretch.size())});
    } else if (!file_->ReadAtOnce(stretch.begin, {out, stretch.size()})) {
      return false;
    }
    scratch_.CountCall(stretch.size());
    CheckBlocks(stretch.begin, {out, stretch.size()});
  } catch (const Error&) {
    ++scratch_.failed_reads_;
    throw;
  }
  for (; !is_direct && extent != extents.end() && extent->offset < stretch.end; ++extent) {
    const uint64_t begin = std::max(extent->offset, stretch.begin);
    const uint64_t end = std::min(end_of(*extent), stretch.end);
    if (begin < end)
      std::memcpy(&extent->bytes[begin - extent->offset], &out[begin - stretch.begin], end - begin);
  }
  return true;
}

ScratchFile::StartedRead::StartedRead(const ScratchFile& file, std::vector<Extent> extents)
    : file_(&file),
      extents_(std::move(extents)),
      missed_(StretchesFor(extents_, file.written_,
                           {file.Padded(kBlockBytes), file.CallBytes(),
                            file.caching_ == Caching::kUncached ? kBytesWorthARequest : kBytesWorthACall})) {
  if (missed_.empty() || file.caching_ == Caching::kUncached) return;
  const CallBuffer buffer(file.caching_, LongestOf(missed_));
  const Call call(file.scratch_.calls_);
  const std::vector<Stretch> all = std::exchange(missed_, {});
  const auto is_near_the_last = [](auto stretch) {
    return stretch->begin <= stretch[-1].end + kBytesWorthARequest;
  };
  auto next = all.begin();
  for (uint64_t bytes = 0; next != all.end() && bytes < kPrefetchedBytes;) {
    const auto first = next++;
    if (file.Take(*first, extents_, /*may_wait=*/false, buffer)) continue;
    // After two misses close together, the cache is likely to lack what follows too.
    if (!missed_.empty() && missed_.back().end == first[-1].end && is_near_the_last(first)) {
      while (next != all.end() && is_near_the_last(next) && next->end <= first->begin + kCallBytes) ++next;
    }
    file.Prefetch(first->begin, next[-1].end - first->begin);
    bytes += next[-1].end - first->begin;
    missed_.insert(missed_.end(), first, next);
  }
  started_ = missed_.size();
  missed_.insert(missed_.end(), next, all.end());
}

void ScratchFile::StartedRead::Finish() const {
  if (missed_.empty()) return;
  const CallBuffer buffer(file_->caching_, LongestOf(missed_));
  const Call call(file_->scratch_.calls_);
  for (size_t ahead = started_; const Stretch& stretch : missed_) {
    file_->Take(stretch, extents_, /*may_wait=*/true, buffer);
    if (ahead == missed_.size()) continue;
    file_->Prefetch(missed_[ahead].begin, missed_[ahead].size());
    ++ahead;
  }
}

void ScratchFile::Read(std::span<const Extent> extents) const {
  StartedRead(*this, {extents.begin(), extents.end()}).Finish();
}

}  // namespace nearjoin
