// The queries that an APPROX join answers in full first, to learn how far to probe.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "join/block.h"

namespace nearjoin {

// Returns those of `queries` that are in the sample. Their keys are random, and at most LastSampleKey.
Batch SampleOf(const Plan& plan, const Rows& queries);
// Whether the sampled query with this key measures the recall, and has no say in how far to probe.
bool IsHeldOut(const Plan& plan, uint64_t key);
uint64_t QueriesPerHeldOut(uint64_t sampled);

// So many base rows give any query its neighbours, unless the job MayRunShort.
uint64_t RowsToMeet(const JobSpec& spec, const StoredLists& stored);
uint64_t LastSampleKey(const Plan& plan);
uint64_t ExpectedSampleSize(const Plan& plan);
// The size of the sample if as many queries pass their filter as can.
uint64_t MostSampledQueries(const Plan& plan);

// A row for each query of a block of the sample, once it has met every stripe.
Batch AnswersOf(const Plan& plan, const Block& block);

// Finds the rule from most of the answers, and measures its recall on the others. There is no rule,
// and the join is exact, where probing would save nothing or the answers cannot vouch for the recall.
Probing Calibrate(const Plan& plan, const Findings& findings, const Batch& answers, Pool& pool,
                  Recall& recall);

// The answers cannot tell which queries will run short, and so meet every row. A finished block reports those
// of the doubted queries that have their true scores, and the job's recall counts them as whole.
void ClearDoubts(const Plan& plan, const Probing& probing, const Block& block, Receipt& receipt);
Recall FinalRecall(const Receipt& calibration, std::span<const Receipt> receipts);

// What a join reports that was free to approximate, but ran exactly.
Recall FullRecall();

}  // namespace nearjoin
