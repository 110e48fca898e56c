#include "job/verdicts.h"

#include <format>

#include "plan/folders.h"
#include "plan/records.h"
#include "store/access.h"

namespace nearjoin {

using ending::Past;
using ending::Told;
using ending::Word;

std::string VerdictUrl(const Plan& plan, size_t earlier) {
  if (!plan.spec().single_file())
    return std::format("{}/{}/{}.json", plan.spec().out(), delta::kVerdictFolder, JobRunOf(plan));
  const std::string first = std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), kVerdictName);
  return earlier == 0 ? first : std::format("{}.{}", first, earlier + 1);
}

std::vector<Verdict> ReadVerdicts(Store& store, const Plan& plan) {
  std::vector<Verdict> verdicts;
  for (Verdict next; ReadRecord(store, VerdictUrl(plan, verdicts.size()), next); next.Clear()) {
    verdicts.push_back(next);
    if (!plan.spec().single_file() || WordOf(next.outcome()) == Word::kAbort) break;
  }
  return verdicts;
}

std::optional<Verdict> ReadVerdict(Store& store, const Plan& plan) {
  std::vector<Verdict> verdicts = ReadVerdicts(store, plan);
  return verdicts.empty() ? std::nullopt : std::optional(std::move(verdicts.back()));
}

void WriteVerdict(Store& store, const Plan& plan, const Outcome& outcome, size_t earlier,
                  const std::optional<std::string>& replaces) {
  Verdict verdict;
  if (replaces) verdict.set_replaces(*replaces);
  verdict.set_format_version(FormatVersionOf(verdict));
  *verdict.mutable_outcome() = outcome;
  verdict.set_submitted_us(plan.submitted_us());
  verdict.set_pinned_version(plan.pinned_version());
  if (plan.has_turn_version()) verdict.set_turn_version(plan.turn_version());
  verdict.set_partition_value(plan.spec().partition().value());
  if (!plan.spec().single_file())
    MakeAsOpenAsParent(std::format("{}/{}", plan.spec().out(), delta::kVerdictFolder));
  store.PutIfAbsent(VerdictUrl(plan, earlier), ToJson(verdict));
}

Word WordOf(const std::optional<Outcome>& outcome) {
  if (!outcome) return Word::kNone;
  return outcome->status().state() == JobStatus::COMMITTED ? Word::kCommit : Word::kAbort;
}

Told ToldOf(const std::optional<JobStatus>& ending) {
  if (!ending) return Told::kNothing;
  return ending->state() == JobStatus::COMMITTED ? Told::kCommitted : Told::kUncommitted;
}

Past PastOf(const delta::Standing& standing) {
  if (standing.is_voided) return Past::kVoided;
  if (standing.version) return Past::kThisRun;
  if (standing.is_behind) return Past::kNoAnswer;
  return standing.is_superseded ? Past::kLaterTurn : Past::kNothing;
}

ending::Proofs Prove(ending::Evidence seen, const std::function<Word()>& write_abort) {
  if (!ending::ProofsFor(seen).writes_abort) return ending::ProofsFor(seen);
  try {
    seen.verdict = write_abort();
  } catch (const Error&) {
    seen.refuses_writes = true;
  }
  return ending::ProofsFor(seen);
}

}  // namespace nearjoin
