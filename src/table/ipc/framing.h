// Where the messages of an Arrow IPC file or stream lie. Arrow verifies and decodes each of them.
#pragma once

#include <arrow/ipc/message.h>

#include <memory>
#include <optional>
#include <vector>

#include "table/file/file_bytes.h"

namespace nearjoin::table {

inline constexpr std::string_view kIpcMagic = "ARROW1";

// A message without its body.
struct Frame {
  std::unique_ptr<arrow::ipc::Message> message;
  uint64_t offset = 0;
  uint64_t body_offset = 0;
  uint64_t rows = 0;      // Of a record batch.
  bool is_plain = false;  // It is a record batch that is not compressed.

  uint64_t end() const { return body_offset + message->body_length(); }
};

// Empty at the mark that ends a stream.
std::optional<Frame> ReadFrame(const FileBytes& bytes, uint64_t offset);

// The schema's message, from the bytes that precede the first batch or dictionary.
std::unique_ptr<arrow::ipc::Message> ParseSchemaMessage(const BufferPtr& head);

// Every batch and dictionary, in the order stored. A file's footer must list exactly those.
std::vector<Frame> ReadAllFrames(const FileBytes& bytes);

}  // namespace nearjoin::table
