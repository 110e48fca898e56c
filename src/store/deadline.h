// Makes every call to the store end, although a mount that hangs neither fails a call nor returns.
//
// A call runs on a spare thread, and is given up once the store has been silent for a while: its caller gets
// a passing fault, and the thread stays behind. Answers that come late lengthen the next deadlines, so a slow
// store still works. A mount or bucket that is known to be silent gets shorter ones. Once it has swallowed
// many calls, further ones fail at once, but for a trial now and then.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

namespace nearjoin {

inline constexpr double kStoreDeadlineSeconds = 10;
inline constexpr double kSilentMountShare = 0.2;  // Of that.
inline constexpr double kStorePatienceHalfLifeSeconds = 30 * kStoreDeadlineSeconds;
inline constexpr double kUnansweredLatelySeconds = 3;  // See Store::UnansweredUrl.

enum class Deadlines : uint8_t { kNone, kOnBuckets, kOnAll };

// For the whole process, which begins with none.
void SetDeadlines(Deadlines which, double least_seconds = kStoreDeadlineSeconds);

namespace deadline {

// In seconds, by a clock that is never set.
double Now();

bool Applies(const std::string& url);
void Run(const std::string& url, std::function<void()> call, double least_seconds);

std::string UnansweredUrl();
// How many calls were answered after they had been given up.
uint64_t LateAnswers();
double LongestSilence();  // See Patience.

// The rest is for the code that a call runs, and does nothing outside one.
bool IsInCall();
bool IsGivenUp();
void NoteProgress();
// Notes progress, and keeps the caller from leaving while the result lives. Only then may the caller's memory
// be touched, and nothing may block. Throws if the call was given up.
[[nodiscard]] std::unique_lock<std::mutex> HoldCaller();

}  // namespace deadline

// `call` is about `url`. It may outlive its caller, so it must own what it uses. One that is dear
// to repeat can ask for `least_seconds` of patience.
template <typename Call>
auto WithDeadline(const std::string& url, Call call, double least_seconds = 0) -> decltype(call()) {
  if (!deadline::Applies(url)) return call();
  if constexpr (std::is_void_v<decltype(call())>) {
    deadline::Run(url, std::move(call), least_seconds);
  } else {
    const auto result = std::make_shared<std::optional<decltype(call())>>();
    deadline::Run(url, [result, call = std::move(call)] { result->emplace(call()); }, least_seconds);
    return std::move(**result);
  }
}

}  // namespace nearjoin
