#include "delta/schema.h"

#include <arrow/type.h>

#include "support/errors.h"

namespace nearjoin::delta {
namespace {

using namespace arrow;

std::shared_ptr<DataType> Storable(const std::shared_ptr<DataType>& type) {
  const auto storable = StorableSchema(Schema({field("column", type, /*nullable=*/false)}));
  EXPECT_TRUE(ParseSchema(FormatSchema(*storable))->Equals(storable)) << type->ToString();
  EXPECT_TRUE(StorableSchema(*storable)->Equals(storable)) << type->ToString();
  return storable->field(0)->type();
}

TEST(StorableSchema, WidensWhatDeltaLacks) {
  const std::pair<std::shared_ptr<DataType>, std::shared_ptr<DataType>> kCases[] = {
      {int8(), int8()},
      {uint8(), int16()},
      {uint32(), int64()},
      {uint64(), decimal128(20, 0)},
      {float16(), float32()},
      {large_utf8(), utf8()},
      {dictionary(int8(), utf8_view()), utf8()},
      {fixed_size_binary(16), binary()},
      {date64(), date32()},
      {timestamp(TimeUnit::SECOND, "Asia/Tokyo"), timestamp(TimeUnit::MICRO, "UTC")},
      {timestamp(TimeUnit::NANO), timestamp(TimeUnit::MICRO)},
      {decimal256(38, 38), decimal128(38, 38)},
      {fixed_size_list(float32(), 8), list(float32())},
      {map(large_utf8(), struct_({field("n", large_list(uint16()))})),
       map(utf8(), struct_({field("n", list(int32()))}))},
  };
  for (const auto& [type, expected] : kCases)
    EXPECT_TRUE(Storable(type)->Equals(expected)) << type->ToString();
}

TEST(StorableSchema, NamesAColumnThatItCannotHold) {
  EXPECT_THAT([] { Storable(struct_({field("big", decimal256(50, 0))})); },
              Fails(ErrorKind::kUsage, "'column.big'"));
  EXPECT_THAT([] { StorableSchema(Schema({field("score", int8()), field("Score", int8())})); },
              Fails(ErrorKind::kUsage, "two columns named 'Score'"));
}

TEST(Schema, FindsAZonelessTimestampAtAnyDepth) {
  EXPECT_TRUE(HasZonelessTimestamp({field("a", map(utf8(), list(timestamp(TimeUnit::MICRO))))}));
  EXPECT_FALSE(HasZonelessTimestamp({field("timestamp_ntz", timestamp(TimeUnit::MICRO, "UTC"))}));
}

}  // namespace
}  // namespace nearjoin::delta
