#include "cluster/worker/joined_tiles.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "exchange/plain_rows.h"
#include "exchange/scratch_rows.h"
#include "exchange/wire_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

// A read that skips the page cache takes a huge page.
constexpr uint64_t kMemoryPerRead = 128 * kMiB;
constexpr uint64_t kMostReadsAtOnce = 8;

Batch JoinStretches(std::span<const Stretch* const> stretches, size_t rows, Pool& readers,
                    size_t reads_at_once) {
  const Stretch& first = *stretches.front();
  const size_t vector_bytes = first.segment ? first.segment->vector_bytes() : VectorBytesOf(*first.rows);
  const std::shared_ptr<arrow::Buffer> vectors = table::AllocateLarge(rows * vector_bytes);
  char* next = vectors->mutable_data_as<char>();
  std::vector<RowSlice> others(stretches.size());
  // In the order in which they are first wanted, so that the disk's calls do not depend on addresses.
  std::map<std::pair<const Segment*, uint32_t>, size_t> read_of_run;
  std::vector<std::pair<const Segment*, std::vector<Segment::Wanted>>> reads;
  for (auto slice = others.begin(); const Stretch* stretch : stretches) {
    const auto& [piece, picks, segment, place] = *stretch;
    NoteShortcut("inbox on scratch", segment != nullptr);
    Require((segment ? segment->vector_bytes() : VectorBytesOf(*piece)) == vector_bytes,
            "vectors of one size");
    if (segment) {
      const auto [read, is_new] = read_of_run.try_emplace({segment.get(), place.run}, reads.size());
      if (is_new) reads.emplace_back().first = segment.get();
      reads[read->second].second.push_back({place, next, &*slice++});
      next += place.count * vector_bytes;
    } else {
      PlainRows::Of(*piece->column_data().front()).value().Visit(picks, [&](const char* row) {
        next = std::copy_n(row, vector_bytes, next);
      });
      *slice++ = {Pick(DropColumns(piece, 0, 1), picks), 0, std::ssize(picks)};
    }
  }
  std::atomic<size_t> begun = 0;
  readers.ParallelFor(std::min(reads.size(), reads_at_once), [&](size_t /*thread*/) {
    for (size_t read = begun++; read < reads.size(); read = begun++) {
      auto& [segment, wanted] = reads[read];
      std::ranges::sort(wanted, {}, [](const Segment::Wanted& some) { return some.place.first; });
      segment->Read(wanted);
    }
  });
  Pool this_thread;
  return WithVectors(JoinSlices(others, this_thread),
                     first.segment ? first.segment->vector_field() : first.rows->schema()->field(0), vectors);
}

}  // namespace

TileInput JoinTiles(std::span<const TileToJoin> tiles, Pool& readers, uint64_t worker_bytes) {
  NoteShortcut("joined tiles", tiles.size() > 1);
  TileInput joined;
  const auto add = [&](size_t queries, const Ragged<uint32_t>& probes, const Floors& floors) {
    Require(probes.size() == queries, "probes for each query of a joined tile");
    const size_t before = joined.probes.values.size();
    for (const uint32_t end : std::span(probes.offsets).subspan(1))
      joined.probes.offsets.push_back(before + end);
    joined.probes.values.insert(joined.probes.values.end(), probes.values.begin(), probes.values.end());
    joined.floors.MergeFrom(floors);
  };
  std::deque<Stretch> own;
  std::vector<const Stretch*> stretches;
  for (const TileToJoin& tile : tiles) {
    if (const auto* parked = std::get_if<ParkedTile>(&tile)) {
      NoteShortcut("inbox");
      const QuerySubset& subset = *parked->subset;
      for (const Stretch& stretch : parked->stretches) stretches.push_back(&stretch);
      add(subset.queries.size(), subset.probes, FloorsAt(subset.queries, *parked->floors));
      continue;
    }
    TileInput input = std::get<std::function<TileInput()>>(tile)();
    if (tiles.size() == 1) return input;
    stretches.push_back(&own.emplace_back(input.queries.batch, CountUpTo(input.queries.size())));
    add(input.queries.size(), input.probes, input.floors);
  }
  if (tiles.size() > 1) joined.floors.clear_tie_breakers();  // Only some of the tiles may have any.
  joined.queries = {JoinStretches(stretches, joined.probes.size(), readers,
                                  std::min(kMostReadsAtOnce, 1 + worker_bytes / kMemoryPerRead))};
  return joined;
}

}  // namespace nearjoin
