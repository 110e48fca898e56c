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
    if (const auto found = cache_.Read(use_, {object, piece}, within, part);
        found != Cache::Found::kNothing) {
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

void CachedStore::ReadExcerpts(const std::vector<Excerpts>& all) {
  constexpr uint32_t kRangesWorthAPiece = 2;
  std::vector<Excerpts> lacking;
  for (const auto& [object, ranges] : all) {
    std::map<uint64_t, uint32_t> ranges_of_piece;
    for (const Excerpts::Range& range : ranges) ++ranges_of_piece[range.offset / kPieceBytes];
    Excerpts rest{object};
    // A full cache may refuse it.
    std::optional<uint64_t> fetched;
    std::string whole;
    for (const auto& [offset, out] : ranges) {
      const uint64_t piece = offset / kPieceBytes;
      const uint64_t within = offset % kPieceBytes;
      const bool is_long = within + out.size() > kPieceBytes || out.size() >= kPieceBytes / 8;
      if (is_long || (piece != fetched && cache_.Has(use_, {object, piece}))) {
        Read(object, offset, out);
      } else if (ranges_of_piece[piece] >= kRangesWorthAPiece) {
        Require(offset + out.size() <= object.size, "a read within its file");
        urls_.insert(object.url);
        whole.resize(std::min(kPieceBytes, object.size - piece * kPieceBytes));
        if (std::exchange(fetched, piece) != piece) Fetch(object, piece, whole);
        bytes_ += whole.copy(out.data(), out.size(), within);
      } else {
        rest.ranges.push_back({offset, out});
        bytes_ += out.size();
      }
    }
    if (!rest.ranges.empty()) lacking.push_back(std::move(rest));
  }
  inner().ReadExcerpts(lacking);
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
