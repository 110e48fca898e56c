#include "cli/console.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cerrno>
#include <csignal>

namespace nearjoin {
namespace {

void TerminateUnderALimitAfter(int error) {
  const Console console;
  console.ExitOnUncaughtLackOfMemory();
  const rlimit memory{.rlim_cur = rlim_t{1} << 60, .rlim_max = RLIM_INFINITY};
  const rlimit none{};
  setrlimit(RLIMIT_AS, &memory);
  setrlimit(RLIMIT_CORE, &none);
  errno = error;
  std::terminate();
}

TEST(ConsoleDeathTest, ALackOfMemoryIsNamedThoughItsExceptionIsLost) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(TerminateUnderALimitAfter(ENOMEM), testing::ExitedWithCode(4), "more memory");
  EXPECT_EXIT(TerminateUnderALimitAfter(0), testing::KilledBySignal(SIGABRT), "terminate called");
}

}  // namespace
}  // namespace nearjoin
