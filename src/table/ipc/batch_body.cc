#include "table/ipc/batch_body.h"

#include <arrow/extension_type.h>
#include <arrow/type_traits.h>
#include <arrow/util/bitmap_ops.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr const char* kDamaged = "an array points outside its data";

class AddressSpace : public arrow::Buffer {
 public:
  explicit AddressSpace(uint64_t size) : Buffer(nullptr, size) {
    void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    data_ = static_cast<uint8_t*>(address);
  }
  ~AddressSpace() override { munmap(const_cast<uint8_t*>(data_), size_); }
};

const arrow::DataType& StorageOf(const arrow::ArrayData& array) {
  if (array.type->id() != Type::EXTENSION) return *array.type;
  return *static_cast<const arrow::ExtensionType&>(*array.type).storage_type();
}

bool HasWideOffsets(Type::type type) { return arrow::offset_bit_width(type) == 64; }

template <typename Offset>
BufferPtr FromZero(const std::vector<int64_t>& offsets) {
  std::vector<Offset> moved(offsets.size());
  std::ranges::transform(offsets, moved.begin(), [&](int64_t offset) { return offset - offsets[0]; });
  return arrow::Buffer::FromVector(std::move(moved));
}

}  // namespace

BatchBody::BatchBody(const FileBytes& file, uint64_t offset, uint64_t size, bool read_whole)
    : file_(file),
      offset_(offset),
      read_whole_(read_whole || size == 0),
      buffer_(read_whole_ ? file.Read(offset, size) : std::make_shared<AddressSpace>(size)) {}

std::optional<uint64_t> BatchBody::Locate(const BufferPtr& buffer, uint64_t offset, uint64_t count) const {
  const uint64_t size = buffer ? buffer->size() : 0;
  Expect(buffer && offset <= size && count <= size - offset, kDamaged);
  if (read_whole_ || count == 0) return std::nullopt;
  const uint64_t start = buffer->address() - buffer_->address();
  Expect(start < static_cast<uint64_t>(buffer_->size()), kDamaged);
  return offset_ + start + offset;
}

BufferPtr BatchBody::Bytes(const BufferPtr& buffer, uint64_t offset, uint64_t count) const {
  if (count == 0) return Expect(arrow::AllocateBuffer(0));
  const auto place = Locate(buffer, offset, count);
  return place ? file_.Read(*place, count) : arrow::SliceBuffer(buffer, offset, count);
}

BufferPtr BatchBody::Bits(const BufferPtr& buffer, uint64_t first, uint64_t count) const {
  const BufferPtr bytes = Bytes(buffer, first / 8, DivideUp(first % 8 + count, 8));
  return Expect(arrow::internal::CopyBitmap(arrow::default_memory_pool(), bytes->data(), first % 8, count));
}

BufferPtr BatchBody::Validity(const arrow::ArrayData& array, uint64_t first, uint64_t count) const {
  Expect(array.length >= 0 && first + count <= static_cast<uint64_t>(array.length), kDamaged);
  if (array.null_count == 0 || StorageOf(array).id() == Type::NA) return nullptr;
  // Whoever reads the first row checks the count of nulls for all.
  if (first == 0) {
    const BufferPtr all = Bits(array.buffers[0], 0, array.length);
    Expect(array.length - arrow::internal::CountSetBits(all->data(), 0, array.length) == array.null_count,
           "a column has more or fewer nulls than it says");
  }
  return Bits(array.buffers[0], first, count);
}

std::vector<int64_t> BatchBody::Offsets(const arrow::ArrayData& array, uint64_t first, uint64_t count) const {
  const arrow::DataType& type = StorageOf(array);
  if (count == 0) return {0};
  const bool fixed = type.id() == Type::FIXED_SIZE_LIST;
  const uint64_t width = HasWideOffsets(type.id()) ? sizeof(int64_t) : sizeof(int32_t);
  const BufferPtr stored = fixed ? nullptr : Bytes(array.buffers[1], first * width, (count + 1) * width);
  std::vector<int64_t> offsets(count + 1);
  for (uint64_t i = 0; i <= count; ++i) {
    if (fixed) {
      offsets[i] = (first + i) * static_cast<const arrow::FixedSizeListType&>(type).list_size();
    } else {
      const uint8_t* at = stored->data() + i * width;
      offsets[i] = width == sizeof(int64_t) ? LoadUnaligned<int64_t>(at) : LoadUnaligned<int32_t>(at);
    }
  }
  Expect(offsets[0] >= 0 && offsets.back() < int64_t{1} << 48 && std::ranges::is_sorted(offsets), kDamaged);
  return offsets;
}

// Of the buffers of text, only those that the rows point into are read.
void BatchBody::CutViews(arrow::ArrayData& cut, uint64_t first) const {
  using View = arrow::BinaryViewType::c_type;
  const BufferPtr stored = Bytes(cut.buffers[1], first * sizeof(View), cut.length * sizeof(View));
  cut.buffers[1] = Expect(stored->CopySlice(0, stored->size()));
  std::vector<bool> used(cut.buffers.size() - 2);
  for (int64_t i = 0; i < cut.length; ++i) {
    View& view = cut.buffers[1]->mutable_data_as<View>()[i];
    // A null's view may hold anything. Arrow does not check it, yet counts its size when it casts.
    if (cut.IsNull(i)) view = {};
    if (!view.is_inline() && static_cast<size_t>(view.ref.buffer_index) < used.size()) {
      used[view.ref.buffer_index] = true;
    }
  }
  for (size_t i = 0; i < used.size(); ++i) {
    BufferPtr& text = cut.buffers[i + 2];
    text = Bytes(text, 0, used[i] && text ? text->size() : 0);
  }
}

std::shared_ptr<arrow::ArrayData> BatchBody::Cut(const arrow::ArrayData& array, uint64_t first,
                                                 uint64_t count) const {
  const Type::type type = StorageOf(array).id();
  const std::shared_ptr<arrow::ArrayData> cut = array.Copy();
  cut->length = count;
  cut->buffers[0] = Validity(array, first, count);
  cut->null_count = type == Type::NA ? cut->length : cut->buffers[0] ? arrow::kUnknownNullCount : 0;
  if (type == Type::BOOL) {
    cut->buffers[1] = Bits(array.buffers[1], first, count);
  } else if (arrow::is_fixed_width(type)) {
    const uint64_t width = StorageOf(array).byte_width();
    cut->buffers[1] = Bytes(array.buffers[1], first * width, count * width);
  } else if (arrow::is_binary_view_like(type)) {
    CutViews(*cut, first);
  } else if (type == Type::STRUCT) {
    for (auto& child : cut->child_data) child = Cut(*child, first, count);
  } else if (arrow::is_base_binary_like(type) || arrow::is_list_like(type)) {
    const std::vector<int64_t> offsets = Offsets(array, first, count);
    const uint64_t values = offsets.back() - offsets[0];
    if (type != Type::FIXED_SIZE_LIST) {
      cut->buffers[1] = HasWideOffsets(type) ? FromZero<int64_t>(offsets) : FromZero<int32_t>(offsets);
    }
    if (arrow::is_list_like(type)) {
      cut->child_data[0] = Cut(*array.child_data[0], offsets[0], values);
    } else {
      cut->buffers[2] = Bytes(array.buffers[2], offsets[0], values);
    }
  } else if (type != Type::NA) {
    throw Unusable(std::format("a column that is read has type {}", Quote(array.type->ToString())),
                   "cast unions, list views and run-end encoded columns to plain types");
  }
  return cut;
}

}  // namespace nearjoin::table
