#include "sim/stand_in.h"

#include <numeric>

#include "base/arithmetic.h"
#include "exchange/product.h"
#include "partition/base_sample.h"
#include "plan/steps.h"
#include "planner/cost_model.h"
#include "planner/step_list.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

constexpr double kCandidateBytes = 24;
constexpr double kHashedIdBytes = 20;
constexpr double kListCountBytes = 16;
constexpr double kTrainSecondsPerValue = 2e-6;

// A deal of near queries leaves blocks uneven, and with fewer some would be empty.
constexpr int kBlockRows = 8;
constexpr uint32_t kListsPerStripe = 4;
constexpr int kClusters = 100;

// These are those of the full job. A hot query probes a whole cluster of 24 stripes, and any other one of 3.
constexpr uint64_t kRowsPerList = 28'000;
constexpr double kProbes = 46;
constexpr double kQuerySeconds = 500e-6;
constexpr double kTilesOfBlock = 10;
constexpr double kHotShareOfQueries = 0.2;
constexpr int kStripesOfHotCluster = 24;
constexpr int kStripesOfColdCluster = 3;
constexpr int kStripesPerHotCluster = 360;
constexpr int kProbedDims = 24;  // With fewer, a query's neighbours would lie in a few lists.
constexpr int kProbedListsPerStripe = 3;
constexpr int kRowsOfProbedStripe = 90;
constexpr double kTinyQueryBytes = 24 + 4 * kProbedDims;
constexpr uint64_t kSegmentsOfInbox = 64;

// These are those of the text job. Its few tiny queries must each probe widely for a block to meet as many
// stripes as a real one.
constexpr uint64_t kTextWorkerBytes = 950 * kMiB;
constexpr double kTextProbes = 250;
constexpr double kTextQuerySeconds = 3e-3;
constexpr uint32_t kOpenTextBlocks = 25;
constexpr double kTextSpread = 1.3;           // Of rows around their centres.
constexpr double kStripesOfTextBlock = 0.75;  // As shares of all.
constexpr double kStripesOfTextQuery = 0.3;
// Of the open blocks' bytes. That parks about half of the tiles, as a tenth does of the real, uneven ones.
constexpr double kParkedShareOfText = 0.25;

double TilesOfBlock(const Scale& scale, const Layout& layout) {
  if (scale.is_text) return kStripesOfTextBlock * layout.stripes();
  return scale.probes ? kTilesOfBlock : layout.stripes() * layout.passes();
}

// Each row is drawn for one of the stripes. That is a hot one with the given chance, or else any.
Table UnevenTable(Dice& dice, const Scale& scale, const std::string& url, int rows, int file_rows,
                  int stripes, double hot_share) {
  const double spread = scale.is_text ? kTextSpread : 0.1;
  const int hot = std::min<int>(stripes / 2, kStripesOfHotCluster * DivideUp(stripes, kStripesPerHotCluster));
  Table table{.url = url};
  table.files.resize(DivideUp(rows, file_rows));
  for (int number = 0; number < rows; ++number) {
    const auto stripe = dice.Int(0, (dice.Chance(hot_share) ? hot : stripes) - 1);
    Dice centre(stripe < hot ? stripe / kStripesOfHotCluster : stripes + stripe / kStripesOfColdCluster);
    Row& row = table.files[number / file_rows].emplace_back(Row{.id = int64_t{number}});
    for (int dim = 0; dim < kProbedDims; ++dim)
      row.vector.push_back(static_cast<float>(centre.Real(-1, 1) + dice.Real(-spread, spread)));
  }
  return table;
}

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
Table TinyQueries(Dice& dice, const Scale& scale, const Layout& real, uint64_t blocks) {
  const uint64_t rows = real.groups_queries() ? blocks * (kBlockRows + 1) - 1 : blocks * kBlockRows;
  const uint64_t range_rows = real.groups_queries()
                                  ? DivideUp(rows * real.range_rows(), blocks * real.block_rows())
                                  : kBlockRows * (real.range_rows() / real.block_rows());
  if (scale.probes)
    return UnevenTable(dice, scale, "/in/queries", rows, range_rows, real.stripes(),
                       kHotShareOfQueries - 1.0 * kStripesOfHotCluster / kStripesPerHotCluster);
  return ClusteredTable(dice, "/in/queries", rows, range_rows, false);
}

