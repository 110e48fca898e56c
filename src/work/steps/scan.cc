#include "work/steps/scan.h"

#include <cmath>
#include <limits>

#include "base/choices.h"
#include "join/running_answers.h"
#include "plan/folders.h"
#include "plan/heritage.h"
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

// Takes all the queries to the chunks of one of the scan's tasks. `take` gets a block and some of its rows.
Receipt MeetChunks(const RunningTask& task, uint32_t scan, const RunningAnswers& running,
                   const std::function<void(uint32_t, const Answers&)>& take) {
  const Work& work = task.work;
  const Plan& plan = task.plan;
  Receipt receipt;
  const auto first_chunk = [&](uint64_t index) { return index * plan.chunks_size() / ScanOf(plan).tasks(); };
  for (uint64_t chunk = first_chunk(scan); chunk < first_chunk(scan + 1); ++chunk) {
    const Rows rows = work.RowsOfChunk(chunk, task.room, receipt);
    Require(!TakesEveryRow(plan) || rows.size() == plan.chunks(static_cast<int>(chunk)).count(),
            "a chunk to have all its rows");
    const auto stripe = work.BuildStripe(nullptr, task.broadcasts, 0, {HeldRows(rows.batch)}).stripe;
    const auto score = [&, &counters = *receipt.mutable_counters()](const TileInput& tile) {
      Scored scored = work.Score(*stripe, task.broadcasts, Step::SCORE, tile);
      counters.set_pairs(counters.pairs() + scored.pairs);
      counters.set_tiles(counters.tiles() + 1);
      return std::move(scored.candidates);
    };
    for (uint32_t block = 0; block < running.blocks(); ++block)
      running.Search(block, *stripe, score, std::bind_front(take, block));
  }
  return receipt;
}

// In a long job, or where workers keep being lost, a task saves what it found unless that is much. Its next
// run then reads no chunk. That only saves time, so errors are ignored.
Yield Scan(const RunningTask& task) {
  const Work& work = task.work;
  const Plan& plan = task.plan;
  RunningAnswers& running = work.running_answers();
  Require(running.blocks() == StepAt(plan, NewestStep(plan)).tasks(), "a reader to have all the queries");
  const auto add = [&](uint32_t block, const Answers& found) {
    running.Add(block, task.index, found);
    running.MakeRoom();
  };
  const std::string url = WaypointFile(plan, Hash(plan.run_id(), task.index));
  const double job_seconds = task.step.task_seconds() * task.step.tasks() / plan.fleet().workers();
  bool saves = task.is_at_risk || PaysInPlan("saved scans", job_seconds > kLongJobSeconds);
  Batch saved;  // The first row has the receipt.
  if (saves) IgnoringErrors([&] { saved = work.ReadStored(url, plan.fingerprint()); });
  Receipt receipt;
  if (saved && receipt.ParseFromString(BytesIn(*saved))) {
    for (int64_t row = 1; row < saved->num_rows(); ++row)
      add(KeysOf(*saved)[row], UnsealAnswers(AnswersAt(saved, row), work.identity()));
    running.NoteMet(task.index);
    return YieldOf(Product(), std::move(receipt));
  }

  std::vector<Batch> to_save;
  uint64_t bytes = 0;
  receipt = MeetChunks(task, task.index, running, [&](uint32_t block, const Answers& found) {
    add(block, found);
    saves = saves && bytes + found.bytes() < kMostSavedBytes;
    if (saves) bytes += BytesOf(to_save.emplace_back(RowOf(SealAnswers(found, work.identity()), block)));
  });
  running.NoteMet(task.index);
  if (saves) {
    to_save.insert(to_save.begin(), RowsOfBytes(receipt.SerializeAsString()));
    const std::string sealed = SealBatch(Concatenate(to_save), Hash(url, plan.fingerprint()));
    IgnoringErrors([&] { work.store().PutUnsynced(url, sealed); });
  }
  return YieldOf(Product(), std::move(receipt));
}

Batch SelectAnswers(const Work& work, const Step& /*scan*/, const Selection& selection) {
  const auto block = static_cast<uint32_t>(selection.ranges().at(0).first());
  Floors floors;
  // Floors only save bytes, so damaged ones count as none.
  IgnoringErrors([&] {
    Require(floors.ParseFromString(Unseal(selection.floors(), Hash(work.plan().run_id(), block))), "floors");
  });
  return RowOf(work.running_answers().Above(block, floors, selection.reply_bytes(), work.identity()), block);
}

std::vector<Need> QueriesOfBlock(const TaskInPlan& task) {
  return NeedsOfKeptBlock(task.needs, task.plan, task.index);
}

// What the readers have told a block so far.
struct Heard {
  // After the block's queries, each input has the replies of one round.
  Heard(const TaskInPlan& task, const std::vector<Batch>& inputs)
      : answers{Candidates::None(inputs.front()->num_rows())} {
    const Plan& plan = task.plan;
    std::vector<bool> is_met(ScanOf(plan).tasks());
    for (const Batch& replies : std::span(inputs).subspan(QueriesOfBlock(task).size())) {
      std::vector<Answers> found;
      for (int64_t row = 0; row < replies->num_rows(); ++row, ++readers) {
        ReaderAnswers sealed = AnswersAt(replies, row);
        for (const uint32_t scan : sealed.tasks()) is_met.at(scan) = true;
        deposits.insert(deposits.end(), sealed.deposits().begin(), sealed.deposits().end());
        candidates += found.emplace_back(UnsealAnswers(std::move(sealed), Hash(plan.run_id()))).best.size();
        bytes += found.back().bytes();
      }
      answers = Merge(answers, found, NeighboursSought(plan.spec()));
    }
    for (uint32_t scan = 0; scan < is_met.size() && answers.best.queries() > 0; ++scan) {
      if (!is_met[scan]) unmet.push_back(scan);
    }
  }

