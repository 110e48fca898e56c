#include "sim/stand_in.h"

#include <numeric>

#include "base/arithmetic.h"
#include "exchange/product.h"
#include "partition/base_sample.h"
#include "planner/cost_model.h"
#include "planner/step_list.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kDims = 64;
constexpr double kRowBytes = 8 + 4 * kDims;
constexpr double kCandidateBytes = 24;
constexpr double kHashedIdBytes = 20;
constexpr double kListCountBytes = 16;
constexpr double kTrainSecondsPerList = 2e-6 * kDims;

// A deal of near queries leaves blocks uneven, and with fewer some would be empty.
constexpr int kBlockRows = 8;
constexpr uint32_t kListsPerStripe = 4;
constexpr int kClusters = 100;

Table ClusteredTable(Dice& dice, const std::string& url, int rows, int file_rows, bool sorted) {
  constexpr int kTinyDims = 4;
  Table table{.url = url};
  table.files.resize(DivideUp(rows, file_rows));
  for (int number = 0; number < rows; ++number) {
    Dice centre(sorted ? int64_t{number} * kClusters / rows : dice.Int(0, kClusters - 1));
    Row& row = table.files[number / file_rows].emplace_back(Row{.id = int64_t{number}});
    for (int dim = 0; dim < kTinyDims; ++dim) {
      row.vector.push_back(static_cast<float>(centre.Real(-1, 1) + dice.Real(-0.05, 0.05)));
    }
  }
  return table;
}

// One file stands for each range.
Table TinyQueries(Dice& dice, const Layout& real, uint64_t blocks) {
  const uint64_t rows = real.groups_queries() ? blocks * (kBlockRows + 1) - 1 : blocks * kBlockRows;
  const uint64_t range_rows = real.groups_queries()
                                  ? DivideUp(rows * real.range_rows(), blocks * real.block_rows())
                                  : kBlockRows * (real.range_rows() / real.block_rows());
  return ClusteredTable(dice, "/in/queries", rows, range_rows, false);
}

// One file stands for each chunk. It has at least k rows, so that in a sorted base any one of them can
// replace a query's whole list.
Table TinyBase(Dice& dice, const Scale& scale, const Layout& real) {
  const uint64_t stripes = uint64_t{real.stripes()} * real.passes();
  const uint64_t chunks =
      real.exchanges_base() ? DivideUp(scale.base_rows, real.chunk_rows())
                            : stripes * std::max<uint64_t>(4, scale.base_rows / stripes / real.chunk_rows());
  const uint64_t chunk_rows = StandIn::kK * DivideUp(4 * stripes, chunks);
  return ClusteredTable(dice, "/in/base", chunks * chunk_rows, chunk_rows, scale.sorted);
}

Layout RealLayout(const Scale& scale) {
  const JobShape shape{
      .queries = scale.queries, .base_rows = scale.base_rows, .dims = kDims, .k = StandIn::kK};
  Layout layout = Predict(shape, FleetOf(scale.workers), scale.tuning).layout;
  if (scale.may_group_queries) return layout;
  layout.set_groups_queries(false);
  layout.set_arranging_lists(0);
  layout.set_range_rows(layout.block_rows());
  return layout;
}

double Ratio(uint64_t real, uint64_t tiny) {
  return static_cast<double>(real) / static_cast<double>(std::max<uint64_t>(tiny, 1));
}

}  // namespace

StandIn::StandIn(Dice& dice, const Scale& scale)
    : real_(RealLayout(scale)),
      blocks_(DivideUp(scale.queries, real_.block_rows())),
      job_{.id = "job", .queries = TinyQueries(dice, real_, blocks_), .base = TinyBase(dice, scale, real_)},
      query_ratio_(Ratio(scale.queries, job_.queries.Rows().size())),
      base_ratio_(Ratio(scale.base_rows, job_.base.Rows().size())) {
  job_.spec.mutable_queries()->set_url(job_.queries.url);
  job_.spec.mutable_base()->set_url(job_.base.url);
  job_.spec.set_out("/out");
  job_.spec.set_k(kK);
  job_.spec.set_metric(JobSpec::L2);
}

