#include "planner/streaming.h"

#include <cmath>

#include "base/choices.h"
#include "kernel/shard.h"
#include "planner/block_sizing.h"
#include "planner/usual_matches.h"

namespace nearjoin {
namespace {

// Where the tables could wait on scratch, only one that is so many times the other's size streams. It also
// does not if the other has more rows than these, since sorting it into lists then pays by what it prunes.
constexpr double kLopsided = 8;
constexpr uint64_t kMostScanningQueries = 1 << 13;
constexpr uint64_t kMostRowsOfSmallBase = 1 << 16;
// Each chunk is merged with all the answers so far, and most of its winners are scored in vain.
constexpr uint64_t kMostScanningAnswers = 1 << 19;

constexpr double kChunkBytes = 8 * kMiB;
constexpr double kMostChunks = 1 << 18;  // Each is in the plan.
constexpr double kCopiesOfChunk = 8;
constexpr double kCopiesOfLongChunk = 3;  // Which may have the room of the tables.
constexpr double kCandidateBytes = 36;    // Besides its id and columns.
constexpr uint32_t kMostRepliesPerQuery = 12;
constexpr double kCopiesWhileMerging = 4;
// Of the spare memory, answers may have a share that leaves room for their copies. More than the most would
// cost each chunk a long merge.
constexpr double kSpareShareOfAnswers = 1.0 / 8;
constexpr double kFewestSpareAnswerBytes = 2 * kMiB;
constexpr double kMostSpareAnswerBytes = 128 * kMiB;
constexpr double kScanPerValue = 5e-9;  // Core-seconds, to read and to code it.

// A carried column is kept once for each row, however many queries have that.
double AnswerBytes(const JobShape& shape) {
  const auto candidates = static_cast<double>(shape.queries * shape.neighbours());
  const double carried = shape.carries_base_columns ? std::min<double>(candidates, shape.base_rows) : 0;
  return candidates * (kCandidateBytes + shape.label_bytes()) + carried * (8 + shape.base_attribute_bytes);
}

// Every reader has a copy of the queries, but for a lone one, which has them as it read them.
JobShape WithWindow(JobShape shape, uint64_t rows, const Fleet& fleet) {
  shape.streams_base = true;
  shape.plan_bytes += AnswerBytes(shape) + shape.queries * (shape.exclusion_bytes() + sizeof(double)) +
                      (fleet.workers() > 1 ? shape.all_query_bytes() : 0);
  shape.base_rows = std::min(shape.base_rows, std::max(rows, shape.neighbours()));
  return shape;
}

// Each chunk prepares all queries anew, so many of them want a long one. The kernel then sorts a chunk of
// over kUnsortedRows into cells, which pays only if it is far longer.
double RowsForManyQueries(const JobShape& shape, const MemoryBudget& budget, double usual_rows) {
  constexpr uint64_t kManyQueries = 1500;
  constexpr double kUnsortedRows = 1 << 13;
  constexpr double kMostPairs = 1 << 30;
  if (shape.queries < kManyQueries) return usual_rows;
  const double room = (budget.holding_bytes - shape.all_query_bytes()) / kCopiesOfLongChunk / budget.reads;
  const double share = shape.base_rows / 4.0 / budget.fleet.workers() / budget.reads;
  const double rows = std::max(usual_rows, std::min({8.0 * shape.queries, 8 * kUnsortedRows, share,
                                                     kMostPairs / shape.queries, room / shape.row_bytes()}));
  const bool may_shorten = !shape.filters_large_base_pages && shape.base_rows <= kMostChunks * kUnsortedRows;
  return may_shorten && rows < 4 * kUnsortedRows ? std::min(rows, kUnsortedRows) : rows;
}

uint64_t ChunkRows(const JobShape& shape, const MemoryBudget& budget) {
  const double share = shape.all_base_bytes() / budget.fleet.workers() / budget.reads;
  const double usual = std::max(kChunkBytes, shape.all_base_bytes() / kMostChunks);
  const double wanted =
      shape.filters_large_base_pages ? kUsualReadBytes : std::clamp<double>(share, kMiB, usual);
  const double bytes = std::min(wanted, budget.working_bytes / kCopiesOfChunk / budget.reads);
  const double rows = RowsForManyQueries(shape, budget, bytes / shape.row_bytes());
  return SizeOf("chunk", 100, static_cast<uint64_t>(std::max(1.0, rows)));
}

// Each read searches its own chunk, in half of the working memory. Later the blocks' replies have all of it.
void SizeSearches(const MemoryBudget& budget, Layout& layout) {
  const JobShape& shape = budget.shape;
  const double replies = layout.blocks_per_worker() * std::min(budget.fleet.workers(), kMostRepliesPerQuery);
  const double query_bytes = std::max<double>(budget.reads, replies) * kCopiesWhileMerging *
                             shape.neighbours() * (kCandidateBytes + shape.base_attribute_bytes);
  layout.set_block_rows(std::clamp<double>(budget.working_bytes / query_bytes, 1, layout.block_rows()));
  layout.set_span_rows(std::min(layout.span_rows(), layout.block_rows()));
  const uint32_t k = std::min(shape.neighbours(), layout.chunk_rows());
  const uint32_t threads = budget.fleet.threads();
  const auto bytes_for = [&](uint64_t queries) {
    return Shard::BytesToFind(queries, shape.dims, k, threads, shape.has_keys ? queries : 0) +
           (shape.has_groups ? Shard::BytesForGroups(shape.dims, k, threads, /*sieves=*/false) : 0);
  };
  // The blocks were sized to leave room for one search.
  for (uint32_t reads = budget.reads; reads > 0;) {
    layout.set_reads_per_worker(reads);
    if (reads * bytes_for(layout.span_rows()) <= budget.working_bytes / 2) return;
    const bool may_shrink = layout.span_rows() > 1 && bytes_for(layout.span_rows()) > 2 * bytes_for(0);
    may_shrink ? layout.set_span_rows(layout.span_rows() / 2) : void(--reads);
  }
}

// All but the base is placed as in a join with the few chunks that a reader has at once.
std::optional<Prediction> StreamBase(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                                     const Speeds& speeds, const BestLayout& best_of_stripes) {
  if (shape.lists > 0) return std::nullopt;
  Tuning whole;
  whole.set_stripes(1);
  whole.set_copies(fleet.workers());
  whole.set_stripe_by(Tuning::CHUNKS);
  whole.set_block_rows(tuning.block_rows());
  const JobShape bare = WithWindow(shape, 0, fleet);
  const MemoryBudget budget(bare, fleet, whole);
  const uint64_t chunk_rows = ChunkRows(shape, budget);
  auto prediction = best_of_stripes(WithWindow(shape, chunk_rows * budget.reads, fleet), whole);
  if (!prediction || prediction->layout.queries_on_scratch()) return std::nullopt;
  Layout& layout = prediction->layout;
  layout.set_streamed(BASE_TABLE);
  layout.set_copies(1);
  layout.set_chunk_rows(chunk_rows);
  SizeSearches(budget, layout);

  const double row_seconds =
      shape.dims * (kScanPerValue + 2 * shape.queries / speeds.core_ops) / fleet.threads();
  layout.set_tile_seconds(std::min(chunk_rows, shape.base_rows) * row_seconds);
  layout.set_stripe_seconds(0);
  prediction->store_bytes = (shape.all_base_bytes() + shape.all_query_bytes()) / fleet.workers();
  prediction->scoring_seconds =
      std::max({shape.base_rows * row_seconds / fleet.workers(),
                prediction->store_bytes / speeds.network_bytes, shape.all_base_bytes() / speeds.store_bytes});
  prediction->network_bytes = fleet.workers() > 1 ? shape.all_query_bytes() + AnswerBytes(shape) : 0;
  return prediction;
}

std::optional<Prediction> StreamQueries(JobShape shape, Tuning tuning, const BestLayout& best_of_stripes) {
  shape.streams_queries = true;
  tuning.clear_passes();
  tuning.set_stripe_by(Tuning::CHUNKS);
  auto prediction = best_of_stripes(shape, tuning);
  if (!prediction) return std::nullopt;
  prediction->layout.set_streamed(QUERY_TABLE);
  prediction->layout.set_range_rows(prediction->layout.block_rows());
  return prediction;
}

bool AsksForStripes(const Tuning& tuning) {
  return tuning.stripes() > 0 || tuning.copies() > 0 || tuning.passes() > 0 ||
         tuning.stripe_by() != Tuning::EITHER || tuning.force_scratch();
}

}  // namespace

std::optional<Prediction> StreamedOrKept(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                                         const Speeds& speeds, const BestLayout& best_of_stripes) {
  const auto streaming = [&](Streamed table) {
    return table == BASE_TABLE ? StreamBase(shape, fleet, tuning, speeds, best_of_stripes)
                               : StreamQueries(shape, tuning, best_of_stripes);
  };
  if (const Layout* earlier = shape.like.earlier)
    return earlier->streamed() == QUERY_TABLE ? streaming(QUERY_TABLE) : best_of_stripes(shape, tuning);
  const bool may_stream = shape.queries > 0 && shape.base_rows > 0 && shape.coded_bytes == 0;
  if (may_stream && tuning.stream() != NO_TABLE) {
    if (auto asked = streaming(tuning.stream())) return asked;
  }
  auto kept = best_of_stripes(shape, tuning);
  if (!may_stream || AsksForStripes(tuning) ||
      (kept && kept->scratch_bytes == 0 && kept->layout.passes() == 1))
    return kept;
  const double ratio = shape.all_base_bytes() / shape.all_query_bytes();
  // A streamed base's winners are copied with their carried columns at every merge.
  const bool is_light = !shape.may_carry_long_values;
  const bool pays = ratio > 1 ? ratio >= kLopsided && shape.queries <= kMostScanningQueries && is_light
                              : ratio <= 1 / kLopsided && shape.base_rows <= kMostRowsOfSmallBase;
  if (kept && (!pays || (ratio > 1 && shape.queries * shape.neighbours() > kMostScanningAnswers)))
    return kept;
  auto streamed = streaming(ratio > 1 ? BASE_TABLE : QUERY_TABLE);
  if (streamed || kept) return streamed ? streamed : kept;
  return streaming(ratio > 1 ? QUERY_TABLE : BASE_TABLE);
}

JobShape HeldShape(JobShape shape, const Fleet& fleet, const Layout& layout) {
  if (layout.usual_matches() > 0) shape.k = layout.usual_matches();
  shape.streams_queries = layout.streamed() == QUERY_TABLE;
  if (layout.streamed() != BASE_TABLE) return shape;
  return WithWindow(shape, layout.chunk_rows() * layout.reads_per_worker(), fleet);
}

Bounds BoundsOf(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Layout& layout) {
  const JobShape held = HeldShape(shape, fleet, layout);
  const MemoryBudget budget(held, fleet, tuning);
  Bounds bounds = BoundsOf(budget, layout);
  BoundMatches(budget, layout, shape.neighbours(), bounds);
  if (layout.streamed() != BASE_TABLE) return bounds;
  // Long ids and columns, or many matches, may have some of what is spare.
  const uint64_t peak = std::min(fleet.memory_bytes(), PeakBytes(budget, layout, layout.fewest_workers()));
  const double spare = std::clamp(kSpareShareOfAnswers * (fleet.memory_bytes() - peak),
                                  kFewestSpareAnswerBytes, kMostSpareAnswerBytes);
  JobShape usual = shape;
  usual.k = held.k;
  // All matches may be those of one block, which a merge copies.
  const double planned = AnswerBytes(usual) / (layout.usual_matches() > 0 ? kCopiesWhileMerging : 1);
  bounds.set_answer_bytes(SizeOf<uint64_t>("answers", 16 << 10, planned + spare));
  usual.queries = std::min<uint64_t>(shape.queries, layout.block_rows());
  const double replies = std::min(fleet.workers(), kMostRepliesPerQuery) * AnswerBytes(usual);
  bounds.set_merged_bytes(
      SizeOf<uint64_t>("merged answers", 16 << 10, replies + spare / layout.blocks_per_worker()));
  return bounds;
}

}  // namespace nearjoin
