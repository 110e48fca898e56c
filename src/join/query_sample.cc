#include "join/query_sample.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <format>
#include <numeric>
#include <utility>

#include "base/arrow_status.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "ivf/calibration.h"
#include "ivf/limits.h"
#include "ivf/sizing.h"
#include "join/chunk_answers.h"
#include "join/itinerary.h"
#include "join/score_bounds.h"
#include "join/stripe.h"
#include "partition/assignment.h"
#include "partition/quarter.h"
#include "partition/small_batch.h"
#include "plan/spec.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Each meets every row, while the whole job waits.
constexpr uint64_t kEnoughHeldOut = 1024;
// So many pass a recall that is 0.006 short less than once in 100.
constexpr uint64_t kHeldOutOnQuarter = 2048;
// If probing would meet more than this share of the base, meeting all of it is as quick.
constexpr double kLargestShare = 0.6;
// A rule from few queries is uncertain by less than this factor.
constexpr double kWastefulFactor = 1.5;
// Beginning again costs as much as so many pairs for each row of the base.
constexpr double kPairsToBeginAgain = 20'000;
// A sample costs its share of an exact join, and may be in vain.
constexpr uint64_t kFewestQueriesPerSampled = 6;
constexpr size_t kMatchesToTellTheirShare = 6;
constexpr uint64_t kTentativeGrowth = 8;
// One task holds them all, several times over.
constexpr uint64_t kMostSampledMatches = 160 << 10;

enum AnswerColumn {
  kQueryVector = Rows::kVector,
  kNeighbourLists,
  kFloor,
  kTwinLists,
  kEstimates,
  kDeviations,
  kHashOfScores
};

// The seed is hashed, so that the sample has nothing to do with the keys of lists.
uint64_t SampleKey(const Plan& plan, uint64_t position) { return Hash(position, Hash(plan.spec().seed())); }

uint64_t LastKeyOf(const Plan& plan, uint64_t sampled) {
  const uint64_t queries = ExpectedMatches(plan.queries());
  return sampled >= queries ? UINT64_MAX : UINT64_MAX / queries * sampled;
}

// With the usual share of held-out queries.
uint64_t SampleToLearnFrom(const Plan& plan, bool is_of_quarter) {
  const uint64_t queries = ExpectedMatches(plan.queries());
  if (!PaysInMethod("full sample", true)) return std::min<uint64_t>(queries, ivf::kFewestInGroup);
  const uint64_t fewest = ivf::FewestToVouch(plan.spec().recall());
  uint64_t wanted = ivf::SampledQueries(queries, KOfMethod(plan.spec()));
  // It takes a few tens of misses to tell a high recall.
  if (is_of_quarter) wanted = std::max(wanted, std::clamp<uint64_t>(16 * fewest, 2048, 8192));
  if (IsSmallBatch(plan)) wanted = std::min(wanted, SampleOfSmallBatch(queries, plan.spec().recall()));
  // A quarter is held out, and the sample's size is a matter of chance.
  return std::min(queries, std::max(wanted, fewest * 3 / 2));
}

std::span<const double> MeritsOf(const Candidates& best, size_t query) {
  if (best.size() == 0) return {};
  return ValuesOf<double>(*best.rows, Candidates::kMerit)
      .subspan(best.offsets[query], best.offsets[query + 1] - best.offsets[query]);
}

std::span<const double> MatchesAmong(std::span<const double> merits, uint32_t k, double threshold) {
  return merits.first(
      std::min<size_t>(k, std::ranges::count_if(merits, [&](double merit) { return merit >= threshold; })));
}

// Any match will do to drop a row, so a deduplication's recall does not ask which.
uint64_t HashOfScores(const JobSpec& spec, std::span<const double> merits) {
  if (spec.has_dedup()) return merits.size();
  uint64_t hash = 0;
  for (const double merit : merits) hash = Hash(std::bit_cast<uint64_t>(merit), hash);
  return hash;
}

