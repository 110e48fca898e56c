#include "table/ipc/framing.h"

#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>

#include <algorithm>

#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

using arrow::ipc::Message;
using arrow::ipc::MessageType;

constexpr uint64_t kPrefixBytes = 8;  // Of a file: its magic, padded. Of a message: a marker and a length.
constexpr uint32_t kMarker = 0xFFFFFFFF;
constexpr uint64_t kMostPaddingBytes = 64;
constexpr uint64_t kUsualMetadataBytes = 4096;

// The places of fields in the RecordBatch and Footer tables of Arrow's flatbuffers.
enum Field { kBatchLength = 0, kBatchCompression = 3, kFooterDictionaries = 2, kFooterBatches = 3 };

// A field of a table that Arrow has verified, or null if it is absent. Arrow does not expose these four.
const uint8_t* FindField(const void* table, Field field) {
  const auto* start = static_cast<const uint8_t*>(table);
  const uint8_t* offsets = start - LoadUnaligned<int32_t>(start);
  const int slot = 4 + 2 * field;
  const uint16_t offset =
      slot < LoadUnaligned<uint16_t>(offsets) ? LoadUnaligned<uint16_t>(offsets + slot) : 0;
  return offset == 0 ? nullptr : start + offset;
}

const uint8_t* Follow(const uint8_t* reference) { return reference + LoadUnaligned<uint32_t>(reference); }

// How a footer describes a message.
struct FooterEntry {
  uint64_t offset;
  uint32_t metadata_bytes;
  uint64_t body_bytes;

  bool operator==(const FooterEntry&) const = default;
};

struct Footer {
  uint64_t offset;
  std::shared_ptr<arrow::Schema> schema;
  std::vector<FooterEntry> dictionaries;
  std::vector<FooterEntry> batches;
};

Footer ReadFooter(const FileBytes& bytes) {
  const uint64_t trailer_bytes = sizeof(uint32_t) + kIpcMagic.size();
  const BufferPtr trailer = bytes.Read(bytes.size() - trailer_bytes, trailer_bytes);
  Expect(trailer->ToString().ends_with(kIpcMagic), "it was cut short");
  // To Arrow, the footer and a few bytes before it look like a whole file.
  const uint64_t tail_bytes = kPrefixBytes + LoadUnaligned<uint32_t>(trailer->data()) + trailer_bytes;
  const BufferPtr tail = Expect(bytes.Read(bytes.size() - tail_bytes, tail_bytes)->CopySlice(0, tail_bytes));
  arrow::io::BufferReader file(tail);
  const auto reader = Expect(arrow::ipc::RecordBatchFileReader::Open(&file));
  const auto blocks_of = [&](Field field) {
    const uint8_t* list = FindField(Follow(tail->data() + kPrefixBytes), field);
    std::vector<FooterEntry> blocks(list == nullptr ? 0 : LoadUnaligned<uint32_t>(Follow(list)));
    for (size_t i = 0; i < blocks.size(); ++i) {
      blocks[i] = LoadUnaligned<FooterEntry>(Follow(list) + sizeof(uint32_t) + i * sizeof(FooterEntry));
    }
    return blocks;
  };
  return {bytes.size() - tail_bytes + kPrefixBytes, reader->schema(), blocks_of(kFooterDictionaries),
          blocks_of(kFooterBatches)};
}

// In a file the schema follows the magic, which arrow-rs pads to as much as 64 bytes.
uint64_t SchemaOffset(const arrow::Buffer& head) {
  if (!std::string_view(head).starts_with(kIpcMagic)) return 0;
  return std::min<uint64_t>(std::string_view(head).find_first_not_of('\0', kPrefixBytes), head.size()) /
         kPrefixBytes * kPrefixBytes;
}

// polars leaves out the prefix of a file's first message.
bool HasPrefix(const arrow::Buffer& head, uint64_t offset) {
  Expect(offset + kPrefixBytes <= static_cast<uint64_t>(head.size()), "it has no schema");
  return LoadUnaligned<uint32_t>(head.data() + offset) == kMarker;
}

