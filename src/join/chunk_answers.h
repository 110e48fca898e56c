// Answers sampled queries on the chunks that one worker has read, before there are any stripes.
//
// Answers are rows of Candidates, each under its query's key. Keys rise, and a query's best row comes first.
// A query has at most k, however many chunks or workers they come from.
#pragma once

#include <mutex>

#include "join/block.h"

namespace nearjoin {

// What the answers of one query take, with ids of the usual length.
uint64_t BytesOfAnswers(const Plan& plan, uint32_t k);

class ChunkAnswers {
 public:
  // Takes those rows of the shared sample to a listed chunk. All calls have the same queries and k, on any
  // thread. Meeting a chunk twice changes nothing.
  void Meet(const Plan& plan, const Broadcasts& broadcasts, std::span<const uint32_t> queries, uint32_t k,
            const Batch& chunk, Pool& pool);
  // The answers so far of the queries with these keys.
  Batch Select(const Selection& keys, Pool& pool) const;

 private:
  Candidates Add(size_t set, const Candidates& found, uint32_t k);

  mutable std::mutex mutex_;
  // Queries go in sets of consecutive ones, so that little is copied at a time. The mutex guards these.
  size_t set_size_ = 0;
  std::vector<Candidates> best_;
};

// The best k of each query among several sets of answers.
Batch MergeAnswers(const std::vector<Batch>& answers, uint32_t k);
// The answers of the queries with these keys, which rise and include all of theirs.
Candidates CandidatesOf(const Batch& answers, std::span<const uint64_t> keys);

}  // namespace nearjoin
