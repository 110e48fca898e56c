// The sizes of a join, which are all that the planner's models know of it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace nearjoin {

class Layout;

// What a revision must keep of the layout before it.
struct Likeness {
  const Layout* earlier = nullptr;  // If set, it keeps the blocks.
  uint32_t passes = 0;              // If not 0, it also keeps the stripes, in so many passes.
  double unanswered = 1;            // The share of the blocks.
};

inline constexpr uint64_t kFetchesPerNeighbour = 4;  // From a stripe of codes.

struct JobShape {
  uint64_t queries = 0;
  uint64_t base_rows = 0;
  uint32_t dims = 0;
  uint32_t k = 0;
  uint32_t value_bytes = sizeof(float);
  bool has_short_queries = false;  // See Snapshot::is_short.
  bool has_short_base = false;
  uint32_t coded_bytes = 0;  // Of a base row, in place of its vector, if stripes hold codes.
  uint32_t coded_lists = 0;
  double query_attribute_bytes = 8;  // For each row: the id and other columns.
  double base_attribute_bytes = 8;
  double base_id_bytes = 0;        // Of those, if it is known.
  uint64_t plan_bytes = 0;         // See BytesOfPlan.
  uint64_t decoding_bytes = 0;     // For a read of each table at once, if their pages are huge.
  uint64_t column_page_bytes = 0;  // For a page of either table's ids or other columns, if it is huge.
  double uncut_base_rows = 0;      // Between two places where a read can end cheaply, on average.
  bool filters_large_query_pages = false;  // Each read then loads a page, however few rows it has.
  bool filters_large_base_pages = false;
  bool carries_base_columns = false;
  bool may_carry_long_values = false;  // No average bounds those of the rows that win.
  bool has_keys = false;
  uint32_t differ_columns = 0;
  uint64_t ranked_columns = 0;  // For --where, at most.
  bool has_groups = false;
  uint64_t excluded_pairs = 0;
  double pair_id_bytes = 16;  // For both ids.
  // Under APPROX: how many lists there are, how many a query meets, and whether an index has them already.
  uint32_t lists = 0;
  double probes = 0;
  uint64_t sampled_queries = 0;
  uint64_t enlarged_sample = 0;      // If matches are rare. No task holds all of it.
  uint64_t sample_answer_bytes = 0;  // If not 0, each reader has the sample and so much of answers to it.
  bool has_index = false;
  bool reads_runs = false;  // Holders read their stripes from an index, so no reader keeps any of the base.
  bool seeks = false;       // Rows find their lists through zones.
  bool may_sieve = false;
  bool may_spill = false;
  bool has_separate_leader = false;  // It runs in no worker's process.
  bool has_threshold = false;
  uint32_t likely_matches = 0;
  bool has_query_ids = true;
  uint64_t most_block_rows = UINT32_MAX;  // Fewer once a block has been crowded.
  bool streams_queries = false;           // Both are set only by planner/streaming.
  bool streams_base = false;
  Likeness like;

  // How often a base row may come, once it has its list.
  uint32_t listings() const { return may_spill ? 2 : 1; }
  bool lists_are_keys() const { return has_keys && lists == 0; }
  // In memory, with the position and the key.
  double query_bytes() const { return dims * value_bytes + 16 + query_attribute_bytes; }
  double row_bytes() const {
    return (coded_bytes > 0 ? coded_bytes : dims * value_bytes) + 16 + base_attribute_bytes;
  }
  // Of a row, without any columns that are fetched only for the winners.
  double label_bytes() const {
    const double own =
        carries_base_columns
            ? 12 + std::min(base_attribute_bytes, std::max(base_id_bytes, 64.0) + (has_groups ? 64 : 0))
            : base_attribute_bytes;
    return own + (has_groups ? 24 : 0);  // A group's key has an offset and lengths, and integers as text.
  }
  double all_query_bytes() const { return static_cast<double>(queries) * query_bytes(); }
  double all_base_bytes() const { return static_cast<double>(base_rows) * row_bytes(); }
  // They may be far longer than the base's usual ones. A block is then done in sets, but the reader of a
  // streamed base has those of all blocks at once.
  double excluded_id_bytes() const {
    return std::max(8.0,
                    streams_base ? pair_id_bytes - 8 : std::min(pair_id_bytes - 8, base_attribute_bytes));
  }
  // The ids that go along with a query, if all pairs are for these queries.
  double exclusion_bytes() const {
    const double pairs = static_cast<double>(excluded_pairs) / std::max<double>(queries, 1);
    return std::min<double>(pairs, base_rows) * excluded_id_bytes();
  }
  // Of the base that one query meets.
  double share() const { return lists > 0 ? probes / lists : 1; }
  // Of so many runs of lists. The more lists a run has, the more of a query's probes stay inside it.
  double RegionsProbed(double regions) const {
    return std::min(regions, 1 + (probes - 1) / std::sqrt(std::max(1.0, lists / regions)));
  }
  uint64_t neighbours() const { return std::clamp<uint64_t>(base_rows, 1, std::max(k, 1U)); }
};

}  // namespace nearjoin
