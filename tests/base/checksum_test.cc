#include "base/checksum.h"

#include <arrow/util/crc32.h>
#include <gtest/gtest.h>

#include "base/hash.h"

namespace nearjoin {
namespace {

TEST(Checksum, EqualsTheHashAtEveryLengthAndAlignment) {
  std::string bytes(5000, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(Hash(i));
  for (std::string_view rest = bytes; !rest.empty(); rest.remove_prefix(1)) {
    ASSERT_EQ(Checksum(rest), Hash(rest));
    ASSERT_EQ(Checksum(rest, Hash(rest.size())), Hash(rest, Hash(rest.size())));
  }
}

TEST(Crc32, EqualsArrowsAtEveryLengthAndAlignment) {
  EXPECT_EQ(Crc32("123456789"), 0xCBF43926);
  std::string bytes;
  for (uint64_t i = 0; i < 1100; ++i) bytes += static_cast<char>(Hash(i));
  for (size_t length = 0; length < 1000; ++length) {
    const std::string_view some = std::string_view(bytes).substr(length % 61, length);
    const auto before = static_cast<uint32_t>(Hash(length));
    ASSERT_EQ(Crc32(some, before), arrow::internal::crc32(before, some.data(), length)) << length;
  }
}

TEST(SealedJson, IsDamagedIfCutAtTheEndOfALine) {
  const std::string plain = "{\"a\":1}\n{\"b\":2}\n";
  const std::string sealed = SealJson(plain);
  EXPECT_FALSE(IsDamagedJson(plain));
  EXPECT_FALSE(IsDamagedJson(sealed));
  EXPECT_TRUE(IsDamagedJson(sealed.substr(0, sealed.find('\n') + 1)));
}

}  // namespace
}  // namespace nearjoin
