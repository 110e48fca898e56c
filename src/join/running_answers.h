// What one reader of a streamed base knows: all the queries, and their best rows among the chunks that it has
// met. It is safe on any thread.
//
// A row is dropped only if k rows of the base beat it, and a row that comes twice counts once. So the best of
// any readers that have met every chunk between them are the best of the base, however often each was met.
#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <vector>

#include "join/stripe_log.h"

namespace nearjoin {

// The best rows of one block.
struct Answers {
  Candidates best;
  Batch carried;  // As Stripe::CarriedColumns, for each of those rows once. Null if there are none.
};

// The best k of all.
Answers Merge(const Answers& known, std::span<const Answers> found, uint32_t k);
ReaderAnswers SealAnswers(const Answers& answers, uint64_t identity);
Answers UnsealAnswers(ReaderAnswers sealed, uint64_t identity);

class RunningAnswers {
 public:
  // The plan outlives it.
  explicit RunningAnswers(const Plan& plan) : plan_(plan) {}

  uint32_t blocks() const;
  // Does nothing unless it is the next block. The queries are those of a Block.
  void Take(uint32_t block, const Rows& queries);

  // The stripe's rows that beat the block's floors. `score` takes a tile to it.
  Answers Search(uint32_t block, const StripeLog& stripe,
                 const std::function<Candidates(const TileInput&)>& score) const;
  // Throws kUsage if the answers outgrow their room.
  void Add(uint32_t block, const Answers& found);
  // Every block has been given what the task's chunks have for it.
  void NoteMet(uint32_t task);

  // Only the rows that reach these floors, if there are any.
  ReaderAnswers Above(uint32_t block, const Floors& floors, uint64_t identity) const;

 private:
  struct Kept {
    Rows queries;  // With Columns::OfTile.
    std::vector<double> thresholds;
    std::mutex mutex;  // Guards the rest.
    Answers answers;
    uint64_t bytes = 0;
  };

  Kept& At(uint32_t block) const;
  Answers AnswersOf(uint32_t block) const;
  void RequireRoom(uint64_t bytes) const;

  const Plan& plan_;
  mutable std::mutex mutex_;  // Guards the next two.
  mutable std::deque<Kept> blocks_;
  std::set<uint32_t> met_;
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace nearjoin
