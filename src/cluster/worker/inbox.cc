#include "cluster/worker/inbox.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "base/choices.h"

namespace nearjoin {
namespace {

constexpr uint64_t kSegmentBytes = 16 * kMiB;
constexpr uint64_t kMemoryPerSegment = 12;
constexpr uint64_t kSegmentsBehind = 3;
constexpr uint64_t kBytesPerTile = 512;
constexpr double kAbandonedSeconds = 60;  // For a tile batch's next piece.

}  // namespace

Inbox::Held::~Held() {
  if (!totals) return;
  totals->query_bytes -= query_bytes;
  totals->other_bytes -= other_bytes;
  totals->coming_bytes -= coming_bytes;
}

void Inbox::Held::CountIn(std::shared_ptr<Totals> all) {
  totals = std::move(all);
  totals->query_bytes += query_bytes;
  totals->other_bytes += other_bytes;
  totals->coming_bytes += coming_bytes = query_bytes;
}

std::shared_ptr<Inbox::Held> Inbox::Find(uint64_t tile_batch) const {
  const auto found = tile_batches_.find(tile_batch);
  return found == tile_batches_.end() ? nullptr : found->second.lock();
}

uint64_t Inbox::MemoryBytes() const {
  return MemoryOfInbox(context_.layout().inbox_bytes(), context_.plan().fleet().memory_bytes());
}

uint64_t Inbox::SegmentBytes() const {
  return SizeOf("segment", 1024, std::min(kSegmentBytes, MemoryBytes() / kMemoryPerSegment));
}

bool Inbox::HasRoomFor(uint64_t query_bytes, uint64_t other_bytes) const {
  const Layout& layout = context_.layout();
  uint64_t coming = query_bytes + totals_->coming_bytes;
  query_bytes += totals_->query_bytes;
  other_bytes += totals_->other_bytes;
  const uint64_t room = SizeOf("inbox", 4096, layout.inbox_bytes());
  if (!layout.inbox_on_scratch()) return query_bytes + other_bytes <= room;
  // A segment stays as long as any of its tiles.
  coming += Unwritten().second + busy_bytes_;
  uint64_t written = 0;
  for (const auto& weak : segments_) {
    if (const auto segment = weak.lock()) written += segment->bytes();
  }
  const Scratch& scratch = context_.runtime.scratch();
  return written + coming <= room && scratch.held_bytes() + coming <= scratch.most_bytes() &&
         other_bytes <= MemoryBytes() - kSegmentsBehind * SegmentBytes();
}

std::shared_ptr<Inbox::Held> Inbox::Admit(const Address& owner, const TileBatchPiece& first,
                                          bool takes_tile_batches) {
  const auto& [keys, packed] = std::tie(first.contents().tiles(), first.contents().packed());
  const uint64_t queries = packed.floors().merits_size();
  auto tile_batch = std::make_shared<Held>();
  tile_batch->floors = std::make_shared<const Floors>(packed.floors());
  uint64_t visits = 0;
  for (const TileKey& key : keys.keys()) {
    tile_batch->tickets.emplace_back(owner, keys.task(), key).is_parked = true;
    visits += key.queries();
  }
  tile_batch->other_bytes =
      tile_batch->floors->SpaceUsedLong() + kBytesPerTile * keys.keys_size() + 2 * sizeof(uint32_t) * visits;
  for (const PackedQuerySubset& subset : packed.subsets())
    tile_batch->other_bytes += sizeof(uint32_t) * subset.probe_lists_size();
  tile_batch->query_bytes =
      first.bytes() / queries * (context_.layout().inbox_on_scratch() ? visits : queries);
  const bool has_room = HasRoomFor(tile_batch->query_bytes, tile_batch->other_bytes);
  NoteShortcut("full inbox", !has_room);
  if (!takes_tile_batches || has_failed_ || !has_room) {
    TellOwners(context_.peers, &PeerMessage::mutable_decline, tile_batch->tickets);
    return nullptr;
  }
  tile_batch->CountIn(totals_);
  for (int place = 0; const Ticket& ticket : tile_batch->tickets) {
    QuerySubset subset = UnpackSubset(packed.subsets(place++));
    tiles_[ticket] = {tile_batch, std::make_shared<const QuerySubset>(subset.Members(queries), false,
                                                                      std::move(subset.probes))};
  }
  tile_batches_[first.tile_batch()] = tile_batch;
  return tile_batch;
}

void Inbox::OnPiece(const Caller& caller, const TileBatchPiece& piece, bool takes_tile_batches) {
  std::shared_ptr<Held> tile_batch = Find(piece.tile_batch());
  if (!tile_batch && piece.has_contents()) tile_batch = Admit(caller->first, piece, takes_tile_batches);
  if (tile_batch) tile_batch->heard_at = context_.runtime.Now();
  const uint64_t behind = busy_bytes_ > 0 ? busy_bytes_ + Unwritten().second : 0;
  if (!tile_batch || piece.first() > tile_batch->arrived ||
      (context_.layout().inbox_on_scratch() && (has_failed_ || behind > kSegmentsBehind * SegmentBytes())))
    return context_.calls.Confirm(caller, false);

  const auto sealed = std::make_shared<std::string>(piece.queries());
  busy_bytes_ += sealed->size();
  const auto finish = [this, caller, number = piece.tile_batch(), first = piece.first(),
                       bytes = sealed->size()](const Batch& rows) {
    busy_bytes_ -= bytes;
    context_.peers.NoteRows(caller->first, rows != nullptr);
    context_.calls.Confirm(caller, rows != nullptr);
    if (const auto tile_batch = Find(number); rows && tile_batch && tile_batch->arrived == first)
      Append(*tile_batch, rows);
  };
  scope_.Try(
      Scope::Lane::kStore, 0,
      [sealed, identity = context_.work->identity() + Hash(piece.first(), piece.tile_batch())] {
        return UnsealBatch(std::move(*sealed), identity);
      },
      finish, [finish](const Error& /*damage*/) { finish(nullptr); });
}

void Inbox::Append(Held& tile_batch, const Batch& rows) {
  const uint32_t first = std::exchange(tile_batch.arrived, tile_batch.arrived + rows->num_rows());
  const uint64_t row_bytes = DivideUp(BytesToCopy(rows), rows->num_rows());
  for (const Ticket& ticket : tile_batch.tickets) {
    const auto tile = tiles_.find(ticket);
    if (tile == tiles_.end()) continue;
    const std::vector<uint32_t>& members = tile->second.subset->queries;
    std::vector<uint32_t> picks(std::ranges::lower_bound(members, first),
                                std::ranges::lower_bound(members, tile_batch.arrived));
    for (uint32_t& pick : picks) pick -= first;
    if (picks.empty()) continue;
    const uint64_t bytes = picks.size() * row_bytes;
    const auto stretch = std::make_shared<Waiting>(
        Stretch{rows, std::move(picks)}, std::pair(ticket.stripe, ticket.standing == TileKey::HOME), bytes);
    tile->second.stretches.push_back(stretch);
    if (context_.layout().inbox_on_scratch()) unwritten_.push_back(stretch);
  }
  if (tile_batch.is_whole()) totals_->coming_bytes -= std::exchange(tile_batch.coming_bytes, 0);
  Flush();
  if (tile_batch.is_whole()) Announce(tile_batch.tickets);
}

void Inbox::Announce(std::vector<Ticket> tickets) {
  std::erase_if(tickets, [&](const Ticket& ticket) { return !tiles_.contains(ticket); });
  on_parked_(std::move(tickets));
}

std::pair<std::vector<std::shared_ptr<Inbox::Waiting>>, uint64_t> Inbox::Unwritten() const {
  std::vector<std::shared_ptr<Waiting>> stretches;
  uint64_t bytes = 0;
  for (const auto& weak : unwritten_) {
    if (auto stretch = weak.lock()) bytes += stretches.emplace_back(std::move(stretch))->bytes;
  }
  return {std::move(stretches), bytes};
}

void Inbox::Flush() {
  auto [stretches, bytes] = Unwritten();
  if (is_writing_ || has_failed_ || stretches.empty() || bytes < SegmentBytes()) return;
  is_writing_ = true;
  busy_bytes_ += bytes;
  unwritten_.clear();
  std::ranges::stable_sort(stretches, {}, &Waiting::line);
  std::vector<RowSlice> pieces;
  std::map<Batch, uint32_t> first_of_piece;
  Ragged<uint32_t> runs;
  const Waiting* last = nullptr;
  for (uint32_t rows = 0; const auto& waiting : stretches) {
    Stretch& stretch = waiting->stretch;
    const auto [piece, is_new] = first_of_piece.try_emplace(stretch.rows, rows);
    if (is_new) rows += pieces.emplace_back(stretch.rows, 0, stretch.rows->num_rows()).count;
    if (last == nullptr || last->line != waiting->line) runs.Append({});
    last = waiting.get();
    stretch.place = {static_cast<uint32_t>(runs.size() - 1),
                     static_cast<uint32_t>(runs[runs.size() - 1].size()),
                     static_cast<uint32_t>(stretch.picks.size())};
    for (const uint32_t pick : stretch.picks) runs.values.push_back(piece->second + pick);
    runs.offsets.back() = runs.values.size();
  }
  scope_.Try(
      Scope::Lane::kStore, 0,
      [work = context_.work, pieces, runs] {
        return std::make_shared<const Segment>(work->resources().scratch, pieces, runs);
      },
      [this, stretches, bytes](const std::shared_ptr<const Segment>& segment) {
        for (const auto& waiting : stretches)
          waiting->stretch = {.segment = segment, .place = waiting->stretch.place};
        segments_.push_back(segment);
        if (!Pays("keeping a segment", true)) context_.runtime.scratch().DiscardSpare();
        is_writing_ = false;
        busy_bytes_ -= bytes;
        Flush();
      },
      std::bind_front(&Inbox::Fail, this));
}

void Inbox::OnFloors(TileBatchFloors floors) {
  const std::shared_ptr<Held> tile_batch = Find(floors.tile_batch());
  if (!tile_batch || !tile_batch->is_whole()) return;
  *floors.mutable_floors()->mutable_own_lists() = tile_batch->floors->own_lists();
  tile_batch->floors = std::make_shared<const Floors>(std::move(*floors.mutable_floors()));
  for (Ticket& ticket : tile_batch->tickets) {
    if (ticket.standing == TileKey::FLOORLESS) ticket.standing = TileKey::VISITOR;
  }
  Announce(tile_batch->tickets);
}

ParkedTile Inbox::Take(const Ticket& ticket) {
  const Tile tile = std::move(tiles_.extract(ticket).mapped());
  ParkedTile taken{.subset = tile.subset, .floors = tile.tile_batch->floors};
  for (const auto& waiting : tile.stretches) taken.stretches.push_back(waiting->stretch);
  return taken;
}

void Inbox::NoteFailure(const Error& error) {
  if (error.kind() != ErrorKind::kUnavailable) Fail(error);
}

void Inbox::Fail(const Error& error) {
  if (!std::exchange(has_failed_, true)) spdlog::warn("this worker parks no more tiles: {}", error.what());
}

void Inbox::Tidy() {
  const auto is_gone = [](const auto& weak) { return weak.expired(); };
  std::erase_if(segments_, is_gone);
  std::erase_if(unwritten_, is_gone);
  const double now = context_.runtime.Now();
  std::erase_if(tile_batches_, [&](const auto& entry) {
    const std::shared_ptr<Held> tile_batch = entry.second.lock();
    if (tile_batch && (tile_batch->is_whole() || now - tile_batch->heard_at < kAbandonedSeconds))
      return false;
    if (tile_batch) std::ranges::for_each(tile_batch->tickets, std::bind_front(&Inbox::Drop, this));
    return true;
  });
}

}  // namespace nearjoin
