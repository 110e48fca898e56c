// Keeps the queries of the tiles that owners have parked at this holder, in memory or on scratch.
//
// A tile batch is arriving, from its first piece to its last, and is then parked. It goes with its last tile.
//
// - Its pieces are checked by their seals, and taken once and in order. The Holder hears of its tiles only
//   when all have come, so no search misses a query.
// - It is admitted only if the planned room can take all of it, and is otherwise declined.
// - It is only a copy: its owner sends again whatever is declined, dropped or damaged here.
//
// In memory, a batch's tiles share its queries. On scratch, pieces gather until they fill a segment, which
// has a run for each line of the elevator. So a stop reads only what it needs, and in few calls. A
// piece that comes while the disk is far behind is refused.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/worker/job_context.h"
#include "cluster/worker/joined_tiles.h"
#include "cluster/worker/ticket.h"
#include "join/tile_batch.h"

namespace nearjoin {

class Inbox {
 public:
  // It hears of tiles that are parked, and again when their floors have come.
  using OnParked = std::function<void(std::vector<Ticket>)>;

  Inbox(JobContext& context, OnParked on_parked) : context_(context), on_parked_(std::move(on_parked)) {}

  void OnPiece(const Caller& caller, const TileBatchPiece& piece, bool takes_tile_batches);
  void OnFloors(TileBatchFloors floors);

  // Removes a tile that is parked.
  ParkedTile Take(const Ticket& ticket);
  void Drop(const Ticket& ticket) { tiles_.erase(ticket); }
  // Of a read. Unless it is only that of a discarded segment, it then takes no more tile batches.
  void NoteFailure(const Error& error);
  void Tidy();

 private:
  struct Waiting {
    Stretch stretch;
    std::pair<uint32_t, bool> line;  // The stripe, and whether its queries are at home there.
    uint64_t bytes = 0;
  };

  // Of all that is held.
  struct Totals {
    uint64_t query_bytes = 0;
    uint64_t other_bytes = 0;
    uint64_t coming_bytes = 0;  // The queries of those that are not yet whole.
  };

  struct Held {
    ~Held();
    // For as long as it lives.
    void CountIn(std::shared_ptr<Totals> all);
    bool is_whole() const { return std::cmp_equal(arrived, floors->merits_size()); }

    std::vector<Ticket> tickets;
    std::shared_ptr<const Floors> floors;
    uint32_t arrived = 0;  // Of its queries.
    uint64_t query_bytes = 0;
    uint64_t other_bytes = 0;
    uint64_t coming_bytes = 0;
    double heard_at = 0;
    std::shared_ptr<Totals> totals;
  };

  struct Tile {
    std::shared_ptr<Held> tile_batch;
    std::shared_ptr<const QuerySubset> subset;  // It lists its members.
    std::vector<std::shared_ptr<Waiting>> stretches;
  };

  std::shared_ptr<Held> Find(uint64_t tile_batch) const;
  uint64_t MemoryBytes() const;
  uint64_t SegmentBytes() const;
  bool HasRoomFor(uint64_t query_bytes, uint64_t other_bytes) const;
  // Null if it is declined.
  std::shared_ptr<Held> Admit(const Address& owner, const TileBatchPiece& first, bool takes_tile_batches);
  void Append(Held& tile_batch, const Batch& rows);
  // Those of the tiles that are still here.
  void Announce(std::vector<Ticket> tickets);
  // Those that are still wanted, and their bytes.
  std::pair<std::vector<std::shared_ptr<Waiting>>, uint64_t> Unwritten() const;
  void Flush();
  void Fail(const Error& error);

  JobContext& context_;
  OnParked on_parked_;
  const std::shared_ptr<Totals> totals_ = std::make_shared<Totals>();
  std::map<Ticket, Tile> tiles_;
  std::map<uint64_t, std::weak_ptr<Held>> tile_batches_;
  std::vector<std::weak_ptr<Waiting>> unwritten_;
  std::vector<std::weak_ptr<const Segment>> segments_;
  uint64_t busy_bytes_ = 0;  // Of the pieces that are being unsealed or written.
  bool is_writing_ = false;
  bool has_failed_ = false;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
