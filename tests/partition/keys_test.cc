// Ids and match keys, whose encodings must agree with the values that they stand for.
#include <arrow/json/from_string.h>
#include <arrow/type.h>
#include <gmock/gmock.h>

#include "base/arrow_status.h"
#include "partition/ids.h"
#include "partition/match_keys.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

std::shared_ptr<arrow::Array> Column(const std::shared_ptr<arrow::DataType>& type, const std::string& json) {
  return Unwrap(arrow::json::ArrayFromJSONString(type, json));
}

TEST(Ids, KeysNeverContradictTheOrder) {
  for (const auto& ascending : {
           Column(arrow::int64(), "[-9223372036854775808, -1, 0, 1, 9223372036854775807]"),
           Column(arrow::uint64(), "[0, 9223372036854775807, 9223372036854775808, 18446744073709551615]"),
           Column(arrow::decimal128(30, 0), R"(["-1e25", "-1e24", "-1", "0", "1e24", "1e25"])"),
           Column(arrow::large_utf8(), R"(["", "Z", "a", "abcdefgh1", "abcdefgh2", "z", "é"])"),
       }) {
    const Ids ids(*ascending);
    for (int64_t row = 1; row < ascending->length(); ++row) {
      SCOPED_TRACE(ascending->Slice(row - 1, 2)->ToString());
      EXPECT_TRUE(ids.Compare(row - 1, ids, row) < 0);
      EXPECT_LE(ids.Key(row - 1), ids.Key(row));
    }
  }
}

TEST(Ids, SignedAndUnsignedColumnsAreComparedByValue) {
  const auto signed_column = Column(arrow::int64(), "[7, -1]");
  const auto unsigned_column = Column(arrow::uint64(), "[7, 18446744073709551615]");
  const Ids a(*signed_column);
  const Ids b(*unsigned_column);
  EXPECT_TRUE(a.Compare(0, b, 0) == 0);
  EXPECT_EQ(a.HashAt(0), b.HashAt(0));
  EXPECT_TRUE(a.Compare(1, b, 1) < 0);  // These two have the same bits.
  EXPECT_NE(a.HashAt(1), b.HashAt(1));
}

TEST(MatchKeys, ValuesDoNotRunTogetherAndANullMatchesNothing) {
  const Batch base = ToBatch(
      {Column(arrow::utf8(), R"(["ab", "a", "", "ab"])"), Column(arrow::utf8(), R"(["c", "bc", "", null])")});
  const Batch queries = ToBatch({Column(arrow::large_utf8(), R"(["a", "", "ab", "abc"])"),
                                 Column(arrow::large_utf8(), R"(["bc", "", null, ""])")});
  Pool pool;
  const KeyNumbers numbers({base}, {0, 2}, pool);
  EXPECT_EQ(numbers.distinct(), 4);
  EXPECT_THAT(
      numbers.OfQueries(*queries, {0, 2}),
      testing::ElementsAre(numbers.of_rows()[1], numbers.of_rows()[2], KeyNumbers::kNone, KeyNumbers::kNone));
}

TEST(MatchKeys, IntegersMatchByValueAndFloatsAreRefused) {
  const MatchKeys narrow(*ToBatch({Column(arrow::int8(), "[5, -1]")}), {0, 1});
  const MatchKeys wide(*ToBatch({Column(arrow::uint64(), "[5, 255]")}), {0, 1});
  EXPECT_EQ(narrow[0], wide[0]);
  EXPECT_NE(narrow[1], wide[1]);

  const arrow::Field price("price", arrow::float64());
  EXPECT_THAT([&] { RequireComparableKeys("--match-on", price, price); },
              Fails(ErrorKind::kUsage, "'price'"));
}

}  // namespace
}  // namespace nearjoin
