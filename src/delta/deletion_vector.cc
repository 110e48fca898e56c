// Writes and reads deletion vectors: Roaring bitmaps in files, with a checksum, or within the log.
#include "delta/deletion_vector.h"

#include <arrow/util/endian.h>
#include <arrow/util/string.h>
#include <arrow/util/ubsan.h>
#include <roaring/roaring64.h>

#include <ranges>

#include "base/checksum.h"
#include "base/hash.h"
#include "delta/actions.h"
#include "delta/log.h"

namespace nearjoin::delta {
namespace {

constexpr uint32_t kPortableMagic = 1681511377;
constexpr size_t kWord = sizeof(uint32_t);
// A few bytes of runs can name billions of rows. This many take 8 GiB as a list.
constexpr uint64_t kMaxDeletedRows = uint64_t{1} << 30;
// ZeroMQ's base 85, which has no quote or backslash to escape in JSON.
constexpr std::string_view kDigits =
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
constexpr char kFileVersion = 1;

using Bitmap = std::unique_ptr<roaring64_bitmap_t, decltype(&roaring64_bitmap_free)>;

uint32_t WordAt(std::string_view bytes, size_t offset) {
  return arrow::util::SafeLoadAs<uint32_t>(reinterpret_cast<const uint8_t*>(bytes.data() + offset));
}

template <typename T>
std::string BytesOf(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::string EncodeZ85(uint32_t word) {
  std::string text(5, '0');
  for (char& digit : text | std::views::reverse) {
    digit = kDigits[word % kDigits.size()];
    word /= kDigits.size();
  }
  return text;
}

std::string DecodeZ85(std::string_view text) {
  if (text.size() % 5 != 0 || text.find_first_not_of(kDigits) != std::string_view::npos) {
    throw std::domain_error("a deletion vector is not valid base 85");
  }
  std::string bytes;
  for (; !text.empty(); text.remove_prefix(5)) {
    uint32_t word = 0;
    for (const char digit : text.substr(0, 5)) word = word * kDigits.size() + kDigits.find(digit);
    for (int shift = 24; shift >= 0; shift -= 8) bytes += static_cast<char>(word >> shift);
  }
  return bytes;
}

std::string FileName(std::string_view uuid_digits) {
  std::string uuid = arrow::internal::AsciiToLower(arrow::HexEncode(DecodeZ85(uuid_digits)));
  for (const size_t dash : {8, 13, 18, 23}) uuid.insert(dash, 1, '-');
  return std::format("{}{}.bin", kDeletionVectorPrefix, uuid);
}

// `location` is an optional folder name, then a UUID in base 85.
std::string RelativeFileUrl(const std::string& table_url, const std::string& location) {
  constexpr size_t kUuidDigits = 20;
  if (location.size() < kUuidDigits) throw std::domain_error("a deletion vector's file has no valid name");
  const size_t folder_length = location.size() - kUuidDigits;
  return NormalizeUrl(std::format("{}/{}/{}", table_url, location.substr(0, folder_length),
                                  FileName(location.substr(folder_length))));
}

// In a file, a vector stands between its size and its CRC-32, both big-endian.
std::string ReadStored(Store& store, const std::string& url, uint64_t offset, uint64_t size) {
  const auto object = store.Stat(url);
  if (!object) throw std::domain_error(std::format("its deletion vector {} is missing", url));
  const auto damaged = [&] {
    return std::domain_error(std::format("its deletion vector {} is corrupt", url));
  };
  if (offset > object->size || size + 2 * kWord > object->size - offset) throw damaged();
  std::string framed(size + 2 * kWord, '\0');
  store.Read(*object, offset, framed);
  std::string bytes = framed.substr(kWord, size);
  if (arrow::bit_util::FromBigEndian(WordAt(framed, 0)) != size ||
      arrow::bit_util::FromBigEndian(WordAt(framed, kWord + size)) != Crc32(bytes)) {
    throw damaged();
  }
  return bytes;
}

std::string ReadBytes(Store& store, const std::string& table_url, const Json& descriptor) {
  const std::string storage = descriptor.at("storageType");
  const std::string location = descriptor.at("pathOrInlineDv");
  const uint64_t size = Count(descriptor.at("sizeInBytes"));
  if (storage == "i") return DecodeZ85(location).substr(0, size);
  if (storage != "u" && storage != "p") {
    throw std::domain_error(std::format("a deletion vector has the unknown storage type '{}'", storage));
  }
  const Json offset = descriptor.value("offset", Json());
  // The file's first byte is its format version.
  return ReadStored(store,
                    storage == "u" ? RelativeFileUrl(table_url, location) : ResolvePath(table_url, location),
                    offset.is_null() ? 1 : Count(offset), size);
}

RowSet DecodeBitmap(std::string_view bytes, uint64_t cardinality) {
  if (bytes.size() < kWord || arrow::bit_util::FromLittleEndian(WordAt(bytes, 0)) != kPortableMagic) {
    throw std::domain_error("a deletion vector is not a portable Roaring bitmap");
  }
  bytes.remove_prefix(kWord);
  Bitmap bitmap(roaring64_bitmap_portable_deserialize_safe(bytes.data(), bytes.size()),
                roaring64_bitmap_free);
  if (!bitmap || !roaring64_bitmap_internal_validate(bitmap.get(), nullptr) ||
      roaring64_bitmap_get_cardinality(bitmap.get()) != cardinality || cardinality > kMaxDeletedRows) {
    throw std::domain_error(
        std::format("a deletion vector does not hold the {} rows that the log says", cardinality));
  }
  return RowSet(bitmap.release());
}

}  // namespace

DeletionVectorFile::DeletionVectorFile(std::string folder, uint64_t unique) : folder_(std::move(folder)) {
  for (uint64_t word = 0; word < 4; ++word) uuid_digits_ += EncodeZ85(Hash(word, unique));
}

std::string DeletionVectorFile::name() const { return FileName(uuid_digits_); }

std::string DeletionVectorFile::Add(std::span<const uint64_t> rows) {
  const Bitmap bitmap(roaring64_bitmap_of_ptr(rows.size(), rows.data()), roaring64_bitmap_free);
  std::string bytes = BytesOf(arrow::bit_util::ToLittleEndian(kPortableMagic));
  bytes.resize(kWord + roaring64_bitmap_portable_size_in_bytes(bitmap.get()));
  roaring64_bitmap_portable_serialize(bitmap.get(), bytes.data() + kWord);
  if (bytes_.empty()) bytes_ += kFileVersion;
  const Json descriptor = {{"storageType", "u"},
                           {"pathOrInlineDv", folder_ + uuid_digits_},
                           {"offset", bytes_.size()},
                           {"sizeInBytes", bytes.size()},
                           {"cardinality", rows.size()}};
  const auto big_endian = [](uint32_t word) { return BytesOf(arrow::bit_util::ToBigEndian(word)); };
  bytes_ += big_endian(bytes.size()) + bytes + big_endian(Crc32(bytes));
  return descriptor.dump();
}

RowSet ReadFramedVector(Store& store, const std::string& url, uint64_t offset, uint64_t size, uint64_t rows) {
  return DecodeBitmap(ReadStored(store, url, offset, size - std::min(size, 2 * kWord)), rows);
}

std::string DeletionVectorFileName(const std::string& descriptor) {
  const Json fields = ParseJson(descriptor);
  if (fields.at("storageType") == "i") return "";
  const std::string location = fields.at("pathOrInlineDv");
  const std::string path =
      fields.at("storageType") == "u" ? RelativeFileUrl("", location) : DecodePath(location);
  return path.substr(path.rfind('/') + 1);
}

std::vector<uint64_t> ReadDeletedRows(Store& store, const std::string& table_url,
                                      const std::string& descriptor) {
  if (descriptor.empty()) return {};
  return ReadVector(store, table_url, descriptor).List();
}

RowSet ReadVector(Store& store, const std::string& table_url, const std::string& descriptor) {
  return Parsing(table_url, [&] {
    const Json fields = ParseJson(descriptor);
    return DecodeBitmap(ReadBytes(store, table_url, fields), Count(fields.at("cardinality")));
  });
}

}  // namespace nearjoin::delta
