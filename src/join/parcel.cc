#include "join/parcel.h"

#include <algorithm>
#include <utility>

#include "base/choices.h"
#include "base/count_up.h"
#include "join/sketch.h"

namespace nearjoin {
namespace {

// Lists the members or the others, whichever are fewer.
PackedParty PackParty(Party party, size_t all) {
  PackedParty packed;
  packed.set_all_but(party.all_but = 2 * party.queries.size() > all);
  const std::vector<uint32_t> listed = party.Members(all);
  packed.mutable_queries()->Assign(listed.begin(), listed.end());
  if (party.probes.size() > 0)
    packed.mutable_probe_offsets()->Assign(party.probes.offsets.begin(), party.probes.offsets.end());
  packed.mutable_probe_lists()->Assign(party.probes.values.begin(), party.probes.values.end());
  return packed;
}

}  // namespace

Party UnpackParty(const PackedParty& packed) {
  Party party{{packed.queries().begin(), packed.queries().end()}, packed.all_but()};
  if (!packed.probe_offsets().empty())
    party.probes.offsets.assign(packed.probe_offsets().begin(), packed.probe_offsets().end());
  party.probes.values.assign(packed.probe_lists().begin(), packed.probe_lists().end());
  return party;
}

std::vector<uint32_t> MembersOfAny(const Span& span, SharedParties parties) {
  std::vector<bool> is_member(span.size());
  for (const auto& party : parties) {
    for (const uint32_t query : party->Members(span.size())) is_member[query] = true;
  }
  std::vector<uint32_t> members = CountUpTo(span.size());
  std::erase_if(members, [&](uint32_t query) { return !is_member[query]; });
  return members;
}

PackedTiles PackAllButQueries(const Span& span, SharedParties parties, std::span<const uint32_t> members) {
  std::vector<uint32_t> places(span.size());
  for (uint32_t place = 0; const uint32_t query : members) places[query] = place++;
  PackedTiles packed;
  *packed.mutable_floors() = span.FloorsFor(members);
  for (const auto& party : parties) {
    std::vector<uint32_t> own = party->Members(span.size());
    for (uint32_t& member : own) member = places[member];
    *packed.add_parties() = PackParty({.queries = std::move(own), .probes = party->probes}, members.size());
  }
  return packed;
}

TileInput JoinTiles(std::vector<TileInput> tiles) {
  if (tiles.size() == 1) return std::move(tiles.front());
  NoteShortcut("joined tiles");
  TileInput joined;
  std::vector<Batch> rows;
  for (const TileInput& tile : tiles) {
    Require(tile.probes.size() == tile.queries.size(), "probes for each query of a joined tile");
    rows.push_back(tile.queries.batch);
    for (size_t query = 0; query < tile.probes.size(); ++query) joined.probes.Append(tile.probes[query]);
    joined.floors.MergeFrom(tile.floors);
  }
  joined.floors.clear_tie_breakers();  // Only some of the tiles may have any.
  joined.queries = {Concatenate(rows)};
  return joined;
}

const std::string& Packer::Whole(const Rows& queries) {
  const std::lock_guard lock(mutex_);
  if (whole_.empty()) whole_ = SealForWire(queries.batch, identity_);
  return whole_;
}

const PackedTiles& Packer::Sketched(const Rows& queries) {
  const std::lock_guard lock(mutex_);
  if (sketched_.queries().empty()) {
    const Sketches sketches = Sketch(queries, metric_);
    sketched_.mutable_centre()->Assign(sketches.centre.begin(), sketches.centre.end());
    sketched_.set_queries(SealBatch(sketches.rows, identity_));
  }
  return sketched_;
}

PackedTiles Packer::Pack(const Span& span, SharedParties parties, bool may_sketch) {
  std::vector<uint32_t> members = MembersOfAny(span, parties);
  // Sketches need no Floors::id_keys.
  const bool sketches = may_sketch && Sketched(span.queries()).queries().size() <=
                                          members.size() * (Whole(span.queries()).size() / span.size() + 8);
  if (sketches) members = CountUpTo(span.size());
  PackedTiles packed = PackAllButQueries(span, parties, members);
  if (sketches) {
    packed.MergeFrom(Sketched(span.queries()));
    packed.mutable_floors()->clear_id_keys();
    packed.mutable_floors()->clear_tie_breakers();
  } else {
    packed.set_queries(members.size() == span.size()
                           ? Whole(span.queries())
                           : SealForWire(Pick(span.queries().batch, std::move(members)), identity_));
  }
  return packed;
}

bool Unpacker::Unseal() {
  try {
    queries_ = {UnsealBatch(std::move(*packed_.mutable_queries()), identity_)};
  } catch (const Error&) {
    return false;
  }
  if (packed_.centre().empty()) return true;
  RoughQueries rough = Unsketch({{packed_.centre().begin(), packed_.centre().end()}, queries_.batch});
  queries_ = std::move(rough.queries);
  errors_ = std::move(rough.errors);
  return true;
}

std::optional<TileInput> Unpacker::At(int tile) {
  if (!is_intact_) is_intact_ = Unseal();
  if (!*is_intact_) return std::nullopt;
  const Party party = UnpackParty(packed_.parties(tile));
  TileInput input = TileOf(party, queries_, packed_.floors());
  if (input.queries.batch == queries_.batch) {
    input.memo = &memo_;
  } else {
    memo_ = {};  // There is room for only one search's.
  }
  if (errors_.empty()) return input;
  for (const uint32_t query : party.Members(queries_.size())) input.errors.push_back(errors_[query]);
  return input;
}

}  // namespace nearjoin
