#include "planner/method.h"

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "index/freshness.h"
#include "index/index_input.h"
#include "index/narrowing.h"
#include "ivf/lists.h"
#include "ivf/sizing.h"
#include "join/query_sample.h"
#include "partition/assignment.h"
#include "partition/base_sample.h"
#include "partition/large_keys.h"
#include "partition/quarter.h"
#include "partition/small_batch.h"
#include "partition/stretches.h"
#include "plan/shortcuts.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "planner/job_shape.h"
#include "store/url.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// For a smaller key, scoring every row is about as quick as sorting the rows into lists.
constexpr uint64_t kFewestRowsOfLargeKey = 100'000;
// Only the queries of large keys are sampled, and a recall must rest on enough of them.
constexpr uint64_t kMostQueriesPerProbingOne = 4;
// A glance at the base takes about a tenth of a second.
constexpr double kFewestPairsToGlance = 5e12;
constexpr double kFewestPairsToTryLongerLists = 1e10;
constexpr double kSoughtProbes = 0.5;  // Of the likely ones, which are those of a descent.
constexpr size_t kFewestGlancedRows = 1024;
constexpr uint64_t kMostIndexRowsPerRowToRead = 4;
constexpr uint64_t kFewestStreamedRowsPerQuery = 200;
constexpr uint64_t kFewestRowsToProbeForSmallBatch = 50'000;
// More queries repay the preparing of a shard that prunes.
constexpr uint64_t kMostExactQueriesForCodes = 2048;
constexpr uint64_t kBytesWorthARequest = 2 * kMiB;    // To S3.
constexpr uint64_t kBytesWorthACacheMiss = 32 << 10;  // On a file system. Several share one piece.
// A smaller base is read too soon to hide anything behind it.
constexpr uint64_t kFewestBytesForQuarter = 64 * 1024 * kMiB;
constexpr uint32_t kLeastKForQuarter = 8;
// Each worker keeps the sample, and some answers for each of its chunks.
constexpr uint32_t kLargestKForQuarter = 128;
constexpr uint64_t kMostSharedSampleBytes = 64 * kMiB;

// Why the options and the tables' sizes rule out any lists. Empty if they do not.
std::string ReasonAgainstLists(const Plan& plan) {
  const JobSpec& spec = plan.spec();
  const uint64_t queries = ExpectedMatches(plan.queries());
  const uint64_t rows = ExpectedMatches(plan.base());
  if (!plan.method_reason().empty()) return plan.method_reason();
  if (spec.recall() >= 1) return "the recall is 1";
  if (queries == 0 || rows == 0 || plan.base().dims() == 0 || plan.queries().dims() == 0)
    return "a table has no rows";
  if (spec.index().empty() && spec.nprobe() == 0 && spec.lists() == 0 && queries <= kLargestSmallBatch &&
      rows >= kFewestStreamedRowsPerQuery * queries)
    return "so few queries meet the base in one read, which is quicker than sorting it into lists";
  return "";
}

bool MayApproximate(const Plan& plan) { return plan.spec().approx() && ReasonAgainstLists(plan).empty(); }

// How many lists to train when `queries` each search among `rows`. It is 0 if an exact join is as quick.
uint32_t ListsAmong(const JobSpec& spec, uint64_t queries, uint64_t rows) {
  const bool is_tuned = spec.nprobe() > 0 || spec.lists() > 0;
  if (!is_tuned && !ivf::WorthApproximating(queries, rows, KOfMethod(spec))) return 0;
  return ivf::ListsFor(spec.lists(), queries, rows);
}

using Glancer = std::function<const std::vector<Batch>&()>;