// Each query's list is empty if there are no values.
template <typename T>
std::shared_ptr<arrow::Array> ByQuery(const Ragged<uint32_t>& matches, std::span<const T> values) {
  std::vector<int32_t> offsets(matches.offsets.size());
  std::vector<T> taken;
  if (!values.empty()) {
    std::ranges::copy(matches.offsets, offsets.begin());
    for (const uint32_t match : matches.values) taken.push_back(values[match]);
  }
  return Unwrap(arrow::ListArray::FromArrays(*ToArray(std::move(offsets)), *ToArray(std::move(taken))));
}

template <typename T>
std::span<const T> OfQuery(const arrow::RecordBatch& answers, AnswerColumn column, uint32_t query) {
  const auto& lists = static_cast<const arrow::ListArray&>(*answers.column(column));
  return {lists.values()->data()->GetValues<T>(1) + lists.value_offset(query),
          static_cast<size_t>(lists.value_length(query))};
}

// The held-out answers or the others, as the calibration takes them. They outlive it.
ivf::Truth TruthOf(bool held_out, const Plan& plan, const Batch& answers) {
  ivf::Truth truth{.queries = Rows{answers}.vectors(),
                   .sought_share = KOfMethod(plan.spec()) / static_cast<double>(ExpectedMatches(plan.base())),
                   .is_of_part = UsesQuarter(plan) && !held_out};
  for (const uint32_t query : OrderOf(KeysOf(*answers))) {
    if (IsHeldOut(plan, KeysOf(*answers)[query]) != held_out) continue;
    const auto lists = OfQuery<uint32_t>(*answers, kNeighbourLists, query);
    const double floor = ValuesOf<double>(*answers, kFloor)[query];
    // A query that has no direction, or that may have no row, says nothing about probing.
    if (ivf::HasNoDirection(truth.queries.Slice(query, 1), MetricOf(plan.spec()))) {
      truth.exact_queries += lists.empty() ? 0 : 1;
      continue;
    }
    if (lists.empty() && !std::isfinite(floor)) continue;
    truth.rows.push_back(query);
    truth.lists.Append(lists);
    truth.floors.push_back(floor);
    truth.twin_lists.Append(OfQuery<uint32_t>(*answers, kTwinLists, query));
    std::vector<Guess> guesses;
    std::ranges::transform(OfQuery<double>(*answers, kEstimates, query),
                           OfQuery<double>(*answers, kDeviations, query), std::back_inserter(guesses),
                           [](double estimate, double deviation) { return Guess{estimate, deviation}; });
    truth.guesses.Append(guesses);
  }
  if (truth.twin_lists.values.empty()) truth.twin_lists = {};
  if (truth.guesses.values.empty()) truth.guesses = {};
  return truth;
}

Probing NoRule(std::string reason) {
  Probing probing;
  probing.set_method_reason(std::move(reason));
  *probing.mutable_recall() = FullRecall();
  return probing;
}

// Queries without a match say nothing about where the others' matches lie, so there may be no rule.
std::optional<ProbeRule> RuleFor(const Plan& plan, const Broadcasts& broadcasts, const ivf::Truth& truth,
                                 Pool& pool) {
  const JobSpec& spec = plan.spec();
  ProbeRule rule;
  rule.set_sampled_rows(RowsToMeet(spec, broadcasts.trained->stored()));
  rule.set_nprobe(spec.nprobe());
  if (spec.nprobe() > 0) return rule;
  if (truth.CountMatched() < ivf::FewestToVouch(spec.recall())) return std::nullopt;
  return ivf::Calibrate(broadcasts.packed_lists(), MetricOf(spec), truth, spec.recall(), rule, pool);
}

ivf::Quality QualityOf(const Plan& plan, const Broadcasts& broadcasts, ivf::Truth truth,
                       const ProbeRule& rule, Pool& pool) {
  if (truth.rows.size() + truth.exact_queries == 0) return {};
  truth.own_lists = OwnLists(plan, truth.queries, broadcasts, pool);
  return ivf::Evaluate(broadcasts.packed_lists(), MetricOf(plan.spec()), truth, rule, pool);
}

// A sample of the whole base vouches for its rule, unless that is refuted. A quarter's must be confirmed.
bool Reaches(const Plan& plan, const ivf::Quality& quality) {
  const double recall = plan.spec().recall();
  return UsesQuarter(plan) ? quality.mean_recall >= recall
                           : !ivf::FallsShort(quality.mean_recall, quality.standard_error, recall);
}

