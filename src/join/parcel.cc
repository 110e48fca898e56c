#include "join/parcel.h"

#include <algorithm>
#include <utility>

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

Party UnpackParty(const PackedParty& packed) {
  Party party{{packed.queries().begin(), packed.queries().end()}, packed.all_but()};
  if (!packed.probe_offsets().empty())
    party.probes.offsets.assign(packed.probe_offsets().begin(), packed.probe_offsets().end());
  party.probes.values.assign(packed.probe_lists().begin(), packed.probe_lists().end());
  return party;
}

}  // namespace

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

PackedTiles Packer::Pack(const Span& span, std::span<const std::shared_ptr<const Party>> parties,
                         bool may_sketch) {
  std::vector<uint32_t> places(span.size());
  for (const auto& party : parties) {
    for (const uint32_t query : party->Members(span.size())) places[query] = 1;
  }
  const size_t needed = std::ranges::count(places, 1);
  // Sketches need no Floors::id_keys.
  const bool sketches = may_sketch && Sketched(span.queries()).queries().size() <=
                                          needed * (Whole(span.queries()).size() / span.size() + 8);
  Party all;
  for (uint32_t query = 0; query < places.size(); ++query) {
    if (std::exchange(places[query], all.queries.size()) == 1 || sketches) all.queries.push_back(query);
  }

  TileInput input = span.TileFor(all);
  PackedTiles packed;
  if (sketches) {
    packed = Sketched(input.queries);
    input.floors.clear_id_keys();
  } else {
    packed.set_queries(needed == span.size() ? Whole(input.queries)
                                             : SealForWire(input.queries.batch, identity_));
  }
  *packed.mutable_floors() = std::move(input.floors);
  for (const auto& party : parties) {
    std::vector<uint32_t> members = party->Members(span.size());
    for (uint32_t& member : members) member = places[member];
    *packed.add_parties() =
        PackParty({.queries = std::move(members), .probes = party->probes}, all.queries.size());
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
