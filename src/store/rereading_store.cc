#include "store/rereading_store.h"

#include <algorithm>

namespace nearjoin {

void RereadingStore::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  constexpr size_t kMostPieces = 512;
  const auto has_start = [&](const Piece& piece) {
    return piece.offset <= offset && offset < piece.offset + piece.bytes.size() &&
           piece.object.url == object.url && piece.object.version == object.version;
  };
  while (!out.empty()) {
    const auto piece = std::ranges::find_if(pieces_, has_start);
    if (piece == pieces_.end()) break;
    const size_t count = piece->bytes.copy(out.data(), out.size(), offset - piece->offset);
    offset += count;
    out = out.subspan(count);
    pieces_.splice(pieces_.begin(), pieces_, piece);
  }
  if (out.empty()) return;
  inner().Read(object, offset, out);
  fetched_bytes_ += out.size();
  if (out.size() > most_bytes_) return;
  pieces_.push_front({object, offset, {out.data(), out.size()}});
  for (bytes_ += out.size(); bytes_ > most_bytes_ || pieces_.size() > kMostPieces; pieces_.pop_back())
    bytes_ -= pieces_.back().bytes.size();
}

}  // namespace nearjoin
