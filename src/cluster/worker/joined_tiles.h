// The input of one search for several tiles of one job, whose queries probe.
#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "cluster/worker/segment.h"
#include "join/span.h"

namespace nearjoin {

// A tile's queries in one piece of its tile batch.
struct Stretch {
  // The piece and the picks, until they are in a segment.
  Batch rows;
  std::vector<uint32_t> picks;
  std::shared_ptr<const Segment> segment;
  Segment::Place place;
};

struct ParkedTile {
  std::vector<Stretch> stretches;
  std::shared_ptr<const QuerySubset> subset;  // It lists its members.
  std::shared_ptr<const Floors> floors;       // Of its tile batch.
};

// This worker's own, or one from its inbox.
using TileToJoin = std::variant<std::function<TileInput()>, ParkedTile>;

// For any thread. It reads each run of a segment once, several at a time on `readers`, and moves each vector
// straight to its place. It throws if the disk fails.
TileInput JoinTiles(std::span<const TileToJoin> tiles, Pool& readers, uint64_t worker_bytes);

}  // namespace nearjoin
