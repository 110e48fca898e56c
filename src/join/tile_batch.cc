#include "join/tile_batch.h"

#include <algorithm>
#include <utility>

#include "base/count_up.h"
#include "join/sketch.h"

namespace nearjoin {
namespace {

// Lists the members or the others, whichever are fewer.
PackedQuerySubset PackSubset(QuerySubset subset, size_t all) {
  PackedQuerySubset packed;
  packed.set_all_but(subset.all_but = 2 * subset.queries.size() > all);
  const std::vector<uint32_t> listed = subset.Members(all);
  packed.mutable_queries()->Assign(listed.begin(), listed.end());
  if (subset.probes.size() > 0)
    packed.mutable_probe_offsets()->Assign(subset.probes.offsets.begin(), subset.probes.offsets.end());
  packed.mutable_probe_lists()->Assign(subset.probes.values.begin(), subset.probes.values.end());
  return packed;
}

}  // namespace

QuerySubset UnpackSubset(const PackedQuerySubset& packed) {
  QuerySubset subset{{packed.queries().begin(), packed.queries().end()}, packed.all_but()};
  if (!packed.probe_offsets().empty())
    subset.probes.offsets.assign(packed.probe_offsets().begin(), packed.probe_offsets().end());
  subset.probes.values.assign(packed.probe_lists().begin(), packed.probe_lists().end());
  return subset;
}

std::vector<uint32_t> MembersOfAny(const Span& span, SharedSubsets subsets) {
  std::vector<bool> is_member(span.size());
  for (const auto& subset : subsets) {
    for (const uint32_t query : subset->Members(span.size())) is_member[query] = true;
  }
  std::vector<uint32_t> members = CountUpTo(span.size());
  std::erase_if(members, [&](uint32_t query) { return !is_member[query]; });
  return members;
}

PackedTiles PackAllButQueries(const Span& span, SharedSubsets subsets, std::span<const uint32_t> members) {
  std::vector<uint32_t> places(span.size());
  for (uint32_t place = 0; const uint32_t query : members) places[query] = place++;
  PackedTiles packed;
  *packed.mutable_floors() = span.FloorsFor(members);
  for (const auto& subset : subsets) {
    std::vector<uint32_t> own = subset->Members(span.size());
    for (uint32_t& member : own) member = places[member];
    *packed.add_subsets() = PackSubset({.queries = std::move(own), .probes = subset->probes}, members.size());
  }
  return packed;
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

PackedTiles Packer::Pack(const Span& span, SharedSubsets subsets, bool may_sketch) {
  std::vector<uint32_t> members = MembersOfAny(span, subsets);
  // Sketches need no Floors::id_keys.
  const bool sketches = may_sketch && Sketched(span.queries()).queries().size() <=
                                          members.size() * (Whole(span.queries()).size() / span.size() + 8);
  if (sketches) members = CountUpTo(span.size());
  PackedTiles packed = PackAllButQueries(span, subsets, members);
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
  const QuerySubset subset = UnpackSubset(packed_.subsets(tile));
  TileInput input = TileOf(subset, queries_, packed_.floors());
  if (input.queries.batch == queries_.batch) {
    input.memo = &memo_;
  } else {
    memo_ = {};  // There is room for only one search's.
  }
  if (errors_.empty()) return input;
  for (const uint32_t query : subset.Members(queries_.size())) input.errors.push_back(errors_[query]);
  return input;
}

}  // namespace nearjoin
