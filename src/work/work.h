// The work of a job, with no notion of where or when it runs. Every method is a pure function of the plan
// and its arguments, safe on any thread, and may be repeated. What is special to a step is in work/steps.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "index/index_input.h"
#include "join/block.h"
#include "join/chunk_answers.h"
#include "join/running_answers.h"
#include "partition/partition.h"
#include "partition/task_io.h"
#include "work/needs.h"
#include "work/solo_gate.h"
#include "work/stripe_room.h"

namespace nearjoin {

// What a finished task hands back.
struct Yield {
  Receipt receipt;
  // Set if the step keeps its products in memory. The caller runs it later, once it has the broadcast that
  // Needs::BroadcastToKeep names, so that reading need not wait for the lists.
  std::function<Product(const Broadcasts&)> make_product;
  Batch rows = nullptr;  // What is in no product: streamed queries, or a set's answers to the sample.
};

struct BuiltStripe {
  std::shared_ptr<const StripeLog> stripe;
  ListCounts counts;
};

class Work {
 public:
  Work(Plan plan, const Resources& resources);

  const Plan& plan() const { return plan_; }
  const Needs& needs() const { return needs_; }
  const Resources& resources() const { return resources_; }
  Store& store() const { return resources_.store; }
  Pool& pool() const { return resources_.pool; }
  // The value with which this job seals all rows that it sends.
  uint64_t identity() const { return identity_; }

  // Runs any task but a block. `inputs` has the rows of each of its needs. `attempt` must be unique, as it
  // names the files that the task writes. If its product `is_at_risk`, it saves the queries' lists for the
  // next try.
  Yield Run(const Task& task, const Broadcasts& broadcasts, const std::vector<Batch>& inputs,
            uint64_t attempt, bool is_at_risk = false) const;
  // Empty if the product's file is missing or damaged, or of another plan or other Need::deals.
  std::optional<Batch> SelectStored(const Task& task, const Selection& selection, uint64_t deals) const;

  // A task of READ_BASE, for a holder. The rows get the keys of their lists if stripes need those.
  std::pair<Batch, Receipt> ReadChunk(const Task& task, const Broadcasts& broadcasts) const;
  bool IsCached(uint32_t chunk) const {
    return index_ && index_->IsCached(plan_.chunks(static_cast<int>(chunk)));
  }
  // The plan has an IndexOf.
  const IndexFiles& index_files() const { return index_->files(); }
  // Makes a slot of the selected rows, where the plan holds a stripe's values.
  HeldRows Hold(const std::vector<Batch>& pieces, const Selection& keys, const Broadcasts& broadcasts) const;
  HeldRows HoldOnScratch(std::span<const RowSlice> slot, const Broadcasts& broadcasts) const;
  // It codes the stripe unless the plan has an elevator. Without the final partition, the caller must check
  // the counts against it later.
  BuiltStripe BuildStripe(const Partition* final_partition, const Broadcasts& broadcasts, uint32_t stripe,
                          std::vector<HeldRows> slots) const;

  // These three are StripeRoom's.
  void AdoptStripe(const StripeLog& stripe) const { stripes_.Adopt(stripe); }
  void OpenStripe(const StripeLog& stripe, const Broadcasts& broadcasts) const {
    stripes_.Open(stripe, broadcasts);
  }
  Scored Score(const StripeLog& stripe, const Broadcasts& broadcasts, Step::Kind kind,
               const TileInput& tile) const;

  // For the families of steps.
  Rows RowsOfChunk(uint32_t chunk, ReadingRoom& room, Receipt& receipt) const;
  Batch Listed(const Rows& chunk, const Broadcasts& broadcasts) const;
  // The best rows that this worker's chunks have had for the sample so far.
  ChunkAnswers& chunk_answers(Step::Kind kind) const {
    return kind == Step::ANSWER_QUARTER ? quarter_answers_ : held_out_answers_;
  }
  // The best rows that this worker has met so far in a streamed base.
  RunningAnswers& running_answers() const { return running_answers_; }
  // Of the index that the job builds.
  const IndexFiles& built_files() const { return *built_files_; }
  // Puts the product in the store or on scratch, if that is where its step keeps it.
  Yield Keep(const Task& task, Yield yield, const Broadcasts& broadcasts) const;
  // Null if the file is missing or damaged, or was sealed on another `basis`.
  Batch ReadStored(const std::string& url, uint64_t basis = 0) const;

 private:
  Plan plan_;
  Resources resources_;
  uint64_t identity_;
  Needs needs_;
  mutable ReadingRoom room_;
  mutable SoloGate large_tasks_;
  mutable StripeRoom stripes_{plan_, resources_.pool};
  mutable ChunkAnswers quarter_answers_;
  mutable ChunkAnswers held_out_answers_;
  mutable RunningAnswers running_answers_{plan_, resources_.store};
  std::optional<IndexReader> index_;
  std::optional<IndexFiles> built_files_;
};

}  // namespace nearjoin
