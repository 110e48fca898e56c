#include "partition/partition.h"

#include <algorithm>

#include "base/error.h"
#include "partition/row_weights.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// Each chunk goes to the stripe with the least so far. That separates neighbouring chunks, so every
// stripe is a fair sample even of a sorted base.
class ByChunks final : public Partition {
 public:
  explicit ByChunks(const Plan& plan) : slots_(plan.layout().stripes()) {
    const RowWeights weights(plan);
    std::vector<Weight> chunks;
    for (const RowRange& chunk : plan.chunks()) chunks.push_back(weights.Of(chunk));
    for (uint32_t chunk = 0; const uint32_t stripe : DealByWeight(chunks, slots_.size()))
      slots_[stripe].push_back(chunk++);
  }

  std::span<const uint32_t> ChunksOf(uint32_t stripe) const override { return slots_.at(stripe); }
  void RequireComplete(uint32_t /*stripe*/, const ListCounts& /*found*/) const override {}
  const Deal* deal() const override { return nullptr; }

 private:
  std::vector<std::vector<uint32_t>> slots_;
};

// A stripe is some whole lists, and has rows of every chunk.
class ByLists final : public Partition {
 public:
  explicit ByLists(std::shared_ptr<const Deal> deal) : deal_(std::move(deal)) {}

  std::span<const uint32_t> ChunksOf(uint32_t /*stripe*/) const override { return {}; }

  void RequireComplete(uint32_t stripe, const ListCounts& found) const override {
    Require(deal_->IsComplete(stripe, found), "a stripe to have the rows of every chunk once");
  }

  const Deal* deal() const override { return deal_.get(); }

 private:
  std::shared_ptr<const Deal> deal_;
};

// A stripe is some runs of an index. Its chunks are in order, and each lies in one file.
class ByRuns final : public Partition {
 public:
  ByRuns(const Plan& plan, std::shared_ptr<const Deal> deal)
      : slots_(plan.layout().stripes()), deal_(std::move(deal)) {
    const IndexInput& index = *IndexOf(plan);
    for (int chunk = 0, file = 0; chunk < plan.chunks_size(); ++chunk) {
      while (index.table().files(file).first_position() + index.table().files(file).rows() <=
             plan.chunks(chunk).first())
        ++file;
      slots_[index.stripe_of_run(static_cast<int>(index.run_of_file(file)))].push_back(chunk);
    }
  }

  std::span<const uint32_t> ChunksOf(uint32_t stripe) const override { return slots_.at(stripe); }

  void RequireComplete(uint32_t stripe, const ListCounts& found) const override {
    for (uint32_t list = 0; list < found.rows.size(); ++list) {
      Require(found.rows[list] == 0 || std::ranges::binary_search(deal_->PartsOf(list), stripe),
              "an index's files to hold only the lists of their runs");
    }
  }

  const Deal* deal() const override { return deal_.get(); }

 private:
  std::vector<std::vector<uint32_t>> slots_;
  std::shared_ptr<const Deal> deal_;
};

}  // namespace

StoredDeal DealOfRuns(const Plan& plan, const Lists& lists) {
  StoredDeal deal;
  deal.set_parts(plan.layout().stripes());
  *deal.mutable_first_keys() = IndexOf(plan)->run_keys();
  *deal.mutable_part_of_run() = IndexOf(plan)->stripe_of_run();
  // A list that the sample missed may still have rows.
  for (const uint32_t rows : lists.sampled_rows()) deal.add_rows_of_list(rows + 1);
  return deal;
}

std::shared_ptr<const Partition> MakePartition(const Plan& plan, const Findings& findings) {
  if (StripesAreRuns(plan))
    return std::make_shared<ByRuns>(plan, std::make_shared<const Deal>(DealOfRuns(plan, findings.lists())));
  if (!plan.layout().exchanges_base()) return std::make_shared<ByChunks>(plan);
  const auto& deal = findings.base_deal ? findings.base_deal : findings.early_deal;
  return deal ? std::make_shared<ByLists>(deal) : nullptr;
}

}  // namespace nearjoin
