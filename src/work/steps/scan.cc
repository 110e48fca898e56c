#include "work/steps/scan.h"

#include <cmath>
#include <limits>

#include "base/choices.h"
#include "join/running_answers.h"
#include "plan/folders.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// A task should be worth its lease, while each of a worker's reads gets several and the leader keeps all.
constexpr double kTaskSeconds = 0.25;
constexpr uint64_t kTasksPerRead = 8;
constexpr uint64_t kMostTasks = 1 << 15;
constexpr double kLongJobSeconds = 4;
constexpr uint64_t kMostSavedBytes = 2 * kMiB;

void AddScan(Plan& plan) {
  const Layout& layout = plan.layout();
  const uint64_t chunks = plan.chunks_size();
  const uint64_t reads = uint64_t{plan.fleet().workers()} * layout.reads_per_worker();
  const auto long_ones = static_cast<uint64_t>(static_cast<double>(chunks) * layout.tile_seconds() *
                                               layout.reads_per_worker() / kTaskSeconds);
  const uint64_t tasks =
      SizeOf("scans", 3, std::min({chunks, kMostTasks, std::max(long_ones, kTasksPerRead * reads)}));
  Step& scan = AddStep(plan, Step::READ_BASE, tasks,
                       {FindStep(plan, Step::CHECK_IDS), FindStep(plan, Step::ROUTE_EXCLUSIONS)});
  scan.set_reads_input(true);
  scan.set_keeping(Step::IN_MEMORY);
  scan.set_task_seconds(layout.tile_seconds() * static_cast<double>(chunks) / std::max<double>(tasks, 1));
  Step& merge = AddStep(plan, Step::MERGE_ANSWERS, BlocksOf(plan), {NewestStep(plan)});
  merge.set_tasks_per_worker(layout.blocks_per_worker());
  merge.set_writes_result(true);
}

const Step& ScanOf(const Plan& plan) { return StepAt(plan, *FindStep(plan, Step::READ_BASE)); }

// A row of bytes, keyed by the block.
Batch RowOf(const ReaderAnswers& answers, uint32_t block) {
  return WithKeys(KeepColumns(RowsOfBytes(answers.SerializeAsString()), 0, 1), {block});
}

ReaderAnswers AnswersAt(const Batch& rows, int64_t row) {
  ReaderAnswers answers;
  Require(answers.ParseFromString(BytesIn(*rows->Slice(row, 1))), "a reader's answers");
  return answers;
}

// In a long job, or where workers keep being lost, a task saves what it found unless that is much. Its next
// run then reads no chunk. That only saves time, so errors are ignored.
Yield Scan(const TaskRun& task) {
  const Work& work = task.work;
  const Plan& plan = task.plan;
  RunningAnswers& running = work.running_answers();
  const uint32_t blocks = StepAt(plan, NewestStep(plan)).tasks();
  Require(running.blocks() == blocks, "a reader to have all the queries");
  const std::string url = WaypointFile(plan, Hash(plan.run_id(), task.index));
  const double job_seconds = task.step.task_seconds() * task.step.tasks() / plan.fleet().workers();
  bool saves = task.is_at_risk || PaysInPlan("saved scans", job_seconds > kLongJobSeconds);
  Batch saved;  // The first row has the receipt.
  if (saves) IgnoringErrors([&] { saved = work.ReadStored(url, plan.fingerprint()); });
  Receipt receipt;
  if (saved && receipt.ParseFromString(BytesIn(*saved))) {
    for (int64_t row = 1; row < saved->num_rows(); ++row)
      running.Add(KeysOf(*saved)[row], UnsealAnswers(AnswersAt(saved, row), work.identity()));
    running.NoteMet(task.index);
    return YieldOf(Product(), std::move(receipt));
  }

  std::vector<Batch> to_save;
  uint64_t bytes = 0;
  const auto first_chunk = [&](uint64_t index) { return index * plan.chunks_size() / task.step.tasks(); };
  for (uint64_t chunk = first_chunk(task.index); chunk < first_chunk(task.index + 1); ++chunk) {
    const Rows rows = work.RowsOfChunk(chunk, task.room, receipt);
    Require(!TakesEveryRow(plan) || rows.size() == plan.chunks(static_cast<int>(chunk)).count(),
            "a chunk to have all its rows");
    const auto stripe = work.BuildStripe(nullptr, task.findings, 0, {HeldRows(rows.batch)}).stripe;
    const auto score = [&, &counters = *receipt.mutable_counters()](const TileInput& tile) {
      Scored scored = work.Score(*stripe, task.findings, Step::SCORE, tile);
      counters.set_pairs(counters.pairs() + scored.pairs);
      counters.set_tiles(counters.tiles() + 1);
      return std::move(scored.candidates);
    };
    for (uint32_t block = 0; block < blocks; ++block) {
      const Answers found = running.Search(block, *stripe, score);
      running.Add(block, found);
      if (!saves || found.best.size() == 0) continue;
      bytes += BytesOf(to_save.emplace_back(RowOf(SealAnswers(found, work.identity()), block)));
      saves = bytes < kMostSavedBytes;
    }
  }
  running.NoteMet(task.index);
  if (saves) {
    to_save.insert(to_save.begin(), RowsOfBytes(receipt.SerializeAsString()));
    const std::string sealed = SealBatch(Concatenate(to_save), Hash(url, plan.fingerprint()));
    IgnoringErrors([&] { work.store().PutUnsynced(url, sealed); });
  }
  return YieldOf(Product(), std::move(receipt));
}

