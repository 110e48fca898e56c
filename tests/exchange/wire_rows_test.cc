#include <arrow/json/from_string.h>
#include <arrow/util/key_value_metadata.h>
#include <gtest/gtest.h>

#include <random>

#include "base/arrow_status.h"
#include "exchange/batches.h"

namespace nearjoin {
namespace {

TEST(WireRows, NumbersTakeTheBytesOfTheirRangeAndGiveEveryBitBack) {
  std::mt19937_64 random(1);
  for (int bits = 0; bits <= 64; ++bits) {
    for (const int rows : {0, 1, 30, 1000}) {
      for (const uint64_t least : {uint64_t{0}, random() >> 1, uint64_t{INT64_MAX}, UINT64_MAX}) {
        std::vector<uint64_t> values(rows + 1);
        for (uint64_t& value : values) value = least + (bits == 0 ? 0 : random() >> (64 - bits));
        arrow::ArrayVector columns;
        for (const auto& type : {arrow::uint64(), arrow::int64(), arrow::float64()})
          columns.push_back(arrow::MakeArray(PlainColumn(type, rows + 1, arrow::Buffer::FromVector(values))));
        const Batch batch = ToBatch(columns)->Slice(1);
        const std::string sealed = SealForWire(batch, 1);
        const Batch arrived = UnsealBatch(sealed, 1);
        ASSERT_TRUE(arrived->schema()->Equals(batch->schema(), /*check_metadata=*/true));
        for (const int column : {0, 1, 2})
          ASSERT_TRUE(
              std::ranges::equal(ValuesOf<uint64_t>(*arrived, column), ValuesOf<uint64_t>(*batch, 0)));
        EXPECT_LE(sealed.size(), SealBatch(batch, 1).size());
        if (least != UINT64_MAX) EXPECT_LE(sealed.size(), 1000 + 3 * rows * std::max(1, (bits + 7) / 8));
      }
    }
  }
}

TEST(WireRows, AnySliceOfAnyColumnsComesBackWithItsSchema) {
  const std::vector<std::pair<std::shared_ptr<arrow::DataType>, std::string>> kinds{
      {arrow::fixed_size_list(arrow::field("x", arrow::float64(), false), 1), "[[1], [-0.0], [3], [1e300]]"},
      {arrow::fixed_size_list(arrow::float32(), 3), "[[1, 2, 3], [4, 5, 6], [7, 8, 9], [0, 0, 0]]"},
      {arrow::fixed_size_list(arrow::float32(), 0), "[[], [], [], []]"},
      {arrow::large_utf8(), R"(["", "one", "", "three and more"])"},
      {arrow::large_binary(), R"(["", "", "", ""])"},
      {arrow::large_utf8(), R"(["a", null, "b", ""])"},
      {arrow::int8(), "[-1, 2, 3, 127]"},
      {arrow::uint32(), "[1, 2, 3, 4000000000]"},
      {arrow::int64(), "[-1, 0, 5, 9]"},
      {arrow::int64(), "[1, 2, null, 4]"},
      {arrow::boolean(), "[true, false, false, true]"},
      {arrow::timestamp(arrow::TimeUnit::MICRO), "[1, 2, 3, 4]"},
      {arrow::decimal128(20, 0), R"(["1", "2", "3", "4"])"},
      {arrow::large_list(arrow::int64()), "[[1, 2], [], [3], null]"}};
  std::mt19937 random(2);
  const auto note = arrow::key_value_metadata({"a"}, {"b"});
  for (int trial = 0; trial < 2000; ++trial) {
    arrow::FieldVector fields;
    arrow::ArrayVector columns;
    for (size_t count = 1 + random() % 5; columns.size() < count;) {
      const auto& [type, values] = kinds[random() % kinds.size()];
      columns.push_back(Unwrap(arrow::json::ArrayFromJSONString(type, values)));
      fields.push_back(arrow::field(std::string(random() % 20, 'n'), type,
                                    columns.back()->null_count() > 0 || random() % 2 == 0,
                                    random() % 8 == 0 ? note : nullptr));
    }
    const auto first = static_cast<int64_t>(random() % 5);
    const Batch batch =
        arrow::RecordBatch::Make(arrow::schema(fields, random() % 8 == 0 ? note : nullptr), 4, columns)
            ->Slice(first, static_cast<int64_t>(random() % 5));
    const Batch arrived = UnsealBatch(SealForWire(batch, 1), 1);
    Check(arrived->ValidateFull());
    ASSERT_TRUE(arrived->Equals(*batch, /*check_metadata=*/true)) << batch->ToString();
  }
}

TEST(WireRows, AFewCandidatesTakeLittleMoreThanTheirValues) {
  const Batch batch = ToBatch({ToArray(std::vector{0.5, 0.25}), ToArray(std::vector<uint64_t>{7, 9}),
                               ToArray(std::vector<int64_t>{70, 90})});
  EXPECT_LE(SealForWire(batch, 1).size(), 200);
}

}  // namespace
}  // namespace nearjoin
