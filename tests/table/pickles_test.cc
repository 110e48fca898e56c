#include "table/file/pickles.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

namespace nearjoin::table {
namespace {

using namespace std::string_view_literals;

// tests/e2e/inputs/test_vector_types.py has Python's own pickles.
TEST(Pickles, AreWhole) {
  constexpr std::string_view kList = "\x80\3]q\0(K\1K\2e."sv;
  EXPECT_TRUE(IsPickle(kList));
  EXPECT_FALSE(IsPickle(std::string(kList) + "."));
  for (size_t size = 0; size < kList.size(); ++size) EXPECT_FALSE(IsPickle(kList.substr(0, size)));
}

// A billion rows have thousands that begin and end as a pickle does.
TEST(Pickles, AreNotSeenInVectorsThatBeginAndEndLikeOne) {
  std::mt19937 random(1);
  for (int row = 0; row < 300'000; ++row) {
    std::string bytes(16 << (row % 3), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    const std::string_view start = std::array{"\x80\2"sv, "\x80\3"sv, "("sv, "]"sv, "c"sv}[row % 5];
    bytes.replace(0, start.size(), start).back() = '.';
    ASSERT_FALSE(IsPickle(bytes)) << row;
  }
}

}  // namespace
}  // namespace nearjoin::table
