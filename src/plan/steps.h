// Simple questions about a plan and its steps.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "plan/plan.pb.h"

namespace nearjoin {

inline const Step& StepAt(const Plan& plan, uint32_t step) { return plan.steps(static_cast<int>(step)); }

inline bool StaysOnItsWorker(const Step& step) {
  return step.keeping() == Step::IN_MEMORY || step.keeping() == Step::ON_SCRATCH ||
         step.keeping() == Step::FINDING;
}

// The stripes of each region have consecutive numbers, and share some consecutive lists.
inline uint32_t RegionsOf(const Layout& layout) {
  return layout.regions() > 0 ? layout.regions() : layout.passes();
}

// The worker whose cache the stripe was dealt to, if any.
inline std::string CacheOwnerOf(const Layout& layout, uint32_t stripe) {
  return layout.homes().empty() ? "" : layout.homes(static_cast<int>(stripe) % layout.homes_size());
}

// The first step of that kind.
inline std::optional<uint32_t> FindStep(const Plan& plan, Step::Kind kind) {
  for (int step = 0; step < plan.steps_size(); ++step) {
    if (plan.steps(step).kind() == kind) return step;
  }
  return std::nullopt;
}

inline std::optional<uint32_t> FindLastStep(const Plan& plan, const std::function<bool(const Step&)>& fits) {
  for (int step = plan.steps_size() - 1; step >= 0; --step) {
    if (fits(plan.steps(step))) return step;
  }
  return std::nullopt;
}

inline std::optional<uint32_t> FindLastStep(const Plan& plan, Step::Kind kind) {
  return FindLastStep(plan, [kind](const Step& step) { return step.kind() == kind; });
}

// Whether each of the step's blocks is the query range of its own number, and reads that itself.
inline bool ReadsOwnQueries(const Plan& plan, const Step& step) {
  return plan.layout().streamed() == QUERY_TABLE && step.kind() == Step::SCORE;
}

// Whether the step's tasks search the chunks that they read. See work/steps/scan.h.
inline bool ScansBase(const Plan& plan, const Step& step) {
  return plan.layout().streamed() == BASE_TABLE && step.kind() == Step::READ_BASE;
}

// Whether a stripe is searched list by list.
inline bool StripesUseLists(const Plan& plan) { return plan.has_approx() || plan.layout().holds_codes(); }

// The step whose broadcast stripes need before they can be built, if any.
inline std::optional<uint32_t> BroadcastForStripes(const Plan& plan) {
  if (plan.layout().exchanges_base()) return FindStep(plan, Step::DEAL_BASE);
  return StripesUseLists(plan) ? FindStep(plan, Step::TRAIN) : std::nullopt;
}

// The index whose lists a join uses, or null.
inline const IndexInput* IndexWithLists(const Plan& plan) {
  if (plan.has_exact_index()) return &plan.exact_index();
  return plan.approx().has_index() ? &plan.approx().index() : nullptr;
}

// The index that a join reads in place of its base, or null.
inline const IndexInput* IndexOf(const Plan& plan) {
  const IndexInput* index = IndexWithLists(plan);
  return index != nullptr && index->gives_rows() ? index : nullptr;
}

// Whether the join's filter passes only some of that index's rows.
inline bool NarrowsIndex(const Plan& plan) {
  return IndexOf(plan) != nullptr && IndexOf(plan)->has_narrowing();
}

// Whether each stripe is some runs of that index, so that whole lists come straight from the store.
inline bool StripesAreRuns(const Plan& plan) {
  return IndexOf(plan) != nullptr && !IndexOf(plan)->stripe_of_run().empty();
}

// The step whose broadcast stripes need before they can begin to load, if any.
inline std::optional<uint32_t> BroadcastToLoad(const Plan& plan) {
  if (StripesAreRuns(plan)) return FindStep(plan, Step::TRAIN);
  if (const auto early = FindStep(plan, Step::DEAL_EARLY)) return early;
  return BroadcastForStripes(plan);
}

// Whether holders gather their stripes from the workers that read the base.
inline bool StripesAreGathered(const Plan& plan) {
  return plan.layout().exchanges_base() && !StripesAreRuns(plan);
}

// Whether each row of a stripe knows its list.
inline bool StripesAreListed(const Plan& plan) {
  return StripesUseLists(plan) || plan.layout().exchanges_base();
}

// Whether a row's list comes from its --match-on key, and not from its vector.
inline bool ListsAreKeys(const Plan& plan) { return !plan.spec().match_on().empty() && !plan.has_approx(); }

// How many lists the job's rows are sorted into, at most.
inline uint32_t ListsOf(const Plan& plan) {
  if (plan.has_index()) return plan.index().manifest().lists();
  return plan.has_approx() ? plan.approx().lists() : plan.layout().arranging_lists();
}

}  // namespace nearjoin
