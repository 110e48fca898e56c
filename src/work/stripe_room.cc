#include "work/stripe_room.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/choices.h"
#include "base/count_up.h"
#include "plan/spec.h"

namespace nearjoin {

void StripeRoom::CodeForGood(const StripeLog& stripe, const Findings& findings) {
  std::vector<Batch> loaded(stripe.slots().size());
  pool_.ParallelFor(loaded.size(), [&](size_t slot) { loaded[slot] = stripe.slots()[slot].Load(); });
  stripe.pieces().front()->Code(plan_, findings, std::move(loaded), spaces_, pool_);
}

void StripeRoom::Adopt(const StripeLog& stripe) {
  const std::lock_guard lock(mutex_);
  for (const Piece& piece : stripe.pieces()) {
    if (piece->codes()) coded_.push_back(piece);
  }
}

// The first piece is full, so it is the one whose values stay.
void StripeRoom::Open(const StripeLog& stripe, const Findings& findings) {
  if (!plan_.layout().has_elevator()) return;
  gate_.Alone([&] {
    for (const Piece& piece : stripe.pieces() | std::views::reverse) {
      if (piece == stripe.pieces().front() || !piece->codes()) Load(stripe, piece, findings);
    }
  });
}

Scored StripeRoom::Search(const StripeLog& stripe, const Findings& findings,
                          const std::function<Scored(const Stripe&)>& search) {
  NoteShortcut("pieces", stripe.pieces().size() > 1);
  std::optional<Scored> all;
  for (const Piece& piece : stripe.pieces()) {
    std::optional<Scored> scored = gate_.Together([&] {
      const auto codes = piece->codes();
      return codes ? std::optional(search(*codes)) : std::nullopt;
    });
    if (!scored) scored = gate_.Alone([&] { return search(*Load(stripe, piece, findings)); });
    if (all) {
      const PartialCandidates more{CountUpTo(all->candidates.queries()), std::move(scored->candidates)};
      all->candidates = Merge(all->candidates, {&more, 1}, NeighboursSought(plan_.spec()));
      all->pairs += scored->pairs;
    } else {
      all = std::move(scored);
    }
  }
  return *std::move(all);
}

std::shared_ptr<const Stripe> StripeRoom::Load(const StripeLog& stripe, const Piece& piece,
                                               const Findings& findings) {
  MakeRoomForCodes(stripe, piece);
  if (loaded_.lock() != piece) {
    loaded_.reset();
    // The new values take these pages, since fresh ones cost more than reading does.
    values_.reset();
    values_ = std::make_shared<const LoadedVectors>(piece->slots(), pool_);
    loaded_ = piece;
  }
  std::shared_ptr<const Stripe> codes = piece->codes();
  if (!codes) codes = piece->Code(plan_, findings, values_->Rows(piece->slots(), pool_), spaces_, pool_);
  codes->Borrow(values_);
  return codes;
}

// A sweep comes back last to the stripe that it has just left, so that one's codes go first.
void StripeRoom::MakeRoomForCodes(const StripeLog& stripe, const Piece& piece) {
  std::vector<Piece> coded;
  const std::lock_guard lock(mutex_);
  uint64_t rows = piece->weight();
  for (const auto& known : coded_) {
    Piece other = known.lock();
    if (!other || other == piece) continue;
    rows += other->weight();
    coded.push_back(std::move(other));
  }
  std::ranges::stable_partition(
      coded, [&](const Piece& other) { return std::ranges::count(stripe.pieces(), other) > 0; });
  for (; rows > plan_.layout().coded_rows() && !coded.empty(); coded.pop_back()) {
    NoteShortcut("dropped codes");
    coded.back()->DropCodes();
    rows -= coded.back()->weight();
  }
  coded_.assign(coded.begin(), coded.end());
  coded_.push_back(piece);
}

}  // namespace nearjoin
