// What there is to know about a kind of step. Each family of steps describes its kinds in its own file in
// work/steps, and work/step_kind.cc lists the families.
#pragma once

#include <vector>

#include "exchange/product.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class Work;
struct TaskInPlan;
struct RunningTask;
struct Yield;

struct StepKind {
  Step::Kind kind;
  const char* activity = "";  // For users.
  // What a task takes from the products of earlier steps. Null: nothing.
  std::vector<Need> (*needs)(const TaskInPlan&) = nullptr;
  // It gets the rows of those needs. Null if another layer runs the task.
  Yield (*run)(const RunningTask&) = nullptr;
  // What else it takes, given the rows of all its needs so far. It runs once that is nothing.
  std::vector<Need> (*further_needs)(const TaskInPlan&, const std::vector<Batch>&) = nullptr;
  // A worker's reply to a selection of ANSWERS, which stand for the products of all its tasks.
  Batch (*select_answers)(const Work&, const Step&, const Selection&) = nullptr;

  // A task is a block of queries, which its owner takes to the stripes. Many workers compute for it.
  bool is_block = false;
  bool has_small_products = false;  // Unlike the rows of the tables.
  bool stays_with_stripes = false;  // Its broadcast is kept with them, for a later job.
  bool runs_if_known = false;       // Otherwise a worker that has its broadcast already just returns that.
  bool may_run_alone = false;       // A task that lacks room runs again, with the memory of all the others.
  bool is_swept = false;            // Each pass takes some rows of all its products.
  // Whether its products can be made only once there are lists.
  bool (*sorts_into_lists)(const Plan&) = [](const Plan& /*plan*/) { return false; };
  // How many of its first tasks a step that overlaps it takes.
  uint32_t (*early_tasks)(const Plan&) = [](const Plan& /*plan*/) { return 0U; };
  // What a task really takes, as a share of Step::task_seconds.
  double (*share_of_price)(const Plan&) = [](const Plan& /*plan*/) { return 1.0; };
};

// A join and the build of an index may each have their own version of a kind.
const StepKind& KindOf(const Plan& plan, Step::Kind kind);
const StepKind& KindAt(const Plan& plan, uint32_t step);
bool IsBlock(const Step& step);
// Samples, counts and broadcasts are, unlike the rows of the tables.
bool AreSmall(const Plan& plan, uint32_t step, Selection::Table table);

// Lets each family add its steps. The plan has its layout, and its tables are cut into tasks.
void ListSteps(Plan& plan);

}  // namespace nearjoin
