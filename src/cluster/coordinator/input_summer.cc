#include "cluster/coordinator/input_summer.h"

#include <algorithm>

#include "job/input_sums.h"

namespace nearjoin {
namespace {

constexpr double kMostDelaySeconds = 0.5;
constexpr uint64_t kFirstBlocks = 64;
constexpr uint64_t kMostBlocks = 1024;

}  // namespace

Future<> InputSummer::Begin(std::shared_ptr<const Plan> plan) {
  return scope_.Expect([&](const auto& wake) {
    scope_.After(kMostDelaySeconds, wake);
    Run(std::move(plan), wake);
  });
}

Detached InputSummer::Run(std::shared_ptr<const Plan> plan, std::function<void()> on_begun) {
  const auto sum = [&](uint64_t first, uint64_t count) {
    return scope_.Try([&store = runtime_.store(), plan, first, count] {
      return StoreInputSums(store, *plan, first, count);
    });
  };
  bool has_turn = false;
  try {
    bool has_more = co_await sum(0, kFirstBlocks);
    on_begun();
    while (has_more && is_busy_ && is_waiting_(*plan)) co_await scope_.Sleep(kBeatSeconds);
    has_turn = !std::exchange(is_busy_, true);
    for (uint64_t done = kFirstBlocks; has_more && is_waiting_(*plan); done += std::min(done, kMostBlocks))
      has_more = co_await sum(done, std::min(done, kMostBlocks));
  } catch (const Error&) {
    on_begun();  // The job can do without.
  }
  if (has_turn) is_busy_ = false;
}

}  // namespace nearjoin