Probing Judged(const Plan& plan, const Lists& lists, ProbeRule rule, const ivf::Quality& quality) {
  const JobSpec& spec = plan.spec();
  if (spec.nprobe() == 0 && !PaysInMethod("probing", quality.share <= kLargestShare))
    return NoRule(std::format("the recall would need {:.0f}% of the base", 100 * quality.share));
  if (spec.nprobe() == 0 && !Reaches(plan, quality))
    return NoRule(std::format("held-out queries got a recall of only {:.3f}", quality.mean_recall));
  // With no match to measure it on, the recall is unknown, unless every list is probed.
  const double unmeasured = spec.nprobe() >= lists.tree().leaves() ? 1 : NAN;
  Probing probing;
  Recall& recall = *probing.mutable_recall();
  recall.set_mean(quality.queries > 0 ? quality.mean_recall : unmeasured);
  recall.set_worst_tenth(quality.queries > 0 ? quality.worst_tenth_recall : unmeasured);
  recall.set_sample_queries(quality.queries);
  recall.set_mean_probes(quality.mean_probes);
  recall.set_lists(lists.tree().leaves());
  probing.set_mean_probes(quality.mean_probes);
  *probing.mutable_rule() = std::move(rule);
  return probing;
}

}  // namespace

uint64_t SampleSizeOnQuarter(const Plan& plan) {
  const uint64_t size = SampleToLearnFrom(plan, /*is_of_quarter=*/true);
  if (!PaysInMethod("full sample", true)) return size;
  return std::min(ExpectedMatches(plan.queries()),
                  std::max(size, size - size / kQueriesPerHeldOut + kHeldOutOnQuarter));
}

uint64_t HeldOutOnQuarter(const Plan& plan) {
  const uint64_t size = SampleToLearnFrom(plan, /*is_of_quarter=*/true);
  return ExpectedSampleSize(plan) - size + size / kQueriesPerHeldOut;
}

uint64_t BytesOfSampleAnswers(const Plan& plan) {
  const uint64_t sampled = MostSampledQueries(plan, ExpectedSampleSize(plan));
  const uint64_t held_out = MostSampledQueries(plan, HeldOutOnQuarter(plan));
  return held_out * BytesOfAnswers(plan, NeighboursOfSampled(plan, true)) +
         (sampled - held_out) * BytesOfAnswers(plan, NeighboursOfSampled(plan, false));
}

uint64_t UsualSampleSize(const Plan& plan) {
  return UsesQuarter(plan) ? SampleSizeOnQuarter(plan) : SampleToLearnFrom(plan, /*is_of_quarter=*/false);
}

uint64_t ExpectedSampleSize(const Plan& plan) {
  return std::max(UsualSampleSize(plan), plan.amendment().sampled_queries());
}

uint64_t MostSampledQueries(const Plan& plan, uint64_t expected) {
  return expected * MostMatches(plan.queries()) / std::max<uint64_t>(ExpectedMatches(plan.queries()), 1);
}

uint64_t LastSampleKey(const Plan& plan) { return LastKeyOf(plan, ExpectedSampleSize(plan)); }

uint64_t EnlargedSample(const Plan& plan, const Batch& answers) {
  const size_t matched = TruthOf(/*held_out=*/false, plan, answers).CountMatched();
  const size_t fewest = ivf::FewestToVouch(plan.spec().recall());
  const uint64_t size = ExpectedSampleSize(plan);
  const uint64_t needed = size * fewest * 3 / 2 / (matched + 1);
  const uint64_t queries = ExpectedMatches(plan.queries());
  if (matched >= fewest || size >= queries ||
      !PaysInMethod("larger sample", needed <= queries / kFewestQueriesPerSampled))
    return 0;
  NoteShortcut("larger sample");
  return std::min({needed, queries, matched < kMatchesToTellTheirShare ? kTentativeGrowth * size : needed});
}