// Real embeddings need many times the probes of clear clusters, which changes a large job's layout and time.
// They are also best sieved, which takes long lists.
void GuessProbes(Plan& plan, const Glancer& glance, Pool& store_pool) {
  const double pairs = static_cast<double>(ExpectedMatches(plan.queries())) *
                       static_cast<double>(ExpectedMatches(plan.base()));
  if (!MaySieve(plan)) return;
  const JobSpec& spec = plan.spec();
  const uint32_t fewer = ivf::ListsToSieve(ExpectedMatches(plan.base()), spec.recall());
  const bool may_lengthen =
      spec.lists() == 0 && spec.index().empty() && 9 * fewer < 8 * plan.approx().lists();
  if (pairs < (may_lengthen ? kFewestPairsToTryLongerLists : kFewestPairsToGlance)) return;
  const Snapshot& base = plan.base();
  const Rows rows{Concatenate(glance())};
  if (rows.size() < kFewestGlancedRows) return;
  const double probes = ivf::LikelyProbes(rows.vectors(), may_lengthen ? fewer : plan.approx().lists(),
                                          MetricOf(spec), store_pool);
  if (may_lengthen &&
      ivf::SievingPays(ExpectedMatches(plan.queries()), KOfMethod(spec), ExpectedMatches(base), fewer,
                       probes) &&
      ivf::SignsTellMuch(rows.vectors(), MetricOf(spec)))
    plan.mutable_approx()->set_lists(fewer);
  plan.mutable_approx()->set_likely_probes(probes);
  // Under dot, a query weighs every list. Rows that spill have short lists already.
  if (may_lengthen || spec.lists() > 0 || !spec.index().empty() || MetricOf(spec) == Metric::kDot ||
      MaySpill(plan))
    return;
  const uint32_t usual = plan.approx().lists();
  const uint32_t more = ivf::ListsToSeek(ExpectedMatches(plan.queries()), ExpectedMatches(base), base.dims(),
                                         usual, kSoughtProbes * probes);
  plan.mutable_approx()->set_lists(more);
  plan.mutable_approx()->set_likely_probes(
      std::round(kSoughtProbes * probes * std::sqrt(1.0 * more / usual)));
}

// The lists are sized for one key's rows, so an index's would be too fine.
void ChooseWithinKeys(Store& store, Plan& plan, Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  const uint64_t fewest_rows = spec.lists() > 0 ? spec.lists() : kFewestRowsOfLargeKey;
  if (!MayApproximate(plan) || ExpectedMatches(plan.base()) < fewest_rows) return;
  const LargeKeys large = FindLargeKeys(store, plan, fewest_rows, store_pool);
  if (large.queries * kMostQueriesPerProbingOne < ExpectedMatches(plan.queries())) return;
  const uint32_t lists = ListsAmong(spec, large.queries, large.mean_rows);
  if (lists == 0) return;
  plan.mutable_approx()->set_lists(lists);
  plan.mutable_approx()->mutable_large_keys()->Assign(large.hashes.begin(), large.hashes.end());
}

bool NarrowingPays(const Plan& plan, const IndexInput& index) {
  // Lists that mostly hold other rows can take many times the probes, which costs many queries more than a
  // training.
  const bool wants_own_lists = ListsToTrain(plan) > 0 &&
                               ExpectedMatches(plan.queries()) > kLargestSmallBatch &&
                               2 * ExpectedMatches(plan.base()) < index.table().rows();
  // The base is quicker to read if its partitions and statistics rule out nearly all of it.
  return index.gives_rows() && !wants_own_lists &&
         kMostIndexRowsPerRowToRead * RowsToRead(plan.base()) >= index.table().rows();
}

// But for the few files that a refresh may have added.
bool IsCached(const Snapshot& index, const Fleet& fleet) {
  std::unordered_set<uint32_t> marks;
  for (const CacheContents& cache : fleet.caches()) marks.insert(cache.marks().begin(), cache.marks().end());
  uint64_t lacking = 0;
  for (const DataFile& file : index.files())
    lacking += marks.contains(Cache::MarkOf(file.url())) ? 0 : file.rows();
  return 20 * lacking < index.rows();
}

bool ProbingPaysInSmallBatch(const Plan& plan) {
  return MayApproximate(plan) && IsSmallBatch(plan) &&
         ExpectedMatches(plan.queries()) >= 2 * ExpectedSampleSize(plan) &&
         ExpectedMatches(plan.base()) >= kFewestRowsToProbeForSmallBatch;
}