// What the readers have told a block so far.
struct Heard {
  // The first input has the block's queries, and each other the replies of one round.
  Heard(const Plan& plan, const std::vector<Batch>& inputs)
      : answers{Candidates::None(inputs.front()->num_rows())} {
    std::vector<bool> is_met(ScanOf(plan).tasks());
    for (const Batch& replies : std::span(inputs).subspan(1)) {
      std::vector<Answers> found;
      for (int64_t row = 0; row < replies->num_rows(); ++row, ++readers) {
        ReaderAnswers sealed = AnswersAt(replies, row);
        for (const uint32_t task : sealed.tasks()) is_met.at(task) = true;
        candidates += found.emplace_back(UnsealAnswers(std::move(sealed), Hash(plan.run_id()))).best.size();
      }
      answers = Merge(answers, found, NeighboursSought(plan.spec()));
    }
    for (uint32_t task = 0; task < is_met.size() && answers.best.queries() > 0; ++task) {
      if (!is_met[task]) unmet.push_back(task);
    }
  }

  Answers answers;
  std::vector<uint32_t> unmet;  // The tasks that none of them has done.
  uint64_t readers = 0;
  uint64_t candidates = 0;
};

std::vector<Need> QueriesOfBlock(const TaskInPlan& task) {
  return {task.needs.queries().Of(task.step, task.index, task.findings)};
}

// Asking for a task asks its reader, so no round has more readers than tasks.
std::vector<Need> NextReaders(const TaskInPlan& task, const std::vector<Batch>& inputs) {
  const Plan& plan = task.plan;
  auto [answers, tasks, readers, candidates] = Heard(plan, inputs);
  if (tasks.empty()) return {};
  // Few blocks cannot even out their luck, so the rounds widen more slowly than an owner's.
  const double more = (std::sqrt(plan.layout().round_growth()) - 1) * static_cast<double>(readers);
  std::ranges::sort(tasks, {}, [&](uint32_t each) { return Hash(each, task.index); });
  tasks.resize(std::clamp<size_t>(static_cast<size_t>(more), 1, tasks.size()));
  const std::vector lowest(answers.best.queries(), -std::numeric_limits<double>::infinity());
  Selection selection = SelectRange(Selection::ANSWERS, task.index, task.index);
  selection.set_floors(Seal(FloorsOf(answers.best, NeighboursSought(plan.spec()), lowest).SerializeAsString(),
                            Hash(plan.run_id(), task.index)));
  if (plan.layout().usual_matches() > 0) {
    uint64_t room = plan.bounds().answer_bytes() / plan.layout().blocks_per_worker();
    for (const Batch& replies : std::span(inputs).subspan(1)) room -= std::min(room, BytesToCopy(replies));
    selection.set_most_bytes(room);
  }
  return {{*FindStep(plan, Step::READ_BASE), std::move(tasks), std::move(selection), "a block's matches"}};
}

Yield WriteAnswers(const TaskRun& task) {
  const Heard heard(task.plan, task.inputs);
  Require(heard.unmet.empty(), "each query to meet all of the base that it must");
  MakePartition(task.plan, task.findings)->RequireWhole();
  const Block block{{task.input()}, heard.answers.best};
  Yield yield = CloseBlock(task.work, task.id, block, task.findings);
  yield.receipt.mutable_counters()->set_shuffled_candidates(heard.candidates);
  uint64_t parts = 0;
  for (ResultSlice::Cursor from; from.query < block.queries.size();) {
    const ResultSlice slice = CutSlice(task.plan, task.step, block, from);
    if (slice.queries.empty()) break;
    WriteSlice(task.work, task.id, block, slice, {heard.answers.carried}, Hash(parts++, task.attempt))
        .AddTo(yield.receipt);
    from = slice.next;
  }
  return yield;
}

}  // namespace

std::vector<Need> NeedsOfKeptBlock(const Work& work, uint32_t block) {
  const Plan& plan = work.plan();
  std::vector<Need> needs{work.needs().queries().Of(ScanOf(plan), block, {})};
  if (!plan.exclusion_ranges().empty())
    needs.push_back(ExcludedPairs(plan, Step::ROUTE_EXCLUSIONS, needs.front().selection,
                                  plan.bounds().block_exclusion_bytes()));
  return needs;
}

void KeepBlock(const Work& work, uint32_t block, const std::vector<Batch>& inputs) {
  work.running_answers().Take(
      block, OpenBlock(work.plan(), ScanOf(work.plan()), {}, {}, inputs, work.pool()).queries);
}

Batch SelectAnswers(const Work& work, const Selection& selection) {
  const auto block = static_cast<uint32_t>(selection.ranges().at(0).first());
  Floors floors;
  // Floors only save bytes, so damaged ones count as none.
  IgnoringErrors([&] {
    Require(floors.ParseFromString(Unseal(selection.floors(), Hash(work.plan().run_id(), block))), "floors");
  });
  return RowOf(work.running_answers().Above(block, floors, work.identity()), block);
}

Family ScanSteps() {
  return {AddScan,
          {{.kind = Step::READ_BASE, .activity = "scoring", .run = Scan},
           {Step::MERGE_ANSWERS, "merging the answers", QueriesOfBlock, WriteAnswers, NextReaders}}};
}

}  // namespace nearjoin