Batch SampleOf(const Plan& plan, const Rows& queries) {
  const uint64_t last_key = LastSampleKey(plan);
  const auto positions = queries.positions();
  std::vector<uint32_t> picks;
  std::vector<uint64_t> keys;
  for (uint32_t row = 0; row < positions.size(); ++row) {
    const uint64_t key = SampleKey(plan, positions[row]);
    if (key > last_key) continue;
    picks.push_back(row);
    keys.push_back(key);
  }
  return WithKeys(Take(queries.batch, ToArray(std::move(picks))), std::move(keys));
}

uint64_t QueriesPerHeldOut(uint64_t sampled) {
  return std::max(kQueriesPerHeldOut, sampled / kEnoughHeldOut);
}

bool IsHeldOut(const Plan& plan, uint64_t key) {
  if (UsesQuarter(plan))
    return key % kQueriesPerHeldOut == 0 ||
           key > LastKeyOf(plan, SampleToLearnFrom(plan, /*is_of_quarter=*/true));
  return plan.spec().nprobe() > 0 || key % QueriesPerHeldOut(UsualSampleSize(plan)) == 0;
}

std::vector<uint32_t> WhichAre(bool held_out, const Plan& plan, std::span<const uint64_t> keys) {
  std::vector<uint32_t> rows = CountUpTo(keys.size());
  std::erase_if(rows, [&](uint32_t row) { return IsHeldOut(plan, keys[row]) != held_out; });
  return rows;
}

uint32_t NeighboursOfSampled(const Plan& plan, bool is_held_out) {
  return UsesQuarter(plan) && !is_held_out ? DivideUp(plan.spec().k(), 4U) : NeighboursOfSample(plan.spec());
}

void KeepToQuarter(const Plan& plan, const Rows& queries, std::span<const uint64_t> positions,
                   Search& search) {
  if (!UsesQuarter(plan)) return;
  NoteShortcut("quarter on stripes");
  std::vector<bool> is_held_out;
  for (const uint64_t query : queries.positions())
    is_held_out.push_back(IsHeldOut(plan, SampleKey(plan, query)));
  search.excluded = [=, &plan, others = search.excluded](uint32_t query, uint32_t row) {
    return (!is_held_out[query] && !IsInQuarter(plan, positions[row])) || (others && others(query, row));
  };
}

uint64_t RowsToMeet(const JobSpec& spec, const StoredLists& stored) {
  return NeighboursOfMethod(spec) + (spec.exclude_self() ? stored.most_repeats() : 0);
}

Batch AnswersOf(const Plan& plan, const Block& block) {
  const JobSpec& spec = plan.spec();
  const Candidates& best = block.best;
  const std::vector<double> thresholds = ThresholdsOf(plan, block.queries);
  const size_t most_kept = DivideUp(kMostSampledMatches, UsualSampleSize(plan));
  const auto keys = KeysOf(*block.queries.batch);
  Ragged<uint32_t> matches;
  std::vector<double> floors;
  std::vector<uint64_t> hashes;
  for (size_t query = 0; query < best.queries(); ++query) {
    const size_t sought = NeighboursOfSampled(plan, IsHeldOut(plan, keys[query]));
    const auto own = MeritsOf(best, query).first(std::min(sought, MeritsOf(best, query).size()));
    const double threshold = thresholds[query];
    floors.push_back(own.size() < sought ? threshold : std::max(threshold, own.back()));
    const size_t count = MatchesAmong(own, KOfSample(spec), threshold).size();
    hashes.push_back(HashOfScores(spec, own.first(count)));
    const size_t kept = std::min(count, most_kept);
    for (size_t i = 0; i < kept; ++i)
      matches.values.push_back(best.offsets[query] + (2 * i + 1) * count / (2 * kept));
    matches.offsets.push_back(matches.values.size());
  }
  const Batch answers = WithKeys(
      ToBatch({block.queries.batch->column(Rows::kVector),
               ByQuery(matches, best.Column<uint32_t>(Candidates::kList)), ToArray(std::move(floors)),
               ByQuery(matches, best.Column<uint32_t>(Candidates::kTwinList)),
               ByQuery(matches, best.Column<double>(Candidates::kEstimate)),
               ByQuery(matches, best.Column<double>(Candidates::kDeviation)), ToArray(std::move(hashes))}),
      {keys.begin(), keys.end()});
  std::vector<uint32_t> kept = CountUpTo(keys.size());
  std::erase_if(kept, [&, last_usual = LastKeyOf(plan, UsualSampleSize(plan))](uint32_t query) {
    return keys[query] > last_usual && matches[query].empty();
  });
  return Pick(answers, std::move(kept));
}

