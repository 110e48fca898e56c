#include "store/deadline.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <map>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/patience.h"
#include "store/url.h"

namespace nearjoin {
namespace {

using deadline::Now;
using Seconds = std::chrono::duration<double>;

constexpr int kTicksToADeadline = 40;
constexpr int kMostSwallowedCalls = 16;

// The bucket or the mount point. It follows no links, since that could hang too.
std::string MountOf(const std::string& url) {
  if (IsS3(url)) return BucketUrlOf(url);
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  std::string nearest = "/";
  std::array<char, 8192> line{};
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    if (IsWithin(url, entry.mnt_dir) && IsWithin(entry.mnt_dir, nearest)) nearest = entry.mnt_dir;
  }
  return nearest;
}

// What the process has learned from its calls.
struct Experience {
  struct SilentMount {
    double since = 0;
    int swallowed_calls = 0;
    double tried_at = 0;
  };

  double Deadline(const std::string& url) {
    const std::lock_guard lock(mutex);
    const bool is_silent =
        std::ranges::any_of(silent, [&](const auto& mount) { return IsWithin(url, mount.first); });
    return patience.Seconds(least_seconds * (is_silent ? kSilentMountShare : 1), Now());
  }

  void NoteAnswerAfter(double seconds, double waited) {
    const std::lock_guard lock(mutex);
    patience.NoteLateAnswer(seconds, waited, Now());
  }

  void NoteReturn(const std::string& url, bool is_timely) {
    const std::lock_guard lock(mutex);
    if (is_timely) patience.NoteTimelyAnswer();
    std::erase_if(silent, [&](const auto& mount) { return IsWithin(url, mount.first); });
  }

  // Each trial may cost a thread for good, so they grow rarer: about 600 in a day.
  void Admit(const std::string& url) {
    const std::lock_guard lock(mutex);
    for (auto& [folder, mount] : silent) {
      if (mount.swallowed_calls < kMostSwallowedCalls || !IsWithin(url, folder)) continue;
      if (Now() - mount.tried_at < least_seconds * mount.swallowed_calls / 20) Fail(url, mount);
      mount.tried_at = Now();
      ++mount.swallowed_calls;
    }
  }

  [[noreturn]] void GiveUp(const std::string& url, double seconds) {
    const std::string folder = MountOf(url);
    const std::lock_guard lock(mutex);
    SilentMount& mount = silent.try_emplace(folder, Now() - seconds).first->second;
    if (mount.swallowed_calls < kMostSwallowedCalls) ++mount.swallowed_calls;
    Fail(url, mount);
  }

  [[noreturn]] void Fail(const std::string& url, const SilentMount& mount) {
    unanswered = {url, Now()};
    throw Error(
        ErrorKind::kUnavailable,
        std::format("the store has not answered for at least {:.0f} s about {}", Now() - mount.since, url),
        "check the store, the mounts and the network");
  }

  std::atomic<Deadlines> which = Deadlines::kNone;
  std::atomic<double> least_seconds = 0;
  std::atomic<uint64_t> late_answers = 0;
  std::mutex mutex;
  Patience patience{kStorePatienceHalfLifeSeconds};
  std::map<std::string, SilentMount> silent;  // No call there has returned since one was given up.
  std::pair<std::string, double> unanswered;  // The latest, and when.
};

// Never destroyed, since a thread that was left behind may wake at any time.
Experience& experience = *new Experience;

// Between a thread that makes calls, one at a time, and the spare thread that runs them.
struct Errands {
  std::mutex mutex;
  std::condition_variable changed;
  std::string url;
  std::function<void()> call;
  bool is_running = false;
  std::exception_ptr error;
  double silent_seconds = 0;      // Counted in ticks, which leave out the pauses of this process.
  std::optional<double> left_at;  // The caller has given up, or its thread has ended.

