// Answers sampled queries on the chunks that one worker has read, before there are any stripes.
#pragma once

#include <mutex>

#include "join/block.h"

namespace nearjoin {

class ChunkAnswers {
 public:
  // Returns the rows of a listed chunk that may be among the base's best, each under its query's key. It
  // leaves out those that k rows of earlier chunks beat, which changes no merged answer. All calls have the
  // same queries and k, on any thread.
  Batch Find(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries, uint32_t k,
             const Batch& chunk, Pool& pool);

 private:
  // Returns the best of all chunks so far.
  Candidates Add(const Candidates& found, uint32_t k);

  std::mutex mutex_;
  Candidates best_ = Candidates::None(0);  // The mutex guards it.
};

// The best k of what any chunks have found for these queries, whose keys rise.
Block MergeChunkAnswers(const Rows& queries, const Batch& found, uint32_t k);

}  // namespace nearjoin