  Answers answers;
  std::vector<Deposit> deposits;
  std::vector<uint32_t> unmet;  // The tasks that none of them has done.
  uint64_t readers = 0;
  uint64_t candidates = 0;
  uint64_t bytes = 0;
};

// Asking for a task asks its reader, so no round has more readers than tasks.
std::vector<Need> NextReaders(const TaskInPlan& task, const std::vector<Batch>& inputs) {
  const Plan& plan = task.plan;
  auto [answers, deposits, tasks, readers, candidates, bytes] = Heard(task, inputs);
  if (tasks.empty()) return {};
  // Few blocks cannot even out their luck, so the rounds widen more slowly than an owner's.
  const double more = (std::sqrt(plan.layout().round_growth()) - 1) * static_cast<double>(readers);
  std::ranges::sort(tasks, {}, [&](uint32_t each) { return Hash(each, task.index); });
  tasks.resize(std::clamp<size_t>(static_cast<size_t>(more), 1, tasks.size()));
  const std::vector lowest(answers.best.queries(), -std::numeric_limits<double>::infinity());
  Selection selection = SelectRange(Selection::ANSWERS, task.index, task.index);
  selection.set_floors(Seal(FloorsOf(answers.best, NeighboursSought(plan.spec()), lowest).SerializeAsString(),
                            Hash(plan.run_id(), task.index)));
  const uint64_t room = plan.bounds().merged_bytes();
  selection.set_reply_bytes((room - std::min(room, bytes)) / tasks.size());
  return {{*FindStep(plan, Step::READ_BASE), std::move(tasks), std::move(selection)}};
}

// The block is written in sets of queries that fit. Without deposits, that is one.
Yield WriteAnswers(const RunningTask& task) {
  const Work& work = task.work;
  const Plan& plan = task.plan;
  Heard heard(task, task.inputs);
  Require(heard.unmet.empty(), "each query to meet all of the base that it must");
  MakePartition(plan, task.broadcasts)->RequireWhole();
  const Batch queries = OpenBlock(plan, ScanOf(plan), {}, {}, task.inputs, work.pool()).queries.batch;
  const auto find_again = [&](const Deposit& deposit, const Deposit::Piece& piece) {
    RunningAnswers again(plan, work.store());
    again.Take(0, {queries->Slice(piece.first_query(), piece.last_query() + 1 - piece.first_query())});
    for (const uint32_t scan : deposit.tasks())
      MeetChunks(task, scan, again,
                 [&](uint32_t block, const Answers& found) { again.Add(block, scan, found); });
    return again.AnswersOf(0);
  };
  const BlockAnswers all{work.store(), plan, std::move(heard.answers), std::move(heard.deposits), find_again};
  Yield yield;
  yield.receipt.mutable_counters()->set_shuffled_candidates(heard.candidates);
  for (uint32_t first = 0, most = queries->num_rows(); most > 0 && !yield.receipt.has_refusal();) {
    const Candidates best = all.BestOfSome(first, most);
    const Block block{{queries->Slice(first, static_cast<int64_t>(best.queries()))}, best};
    AddAnswers(yield.receipt, CloseBlock(work, task.id, block, task.broadcasts).receipt);
    for (ResultSlice::Cursor from; from.query < best.queries();) {
      const ResultSlice slice = CutSlice(plan, task.step, block, from);
      if (slice.queries.empty()) break;
      const uint64_t name = Hash(yield.receipt.parts_size(), task.attempt);
      WriteSlice(work, task.id, block, slice, all.CarriedBy(first, best, slice), name).AddTo(yield.receipt);
      from = slice.next;
    }
    first += best.queries();
    most = std::min(2 * best.queries(), all.told.best.queries() - first);
  }
  return yield;
}

}  // namespace

std::vector<Need> NeedsOfKeptBlock(const Needs& needs, const Plan& plan, uint32_t block) {
  std::vector<Need> both{needs.queries().Of(ScanOf(plan), block, {})};
  if (!plan.exclusion_ranges().empty())
    both.push_back(ExcludedPairs(plan, Step::ROUTE_EXCLUSIONS, both.front().selection,
                                 plan.bounds().block_exclusion_bytes()));
  return both;
}

void KeepBlock(const Work& work, uint32_t block, const std::vector<Batch>& inputs) {
  work.running_answers().Take(
      block, OpenBlock(work.plan(), ScanOf(work.plan()), {}, {}, inputs, work.pool()).queries);
}

Family ScanSteps() {
  return {AddScan,
          {{.kind = Step::READ_BASE, .activity = "scoring", .run = Scan, .select_answers = SelectAnswers},
           {Step::MERGE_ANSWERS, "merging the answers", QueriesOfBlock, WriteAnswers, NextReaders}}};
}

}  // namespace nearjoin