// Under a threshold or a filter on pairs, the matches in a quarter do not stand for all.
bool QuarterServes(const Plan& plan, const Glancer& glance, Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  const uint64_t sampled = SampleSizeOnQuarter(plan);
  if (spec.calibrate_on() == JobSpec::ALL || spec.nprobe() > 0 || HasThreshold(spec) ||
      !AllowsAllPairs(spec) || plan.approx().has_index() || spec.k() > kLargestKForQuarter ||
      MostSampledQueries(plan, sampled) * SampledRowBytes(plan.queries()) > kMostSharedSampleBytes)
    return false;
  const bool is_large = ExpectedMatches(plan.base()) * SampledRowBytes(plan.base()) >= kFewestBytesForQuarter;
  return spec.calibrate_on() == JobSpec::QUARTER ||
         (PaysInMethod("quarter", is_large && spec.k() >= kLeastKForQuarter) &&
          !AreNeighboursAdjacent(glance(), MetricOf(spec), store_pool));
}

void ChooseLists(Store& store, Plan& plan, const std::optional<StoredIndex>& index, Pool& store_pool) {
  const bool is_outdated = index && HasEarlierFormat(*index);
  if (!plan.spec().index().empty() && !is_outdated) RequireFresh(store, index, plan, store_pool);
  if (!plan.spec().match_on().empty()) return ChooseWithinKeys(store, plan, store_pool);
  const uint32_t lists = ListsToTrain(plan);
  std::optional<IndexInput> input;
  if (index && !is_outdated) input = OpenIndexInput(store, plan, *index, store_pool);
  if (input && HasOtherFilter(index->manifest.base(), plan.base()) && !NarrowingPays(plan, *input))
    input.reset();
  if (input) *plan.mutable_exact_index() = *input;
  const bool has_lists = input && CountsRowsOf(index->manifest.base(), plan.base());
  if (lists == 0 && !(has_lists && ProbingPaysInSmallBatch(plan))) return;
  plan.clear_exact_index();
  plan.mutable_approx()->set_lists(input || is_outdated ? index->manifest.lists() : lists);
  // Otherwise the join trains as many lists itself.
  if (has_lists) *plan.mutable_approx()->mutable_index() = *std::move(input);
  std::vector<Batch> glanced;
  const Glancer glance = [&]() -> const auto& {
    return glanced.empty() ? glanced = Glance(store, plan.base(), kGlancedStretchRows, store_pool) : glanced;
  };
  GuessProbes(plan, glance, store_pool);
  if (!QuarterServes(plan, glance, store_pool)) return;
  const std::vector<RowRange> quarter = ChooseQuarter(plan.base(), plan.spec().seed());
  plan.mutable_approx()->mutable_quarter()->Assign(quarter.begin(), quarter.end());
}

}  // namespace

uint32_t ListsToTrain(const Plan& plan) {
  if (!MayApproximate(plan) || !plan.spec().match_on().empty()) return 0;
  return ListsAmong(plan.spec(), ExpectedMatches(plan.queries()), ExpectedMatches(plan.base()));
}

void ChooseMethod(Store& store, Plan& plan, const std::optional<StoredIndex>& index, Pool& store_pool) {
  ChooseLists(store, plan, index, store_pool);
  if (!plan.spec().approx() || plan.has_approx()) return;
  plan.set_method_reason(!MayApproximate(plan) ? ReasonAgainstLists(plan)
                         : plan.spec().match_on().empty()
                             ? "the tables are too small to repay a sample and lists"
                             : "too few queries have a large --match-on key");
}

bool CodesPay(const Plan& plan, const Fleet& fleet) {
  const JobSpec& spec = plan.spec();
  if (!IsSmallBatch(plan) || IndexOf(plan) == nullptr || !HasCodes(IndexOf(plan)->table()) ||
      !Supports(Shortcut::kCodes, spec))
    return false;
  const uint64_t queries = ExpectedMatches(plan.queries());
  if (!plan.has_approx() && queries > kMostExactQueriesForCodes) return false;
  const Snapshot& index = IndexOf(plan)->table();
  if (IsCached(index, fleet)) return true;
  const uint64_t worth = IsS3(spec.index())       ? kBytesWorthARequest
                         : fleet.caches().empty() ? 0
                                                  : kBytesWorthACacheMiss;
  return kFetchesPerNeighbour * queries * NeighboursSought(spec) * worth <
         index.rows() * index.dims() * sizeof(float);
}

}  // namespace nearjoin
