// Repeats S3 requests after passing faults, and counts the faults that show an overloaded store.
//
// A call has one request under way at a time, and each pause is random and may be twice as long as the last.
// So a store that refuses requests gets fewer of them, and not in waves.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "store/deadline.h"
#include "store/s3_errors.h"

namespace nearjoin {

class Retries {
 public:
  // Returns the first outcome of `attempt` that is a success or a lasting error, or else its last.
  // After the status `fatal`, only another request can succeed.
  template <typename Attempt>
  auto Run(const Attempt& attempt, std::optional<int> fatal = {}) {
    for (int failures = 1;; ++failures) {
      auto outcome = attempt();
      if (IsAnswer(outcome)) deadline::NoteProgress();
      if (outcome.IsSuccess() || StatusOf(outcome.GetError()) == fatal ||
          !PauseAfter(outcome.GetError(), failures))
        return outcome;
    }
  }

  // Takes note of a call's latest failure, and waits. False, at once, if the call should give up.
  bool PauseAfter(const S3Error& error, int failures);

  uint64_t times_overloaded() const { return times_overloaded_; }
  bool WasOverloadedLately() const;

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<uint64_t> times_overloaded_ = 0;
  std::atomic<Clock::time_point> last_overload_ = Clock::time_point::min();
};

}  // namespace nearjoin
