#include "work/stripe_room.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/choices.h"
#include "base/count_up.h"

namespace nearjoin {
namespace {

// The rows that were found for the tile have all beaten its floors.
TileInput WithFloorsOf(const Candidates& found, uint32_t k, TileInput tile) {
  const Floors floors = FloorsOf(found, k, tile.floors.merits());
  for (int query = 0; query < floors.merits_size(); ++query) {
    if (floors.merits(query) == tile.floors.merits(query)) continue;
    tile.floors.set_merits(query, floors.merits(query));
    tile.floors.set_id_keys(query, floors.id_keys(query));
    if (!tile.floors.tie_breakers().empty()) tile.floors.set_tie_breakers(query, "");
  }
  return tile;
}

}  // namespace

void StripeRoom::CodeForGood(const StripeLog& stripe, const Broadcasts& broadcasts) {
  std::vector<Batch> loaded(stripe.slots().size());
  pool_.ParallelFor(loaded.size(), [&](size_t slot) { loaded[slot] = stripe.slots()[slot].Load(); });
  stripe.pieces().front()->Code(plan_, broadcasts, std::move(loaded), spaces_, pool_);
}

void StripeRoom::Adopt(const StripeLog& stripe) {
  if (!plan_.layout().has_elevator()) return;
  for (const Piece& piece : stripe.pieces()) {
    if (piece->codes()) DropCodes(piece, stripe.pieces());
  }
}

std::shared_ptr<void> StripeRoom::MakeWayForRead() {
  if (!plan_.layout().has_elevator()) return nullptr;
  const auto count = [this](int more) {
    const std::lock_guard lock(mutex_);
    reads_ += more;
  };
  count(1);
  std::shared_ptr<void> read(this, [count](void* /*room*/) { count(-1); });
  DropCodes(nullptr, {});
  return read;
}

// The first piece is full, so it is the one whose values stay.
void StripeRoom::Open(const StripeLog& stripe, const Broadcasts& broadcasts) {
  if (!plan_.layout().has_elevator()) return;
  gate_.Alone([&] {
    for (const Piece& piece : stripe.pieces() | std::views::reverse) {
      if (piece == stripe.pieces().front() || !piece->codes()) Load(stripe, piece, broadcasts);
    }
  });
}

Scored StripeRoom::Search(const StripeLog& stripe, const Broadcasts& broadcasts, const TileInput& tile,
                          uint32_t k, const std::function<Scored(const Stripe&, const TileInput&)>& search) {
  NoteShortcut("pieces", stripe.pieces().size() > 1);
  const auto search_in = [&](const Piece& piece, const TileInput& input) {
    std::optional<Scored> scored = gate_.Together([&] {
      const auto codes = piece->codes();
      return codes ? std::optional(search(*codes, input)) : std::nullopt;
    });
    return scored ? *std::move(scored)
                  : gate_.Alone([&] { return search(*Load(stripe, piece, broadcasts), input); });
  };
  Scored all = search_in(stripe.pieces().front(), tile);
  for (const Piece& piece : stripe.pieces().subspan(1)) {
    Scored scored = search_in(piece, WithFloorsOf(all.candidates, k, tile));
    const PartialCandidates more{CountUpTo(tile.queries.size()), std::move(scored.candidates)};
    all.candidates = Merge(all.candidates, {&more, 1}, k);
    all.pairs += scored.pairs;
  }
  return all;
}

std::shared_ptr<const Stripe> StripeRoom::Load(const StripeLog& stripe, const Piece& piece,
                                               const Broadcasts& broadcasts) {
  DropCodes(piece, stripe.pieces());
  if (loaded_.lock() != piece) {
    loaded_.reset();
    // The new values take these pages, since fresh ones cost more than reading does.
    values_.reset();
    values_ = std::make_shared<const LoadedVectors>(piece->slots(), pool_);
    loaded_ = piece;
  }
  std::shared_ptr<const Stripe> codes = piece->codes();
  if (!codes) codes = piece->Code(plan_, broadcasts, values_->Rows(piece->slots(), pool_), spaces_, pool_);
  codes->Borrow(values_);
  return codes;
}

// A sweep comes back last to the stripe that it has just left, so that one's codes go first. Those of the
// present stop stay.
void StripeRoom::DropCodes(const Piece& next, std::span<const Piece> dear) {
  const Layout& layout = plan_.layout();
  std::vector<Piece> coded;
  const std::lock_guard lock(mutex_);
  const Piece present = next || coded_.empty() ? next : coded_.back().lock();
  const uint64_t lent = reads_ * layout.chunk_rows() * kCodedRowsPerReadRow;
  uint64_t rows = lent + (present ? present->weight() : 0);
  for (const auto& known : coded_) {
    Piece other = known.lock();
    if (!other || other == present) continue;
    rows += other->weight();
    coded.push_back(std::move(other));
  }
  std::ranges::stable_partition(coded,
                                [&](const Piece& other) { return std::ranges::count(dear, other) > 0; });
  const uint64_t most = std::max(layout.coded_rows(), lent > 0 ? lent + layout.most_stripe_rows() : 0);
  for (; rows > most && !coded.empty(); coded.pop_back()) {
    NoteShortcut("dropped codes");
    coded.back()->DropCodes();
    rows -= coded.back()->weight();
  }
  coded_.assign(coded.begin(), coded.end());
  if (present) coded_.push_back(present);
}

}  // namespace nearjoin