  void NoteAnswer() {
    if (silent_seconds == 0) return;
    experience.NoteAnswerAfter(silent_seconds + (left_at ? Now() - *left_at : 0), silent_seconds);
    experience.late_answers += left_at ? 1 : 0;
    silent_seconds = 0;
  }
};

thread_local Errands* served = nullptr;  // On a spare thread.

void Serve(const std::shared_ptr<Errands>& errands) {
  served = errands.get();
  for (std::unique_lock lock(errands->mutex);; lock.lock()) {
    errands->changed.wait(lock, [&] { return errands->is_running || errands->left_at; });
    if (errands->left_at) return;
    lock.unlock();
    std::exception_ptr error;
    try {
      std::exchange(errands->call, nullptr)();
    } catch (...) {
      error = std::current_exception();
    }
    experience.NoteReturn(errands->url, !error && !deadline::IsGivenUp());
    lock.lock();
    if (!error) errands->NoteAnswer();
    errands->error = std::move(error);
    errands->is_running = false;
    lock.unlock();
    errands->changed.notify_all();
  }
}

// Each thread that calls has its own, which inherits its priority.
class SpareThread {
 public:
  SpareThread() { std::thread(Serve, errands_).detach(); }
  ~SpareThread() {
    const std::lock_guard lock(errands_->mutex);
    errands_->left_at = Now();
    errands_->changed.notify_all();
  }

  // If it gives the call up, it returns after how many seconds of silence, and is of no more use.
  std::optional<double> Run(const std::string& url, std::function<void()> call, double least_seconds) {
    const Seconds tick(experience.least_seconds / kTicksToADeadline);
    Errands& errands = *errands_;
    std::unique_lock lock(errands.mutex);
    errands.url = url;
    errands.call = std::move(call);
    errands.is_running = true;
    errands.silent_seconds = 0;
    lock.unlock();
    errands.changed.notify_all();
    lock.lock();
    while (!errands.changed.wait_for(lock, tick, [&] { return !errands.is_running; })) {
      errands.silent_seconds += tick.count();
      if (errands.silent_seconds < std::max(least_seconds, experience.Deadline(url))) continue;
      errands.left_at = Now();
      return errands.silent_seconds;
    }
    if (errands.error) std::rethrow_exception(std::exchange(errands.error, nullptr));
    return std::nullopt;
  }

 private:
  std::shared_ptr<Errands> errands_ = std::make_shared<Errands>();
};

}  // namespace

void SetDeadlines(Deadlines which, double least_seconds) {
  const std::lock_guard lock(experience.mutex);
  experience.least_seconds = least_seconds;
  experience.which = which;
  experience.patience = Patience(kStorePatienceHalfLifeSeconds);
}

namespace deadline {

double Now() { return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }

bool Applies(const std::string& url) {
  return !IsInCall() && experience.which >= (IsS3(url) ? Deadlines::kOnBuckets : Deadlines::kOnAll);
}

void Run(const std::string& url, std::function<void()> call, double least_seconds) {
  thread_local std::optional<SpareThread> spare;
  experience.Admit(url);
  try {
    if (!spare) spare.emplace();
  } catch (const std::system_error&) {
    return call();  // No thread is to be had, and a call with no deadline is better than none.
  }
  const std::optional<double> silence = spare->Run(url, std::move(call), least_seconds);
  if (!silence) return;
  spare.reset();
  experience.GiveUp(url, *silence);
}

std::string UnansweredUrl() {
  const std::lock_guard lock(experience.mutex);
  return Now() - experience.unanswered.second < kUnansweredLatelySeconds ? experience.unanswered.first : "";
}

uint64_t LateAnswers() { return experience.late_answers; }

double LongestSilence() {
  const std::lock_guard lock(experience.mutex);
  return experience.patience.LongestSilence(Now());
}

bool IsInCall() { return served != nullptr; }

bool IsGivenUp() {
  if (!IsInCall()) return false;
  const std::lock_guard lock(served->mutex);
  return served->left_at.has_value();
}

void NoteProgress() {
  if (!IsInCall()) return;
  const std::lock_guard lock(served->mutex);
  served->NoteAnswer();
}

std::unique_lock<std::mutex> HoldCaller() {
  if (!IsInCall()) return {};
  std::unique_lock lock(served->mutex);
  served->NoteAnswer();
  if (served->left_at) throw Error(ErrorKind::kUnavailable, "the call was given up");
  return lock;
}

}  // namespace deadline
}  // namespace nearjoin
