#include "cluster/coordinator/note_keeper.h"

#include <algorithm>

#include "job/readers.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr size_t kMostAtOnce = 4;
constexpr int kTriesOfADeletion = 7;
constexpr double kLongestPauseSeconds = 64 * kBeatSeconds;

std::set<std::string> BucketsRead(const Plan& plan) {
  std::set<std::string> buckets;
  for (const auto& [url, version] : VersionsRead(plan)) {
    if (IsS3(url)) buckets.insert(BucketUrlOf(url));
  }
  return buckets;
}

}  // namespace

Detached NoteKeeper::Keep(std::shared_ptr<const Plan> plan) {
  if (!MayLeaveNotes(*plan)) co_return;
  Line& line = lines_[BucketsRead(*plan)];
  const auto change = [&](auto* function, bool is_urgent) {
    return SucceedsInTurn(
        line, [function, plan, &store = runtime_.store()] { function(store, *plan); }, is_urgent);
  };
  const auto reader = std::make_shared<Reader>();
  readers_[plan->job_id()].reader = reader;
  co_await scope_.Sleep(0);  // A job that is taken up may prove to have ended.
  for (double pause = kBeatSeconds; !reader->has_ended; pause = std::min(2 * pause, kLongestPauseSeconds)) {
    const bool is_settled = co_await change(WriteReadingNotes, !reader->has_tried);
    reader->has_tried = true;
    reader->on_tried();
    if (reader->has_ended) break;
    co_await scope_.Expect([&](const auto& wake) {
      readers_.at(plan->job_id()).on_ended = wake;
      if (!is_settled) scope_.After(pause, wake);
    });
  }
  for (int tries = 0; tries < kTriesOfADeletion; ++tries) {
    if (co_await change(DeleteReadingNotes, false)) break;
    co_await scope_.Sleep(kBeatSeconds * (1 << tries));
  }
  reader->on_deleted();
}

Future<> NoteKeeper::AwaitNotes(const std::string& job_id) {
  return scope_.Expect([&](const auto& wake) {
    const auto kept = readers_.find(job_id);
    if (kept == readers_.end() || kept->second.reader->has_tried) return wake();
    scope_.After(kWaitingAnswerSeconds, kept->second.reader->on_tried = wake);
  });
}

Future<> NoteKeeper::Drop(const std::string& job_id) {
  return scope_.Expect([&](const auto& wake) {
    const auto kept = readers_.extract(job_id);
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
