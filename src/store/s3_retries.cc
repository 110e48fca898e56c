#include "store/s3_retries.h"

#include <algorithm>
#include <random>
#include <thread>

namespace nearjoin {
namespace {

using namespace std::chrono_literals;

// Callers try again for as long as an outage lasts, so a few attempts are enough to smooth over single
// faults.
constexpr int kAttempts = 5;
// But a caller starts its whole task anew, which costs a busy store more than one patient request does.
constexpr int kAttemptsWhenSlowedDown = 12;
constexpr auto kFirstPause = 100ms;
constexpr auto kLongestPause = 6400ms;
constexpr auto kLately = 30s;

}  // namespace

bool Retries::PauseAfter(const S3Error& error, int failures) {
  if (IsSlowDown(error) || IsTimeout(error)) {
    ++times_overloaded_;
    last_overload_ = Clock::now();
  }
  if (!IsPassing(error) || deadline::IsGivenUp() ||
      failures >= (IsSlowDown(error) ? kAttemptsWhenSlowedDown : kAttempts))
    return false;
  const auto longest = std::min(kFirstPause * (1 << (failures - 1)), kLongestPause);
  std::random_device random;
  std::this_thread::sleep_for(longest * std::uniform_real_distribution()(random));
  return true;
}

bool Retries::WasOverloadedLately() const { return last_overload_.load() > Clock::now() - kLately; }

}  // namespace nearjoin
