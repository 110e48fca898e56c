#include "index/row_matching.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "base/ragged.h"
#include "exchange/keys.h"
#include "index/index_planner.h"
#include "index/moves.h"
#include "index/row_digests.h"
#include "index/source_rows.h"
#include "index/stored_run.h"

namespace nearjoin {
namespace {

// The sender is a chunk or a run, and the row is a number within it.
enum DigestColumn { kHigh, kLow, kSender, kRow };
constexpr uint32_t kNoRow = UINT32_MAX;

// A base may repeat one row without end. So a partition takes only about twice its share from each sender,
// and further rows go anywhere. A match that is missed only costs a write.
Batch Partitioned(const Plan& plan, uint32_t sender, RowDigests digests, std::vector<uint32_t> rows) {
  const uint32_t partitions = MatchPartitions(plan);
  const size_t most = 2 * rows.size() / partitions + 16;
  std::vector<uint32_t> counts(partitions);
  std::vector<uint32_t> partition_of(rows.size());
  for (uint32_t row = 0, spare = sender; row < rows.size(); ++row) {
    const uint32_t partition = (digests.high[row] >> 32) * partitions >> 32;
    partition_of[row] = ++counts[partition] <= most ? partition : spare++ % partitions;
  }
  Ragged<uint32_t> groups = GroupBy(partition_of, partitions);
  std::vector<uint64_t> keys;
  keys.reserve(rows.size());
  for (uint32_t partition = 0; partition < partitions; ++partition)
    keys.resize(groups.offsets[partition + 1], partition);
  std::vector<uint32_t> senders(rows.size(), sender);
  const Batch all = ToBatch({ToArray(std::move(digests.high)), ToArray(std::move(digests.low)),
                             ToArray(std::move(senders)), ToArray(std::move(rows))});
  return WithKeys(Take(all, ToArray(std::move(groups.values))), std::move(keys));
}

// The digests that a partition got from one kind of sender.
struct Received {
  Received(const Batch& batch, size_t sender_count) {
    if (!batch) return;
    high = ValuesOf<uint64_t>(*batch, kHigh);
    low = ValuesOf<uint64_t>(*batch, kLow);
    senders = ValuesOf<uint32_t>(*batch, kSender);
    rows = ValuesOf<uint32_t>(*batch, kRow);
    order = GroupBy(senders, sender_count).values;
  }

  std::pair<uint64_t, uint64_t> DigestAt(uint32_t item) const { return {high[item], low[item]}; }

  // A verdict for each item that has a position.
  Batch VerdictsOf(const std::vector<uint64_t>& positions) const {
    std::vector<uint32_t> judged_rows;
    std::vector<uint64_t> judged_positions;
    std::vector<uint64_t> keys;
    for (const uint32_t item : order) {
      if (positions[item] == kNowhere) continue;
      judged_rows.push_back(rows[item]);
      judged_positions.push_back(positions[item]);
      keys.push_back(senders[item]);
    }
    return WithKeys(ToBatch({ToArray(std::move(judged_rows)), ToArray(std::move(judged_positions))}),
                    std::move(keys));
  }

  static constexpr uint64_t kNowhere = UINT64_MAX;
  std::span<const uint64_t> high;
  std::span<const uint64_t> low;
  std::span<const uint32_t> senders;
  std::span<const uint32_t> rows;
  std::vector<uint32_t> order;  // By sender, and then by row.
};

}  // namespace

Batch DigestsOfChunk(const Plan& plan, uint32_t chunk, const Rows& rows) {
  arrow::ArrayVector attributes;
  for (const int place : PlacesOfAttributes(plan.base()))
    attributes.push_back(rows.batch->column(Rows::kId + place));
  const uint64_t first = plan.chunks(static_cast<int>(chunk)).first();
  std::vector<uint32_t> numbers(rows.size());
  std::ranges::transform(rows.positions(), numbers.begin(),
                         [&](uint64_t position) { return position - first; });
  return Partitioned(plan, chunk, DigestRows(rows.vectors(), attributes), std::move(numbers));
}

Batch DigestsOfRun(const Plan& plan, uint32_t run, const IndexFiles& files, Store& store,
                   Counters& counters) {
  const StoredRun stored(plan, run, files, store, counters);
  const Batch read = stored.ReadDigests();
  const std::vector<uint64_t> present = stored.PresentSourceRows(ValuesOf<uint64_t>(*read, 0));
  const auto high = ValuesOf<uint64_t>(*read, 1);
  const auto low = ValuesOf<uint64_t>(*read, 2);
  const SourceRows source_rows(plan.base(), plan.index().manifest().first_source_rows());
  RowDigests digests;
  std::vector<uint32_t> vacant;
  for (uint32_t row = 0; row < present.size(); ++row) {
    if (present[row] == kRemoved || source_rows.PositionOf(present[row])) continue;
    digests.high.push_back(high[row]);
    digests.low.push_back(low[row]);
    vacant.push_back(row);
  }
  return Partitioned(plan, run, std::move(digests), std::move(vacant));
}

Verdicts MatchDigests(const Plan& plan, const Batch& of_runs, const Batch& of_chunks) {
  const Received stored(of_runs, RunsOf(plan));
  const Received read(of_chunks, plan.chunks_size());
  // The stored rows in each bucket form a chain, the earliest first, which a row leaves once it is matched.
  std::vector<uint32_t> buckets(std::bit_ceil(2 * stored.order.size()), kNoRow);
  const auto bucket_of = [&](uint64_t low) { return &buckets[low & (buckets.size() - 1)]; };
  std::vector<uint32_t> next(stored.order.size());
  for (const uint32_t item : stored.order | std::views::reverse)
    next[item] = std::exchange(*bucket_of(stored.low[item]), item);

  std::vector<uint64_t> moved_to(stored.order.size(), Received::kNowhere);
  std::vector<uint64_t> new_at(read.order.size(), Received::kNowhere);
  for (const uint32_t item : read.order) {
    const uint64_t position = plan.chunks(static_cast<int>(read.senders[item])).first() + read.rows[item];
    uint32_t* link = bucket_of(read.low[item]);
    while (*link != kNoRow && stored.DigestAt(*link) != read.DigestAt(item)) link = &next[*link];
    if (*link == kNoRow) {
      new_at[item] = position;
    } else {
      moved_to[std::exchange(*link, next[*link])] = position;
    }
  }
  return {read.VerdictsOf(new_at), stored.VerdictsOf(moved_to)};
}

Rows NewRows(const Rows& chunk, const arrow::RecordBatch& verdicts) {
  const auto wanted = ValuesOf<uint64_t>(verdicts, kVerdictPosition);
  const auto positions = chunk.positions();
  std::vector<uint32_t> rows;
  for (const uint32_t verdict : OrderOf(wanted))
    rows.push_back(std::ranges::lower_bound(positions, wanted[verdict]) - positions.begin());
  return {Take(chunk.batch, ToArray(std::move(rows)))};
}

}  // namespace nearjoin
