#include "join/stripe_log.h"

#include <algorithm>
#include <utility>

#include "base/count_up.h"
#include "partition/assignment.h"

namespace nearjoin {

std::shared_ptr<const Stripe> StripePiece::codes() const {
  const std::lock_guard lock(mutex_);
  return codes_;
}

std::shared_ptr<const Stripe> StripePiece::Code(const Plan& plan, const Broadcasts& broadcasts,
                                                std::vector<Batch> loaded, kernel::CommonSpaces& spaces,
                                                Pool& pool) {
  auto codes = std::make_shared<const Stripe>(
      plan, stripe_, slots_, WithSpares(plan, broadcasts, std::move(loaded)), broadcasts, spaces, pool);
  const std::lock_guard lock(mutex_);
  return codes_ = std::move(codes);
}

void StripePiece::DropCodes() {
  std::shared_ptr<const Stripe> dropped;  // They are freed after the lock.
  const std::lock_guard lock(mutex_);
  dropped.swap(codes_);
}

StripeLog::StripeLog(const Plan& plan, uint32_t number, std::vector<HeldRows> slots,
                     const std::vector<Batch>& positions, uint64_t fingerprint, Scratch& scratch)
    : fingerprint_(fingerprint), columns_(Columns::OfBase(plan.spec())), slots_(std::move(slots)) {
  for (const HeldRows& slot : slots_) rows_ += slot.size();
  CutPieces(plan.layout(), number);
  if (columns_.carried.count == 0 || rows_ == 0) return;
  numbers_.emplace(ToBatch({ToArray(CountUpTo(rows_)), Concatenate(positions)->column(0)}));
  if (plan.layout().has_elevator()) numbers_ = numbers_->OnScratch(scratch);
}

void StripeLog::CutPieces(const Layout& layout, uint32_t number) {
  const uint64_t row_bytes =
      1 + layout.most_stripe_bytes() / std::max<uint64_t>(layout.most_stripe_rows(), 1);
  std::vector<HeldRows> piece;
  uint64_t weight = 0;
  for (const HeldRows& slot : slots_) {
    const uint64_t more = std::max<uint64_t>(slot.size(), slot.bytes() / row_bytes);
    if (layout.has_elevator() && weight > 0 && slot.size() > 0 && weight + more > layout.piece_rows())
      pieces_.push_back(
          std::make_shared<StripePiece>(number, std::exchange(piece, {}), std::exchange(weight, 0)));
    piece.push_back(slot);
    weight += more;
  }
  pieces_.push_back(std::make_shared<StripePiece>(number, std::move(piece), weight));
}

bool StripeLog::is_coded() const {
  return std::ranges::all_of(pieces_, [](const auto& piece) { return piece->codes() != nullptr; });
}

void StripeLog::Prefetch() const { std::ranges::for_each(slots_, &HeldRows::PrefetchVectors); }

Batch StripeLog::CarriedColumns(std::span<const uint64_t> positions) const {
  Require(numbers_.has_value(), "a stripe with carried columns");
  Selection wanted;
  for (const uint32_t next : OrderOf(positions)) {
    Selection::Range& range = *wanted.add_ranges();
    range.set_first(positions[next]);
    range.set_last(positions[next]);
  }
  const Batch found = numbers_->Select(wanted);
  const auto keys = KeysOf(*found);
  const auto numbers = ValuesOf<uint32_t>(*found, 0);
  std::vector<uint32_t> rows;
  // A row that spills may be here twice.
  for (size_t row = 0; row < keys.size(); ++row) {
    if (row == 0 || keys[row] != keys[row - 1]) rows.push_back(numbers[row]);
  }
  Require(rows.size() == positions.size(), "rows of this stripe");
  std::ranges::sort(rows);

  std::vector<Batch> pieces;
  ForEachSlot(slots_, rows, [&](const HeldRows& slot, std::vector<uint32_t> picks) {
    const Batch taken = slot.TakeWithoutVectors(std::move(picks));
    const int first = Rows::kPosition;
    pieces.push_back(ToBatch(
        DropColumns(KeepColumns(taken, 0, columns_.carried.end() - first), Rows::kId - first, 1)->columns()));
  });
  return Concatenate(pieces);
}

}  // namespace nearjoin
