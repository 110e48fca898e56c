// A stripe as its holder keeps it: its rows, in the slots and the order in which they came. Any thread may
// use it, and it outlives the job that filled it.
//
// It is searched piece by piece, and a piece needs its codes for that. Without an elevator there is one
// piece, which is coded before the stripe is ready. With one, codes come and go: see work/stripe_room.h.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "exchange/product.h"
#include "join/stripe.h"

namespace nearjoin {

// While a chunk of the base is read again, so many rows' codes make way for each of its rows.
inline constexpr uint64_t kCodedRowsPerReadRow = 8;

// Some slots whose values fit in memory together.
class StripePiece {
 public:
  StripePiece(uint32_t stripe, std::vector<HeldRows> slots, uint64_t weight)
      : stripe_(stripe), slots_(std::move(slots)), weight_(weight) {}

  const std::vector<HeldRows>& slots() const { return slots_; }
  // Its rows, or more if they are larger than the plan expects.
  uint64_t weight() const { return weight_; }

  std::shared_ptr<const Stripe> codes() const;  // Null if it has none.
  // `loaded` has the rows of each slot.
  std::shared_ptr<const Stripe> Code(const Plan& plan, const Broadcasts& broadcasts,
                                     std::vector<Batch> loaded, kernel::CommonSpaces& spaces, Pool& pool);
  void DropCodes();

 private:
  uint32_t stripe_;
  std::vector<HeldRows> slots_;
  uint64_t weight_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Stripe> codes_;
};

class StripeLog {
 public:
  // `positions` has a column with those of each slot's rows.
  StripeLog(const Plan& plan, uint32_t number, std::vector<HeldRows> slots,
            const std::vector<Batch>& positions, uint64_t fingerprint, Scratch& scratch);

  // See FingerprintOfStripe.
  uint64_t fingerprint() const { return fingerprint_; }
  const std::vector<HeldRows>& slots() const { return slots_; }
  uint64_t rows() const { return rows_; }
  // At least one. All but the last are full.
  std::span<const std::shared_ptr<StripePiece>> pieces() const { return pieces_; }

  // If so, a small tile is cheap.
  bool is_coded() const;
  // Starts the disk on its values, for a stop.
  void Prefetch() const;

  // Returns the position and then the carried columns of each of these rows, in any order. `positions` must
  // not be empty. It needs no codes.
  Batch CarriedColumns(std::span<const uint64_t> positions) const;

 private:
  void CutPieces(const Layout& layout, uint32_t number);

  uint64_t fingerprint_;
  Columns columns_;
  std::vector<HeldRows> slots_;
  uint64_t rows_ = 0;
  std::vector<std::shared_ptr<StripePiece>> pieces_;
  std::optional<KeyedRows> numbers_;  // Of the rows, by their positions, if columns are carried.
};

}  // namespace nearjoin
