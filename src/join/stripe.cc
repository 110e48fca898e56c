#include "join/stripe.h"

#include <numeric>
#include <utility>

#include "base/arrow_status.h"
#include "join/keys.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

// The attributes lack the vector, which is column 0 of Rows.
constexpr int kPositionAttribute = Rows::kPosition - 1;
constexpr int kIdAttribute = Rows::kId - 1;

int FirstKeyColumn(const JobSpec& spec) { return Rows::kOthers + spec.base().columns_size(); }

Batch GatherAttributes(const JobSpec& spec, const std::vector<Rows>& chunks) {
  std::vector<Batch> batches;
  batches.reserve(chunks.size());
  for (const Rows& chunk : chunks) {
    batches.push_back(
        DropColumns(DropColumns(chunk.batch, FirstKeyColumn(spec), spec.match_on_size()), Rows::kVector, 1));
  }
  return Concatenate(batches);
}

// The kernel's floors know only merits. Without this, every stripe would return k copies of a common row.
void DropTiesThatLose(Hits& hits, const Floors& floors, const Ids& ids) {
  uint32_t kept = 0;
  uint32_t hit = 0;
  for (int query = 0; query < floors.merits_size(); ++query) {
    for (; hit < hits.offsets[query + 1]; ++hit) {
      if (hits.merits[hit] == floors.merits(query) && ids.Key(hits.rows[hit]) > floors.id_keys(query))
        continue;
      hits.rows[kept] = hits.rows[hit];
      hits.merits[kept++] = hits.merits[hit];
    }
    hits.offsets[query + 1] = kept;
  }
  hits.rows.resize(kept);
  hits.merits.resize(kept);
}

}  // namespace

Stripe::Stripe(const Plan& plan, std::vector<Rows> chunks, const Listing& listing, Pool& pool)
    : spec_(plan.spec()),
      chunks_(std::move(chunks)),
      attributes_(GatherAttributes(spec_, chunks_)),
      ids_(*attributes_->column(kIdAttribute)) {
  if (attributes_->num_rows() == 0) return;
  ShardInput input{.metric = MetricOf(spec_),
                   .lists = listing.lists,
                   .expected_k = spec_.k(),
                   .expected_queries = plan.queries().rows() / plan.layout().copies() + 1,
                   .expected_share = listing.expected_share,
                   .prune = !spec_.tuning().no_prune()};
  for (const Rows& chunk : chunks_) {
    if (chunk.size() > 0) input.pieces.push_back(chunk.vectors());
  }
  input.row_before = [this, positions = ValuesOf<uint64_t>(*attributes_, kPositionAttribute)](uint32_t a,
                                                                                              uint32_t b) {
    const auto by_id = ids_.Compare(a, ids_, b);
    return by_id != 0 ? by_id < 0 : positions[a] < positions[b];
  };
  if (!spec_.match_on().empty()) {
    input.expected_share = GroupByKeys(pool);
    input.list_of_row = list_of_row_;
    input.lists = list_of_key_.size();
  } else if (listing.lists > 0) {
    input.list_of_row = ValuesOf<uint32_t>(*attributes_, attributes_->num_columns() - 1);
  }
  shard_ = std::make_unique<Shard>(input, pool);
}

double Stripe::GroupByKeys(Pool& pool) {
  std::vector<Keys> keys(chunks_.size());
  pool.ParallelFor(chunks_.size(), [&](size_t chunk) {
    keys[chunk] = Keys(*chunks_[chunk].batch, FirstKeyColumn(spec_), spec_.match_on_size());
  });
  std::vector<double> sizes;
  list_of_row_.reserve(attributes_->num_rows());
  for (const Keys& chunk : keys) {
    for (size_t row = 0; row < chunk.size(); ++row) {
      const uint32_t list = list_of_key_.try_emplace(chunk[row], list_of_key_.size()).first->second;
      list_of_row_.push_back(list);
      sizes.resize(list_of_key_.size());
      ++sizes[list];
    }
  }
  const auto rows = static_cast<double>(list_of_row_.size());
  return std::inner_product(sizes.begin(), sizes.end(), sizes.begin(), 0.0) / (rows * rows);
}

Scored Stripe::Score(const Rows& queries, Probes probes, const Floors& floors, Pool& pool) const {
  if (!shard_) return {Candidates::None(queries.size())};
  Require(std::cmp_equal(floors.merits_size(), queries.size()), "a floor for each query");

  std::vector<uint32_t> key_offsets{0}, key_lists;
  if (!spec_.match_on().empty()) {
    const Keys keys(*queries.batch, Rows::kOthers, spec_.match_on_size());
    for (size_t query = 0; query < keys.size(); ++query) {
      const auto found = list_of_key_.find(keys[query]);
      if (found != list_of_key_.end() && !keys[query].empty()) key_lists.push_back(found->second);
      key_offsets.push_back(key_lists.size());
    }
    probes = {key_offsets, key_lists};
  }

  Search search{.queries = queries.vectors(),
                .k = spec_.k(),
                .floors = {floors.merits().data(), queries.size()},
                .probes = probes};
  const Ids query_ids(*queries.batch->column(Rows::kId));
  if (spec_.exclude_self()) {
    search.excluded = [&](uint32_t query, uint32_t row) { return query_ids.Compare(query, ids_, row) == 0; };
  }
  Hits hits = shard_->Find(search, pool);
  DropTiesThatLose(hits, floors, ids_);

  // Only a query that meets every list wants to know those of its neighbours.
  const int unwanted = spec_.match_on().empty() && !probes.offsets.empty() ? 1 : 0;
  const Batch found = Take(DropColumns(attributes_, attributes_->num_columns() - unwanted, unwanted),
                           ToArray(std::move(hits.rows)));
  return {{std::move(hits.offsets),
           Unwrap(found->AddColumn(Candidates::kMerit, "merit", ToArray(std::move(hits.merits))))},
          hits.pairs};
}

}  // namespace nearjoin
