#include "job/recorded_attempts.h"

#include <algorithm>

#include "delta/attempts.h"
#include "job/ledger.h"

namespace nearjoin {
namespace {

constexpr uint32_t kFirstWithRecordedAttempts = 6;  // A generation of plans.

bool RecordsAttempts(const Plan& plan) {
  return plan.state_url() != LocalStateUrl(plan.spec()) && !plan.spec().has_iceberg();
}

std::string FolderOf(const Plan& plan) { return JobFile(plan.state_url(), plan.job_id(), kAttemptsFolder); }
std::string NoteOf(const Plan& plan) { return FolderOf(plan) + "/begun-" + RunIdOf(plan); }
std::string BanOf(const Plan& plan) { return FolderOf(plan) + "/forbidden-" + RunIdOf(plan); }

}  // namespace

void AttemptOnRecord(Store& store, const Plan& plan, int64_t now_us, const std::function<void()>& write) {
  if (!RecordsAttempts(plan)) return write();
  bool is_noted = false;
  try {
    delta::MakeAttempt(store, NoteOf(plan), now_us, [&] {
      // In this order, since the ban is deleted after the ending is stored.
      const bool is_forbidden = store.Stat(BanOf(plan)) || Ledger(store, plan.state_url()).ReadEnding(plan);
      is_noted = true;
      if (is_forbidden) throw Error(ErrorKind::kInput, "the job was ended before it could commit");
      write();
    });
  } catch (const Error& error) {
    if (is_noted) throw;
    // A fault of the records is none of the output, and fails no job.
    throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
  }
}

bool ForbidAttempts(Store& store, const Plan& plan) {
  if (!RecordsAttempts(plan)) return false;
  const auto has_begun = [&] {
    return std::ranges::any_of(store.List(FolderOf(plan)),
                               [&](const ObjectInfo& file) { return file.url.starts_with(NoteOf(plan)); });
  };
  const Ledger ledger(store, plan.state_url());
  if (has_begun() ||
      ledger.ReadPlan(plan.job_id()).value_or(Plan()).format_version() < kFirstWithRecordedAttempts)
    return false;
  store.Put(BanOf(plan), "");
  // The notes too are deleted after the ending is stored.
  return !has_begun() && !ledger.ReadEnding(plan);
}

}  // namespace nearjoin