Probing Calibrate(const Plan& plan, const Broadcasts& broadcasts, const Batch& answers, Pool& pool) {
  const ivf::Truth seen = TruthOf(/*held_out=*/false, plan, answers);
  const std::optional<ProbeRule> rule = RuleFor(plan, broadcasts, seen, pool);
  if (!rule)
    return NoRule(std::format("matches are too rare to vouch for a recall: {} sampled queries have one",
                              seen.CountMatched()));
  const ivf::Truth measuring = UsesQuarter(plan) ? seen : TruthOf(/*held_out=*/true, plan, answers);
  const ivf::Quality quality = QualityOf(plan, broadcasts, measuring, *rule, pool);
  Probing probing = Judged(plan, broadcasts.lists(), *rule, quality);
  if (!probing.has_rule() || !MayRunShort(plan)) return probing;
  for (const auto& [number, from_lists] : quality.shortfalls) {
    probing.add_doubted_keys(KeysOf(*answers)[measuring.rows[number]]);
    probing.add_doubted_answers(ValuesOf<uint64_t>(*answers, kHashOfScores)[measuring.rows[number]]);
    probing.add_doubted_recalls(from_lists);
  }
  return probing;
}

Probing CheckRule(const Plan& plan, const Broadcasts& broadcasts, const Batch& answers, Pool& pool) {
  const ivf::Truth truth = TruthOf(/*held_out=*/true, plan, answers);
  const ProbeRule& rule = broadcasts.probing->rule();
  const ivf::Quality quality = QualityOf(plan, broadcasts, truth, rule, pool);
  const std::optional<ProbeRule> own = RuleFor(plan, broadcasts, truth, pool);
  const double share = own ? QualityOf(plan, broadcasts, truth, *own, pool).share : quality.share;
  const double wasted_pairs = (quality.share - share) * static_cast<double>(ExpectedMatches(plan.queries()));
  if (!PaysInMethod("trusted quarter",
                    quality.share <= kWastefulFactor * share || wasted_pairs <= kPairsToBeginAgain))
    return NoRule(
        std::format("queries would meet {:.1f} times the rows that they need", quality.share / share));
  return Judged(plan, broadcasts.lists(), rule, quality);
}

void ClearDoubts(const Plan& plan, const Probing& probing, const Block& block, Receipt& receipt) {
  const auto& keys = probing.doubted_keys();
  if (keys.empty()) return;
  const std::vector<double> thresholds = ThresholdsOf(plan, block.queries);
  const auto positions = block.queries.positions();
  for (size_t query = 0; query < positions.size(); ++query) {
    const auto found = std::ranges::equal_range(keys, SampleKey(plan, positions[query]));
    const auto number = static_cast<int>(found.begin() - keys.begin());
    if (!found.empty() &&
        probing.doubted_answers(number) ==
            HashOfScores(plan.spec(), MatchesAmong(MeritsOf(block.best, query), KOfSample(plan.spec()),
                                                   thresholds[query])))
      receipt.add_cleared_doubts(number);
  }
}

Recall FinalRecall(const Receipt& calibration, std::span<const Receipt> receipts) {
  Recall recall = calibration.recall();
  const auto& doubted = calibration.probing().doubted_recalls();
  if (doubted.empty()) return recall;
  std::vector<double> recalls(doubted.begin(), doubted.end());
  recalls.resize(recall.sample_queries(), 1);
  for (const Receipt& receipt : receipts) {
    for (const uint32_t number : receipt.cleared_doubts()) recalls.at(number) = 1;
  }
  recall.set_mean(std::accumulate(recalls.begin(), recalls.end(), 0.0) / recall.sample_queries());
  recall.set_worst_tenth(ivf::WorstTenthOf(std::move(recalls)));
  return recall;
}

Recall FullRecall() {
  Recall recall;
  recall.set_mean(1);
  recall.set_worst_tenth(1);
  return recall;
}

}  // namespace nearjoin
