#include "cluster/coordinator/spent_answers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "plan/folders.h"
#include "plan/heritage.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr double kSlowSweepSeconds = 1;

}  // namespace

SpentAnswers::SpentAnswers(Runtime& runtime, const Plan& plan, const TaskBoard& board, Hooks hooks)
    : runtime_(runtime), plan_(plan), board_(board), hooks_(std::move(hooks)), scope_(runtime) {
  for (uint32_t step = 0; std::cmp_less(step, plan.steps_size()); ++step) {
    turns_.emplace_back(HandsOn(step) ? StepAt(plan, step).tasks() : 0);
    first_steps_.push_back(step > 0 && StepAt(plan, step).resumes() ? first_steps_.back() : step);
  }
  const bool has_passes = std::ranges::any_of(plan.steps(), &Step::resumes);
  for (uint32_t revision = 0; revision < plan.revision() + (has_passes ? 1 : 0); ++revision) {
    const std::string file = WorkingFile(plan, revision, 0, 0);
    folders_[revision] = file.substr(0, file.rfind('/'));
  }
  for (const Receipt& receipt : board.receipts() | std::views::values) {
    Note(receipt);
    MarkSaved(receipt);
  }
}

bool SpentAnswers::HandsOn(uint32_t step) const {
  return std::cmp_less(step + 1, plan_.steps_size()) && StepAt(plan_, step + 1).resumes();
}

bool SpentAnswers::SavesAnswers(uint32_t step) const {
  return HandsOn(step) && StepAt(plan_, step).keeping() == Step::IN_STORE;
}

bool SpentAnswers::HoldsUp(uint32_t step) const {
  return !cannot_save_ && !deletes_slowly_ && SavesAnswers(step) &&
         step > std::max(first_steps_[step], swept_steps_) + 1;
}

// Inherited answers count as one whole file.
void SpentAnswers::Note(const Receipt& receipt) {
  const TaskId task = TaskId::Of(receipt.task());
  if (!HandsOn(task.step)) return;
  turns_.at(task.step).at(task.index).saved = receipt.carries().empty()       ? Saved::kNothing
                                              : receipt.carries(0).is_whole() ? Saved::kWhole
                                                                              : Saved::kNarrowed;
}

void SpentAnswers::MarkSaved(const Receipt& receipt) {
  const TaskId task = TaskId::Of(receipt.task());
  if (HandsOn(task.step)) turns_.at(task.step).at(task.index).has_saved_receipt = true;
}

void SpentAnswers::NoteFinished(const Receipt& receipt) {
  const TaskId task = TaskId::Of(receipt.task());
  Note(receipt);
  // No progress is saved for a task that is done again.
  const bool is_repeated = HandsOn(task.step) && turns_[task.step][task.index].has_saved_receipt;
  if (!is_repeated || std::exchange(is_due_soon_, true)) return;
  scope_.After(kBeatSeconds, [this] {
    is_due_soon_ = false;
    Sweep();
  });
}

void SpentAnswers::NoteSaved(Receipts receipts, uint32_t steps) {
  for (const Receipt& receipt : receipts) MarkSaved(receipt);
  cannot_save_ = false;
  const bool has_moved_on = std::exchange(saved_steps_, steps) < steps;
  const auto saves_answers = [this](const Receipt& receipt) { return SavesAnswers(receipt.task().step()); };
  if (!std::exchange(is_plan_saved_, true) || has_moved_on || std::ranges::any_of(receipts, saves_answers))
    Sweep();
}

// A worker that has fallen behind misses files that were deleted for good.
bool SpentAnswers::IsHeeded(const Want& want, const Heartbeat& heartbeat) const {
  if (!HandsOn(want.step())) return true;
  return std::ranges::any_of(heartbeat.running(), [&](const Task& task) {
    return task.step() > want.step() && first_steps_.at(task.step()) == first_steps_[want.step()] &&
           task.index() == want.tasks(0) && board_.IsDue(TaskId::Of(task));
  });
}

// The last whole answers, the last narrowed ones of each sweep since, and the first of the task's own sweep.
std::set<uint32_t> SpentAnswers::SourcesOf(TaskId task) const {
  std::set<uint32_t> sources;
  std::set<Step::Kind> sweeps;
  std::optional<uint32_t> narrowing;
  bool has_whole = false;
  for (uint32_t step = task.step; step-- > first_steps_[task.step];) {
    const Saved saved = turns_[step][task.index].saved;
    const Step::Kind sweep = StepAt(plan_, step).kind();
    if (saved == Saved::kNarrowed && sweep == StepAt(plan_, task.step).kind()) narrowing = step;
    if (saved == Saved::kNothing || has_whole) continue;
    has_whole = saved == Saved::kWhole;
    if (has_whole || sweeps.insert(sweep).second) sources.insert(step);
  }
  if (narrowing) sources.insert(*narrowing);
  return sources;
}

