#include "job/verdicts.h"

#include <format>

#include "plan/folders.h"
#include "plan/records.h"
#include "store/access.h"

namespace nearjoin {

using ending::Past;
using ending::Told;
using ending::Word;

std::string VerdictUrl(const Plan& plan) {
  if (plan.spec().single_file())
    return std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), kVerdictName);
  return std::format("{}/{}/{}.json", plan.spec().out(), delta::kVerdictFolder, JobRunOf(plan));
}

std::optional<Verdict> ReadVerdict(Store& store, const Plan& plan) {
  Verdict verdict;
  return ReadRecord(store, VerdictUrl(plan), verdict) ? std::optional(std::move(verdict)) : std::nullopt;
}

void WriteVerdict(Store& store, const Plan& plan, const Outcome& outcome) {
  Verdict verdict;
  verdict.set_format_version(FormatVersionOf(verdict));
  *verdict.mutable_outcome() = outcome;
  verdict.set_submitted_us(plan.submitted_us());
  verdict.set_pinned_version(plan.pinned_version());
  if (plan.has_turn_version()) verdict.set_turn_version(plan.turn_version());
  verdict.set_partition_value(plan.spec().partition().value());
  if (!plan.spec().single_file())
    MakeAsOpenAsParent(std::format("{}/{}", plan.spec().out(), delta::kVerdictFolder));
  store.PutIfAbsent(VerdictUrl(plan), ToJson(verdict));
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
