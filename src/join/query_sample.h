// The queries that an APPROX join answers in full first, to learn how far to probe.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "join/block.h"
#include "kernel/search.h"

namespace nearjoin {

// Returns those of `queries` that are in the sample. Their keys are random, and at most LastSampleKey.
Batch SampleOf(const Plan& plan, const Rows& queries);
// Whether the sampled query with this key measures the recall, and has no say in how far to probe.
bool IsHeldOut(const Plan& plan, uint64_t key);
// A large sample holds out a smaller share than this. Under a quarter, a small one holds out more.
inline constexpr uint64_t kQueriesPerHeldOut = 4;
uint64_t QueriesPerHeldOut(uint64_t sampled);
// The numbers of the keys that are, or else of the others.
std::vector<uint32_t> WhichAre(bool held_out, const Plan& plan, std::span<const uint64_t> keys);

// Under a quarter, a calibrating query may have only its rows, of which a quarter of k stand for all k.
uint32_t NeighboursOfSampled(const Plan& plan, bool is_held_out);
// Adds that to the exclusions of a search for these queries among rows with these positions.
void KeepToQuarter(const Plan& plan, const Rows& queries, std::span<const uint64_t> positions,
                   Search& search);

// So many base rows give any query its neighbours, unless the job MayRunShort.
uint64_t RowsToMeet(const JobSpec& spec, const StoredLists& stored);
uint64_t LastSampleKey(const Plan& plan);
// Under a quarter, the held-out queries alone vouch for the recall, and only the commit waits for them.
uint64_t SampleSizeOnQuarter(const Plan& plan);
uint64_t HeldOutOnQuarter(const Plan& plan);
// What a reader's answers to that sample take.
uint64_t BytesOfSampleAnswers(const Plan& plan);
uint64_t UsualSampleSize(const Plan& plan);
// An amendment may have made it larger.
uint64_t ExpectedSampleSize(const Plan& plan);
// The size of such a sample if as many queries pass their filter as can.
uint64_t MostSampledQueries(const Plan& plan, uint64_t expected);
// If too few of these answers have a match, the size to try next. 0 if they are enough, or far too few.
uint64_t EnlargedSample(const Plan& plan, const Batch& answers);

// A row for each query of a block of the sample, once it has met every stripe. Beyond the usual sample,
// only for those with a match.
Batch AnswersOf(const Plan& plan, const Block& block);

// Finds the rule from the calibrating queries' answers. The held-out ones measure its recall, or under a
// quarter the same ones. There is no rule where probing would save nothing or the answers cannot vouch for
// the recall.
Probing Calibrate(const Plan& plan, const Broadcasts& broadcasts, const Batch& answers, Pool& pool);
// Measures the rule from a quarter on the held-out queries. The result has none unless they reach the recall,
// nor if one from all rows would be quicker by more than it takes to begin again.
Probing CheckRule(const Plan& plan, const Broadcasts& broadcasts, const Batch& answers, Pool& pool);

// The answers cannot tell which queries will run short, and so meet every row. A finished block reports those
// of the doubted queries that have their true scores, and the job's recall counts them as whole.
void ClearDoubts(const Plan& plan, const Probing& probing, const Block& block, Receipt& receipt);
Recall FinalRecall(const Receipt& calibration, std::span<const Receipt> receipts);

// What a join reports that was free to approximate, but ran exactly.
Recall FullRecall();

}  // namespace nearjoin