// The messages from `offset` on, which must fill the bytes up to `end`. Only the mark that ends a stream
// tells it from one whose writer was killed, but in a file the footer does that.
std::vector<Frame> Walk(const FileBytes& bytes, uint64_t offset, uint64_t end) {
  std::vector<Frame> frames;
  while (offset < end) {
    std::optional<Frame> frame = ReadFrame(bytes, offset);
    if (!frame) {
      const BufferPtr rest =
          bytes.Read(offset + kPrefixBytes, std::min(end - offset - kPrefixBytes, kUsualMetadataBytes));
      Expect(std::ranges::all_of(std::string_view(*rest), [](char byte) { return byte == 0; }),
             "more follows the end of its stream");
      return frames;
    }
    const MessageType type = frame->message->type();
    Expect(type == MessageType::RECORD_BATCH || type == MessageType::DICTIONARY_BATCH,
           "a message is neither a batch nor a dictionary");
    offset = frame->end();
    frames.push_back(std::move(*frame));
  }
  if (end == bytes.size()) {
    throw Unusable("the Arrow stream has no end mark, so it may lack rows",
                   "it was cut short or is still being written; write it again, and close its writer");
  }
  return frames;
}

uint64_t SchemaEnd(const FileBytes& bytes, uint64_t offset) {
  const auto schema = ReadFrame(bytes, offset);
  Expect(schema.has_value(), "it has no schema");
  return schema->end();
}

}  // namespace

std::optional<Frame> ReadFrame(const FileBytes& bytes, uint64_t offset) {
  const BufferPtr start =
      bytes.Read(offset, std::clamp(bytes.size() - offset, kPrefixBytes, kUsualMetadataBytes));
  Expect(LoadUnaligned<uint32_t>(start->data()) == kMarker, "a message is damaged");
  const uint64_t length = LoadUnaligned<uint32_t>(start->data() + sizeof kMarker);
  if (length == 0) return std::nullopt;
  const BufferPtr metadata = kPrefixBytes + length <= static_cast<uint64_t>(start->size())
                                 ? Expect(start->CopySlice(kPrefixBytes, length))
                                 : bytes.Read(offset + kPrefixBytes, length);
  Frame frame{Expect(Message::Open(metadata, nullptr)), offset, offset + kPrefixBytes + length};
  const Message& message = *frame.message;
  Expect(message.body_length() >= 0 && frame.end() <= bytes.size(), "it was cut short");
  if (message.type() == MessageType::RECORD_BATCH) {
    Expect(message.header() != nullptr, "a record batch has no header");
    const uint8_t* rows = FindField(message.header(), kBatchLength);
    frame.rows = rows == nullptr ? 0 : LoadUnaligned<uint64_t>(rows);
    Expect(frame.rows < uint64_t{1} << 40, "a record batch has an impossible number of rows");
    // Before version 5, compression was declared elsewhere.
    frame.is_plain = message.metadata_version() >= arrow::ipc::MetadataVersion::V5 &&
                     FindField(message.header(), kBatchCompression) == nullptr;
  }
  return frame;
}

std::unique_ptr<Message> ParseSchemaMessage(const BufferPtr& head) {
  const uint64_t offset = SchemaOffset(*head);
  auto message = Expect(Message::Open(
      arrow::SliceBuffer(head, offset + (HasPrefix(*head, offset) ? kPrefixBytes : 0)), nullptr));
  Expect(message->type() == MessageType::SCHEMA, "it has no schema");
  return message;
}

std::vector<Frame> ReadAllFrames(const FileBytes& bytes) {
  const BufferPtr head = bytes.Read(0, std::min(bytes.size(), kMostPaddingBytes + kPrefixBytes));
  const uint64_t start = SchemaOffset(*head);
  if (start == 0) return Walk(bytes, SchemaEnd(bytes, 0), bytes.size());

  const Footer footer = ReadFooter(bytes);
  uint64_t first = footer.offset;
  if (HasPrefix(*head, start)) {
    first = SchemaEnd(bytes, start);
  } else {
    for (const auto* blocks : {&footer.dictionaries, &footer.batches}) {
      if (!blocks->empty()) first = std::min(first, blocks->front().offset);
    }
    // The footer repeats the schema, so a head that is longer than it holds a message as well.
    Expect(first <= bytes.size() - footer.offset + kMostPaddingBytes,
           "its footer leaves out some of its rows");
  }
  std::vector<Frame> frames = Walk(bytes, first, footer.offset);
  std::vector<FooterEntry> dictionaries;
  std::vector<FooterEntry> batches;
  for (const Frame& frame : frames) {
    (frame.message->type() == MessageType::RECORD_BATCH ? batches : dictionaries)
        .emplace_back(frame.offset, frame.body_offset - frame.offset, frame.message->body_length());
  }
  arrow::ipc::DictionaryMemo memo;
  const auto schema = Expect(arrow::ipc::ReadSchema(*ParseSchemaMessage(bytes.Read(0, first)), &memo));
  Expect(schema->Equals(*footer.schema) && dictionaries == footer.dictionaries && batches == footer.batches,
         "its footer disagrees with its messages");
  return frames;
}

}  // namespace nearjoin::table
