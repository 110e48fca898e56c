#include "plan/shortcuts.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

TEST(Shortcuts, AreOffUnderAnOptionThatTheyDoNotName) {
  JobSpec spec;
  spec.set_k(5);
  spec.set_min_score(0);
  EXPECT_TRUE(Supports(Shortcut::kCodes, spec) && AllowsAllPairs(spec));
  spec.add_distinct_on("shop");
  EXPECT_FALSE(Supports(Shortcut::kCodes, spec) || AllowsAllPairs(spec));
  EXPECT_TRUE(Supports(Shortcut::kSketches, spec) && Supports(Shortcut::kSieve, spec));
  spec.add_match_on("country");
  EXPECT_FALSE(Supports(Shortcut::kSketches, spec) || Supports(Shortcut::kSieve, spec));
}

}  // namespace
}  // namespace nearjoin
