#include "cli/text.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace nearjoin {
namespace {

TEST(Printable, KeepsTextAndEscapesTheRest) {
  EXPECT_EQ(Printable("Zürich 東京 'x'"), "Zürich 東京 'x'");
  EXPECT_EQ(Printable(std::string("a\n\x1b\x7f\0", 5)), R"(a\x0a\x1b\x7f\x00)");
  EXPECT_EQ(Printable("\u009b\u2028\u200f"), R"(\u{9b}\u{2028}\u{200f})");
  EXPECT_EQ(Printable("\xff!\xe2\x82"), R"(\xff!\xe2\x82)");
}

TEST(Format, RoundsWithoutAnExponent) {
  EXPECT_EQ(FormatCount(999), "999");
  EXPECT_EQ(FormatCount(1'002'030), "1,002,030");
  EXPECT_EQ(FormatRate(999.7), "1k");
  EXPECT_EQ(FormatRate(1'234'567), "1.23M");
  EXPECT_EQ(FormatBytes(1023), "0.999 KiB");
  EXPECT_EQ(FormatBytes(uint64_t{3} << 29), "1.5 GiB");
  EXPECT_EQ(FormatSeconds(0.25), "0.25 s");
  EXPECT_EQ(FormatSeconds(59.7), "1 min 00 s");
  EXPECT_EQ(FormatSeconds(7500), "2 h 05 min");
}

TEST(Parse, ReadsUnits) {
  for (const char* text : {"1.5G", "1.5gb", "1.5 GiB", "1536M", "1610612736"}) {
    EXPECT_EQ(ParseBytes(text), uint64_t{3} << 29) << text;
  }
  EXPECT_EQ(ParseCount("1.5B"), 1'500'000'000);
  EXPECT_EQ(ParseCount("4.1k"), 4100);
  EXPECT_EQ(ParseCount("0"), 0);
  EXPECT_EQ(ParseSeconds("7d"), 604'800);
}

TEST(Parse, RefusesWhatIsNoQuantity) {
  for (const char* text : {"", "G", "-1", "4X", "4GG", "nan", "inf", "1e30"}) {
    EXPECT_THROW(ParseBytes(text), Error) << text;
    EXPECT_THROW(ParseCount(text), Error) << text;
    EXPECT_THROW(ParseSeconds(text), Error) << text;
  }
  EXPECT_THROW(ParseBytes("0"), Error);
}

}  // namespace
}  // namespace nearjoin
