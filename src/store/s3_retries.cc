#include "store/s3_retries.h"

#include <algorithm>
#include <random>
#include <thread>

#include "store/s3_pauses.h"

namespace nearjoin {
namespace {

using namespace std::chrono_literals;

constexpr auto kLately = 30s;

}  // namespace

bool Retries::PauseAfter(const S3Error& error, int failures) {
  if (IsSlowDown(error) || IsTimeout(error)) {
    ++times_overloaded_;
    last_overload_ = Clock::now();
  }
  if (!IsPassing(error) || deadline::IsGivenUp() ||
      failures >= (IsSlowDown(error) ? kS3AttemptsWhenSlowedDown : kS3Attempts))
    return false;
  const std::chrono::duration<double> longest(LongestS3PauseSeconds(failures));
  std::random_device random;
  std::this_thread::sleep_for(longest * std::uniform_real_distribution()(random));
  return true;
}

bool Retries::WasOverloadedLately() const { return last_overload_.load() > Clock::now() - kLately; }

}  // namespace nearjoin
