#include "partition/partition.h"

#include <algorithm>
#include <numeric>

#include "base/count_up.h"
#include "base/error.h"
#include "partition/row_weights.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

uint64_t FactorOfLists(const Plan& plan, const Broadcasts& broadcasts) {
  return StripesAreListed(plan) && broadcasts.hashes.contains(Step::TRAIN)
             ? broadcasts.hashes.at(Step::TRAIN) | 1
             : 1;
}

// Queries seek a list only where the deal has it.
void RequireOwnLists(const Deal& deal, uint32_t stripe, const ListCounts& found, std::string_view expected) {
  for (uint32_t list = 0; list < found.rows.size(); ++list)
    Require(found.rows[list] == 0 || std::ranges::binary_search(deal.PartsOf(list), stripe), expected);
}

// Holders read whole chunks.
class OfChunks : public Partition {
 public:
  std::span<const uint32_t> ChunksOf(uint32_t stripe) const final { return slots_.at(stripe); }

 protected:
  void Assign(const Plan& plan, const Broadcasts& broadcasts, const std::vector<uint32_t>& stripe_of_chunk) {
    slots_.resize(plan.layout().stripes());
    for (uint32_t chunk = 0; const uint32_t stripe : stripe_of_chunk) slots_[stripe].push_back(chunk++);
    const auto of = [&](const std::vector<uint32_t>& chunks) {
      return FingerprintOfStripe(plan, broadcasts, {}, chunks);
    };
    std::vector<uint64_t> each(slots_.size());
    std::ranges::transform(slots_, each.begin(), of);
    uint64_t rows = 0;
    for (const RowRange& chunk : plan.chunks()) rows += chunk.count();
    Describe(plan, std::move(each), of(CountUpTo(plan.chunks_size())), rows);
  }

 private:
  std::vector<std::vector<uint32_t>> slots_;
};

// Each chunk goes to the stripe with the least so far. That separates neighbouring chunks, so every
// stripe is a fair sample even of a sorted base.
class ByChunks final : public OfChunks {
 public:
  ByChunks(const Plan& plan, const Broadcasts& broadcasts) {
    const RowWeights weights(plan);
    std::vector<Weight> chunks;
    for (const RowRange& chunk : plan.chunks()) chunks.push_back(weights.Of(chunk));
    Assign(plan, broadcasts, DealByWeight(chunks, plan.layout().stripes()));
  }

  void RequireComplete(uint32_t /*stripe*/, const ListCounts& /*found*/) const override {}
  const Deal* deal() const override { return nullptr; }
};

// A stripe is some whole lists, and has rows of every chunk.
class ByLists final : public Partition {
 public:
  ByLists(const Plan& plan, const Broadcasts& broadcasts, std::shared_ptr<const Deal> deal)
      : deal_(std::move(deal)) {
    const StoredDeal& stored = deal_->stored();
    std::vector<uint64_t> each(stored.fingerprint_of_part().begin(), stored.fingerprint_of_part().end());
    for (uint64_t& fingerprint : each) fingerprint *= FactorOfLists(plan, broadcasts);
    Describe(plan, std::move(each), stored.fingerprint() * FactorOfLists(plan, broadcasts),
             stored.rows() / (broadcasts.spiller ? 2 : 1));
  }

  std::span<const uint32_t> ChunksOf(uint32_t /*stripe*/) const override { return {}; }

  void RequireComplete(uint32_t stripe, const ListCounts& found) const override {
    RequireOwnLists(*deal_, stripe, found, "a stripe to hold only its own lists");
    Require(found.Fingerprint() == deal_->stored().fingerprint_of_part().at(static_cast<int>(stripe)),
            "a stripe to have the rows of every chunk once");
  }

  const Deal* deal() const override { return deal_.get(); }

 private:
  std::shared_ptr<const Deal> deal_;
};

// A stripe is some runs of an index. Its chunks are in order, and each lies in one file.
class ByRuns final : public OfChunks {
 public:
  ByRuns(const Plan& plan, const Broadcasts& broadcasts)
      : deal_(std::make_shared<const Deal>(DealOfRuns(plan, broadcasts.lists()))) {
    std::vector<uint32_t> stripes;
    const IndexInput& index = *IndexOf(plan);
    for (int chunk = 0, file = 0; chunk < plan.chunks_size(); ++chunk) {
      while (index.table().files(file).first_position() + index.table().files(file).rows() <=
             plan.chunks(chunk).first())
        ++file;
      stripes.push_back(index.stripe_of_run(static_cast<int>(index.run_of_file(file))));
    }
    Assign(plan, broadcasts, stripes);
  }

  void RequireComplete(uint32_t stripe, const ListCounts& found) const override {
    RequireOwnLists(*deal_, stripe, found, "an index's files to hold only the lists of their runs");
  }

  const Deal* deal() const override { return deal_.get(); }

 private:
  std::shared_ptr<const Deal> deal_;
};

}  // namespace

void Partition::Describe(const Plan& plan, std::vector<uint64_t> fingerprints, uint64_t whole,
                         uint64_t rows) {
  fingerprints_ = std::move(fingerprints);
  whole_ = whole;
  has_all_rows_ = !TakesEveryRow(plan) || rows == plan.base().rows();
}

uint64_t Partition::RequireWhole() const {
  Require(has_all_rows_ && std::reduce(fingerprints_.begin(), fingerprints_.end()) == whole_,
          "the stripes to add up to the base");
  return whole_;
}

uint64_t FingerprintOfStripe(const Plan& plan, const Broadcasts& broadcasts, const ListCounts& counts,
                             std::span<const uint32_t> chunks) {
  uint64_t sum = StripesAreGathered(plan) ? counts.Fingerprint() : 0;
  for (const uint32_t chunk : chunks) {
    const RowRange& range = plan.chunks(static_cast<int>(chunk));
    sum += Hash(range.first() + range.count()) - Hash(range.first());
  }
  return sum * FactorOfLists(plan, broadcasts);
}

bool TakesEveryRow(const Plan& plan) {
  return IndexOf(plan) == nullptr && plan.base().spec().where().empty() && !plan.base().spec().skip_invalid();
}

StoredDeal DealOfRuns(const Plan& plan, const Lists& lists) {
  StoredDeal deal;
  deal.set_parts(plan.layout().stripes());
  *deal.mutable_first_keys() = IndexOf(plan)->run_keys();
  *deal.mutable_part_of_run() = IndexOf(plan)->stripe_of_run();
  // A list that the sample missed may still have rows.
  for (const uint32_t rows : lists.sampled_rows()) deal.add_rows_of_list(rows + 1);
  return deal;
}

std::shared_ptr<const Partition> MakePartition(const Plan& plan, const Broadcasts& broadcasts) {
  if (StripesAreRuns(plan)) return std::make_shared<ByRuns>(plan, broadcasts);
  if (!plan.layout().exchanges_base()) return std::make_shared<ByChunks>(plan, broadcasts);
  const auto& deal = broadcasts.base_deal ? broadcasts.base_deal : broadcasts.early_deal;
  return deal ? std::make_shared<ByLists>(plan, broadcasts, deal) : nullptr;
}

}  // namespace nearjoin
