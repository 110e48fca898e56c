#include "cluster/coordinator/note_keeper.h"

#include <algorithm>

#include "job/readers.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr size_t kMostAtOnce = 4;
constexpr int kTriesOfADeletion = 7;
constexpr double kLongestPauseSeconds = 64 * kBeatSeconds;

std::set<std::string> BucketsRead(const Plan& plan) {
  std::set<std::string> buckets;
  for (const VersionRead& read : VersionsRead(plan)) {
    if (IsS3(read.table_url)) buckets.insert(BucketUrlOf(read.table_url));
  }
  return buckets;
}

}  // namespace

Detached NoteKeeper::Keep(std::shared_ptr<const Plan> plan) {
  const std::string run = JobRunOf(*plan);
  if (!MayLeaveNotes(*plan) || readers_.contains(run)) co_return;
  Line& line = lines_[BucketsRead(*plan)];
  const auto reader = readers_[run].reader = std::make_shared<Reader>();
  const auto are_in_time = std::make_shared<bool>(true);
  const auto write = [=, &store = runtime_.store()] { *are_in_time = WriteReadingNotes(store, *plan); };
  co_await scope_.Sleep(0);  // A job that is taken up may prove to have ended.
  for (double pause = kBeatSeconds; !reader->has_ended; pause = std::min(2 * pause, kLongestPauseSeconds)) {
    const bool is_settled = co_await SucceedsInTurn(line, write, /*is_urgent=*/pause == kBeatSeconds);
    reader->on_tried(*are_in_time);
    if (reader->has_ended) break;
    co_await scope_.Expect([&](const auto& wake) {
      readers_.at(run).on_ended = wake;
      if (!is_settled) scope_.After(pause, wake);
    });
  }
  const auto erase = [plan, &store = runtime_.store()] { DeleteReadingNotes(store, *plan); };
  // The run may be kept again meanwhile, if its plan lands late.
  for (int tries = 0; tries < kTriesOfADeletion && !readers_.contains(run); ++tries) {
    if (co_await SucceedsInTurn(line, erase, /*is_urgent=*/false)) break;
    co_await scope_.Sleep(kBeatSeconds * (1 << tries));
  }
  reader->on_deleted();
}

Future<bool> NoteKeeper::Precede(const Plan& draft) {
  if (MayLeaveNotes(draft)) Keep(std::make_shared<const Plan>(draft));
  return scope_.Expect<bool>([&](const auto& wake) {
    const auto kept = readers_.find(JobRunOf(draft));
    if (kept == readers_.end()) return wake(true);
    kept->second.reader->on_tried = wake;
    scope_.After(kShortDrainSeconds, [wake] { wake(true); });
  });
}

Future<> NoteKeeper::Drop(const Plan& plan) {
  return scope_.Expect([&](const auto& wake) {
    const auto kept = readers_.extract(JobRunOf(plan));
    if (!kept) return wake();
    scope_.After(kLongDrainSeconds, kept.mapped().reader->on_deleted = wake);
    kept.mapped().reader->has_ended = true;
    kept.mapped().on_ended();
  });
}

Future<bool> NoteKeeper::SucceedsInTurn(Line& line, std::function<void()> work, bool is_urgent) {
  if (++line.calls > kMostAtOnce) {
    co_await scope_.Expect(
        [&](const auto& wake) { is_urgent ? line.waiting.push_front(wake) : line.waiting.push_back(wake); });
  }
  const bool succeeded = co_await scope_.Succeeds(std::move(work));
  if (--line.calls >= kMostAtOnce) {
    const Future<>::Promise next = line.waiting.front();
    line.waiting.pop_front();
    next();
  }
  co_return succeeded;
}

}  // namespace nearjoin
