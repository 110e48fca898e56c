#include "table/packed_files.h"

#include <arrow/util/compression.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <functional>

#include "base/arrow_status.h"
#include "base/hash.h"

namespace nearjoin {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr size_t kLeastPackedBytes = 16 << 10;

void ForEachSnapshot(Message& message, const std::function<void(Snapshot&)>& visit) {
  if (auto* snapshot = google::protobuf::DynamicCastMessage<Snapshot>(&message)) return visit(*snapshot);
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->message_type() == nullptr || field->is_repeated()) continue;
    ForEachSnapshot(*reflection.MutableMessage(&message, field), visit);
  }
}

std::unique_ptr<arrow::util::Codec> Codec() {
  return Unwrap(arrow::util::Codec::Create(arrow::Compression::ZSTD));
}

uint8_t* BytesOf(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

void PackSnapshot(Snapshot& snapshot) {
  if (snapshot.ByteSizeLong() < kLeastPackedBytes) return;
  Snapshot files;
  files.mutable_files()->Swap(snapshot.mutable_files());
  *snapshot.mutable_packed_files() = Pack(files);
}

bool UnpackSnapshot(Snapshot& snapshot) {
  if (!snapshot.has_packed_files()) return true;
  const std::unique_ptr<PackedFiles> packed(snapshot.release_packed_files());
  return Unpack(*packed, snapshot);
}

}  // namespace

std::string CanonicalBytes(const Message& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    Require(message.SerializeToCodedStream(&coded), "a message that can be written");
  }
  return bytes;
}

PackedFiles Pack(const Message& message) {
  std::string plain = CanonicalBytes(message);
  PackedFiles packed;
  packed.set_plain_bytes(plain.size());
  packed.set_hash(Hash(plain));
  const auto codec = Codec();
  std::string& bytes = *packed.mutable_zstd();
  bytes.resize(codec->MaxCompressedLen(plain.size(), BytesOf(plain)));
  bytes.resize(Unwrap(codec->Compress(plain.size(), BytesOf(plain), bytes.size(), BytesOf(bytes))));
  return packed;
}

bool Unpack(PackedFiles packed, Message& message) {
  std::string plain(packed.plain_bytes(), '\0');
  std::string& bytes = *packed.mutable_zstd();
  return Codec()->Decompress(bytes.size(), BytesOf(bytes), plain.size(), BytesOf(plain)).ok() &&
         Hash(plain) == packed.hash() && message.MergeFromString(plain);
}

void PackFiles(Message& record) { ForEachSnapshot(record, PackSnapshot); }

bool UnpackFiles(Message& record) {
  bool is_sound = true;
  ForEachSnapshot(record, [&](Snapshot& snapshot) { is_sound &= UnpackSnapshot(snapshot); });
  return is_sound;
}

}  // namespace nearjoin