// One file stands for each chunk. It has at least k rows, so that in a sorted base any one of them can
// replace a query's whole list.
Table TinyBase(Dice& dice, const Scale& scale, const Layout& real) {
  const uint64_t stripes = uint64_t{real.stripes()} * real.passes();
  const uint64_t chunks =
      real.exchanges_base() ? DivideUp(scale.base_rows, real.chunk_rows())
                            : stripes * std::max<uint64_t>(4, scale.base_rows / stripes / real.chunk_rows());
  if (scale.probes) {
    const uint64_t rows = DivideUp(kRowsOfProbedStripe * stripes, chunks);
    return UnevenTable(dice, scale, "/in/base", chunks * rows, rows, stripes, 0);
  }
  const uint64_t chunk_rows = StandIn::kK * DivideUp(4 * stripes, chunks);
  return ClusteredTable(dice, "/in/base", chunks * chunk_rows, chunk_rows, scale.sorted);
}

Layout RealLayout(const Scale& scale) {
  JobShape shape{
      .queries = scale.queries, .base_rows = scale.base_rows, .dims = scale.dims, .k = StandIn::kK};
  if (scale.probes) {
    shape.lists = DivideUp(scale.base_rows, kRowsPerList);
    shape.probes = scale.is_text ? kTextProbes : kProbes;
    shape.may_sieve = true;
  }
  Fleet fleet = FleetOf(scale.workers);
  if (scale.is_text) fleet.set_memory_bytes(kTextWorkerBytes);
  Layout layout = Predict(shape, fleet, scale.tuning).layout;
  if (scale.probes) {
    layout.set_tile_seconds((scale.is_text ? kTextQuerySeconds : kQuerySeconds) * layout.block_rows() /
                            TilesOfBlock(scale, layout));
  }
  if (scale.is_text) {
    layout.set_blocks_per_worker(kOpenTextBlocks);
    layout.set_coded_rows(layout.piece_rows());
    const double visits = kStripesOfTextQuery * layout.stripes() * layout.block_rows() * kOpenTextBlocks;
    layout.set_inbox_bytes(std::ceil(kParkedShareOfText * visits * shape.query_bytes()));
  }
  if (scale.most_chunks > 0) {
    layout.set_chunk_rows(std::max(layout.chunk_rows(), DivideUp(scale.base_rows, scale.most_chunks)));
    layout.set_slots_per_stripe(
        std::min<uint64_t>(layout.slots_per_stripe(), DivideUp(scale.most_chunks, scale.workers)));
  }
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
    : scale_(scale),
      real_(RealLayout(scale)),
      blocks_(DivideUp(scale.queries, real_.block_rows())),
      job_{.id = "job",
           .queries = TinyQueries(dice, scale, real_, blocks_),
           .base = TinyBase(dice, scale, real_)},
      query_ratio_(Ratio(scale.queries, job_.queries.Rows().size())),
      base_ratio_(Ratio(scale.base_rows, job_.base.Rows().size())) {
  job_.spec.mutable_queries()->set_url(job_.queries.url);
  job_.spec.mutable_base()->set_url(job_.base.url);
  job_.spec.set_out("/out");
  job_.spec.set_k(kK);
  job_.spec.set_metric(JobSpec::L2);
  if (!scale.probes) return;
  job_.spec.set_approx(true);
  job_.spec.set_recall(0.95);
  job_.spec.set_lists(kProbedListsPerStripe * real_.stripes());
  job_.spec.set_calibrate_on(scale.sweeps_sample ? JobSpec::ALL : JobSpec::QUARTER);
}

double StandIn::ScoringSeconds() const {
  return static_cast<double>(blocks_) * TilesOfBlock(scale_, real_) * real_.tile_seconds();
}

uint64_t StandIn::Size(std::string_view name, uint64_t least, uint64_t usual) {
  return name == "segment" ? std::min(usual, segment_bytes_) : ThreadChooser::Size(name, least, usual);
}

// An inbox in memory keeps its size, since it counts the records of tiles too, and those do not shrink.
void StandIn::ShrinkRoom(Layout& layout) {
  layout.set_coded_rows(std::ceil(static_cast<double>(real_.coded_rows()) / base_ratio_));
  if (!layout.inbox_on_scratch()) return;
  layout.set_inbox_bytes(
      std::ceil(static_cast<double>(real_.inbox_bytes()) / row_bytes_ / query_ratio_ * kTinyQueryBytes));
  segment_bytes_ = DivideUp(layout.inbox_bytes(), kSegmentsOfInbox);
}

// The ranges would take gigabytes.
void StandIn::NoteQuestion(const Question& question) {
  Question& kept = questions_[question.number()] = question;
  if (!kept.has_products()) return;
  Question::Products products;
  products.set_step(question.products().step());
  products.mutable_selection()->set_table(question.products().selection().table());
  kept.mutable_products()->Swap(&products);
}

void StandIn::GiveRealCosts(Plan& plan) {
  Layout& layout = *plan.mutable_layout() = real_;
  layout.set_block_rows(kBlockRows);
  layout.set_arranging_lists(std::min(real_.arranging_lists(), kListsPerStripe * real_.stripes()));
  layout.set_chunk_rows(plan.base().files(0).rows());
  layout.set_range_rows(plan.queries().files(0).rows());
  // Few rows are uneven by chance, which the real ones are not.
  if (scale_.probes) {
    layout.set_most_stripe_rows(plan.base().rows());
    layout.set_span_rows(2 * kBlockRows);
  }
  ShrinkRoom(layout);
  if (scale_.sweeps_sample) {
    layout.set_coded_rows(1);
    layout.set_span_rows(real_.span_rows());
  }
  plan.clear_steps();
  ListJoinSteps(plan);
  for (Step& step : *plan.mutable_steps()) {
    kinds_.push_back(step.kind());
    if (step.kind() != Step::TRAIN) continue;
    const uint64_t lists = RealLists();
    step.set_task_seconds(kTrainSecondsPerValue * scale_.dims * lists / (scale_.probes ? 2 : 1));
    list_ratio_ = Ratio(lists, ListsOf(plan));
    sample_ratio_ = Ratio(lists * ivf::kJoinEffort.rows_per_list, SampledRows(plan));
  }
}

uint64_t StandIn::RealLists() const {
  return scale_.probes ? DivideUp(scale_.base_rows, kRowsPerList) : real_.arranging_lists();
}

double StandIn::BroadcastBytes(Step::Kind kind) const {
  return RealLists() * (kind == Step::TRAIN ? row_bytes_ : kListCountBytes);
}

double StandIn::AnswerBytes(const Question& question, double tiny_rows, double tiny_bytes) const {
  if (question.has_broadcast()) return BroadcastBytes(kinds_.at(question.broadcast()));
  if (question.has_slot()) return tiny_rows * base_ratio_ * row_bytes_;
  if (!question.has_products()) return tiny_bytes;
  const Selection::Table table = question.products().selection().table();
  if (table == Selection::COUNTS) return tiny_rows * list_ratio_ * kListCountBytes;
  if (AreTallies(table)) return tiny_rows * kListCountBytes;
  if (table == Selection::IDS) return tiny_rows * query_ratio_ * kHashedIdBytes;
  if (table == Selection::LOADS) return tiny_bytes;
  if (table == Selection::SAMPLE && scale_.probes) return tiny_rows * row_bytes_;
  const Step::Kind kind = kinds_.at(question.products().step());
  if (kind == Step::ANSWER_QUARTER || kind == Step::ANSWER_HELD_OUT) return tiny_bytes;
  return tiny_rows * row_bytes_ *
         (kind == Step::READ_BASE                                      ? base_ratio_
          : kind == Step::READ_QUERIES || kind == Step::BUNDLE_QUERIES ? query_ratio_
                                                                       : sample_ratio_);
}

double StandIn::PayloadBytes(const PeerMessage& message, double tiny_bytes) const {
  if (message.has_tile_batch())
    return message.tile_batch().packed().floors().merits_size() * query_ratio_ * row_bytes_;
  if (message.has_result()) {
    double candidates = 0;
    for (const TileResult& tile : message.result().tiles())
      candidates += std::reduce(tile.candidates().counts().begin(), tile.candidates().counts().end());
    return candidates * query_ratio_ * kCandidateBytes;
  }
  if (message.question().has_to_park())
    return message.question().to_park().contents().packed().floors().merits_size() * query_ratio_ *
           row_bytes_;
  if (!message.has_answer() || !questions_.contains(message.answer().number())) return tiny_bytes;
  const Answer& answer = message.answer();
  const Batch rows = UnsealBatch(answer.rows(), Hash(message.plan_id()) + answer.number());
  return AnswerBytes(questions_.at(answer.number()), static_cast<double>(rows->num_rows()), tiny_bytes);
}

double StandIn::ObjectBytes(const std::string& url, double tiny_bytes) const {
  const double range_bytes =
      static_cast<double>(job_.queries.files.front().size()) * query_ratio_ * row_bytes_;
  const double list_bytes = kCandidateBytes * kK * real_.block_rows();
  if (url.starts_with(job_.base.url))
    return static_cast<double>(job_.base.files.front().size()) * base_ratio_ * row_bytes_;
  if (url.starts_with(job_.queries.url)) return range_bytes;
  if (url.ends_with(".pq")) return list_bytes;
  for (size_t step = 0; step < kinds_.size(); ++step) {
    if (url.find(std::format("/step-{}-", step)) == std::string::npos) continue;
    if (kinds_[step] == Step::READ_QUERIES) return range_bytes;
    return kinds_[step] == Step::SCORE ? list_bytes : BroadcastBytes(kinds_[step]);
  }
  return tiny_bytes;
}

}  // namespace nearjoin::sim