SpentAnswers::Needed SpentAnswers::NeededAfter(TaskId first) const {
  TaskId next = first;
  std::optional<TaskId> redone;
  for (; HandsOn(next.step) && !StepAt(plan_, next.step).writes_result() &&
         turns_[next.step][next.index].has_saved_receipt;
       ++next.step) {
    if (!redone && board_.LeasesOf(next.step).IsOpen(next.index)) redone = next;
  }
  Needed needed{.from = redone.value_or(next).step};
  for (const TaskId task : {next, redone.value_or(next)}) {
    for (const uint32_t source : SourcesOf(task)) {
      needed.earlier.insert(source);
      needed.earlier.merge(SourcesOf({source, task.index}));
    }
  }
  return needed;
}

std::vector<std::string> SpentAnswers::SpentAmong(const std::vector<File>& files) const {
  std::map<TaskId, Needed> needed;
  const auto is_needed = [&](TaskId task) {
    if (!HandsOn(task.step) || task.index >= turns_[task.step].size()) return true;
    const TaskId first{first_steps_[task.step], task.index};
    if (!needed.contains(first)) needed[first] = NeededAfter(first);
    return needed[first].Has(task.step);
  };
  const auto is_inherited = [&](const File& file) {
    const Receipt* inherited = InheritedAnswers(plan_, file.task.index);
    const auto is_file = [&](const SavedAnswers& answers) {
      return answers.revision() == file.revision && answers.step() == file.task.step;
    };
    return inherited != nullptr && std::ranges::any_of(inherited->carries(), is_file) &&
           is_needed(TaskId::Of(inherited->task()));
  };
  std::vector<std::string> spent;
  for (const File& file : files) {
    if (file.revision == plan_.revision() ? is_needed(file.task) : is_inherited(file)) continue;
    spent.push_back(WorkingFile(plan_, file.revision, file.task.step, file.task.index));
  }
  return spent;
}

std::vector<SpentAnswers::File> SpentAnswers::ListFiles(Store& store,
                                                        const std::map<uint32_t, std::string>& folders) {
  std::vector<File> files;
  for (const auto& [revision, folder] : folders) {
    for (const std::string& name : store.ListNames(folder)) {
      const std::vector<std::string_view> words = absl::StrSplit(name, '-');
      if (TaskId task{}; words.size() == 4 && words[0] == "step" && absl::SimpleAtoi(words[1], &task.step) &&
                         absl::SimpleAtoi(words[3], &task.index))
        files.push_back({revision, task});
    }
  }
  return files;
}

// A listing also finds what earlier leaders and late attempts have left. After a fault, the next sweep does.
Detached SpentAnswers::Sweep() {
  is_due_ = true;
  if (!is_plan_saved_ || folders_.empty() || std::exchange(is_sweeping_, true)) co_return;
  Store& store = runtime_.store();
  while (std::exchange(is_due_, false)) {
    const uint32_t steps = saved_steps_;
    const double late_at = runtime_.Now() + kSlowSweepSeconds;
    scope_.After(kSlowSweepSeconds,
                 [this, sweep = ++sweeps_] { deletes_slowly_ |= is_sweeping_ && sweeps_ == sweep; });
    const auto files = std::make_shared<std::vector<File>>();
    co_await scope_.Succeeds([&store, files, folders = folders_] { *files = ListFiles(store, folders); });
    if (hooks_.is_being_planned()) files->clear();
    if (std::vector<std::string> spent = SpentAmong(*files); !spent.empty()) {
      const bool are_gone =
          co_await scope_.Succeeds([&store, &pool = runtime_.store_pool(), spent = std::move(spent)] {
            pool.ParallelFor(spent.size(), [&](size_t file) { store.Delete(spent[file]); });
          });
      if (!are_gone && !std::exchange(has_warned_, true))
        spdlog::warn("job {} cannot delete the answers of its earlier passes", plan_.job_id());
      deletes_slowly_ = runtime_.Now() >= late_at;
    }
    const bool held_up = std::ranges::any_of(board_.active(), std::bind_front(&SpentAnswers::HoldsUp, this));
    swept_steps_ = steps;
    if (held_up) hooks_.on_caught_up();
  }
  is_sweeping_ = false;
}

}  // namespace nearjoin
