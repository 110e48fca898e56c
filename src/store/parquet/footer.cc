#include "store/parquet/footer.h"

#include <arrow/buffer.h>
#include <arrow/util/ubsan.h>
#include <parquet/metadata.h>

#include <format>
#include <stdexcept>
#include <utility>
#include <vector>

#include "base/arrow_status.h"
#include "store/parquet/thrift.h"

namespace nearjoin {
namespace {

constexpr size_t kMostGroups = 500;
constexpr int kMostThriftDepth = 64;
// In parquet.thrift: FileMetaData.schema, and SchemaElement.num_children.
constexpr uint64_t kSchemaField = 2;
constexpr uint64_t kChildrenField = 5;

// The type and number of a list's items.
std::pair<int, uint64_t> ListHeader(ByteCursor& in) {
  const uint8_t tag = in.Byte();
  return {tag & 0xF, tag >> 4 == 0xF ? in.Varint() : tag >> 4};
}

// Calls visit(field, type) for each of a struct's fields that has a value after its tag, until it is false.
template <typename Visit>
void ForEachField(ByteCursor& in, const Visit& visit) {
  uint64_t field = 0;
  for (uint8_t tag = in.Byte(); tag != kStop; tag = in.Byte()) {
    field = NextField(in, tag, field);
    const int type = tag & 0xF;
    if (type != kTrue && type != kFalse && !visit(field, type)) return;
  }
}

void Skip(ByteCursor& in, int type, int depth = 0) {
  if (depth >= kMostThriftDepth || type == kStop || type == kMap || type > kStruct)
    throw std::runtime_error("its footer is damaged");
  if (type == kStruct) {
    ForEachField(in, [&](uint64_t /*field*/, int inner) {
      Skip(in, inner, depth + 1);
      return true;
    });
  } else if (type == kList || type == kSet) {
    for (auto [item, count] = ListHeader(in); count > 0 && !in.overran(); --count) Skip(in, item, depth + 1);
  } else if (type == kBinary) {
    in.Take(in.Varint());
  } else if (type >= kI16 && type <= kI64) {
    in.Varint();
  } else {
    in.Take(type == kDouble ? sizeof(double) : 1);
  }
}

// The schema is its tree in pre-order.
void CheckElements(ByteCursor& in) {
  std::vector<int64_t> children_to_come;  // Of each group that is open.
  for (uint64_t count = ListHeader(in).second; count > 0 && !in.overran(); --count) {
    int64_t children = 0;
    ForEachField(in, [&](uint64_t field, int type) {
      if (field == kChildrenField && type == kI32) {
        children = Signed(in.Varint());
      } else {
        Skip(in, type);
      }
      return true;
    });
    while (!children_to_come.empty() && children_to_come.back() == 0) children_to_come.pop_back();
    if (!children_to_come.empty()) --children_to_come.back();
    if (children > 0) children_to_come.push_back(children);
    if (children_to_come.size() > kMostGroups) {
      throw std::runtime_error(std::format("its schema is nested more than {} deep", kMostGroups));
    }
  }
}

}  // namespace

std::shared_ptr<parquet::FileMetaData> ParseFooter(std::span<const uint8_t> footer) {
  ByteCursor in(footer);
  ForEachField(in, [&](uint64_t field, int type) {
    const bool is_schema = field == kSchemaField && type == kList;
    is_schema ? CheckElements(in) : Skip(in, type);
    return !is_schema;
  });
  auto length = static_cast<uint32_t>(footer.size());
  return parquet::FileMetaData::Make(footer.data(), &length);
}

std::shared_ptr<parquet::FileMetaData> ReadFooter(ArrowFile& file) {
  constexpr int64_t kTrailerBytes = 8;
  constexpr int64_t kUsualBytes = 64 << 10;  // One read then fetches the footer with its length.
  const auto size = static_cast<int64_t>(file.object().size);
  return file.Guard([&] {
    auto tail = Unwrap(file.ReadAt(std::max<int64_t>(size - kUsualBytes, 0), kUsualBytes));
    if (size < kTrailerBytes || !std::string_view(*tail).ends_with("PAR1"))
      throw std::runtime_error("it does not end as a Parquet file does");
    const int64_t length = arrow::util::SafeLoadAs<uint32_t>(tail->data() + tail->size() - kTrailerBytes);
    const int64_t bytes = length + kTrailerBytes;
    if (bytes > size) throw std::runtime_error("its footer is damaged");
    if (bytes > tail->size()) tail = Unwrap(file.ReadAt(size - bytes, bytes));
    return ParseFooter(tail->span_as<uint8_t>().last(bytes).first(length));
  });
}

}  // namespace nearjoin
