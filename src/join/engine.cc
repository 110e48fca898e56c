#include "join/engine.h"

#include <format>
#include <queue>

#include "base/hash.h"
#include "join/result.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/status.h"
#include "table/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Each chunk goes to the lightest stripe so far. Neighbours then part, so that every stripe is a fair
// sample even of a sorted base.
std::vector<std::vector<uint32_t>> DealChunks(const Plan& plan) {
  std::vector<std::vector<uint32_t>> stripes(plan.layout().passes() * plan.layout().stripes());
  using Load = std::pair<uint64_t, uint32_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) lightest.emplace(0, stripe);
  for (int chunk = 0; !stripes.empty() && chunk < plan.chunks_size(); ++chunk) {
    const auto [rows, stripe] = lightest.top();
    lightest.pop();
    stripes[stripe].push_back(chunk);
    lightest.emplace(rows + plan.chunks(chunk).count(), stripe);
  }
  return stripes;
}

// The passes over one set of blocks are consecutive steps.
std::string CarryFile(uint32_t step, uint32_t block) { return std::format("carry-{}-{}", step, block); }

}  // namespace

Engine::Engine(Plan plan, const Resources& resources)
    : plan_(std::move(plan)),
      resources_(resources),
      identity_(Hash(plan_.run_id())),
      scratch_(resources.store, ScratchFolder(plan_)),
      staging_(plan_, scratch_, identity_),
      chunks_of_stripe_(DealChunks(plan_)) {}

Receipt Engine::RunTask(const Task& task, uint64_t /*attempt*/) const {
  const auto index = static_cast<int>(task.index());
  Receipt receipt;
  switch (plan_.steps(static_cast<int>(task.step())).kind()) {
    case Step::CHECK_BASE:
      ReadAndList(plan_.base(), plan_.chunks(index), task, receipt);
      break;
    case Step::STAGE_QUERIES:
      staging_.Write(index, ReadAndList(plan_.queries(), plan_.query_ranges(index), task, receipt));
      break;
    case Step::CHECK_IDS:
      staging_.CheckIds(index, resources_.store, resources_.store_pool);
      break;
    default:
      Require(false, "a task that this kind of job has");
  }
  return receipt;
}

Rows Engine::ReadAndList(const Snapshot& table, const RowRange& range, const Task& task,
                         Receipt& receipt) const {
  std::vector<InvalidRow> skipped;
  Rows rows = ReadRows(resources_.store, table, range, skipped);
  receipt.mutable_counters()->set_bytes_read(receipt.counters().bytes_read() + BytesOf(rows.batch));
  if (skipped.empty()) return rows;
  std::string lines;
  for (const InvalidRow& row : skipped) {
    lines += ToJson(row) + "\n";
    if (receipt.skipped_size() < kSkippedRowsShown) *receipt.add_skipped() = row;
  }
  receipt.set_skipped_rows(receipt.skipped_rows() + skipped.size());
  resources_.store.Put(std::format("{}/{}-{:012}.jsonl", SkippedFolder(plan_), task.step(), range.first()),
                       lines);
  return rows;
}

Rows Engine::ReadChunk(uint32_t chunk) const {
  std::vector<InvalidRow> listed_by_check_base;
  return ReadRows(resources_.store, plan_.base(), plan_.chunks(static_cast<int>(chunk)),
                  listed_by_check_base);
}

std::shared_ptr<const Stripe> Engine::BuildStripe(std::vector<Rows> chunks) const {
  return std::make_shared<Stripe>(plan_, std::move(chunks), listing(), resources_.pool);
}

Rows Engine::TileRows(const Rows& rows) const {
  return {DropColumns(rows.batch, Rows::kOthers, plan_.spec().queries().columns_size())};
}

Scored Engine::ScoreTile(const Stripe& stripe, const Rows& rows, const Queries& queries,
                         const Floors& floors) const {
  return stripe.Score(rows, {queries.probe_offsets(), queries.probe_lists()}, floors, resources_.pool);
}

Rows Engine::ReadBlock(const Task& task) const {
  if (!plan_.layout().reads_in_place()) return staging_.ReadBlock(task.index());
  std::vector<InvalidRow> never_skipped;
  return ReadRows(resources_.store, plan_.queries(), plan_.query_ranges(static_cast<int>(task.index())),
                  never_skipped);
}

Block Engine::OpenBlock(const Task& task) const {
  Block block{.rows = ReadBlock(task)};
  AddProbes(task, block.rows, block.queries);
  if (plan_.steps(static_cast<int>(task.step())).pass() == 0) {
    block.best = Candidates::None(block.rows.size());
  } else {
    SealedCandidates carried;
    Require(carried.ParseFromString(scratch_.Read(CarryFile(task.step() - 1, task.index()))), "a carry file");
    block.best = UnsealCandidates(std::move(carried), identity_);
  }
  return block;
}

Receipt Engine::CloseBlock(const Task& task, const Rows& rows, const Candidates& best,
                           uint64_t attempt) const {
  if (plan_.steps(static_cast<int>(task.step())).pass() + 1 == plan_.layout().passes()) {
    return FinishBlock(task, rows, best, attempt);
  }
  scratch_.Write(CarryFile(task.step(), task.index()), {SealCandidates(best, identity_).SerializeAsString()});
  return {};
}

Receipt Engine::FinishBlock(const Task& task, const Rows& rows, const Candidates& best,
                            uint64_t attempt) const {
  const auto schema = ResultSchema(plan_);
  const Batch result = ResultRows(plan_.spec(), rows, best, *schema);
  Receipt receipt;
  receipt.set_queries(rows.size());
  if (plan_.layout().reads_in_place()) {
    staging_.Write(task.index(), rows);
    receipt.mutable_counters()->set_bytes_read(BytesOf(rows.batch));
  }
  if (result->num_rows() > 0) {
    *receipt.add_parts() = WritePart(std::format("{:07}-{:016x}", task.index(), attempt), *result, schema);
  }
  return receipt;
}

Part Engine::WritePart(const std::string& name, const arrow::RecordBatch& rows,
                       const std::shared_ptr<arrow::Schema>& schema) const {
  const std::string bytes = EncodeParquet(rows, schema, kBaseIdColumn);
  Part part;
  part.set_path(std::format("{}/{}.pq", PartFolder(plan_), name));
  part.set_size(bytes.size());
  part.set_rows(rows.num_rows());
  resources_.store.PutIfAbsent(PartRoot(plan_) + "/" + part.path(), bytes);
  return part;
}

}  // namespace nearjoin