void StandIn::GiveRealCosts(Plan& plan) {
  Layout& layout = *plan.mutable_layout() = real_;
  layout.set_block_rows(kBlockRows);
  layout.set_arranging_lists(std::min(real_.arranging_lists(), kListsPerStripe * real_.stripes()));
  layout.set_chunk_rows(plan.base().files(0).rows());
  layout.set_range_rows(plan.queries().files(0).rows());
  plan.clear_steps();
  ListJoinSteps(plan);
  for (Step& step : *plan.mutable_steps()) {
    kinds_.push_back(step.kind());
    if (step.kind() != Step::TRAIN) continue;
    step.set_task_seconds(kTrainSecondsPerList * real_.arranging_lists());
    list_ratio_ = Ratio(real_.arranging_lists(), layout.arranging_lists());
    sample_ratio_ = Ratio(real_.arranging_lists() * ivf::kJoinEffort.rows_per_list, SampledRows(plan));
  }
}

double StandIn::FindingBytes(Step::Kind kind) const {
  return real_.arranging_lists() * (kind == Step::TRAIN ? kRowBytes : kListCountBytes);
}

double StandIn::AnswerBytes(const Question& question, double tiny_rows, double tiny_bytes) const {
  if (question.has_finding()) return FindingBytes(kinds_.at(question.finding()));
  if (question.has_slot()) return tiny_rows * base_ratio_ * kRowBytes;
  if (!question.has_products()) return tiny_bytes;
  const Selection::Table table = question.products().selection().table();
  if (table == Selection::COUNTS) return tiny_rows * list_ratio_ * kListCountBytes;
  if (AreTallies(table)) return tiny_rows * kListCountBytes;
  if (table == Selection::IDS) return tiny_rows * query_ratio_ * kHashedIdBytes;
  const Step::Kind kind = kinds_.at(question.products().step());
  return tiny_rows * kRowBytes *
         (kind == Step::READ_BASE                                      ? base_ratio_
          : kind == Step::READ_QUERIES || kind == Step::BUNDLE_QUERIES ? query_ratio_
                                                                       : sample_ratio_);
}

double StandIn::PayloadBytes(const PeerMessage& message, double tiny_bytes) const {
  if (message.has_parcel())
    return message.parcel().packed().floors().merits_size() * query_ratio_ * kRowBytes;
  if (message.has_result()) {
    double candidates = 0;
    for (const TileResult& tile : message.result().tiles())
      candidates += std::reduce(tile.candidates().counts().begin(), tile.candidates().counts().end());
    return candidates * query_ratio_ * kCandidateBytes;
  }
  if (!message.has_answer()) return tiny_bytes;
  const Answer& answer = message.answer();
  const Batch rows = UnsealBatch(answer.rows(), Hash(message.run_id()) + answer.number());
  return AnswerBytes(questions_.at(answer.number()), static_cast<double>(rows->num_rows()), tiny_bytes);
}

double StandIn::ObjectBytes(const std::string& url, double tiny_bytes) const {
  const double range_bytes =
      static_cast<double>(job_.queries.files.front().size()) * query_ratio_ * kRowBytes;
  const double list_bytes = kCandidateBytes * kK * real_.block_rows();
  if (url.starts_with(job_.base.url))
    return static_cast<double>(job_.base.files.front().size()) * base_ratio_ * kRowBytes;
  if (url.starts_with(job_.queries.url)) return range_bytes;
  if (url.ends_with(".pq")) return list_bytes;
  for (size_t step = 0; step < kinds_.size(); ++step) {
    if (url.find(std::format("/step-{}-", step)) == std::string::npos) continue;
    if (kinds_[step] == Step::READ_QUERIES) return range_bytes;
    return kinds_[step] == Step::SCORE ? list_bytes : FindingBytes(kinds_[step]);
  }
  return tiny_bytes;
}

}  // namespace nearjoin::sim
