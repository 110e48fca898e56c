// Answers for which a reader of a streamed base has no room go to the store, as a deposit. That is cut into
// small pieces by query and rank, so a block can be merged in sets of queries that fit, however many rows it
// has.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "join/answers.h"
#include "join/result.h"
#include "store/store.h"

namespace nearjoin {

// A reader's pieces on their way to the store. It is safe on any thread, and none waits for another's call.
class Depositor {
 public:
  // The arguments outlive it.
  Depositor(const Plan& plan, Store& store) : plan_(plan), store_(store) {}

  // Leaves the deposit's tasks to the caller.
  Deposit Cut(uint32_t block, const Answers& answers);
  // False if all pieces are stored.
  bool StoreOne();
  uint64_t waiting_bytes() const { return bytes_; }

 private:
  const Plan& plan_;
  Store& store_;
  std::mutex mutex_;                         // Guards the next two.
  std::map<uint64_t, std::string> waiting_;  // By their names.
  uint64_t last_begun_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
};

// All that the readers have found for one block.
struct BlockAnswers {
  // The best rows of the queries from `first` on: of `most` at most, and of one at least.
  Candidates BestOfSome(uint32_t first, uint32_t most) const;
  // The carried columns for a slice of those.
  std::vector<Batch> CarriedBy(uint32_t first, const Candidates& best, const ResultSlice& slice) const;
  Answers Read(const Deposit& deposit, const Deposit::Piece& piece) const;

  Store& store;
  const Plan& plan;
  Answers told;  // In the readers' replies.
  std::vector<Deposit> deposits;
  // For a piece that is missing or damaged: the best rows of its queries in the chunks of the deposit's
  // tasks.
  std::function<Answers(const Deposit&, const Deposit::Piece&)> find_again;
};

}  // namespace nearjoin
