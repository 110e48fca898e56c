// The work of a job, with no notion of where or when it runs. Every method is a pure function of the plan
// and its arguments, safe on any thread, and may be repeated.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "join/scratch.h"
#include "join/staging.h"
#include "join/stripe.h"
#include "store/store.h"

namespace nearjoin {

struct Resources {
  Store& store;
  Pool& pool;
  Pool& store_pool;
};

struct Block {
  Rows rows;
  Queries queries;  // Their probes, without the rows.
  Candidates best;  // From earlier passes.
};

// An exact join. Other kinds of job override what they do differently.
class Engine {
 public:
  Engine(Plan plan, const Resources& resources);
  virtual ~Engine() = default;

  const Plan& plan() const { return plan_; }
  // Seals whatever this job ships or stores.
  uint64_t identity() const { return identity_; }

  // A task of a step that scores no blocks. `attempt` is unique, and names the files that it writes.
  virtual Receipt RunTask(const Task& task, uint64_t attempt) const;

  // Stripes are numbered through all passes.
  const std::vector<uint32_t>& ChunksOf(uint32_t stripe) const { return chunks_of_stripe_.at(stripe); }
  virtual Rows ReadChunk(uint32_t chunk) const;
  std::shared_ptr<const Stripe> BuildStripe(std::vector<Rows> chunks) const;
  // The columns of a block that a tile carries.
  Rows TileRows(const Rows& rows) const;
  virtual Scored ScoreTile(const Stripe& stripe, const Rows& rows, const Queries& queries,
                           const Floors& floors) const;

  Block OpenBlock(const Task& task) const;
  // `best` covers every stripe of this pass and the earlier ones.
  Receipt CloseBlock(const Task& task, const Rows& rows, const Candidates& best, uint64_t attempt) const;

 protected:
  virtual Listing listing() const { return {}; }
  virtual Rows ReadBlock(const Task& task) const;
  virtual void AddProbes(const Task& /*task*/, const Rows& /*rows*/, Queries& /*queries*/) const {}
  // Called with the answer over the whole base.
  virtual Receipt FinishBlock(const Task& task, const Rows& rows, const Candidates& best,
                              uint64_t attempt) const;

  // Reads a range, and lists the rows that it skips in the receipt and the job's records.
  Rows ReadAndList(const Snapshot& table, const RowRange& range, const Task& task, Receipt& receipt) const;
  // `name` is unique to the attempt.
  Part WritePart(const std::string& name, const arrow::RecordBatch& rows,
                 const std::shared_ptr<arrow::Schema>& schema) const;

  const Resources& resources() const { return resources_; }
  const Scratch& scratch() const { return scratch_; }
  const Staging& staging() const { return staging_; }

 private:
  Plan plan_;
  Resources resources_;
  uint64_t identity_;
  Scratch scratch_;
  Staging staging_;
  std::vector<std::vector<uint32_t>> chunks_of_stripe_;
};

}  // namespace nearjoin
