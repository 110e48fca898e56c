// What one reader of a streamed base knows: all the queries, and their best rows among the chunks that it has
// met. Rows that outgrow their room are deposited. It is safe on any thread.
//
// A row is dropped only if k rows of the base beat it, and a row that comes twice counts once. So the best of
// any readers that have met every chunk between them are the best of the base, however often each was met.
#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <vector>

#include "join/deposits.h"
#include "join/stripe_log.h"

namespace nearjoin {

class RunningAnswers {
 public:
  // The arguments outlive it.
  RunningAnswers(const Plan& plan, Store& store) : plan_(plan), depositor_(plan, store) {}

  uint32_t blocks() const;
  // Does nothing unless it is the next block. The queries are those of a Block.
  void Take(uint32_t block, const Rows& queries);

  // Hands `take` the stripe's rows that beat the block's floors, in lots that fit. `score` takes a tile to
  // the stripe.
  void Search(uint32_t block, const StripeLog& stripe,
              const std::function<Candidates(const TileInput&)>& score,
              const std::function<void(const Answers&)>& take) const;
  // The rows are from the task's chunks.
  void Add(uint32_t block, uint32_t task, const Answers& found);
  // Deposits the largest blocks until the others fit.
  void MakeRoom();
  // Every block has been given what the task's chunks have for it.
  void NoteMet(uint32_t task);

  // Those that are not deposited.
  Answers AnswersOf(uint32_t block);
  // Only the rows that reach these floors, if there are any. It deposits the block if those take too much.
  ReaderAnswers Above(uint32_t block, const Floors& floors, uint64_t most_bytes, uint64_t identity);

 private:
  struct Kept {
    uint32_t block = 0;
    Rows queries;  // With Columns::OfTile.
    std::vector<double> thresholds;
    std::atomic<uint64_t> bytes = 0;
    std::mutex mutex;  // Guards the rest.
    Answers answers;
    Answers recent;            // A merge copies all answers, so a few more wait here, and raise no floor.
    std::set<uint32_t> tasks;  // That have added to those.
    std::vector<Deposit> deposits;
  };

  Kept& At(uint32_t block) const;
  // The caller of these three has the block's mutex.
  void Replace(Kept& kept, Answers answers, Answers recent);
  const Answers& AllOf(Kept& kept);
  void DepositAll(Kept& kept);

  const Plan& plan_;
  Depositor depositor_;
  mutable std::mutex mutex_;  // Guards the next two.
  mutable std::deque<Kept> blocks_;
  std::set<uint32_t> met_;
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace nearjoin
