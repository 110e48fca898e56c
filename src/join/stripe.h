// A stripe, or a piece of one, ready to score tiles on any thread. It outlives the job that built it.
//
// Its codes and ids are in memory. Its vectors and carried columns stay in its slots, which may be on
// scratch.
#pragma once

#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ragged.h"
#include "exchange/held_rows.h"
#include "join/candidates.h"
#include "join/group_keys.h"
#include "join/key_lists.h"
#include "kernel/coded_shard.h"
#include "kernel/shard.h"
#include "partition/broadcasts.h"
#include "partition/columns.h"
#include "partition/ids.h"
#include "partition/match_keys.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class Precedence;
class RankedCondition;

struct TileInput {
  Rows queries;             // With Columns::OfTile.
  Ragged<uint32_t> probes;  // The lists of each query. Empty: every query meets every row.
  Floors floors;
  std::vector<float> errors;                     // Set if the queries are only rough ones. See join/sketch.h.
  kernel::QueryMemo* memo = nullptr;             // As in Search.
  const std::atomic<bool>* is_wanted = nullptr;  // Optional. The search throws soon after it turns false.
};

struct Scored {
  Candidates candidates;
  uint64_t pairs = 0;
  // Rough queries get no candidates. These are the ones that might have any.
  std::vector<uint32_t> doubted;
  Counters fetched;  // The bytes that a stripe of codes has read.
};

// For a slot's rows. Queries mostly want the inner rows of a list, so those of every list come first, where
// spare memory has them. Near queries want rows of the same lists, so these share pages of the disk.
std::vector<uint32_t> OrderOnScratch(const Plan& plan, const Broadcasts& broadcasts,
                                     std::span<const RowSlice> slot);

class Stripe {
 public:
  // The plan's number of queries changes only the speed. `loaded` has the rows of each slot, WithSpares, and
  // need not outlive the call.
  Stripe(const Plan& plan, uint32_t number, std::vector<HeldRows> slots, const std::vector<Batch>& loaded,
         const Broadcasts& broadcasts, kernel::CommonSpaces& spaces, Pool& pool);

  // For the vectors of its slots. While others keep them, searches fetch none.
  void Borrow(const std::shared_ptr<const LoadedVectors>& values) const;

  // The best rows of this stripe for each query, without those below its floor. A stripe of codes needs
  // `fetch`.
  Scored Score(const Plan& plan, Step::Kind kind, const TileInput& tile, Pool& pool,
               const FetchVectors& fetch = nullptr) const;

 private:
  std::span<const uint64_t> positions() const;
  SpareCopy::View Lend(size_t slot) const;
  void WeighCarriedColumns(const std::vector<Batch>& loaded, Pool& pool);
  Scored ScoreBest(const Plan& plan, Step::Kind kind, const TileInput& tile, uint32_t k, Pool& pool,
                   const FetchVectors& fetch) const;
  Hits Find(const Plan& plan, const Rows& queries, const Search& search, Pool& pool) const;
  Hits FindWhere(const JobSpec& spec, const Batch& queries, Search search, Pool& pool) const;
  Scored Doubt(const Plan& plan, const TileInput& tile, Search search, Pool& pool) const;
  Candidates ToCandidates(Hits hits, const Matrix& queries, Step::Kind kind, Pool& pool) const;

  uint32_t number_;
  Columns columns_;
  std::vector<HeldRows> slots_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<const LoadedVectors> values_;  // The mutex guards it.
  Batch labels_;                                       // The position and the id of each row.
  Ids ids_;
  std::vector<uint32_t> list_of_row_;
  std::vector<Twin> twins_;  // By row, if they spill.
  bool sieves_ = false;
  double longest_row_ = std::numeric_limits<double>::infinity();  // Known where sketches need it.
  std::optional<KeyLists> key_lists_;
  std::vector<KeyNumbers> differ_keys_;  // For each column.
  std::shared_ptr<const RankedCondition> condition_;
  std::shared_ptr<const Precedence> precedence_;
  std::optional<GroupKeys> groups_;
  std::vector<uint64_t> carried_bytes_;
  std::unique_ptr<Shard> shard_;
  std::shared_ptr<const TrainedLists> lists_of_codes_;
  std::unique_ptr<CodedShard> coded_shard_;  // In place of the other.
};

}  // namespace nearjoin
