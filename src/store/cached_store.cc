#include "store/cached_store.h"

#include <algorithm>
#include <utility>

namespace nearjoin {

constexpr uint64_t kPieceBytes = Cache::kPieceBytes;

void CachedStore::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  Require(offset + out.size() <= object.size, "a read within its file");
  urls_.insert(object.url);
  bytes_ += out.size();
  const uint64_t end = offset + out.size();
  const auto end_of = [&](uint64_t piece) { return std::min((piece + 1) * kPieceBytes, object.size); };
  while (offset < end) {
    const uint64_t piece = offset / kPieceBytes;
    const uint64_t within = offset % kPieceBytes;
    std::span<char> part = out.first(std::min(end, end_of(piece)) - offset);
    const Excerpts::Range range{offset, part};
    if (const auto found = cache_.Read(use_, {object, piece}, {&range, 1}); found != Cache::Found::kNothing) {
      bytes_from_cache_ += found == Cache::Found::kOfEarlierUse ? part.size() : 0;
    } else if (!keeps_reads_) {
      return inner().Read(object, offset, out);
    } else if (within > 0 || end < end_of(piece)) {
      std::string whole(end_of(piece) - piece * kPieceBytes, '\0');
      Fetch(object, piece, whole);
      whole.copy(part.data(), part.size(), within);
    } else {
      // One request brings all the missing pieces in a row that are wanted whole.
      uint64_t last = piece;
      while (end_of(last) < end && end_of(last + 1) <= end && !cache_.Has(use_, {object, last + 1})) ++last;
      part = out.first(end_of(last) - offset);
      Fetch(object, piece, part);
    }
    offset += part.size();
    out = out.subspan(part.size());
  }
}

bool CachedStore::PutIfAbsent(const std::string& url, std::string_view bytes) {
  if (!inner().PutIfAbsent(url, bytes)) return false;
  if (const auto object = inner().Stat(url); object && object->size == bytes.size()) Offer(*object, 0, bytes);
  return true;
}

std::optional<std::string> CachedStore::Get(const std::string& url) {
  urls_.insert(url);
  if (std::string kept = cache_.ReadWhole(use_, {{.url = url}, 0}); !kept.empty()) return kept;
  auto bytes = inner().Get(url);
  if (bytes && keeps_reads_) KeepWhole(url, *bytes);
  return bytes;
}

void CachedStore::KeepWhole(const std::string& url, std::string_view bytes) {
  if (bytes.size() <= kPieceBytes) cache_.Offer(use_, {{.url = url}, 0}, bytes);
}

void CachedStore::ReadExcerpts(const std::vector<Excerpts>& all) {
  std::vector<Excerpts> lacking;
  for (const auto& [object, ranges] : all) {
    urls_.insert(object.url);
    std::map<uint64_t, std::vector<Excerpts::Range>> by_piece;
    for (const auto& [offset, out] : ranges) {
      if (offset % kPieceBytes + out.size() > kPieceBytes || out.size() >= kPieceBytes / 8) {
        Read(object, offset, out);
        continue;
      }
      Require(offset + out.size() <= object.size, "a read within its file");
      bytes_ += out.size();
      by_piece[offset / kPieceBytes].push_back({offset, out});
    }
    Excerpts rest{object};
    for (const auto& [piece, own] : by_piece) {
      if (!ReadWithin(object, piece, own)) rest.ranges.push_back(own.front());
    }
    if (!rest.ranges.empty()) lacking.push_back(std::move(rest));
  }
  if (!lacking.empty()) inner().ReadExcerpts(lacking);
}

bool CachedStore::ReadWithin(const ObjectInfo& object, uint64_t piece,
                             std::span<const Excerpts::Range> ranges) {
  if (ranges.size() == 1 && !cache_.Has(use_, {object, piece})) return false;
  if (const auto found = cache_.Read(use_, {object, piece}, ranges); found != Cache::Found::kNothing) {
    for (const auto& [offset, out] : ranges)
      bytes_from_cache_ += found == Cache::Found::kOfEarlierUse ? out.size() : 0;
    return true;
  }
  std::string whole(std::min(kPieceBytes, object.size - piece * kPieceBytes), '\0');
  Fetch(object, piece, whole);
  for (const auto& [offset, out] : ranges) whole.copy(out.data(), out.size(), offset % kPieceBytes);
  return true;
}

void CachedStore::Fetch(const ObjectInfo& object, uint64_t first_piece, std::span<char> out) {
  inner().Read(object, first_piece * kPieceBytes, out);
  Offer(object, first_piece, {out.data(), out.size()});
}

void CachedStore::Offer(const ObjectInfo& object, uint64_t first_piece, std::string_view bytes) {
  for (uint64_t start = 0; start < bytes.size(); start += kPieceBytes)
    cache_.Offer(use_, {object, first_piece + start / kPieceBytes}, bytes.substr(start, kPieceBytes));
}

double CachedStore::ShareFromCache() const {
  return static_cast<double>(bytes_from_cache_) / static_cast<double>(std::max<uint64_t>(bytes_, 1));
}

void CachedStore::DropWhatWasRead() {
  for (const std::string& url : urls_) cache_.Drop(use_, url);
}

}  // namespace nearjoin
