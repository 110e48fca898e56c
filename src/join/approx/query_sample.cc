#include "join/approx/query_sample.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "ivf/calibration.h"
#include "ivf/sizing.h"
#include "join/approx/method.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

constexpr uint64_t kFewestBlockRows = 64;
constexpr size_t kQueriesPerHeldOut = 4;
// Fewer answers, as when a threshold leaves most queries none, cannot vouch for a recall.
constexpr size_t kFewestAnswers = 32;
// Past this share of the base, meeting all of it is as quick.
constexpr double kLargestShare = 0.6;
constexpr double kUncalibratedSpreadWeight = 0.25;

std::string QueriesFile(uint32_t range) { return std::format("sample-{}", range); }
std::string AnswersFile(uint32_t block) { return std::format("answers-{}", block); }

uint64_t SampleSize(const Plan& plan) { return ivf::SampledQueries(plan.queries().rows(), plan.spec().k()); }

uint64_t BlockRows(const Plan& plan) {
  return std::min<uint64_t>(plan.layout().block_rows(),
                            std::max(kFewestBlockRows, DivideUp(SampleSize(plan), plan.fleet().workers())));
}

Rows Pick(const Rows& rows, std::span<const uint64_t> positions) {
  const auto present = rows.positions();
  std::vector<uint32_t> picks;
  for (const uint64_t position : positions) {
    const auto found = std::ranges::lower_bound(present, position);
    if (found != present.end() && *found == position) picks.push_back(found - present.begin());
  }
  return {Take(rows.batch, ToArray(std::move(picks)))};
}

bool IsZero(const Matrix& row) {
  return row.Visit(
      [&](const auto* values) { return std::all_of(values, values + row.dims, std::logical_not()); });
}

// Gathers answered queries into one matrix.
class TruthBuilder {
 public:
  void Add(const Matrix& query, std::span<const uint32_t> lists_of_neighbours) {
    query.Visit([&](const auto* values) { values_.insert(values_.end(), values, values + query.dims); });
    truth_.lists.Append(lists_of_neighbours);
    truth_.k = std::max<uint32_t>(truth_.k, lists_of_neighbours.size());
    truth_.queries = {values_.data(), truth_.lists.size(), query.dims, true};
  }

  size_t size() const { return truth_.queries.rows; }
  const ivf::Truth& truth() const { return truth_; }

 private:
  std::vector<double> values_;
  ivf::Truth truth_;
};

}  // namespace

QuerySample::QuerySample(const Plan& plan, const Scratch& scratch, uint64_t identity,
                         const Resources& resources)
    : plan_(plan),
      scratch_(scratch),
      identity_(identity),
      resources_(resources),
      positions_(SampleSize(plan)) {
  // One at random from each of so many equal stretches.
  for (size_t stretch = 0; stretch < positions_.size(); ++stretch) {
    const uint64_t first = plan.queries().rows() * stretch / positions_.size();
    const uint64_t end = plan.queries().rows() * (stretch + 1) / positions_.size();
    positions_[stretch] = first + Hash(stretch, plan.spec().seed()) % (end - first);
  }
}

uint32_t QuerySample::Blocks(const Plan& plan) { return DivideUp(SampleSize(plan), BlockRows(plan)); }

void QuerySample::Stage(uint32_t range, const Rows& queries) const {
  scratch_.Write(QueriesFile(range), {SealBatch(Pick(queries, positions_).batch, identity_)});
}

Rows QuerySample::ReadBlock(uint32_t block) const {
  auto positions = std::span(positions_).subspan(block * BlockRows(plan_));
  positions = positions.first(std::min(positions.size(), BlockRows(plan_)));
  const auto range_of = [&](uint64_t position) {
    const auto& ranges = plan_.query_ranges();
    return std::ranges::upper_bound(ranges, position, {}, &RowRange::first) - ranges.begin() - 1;
  };
  const auto first = range_of(positions.front());
  std::vector<Batch> batches(range_of(positions.back()) + 1 - first);
  resources_.store_pool.ParallelFor(batches.size(), [&](size_t i) {
    batches[i] = UnsealBatch(scratch_.Read(QueriesFile(first + i)), identity_);
  });
  return Pick({Concatenate(batches)}, positions);
}

void QuerySample::SaveAnswers(uint32_t block, const Rows& queries, const Candidates& neighbours) const {
  Queries answers;
  answers.set_rows(SealBatch(queries.batch, identity_));
  answers.mutable_probe_offsets()->Assign(neighbours.offsets.begin(), neighbours.offsets.end());
  if (neighbours.size() > 0) {
    const auto lists = ValuesOf<uint32_t>(*neighbours.rows, neighbours.rows->num_columns() - 1);
    answers.mutable_probe_lists()->Assign(lists.begin(), lists.end());
  }
  scratch_.Write(AnswersFile(block), {answers.SerializeAsString()});
}

Routing QuerySample::Calibrate(const StoredLists& stored, Recall& recall) const {
  const JobSpec& spec = plan_.spec();
  const Metric metric = MetricOf(spec);
  std::vector<Queries> blocks(Blocks(plan_));
  resources_.store_pool.ParallelFor(blocks.size(), [&](size_t block) {
    Require(blocks[block].ParseFromString(scratch_.Read(AnswersFile(block))), "a file of answers");
  });
  TruthBuilder seen;
  TruthBuilder held_out;
  for (Queries& block : blocks) {
    const Rows rows{UnsealBatch(std::move(*block.mutable_rows()), identity_)};
    for (size_t query = 0; query < rows.size(); ++query) {
      const Matrix vector = rows.vectors().Slice(query, 1);
      const auto lists = std::span(block.probe_lists())
                             .first(block.probe_offsets(query + 1))
                             .subspan(block.probe_offsets(query));
      // Every row is as near to a query with no direction as any other.
      if (lists.empty() || (metric != Metric::kL2 && IsZero(vector))) continue;
      const bool hold_out = spec.nprobe() > 0 || (seen.size() + held_out.size()) % kQueriesPerHeldOut == 0;
      (hold_out ? held_out : seen).Add(vector, lists);
    }
  }

  const Lists& lists = stored.lists();
  ProbeRule rule;
  rule.set_sampled_rows(spec.k() + (spec.exclude_self() ? stored.most_repeats() : 0));
  recall = FullRecall();
  if (spec.nprobe() > 0) {
    rule.set_nprobe(spec.nprobe());
    rule.set_spread_weight(kUncalibratedSpreadWeight);
  } else {
    if (seen.size() < kFewestAnswers) return {};
    rule = ivf::Calibrate(lists, metric, seen.truth(), spec.recall(), rule, resources_.pool);
  }
  Routing routing;
  if (held_out.size() > 0) {
    const ivf::Quality quality = ivf::Evaluate(lists, metric, held_out.truth(), rule, resources_.pool);
    if (spec.nprobe() == 0 && quality.share > kLargestShare) return {};
    recall.set_mean(quality.mean_recall);
    recall.set_worst_tenth(quality.worst_tenth_recall);
    recall.set_sample_queries(held_out.size());
    recall.set_mean_probes(quality.mean_probes);
    routing.set_mean_probes(quality.mean_probes);
  }
  recall.set_lists(lists.tree().leaves());
  *routing.mutable_rule() = std::move(rule);
  return routing;
}

}  // namespace nearjoin
