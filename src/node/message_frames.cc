// A frame's first part is the message, with one byte in place of each large field. The large fields follow,
// each as a part. A last part says which fields they are, counting in the order of ForEachBytesField.
#include "node/message_frames.h"

#include <cstring>
#include <functional>
#include <utility>

#include "base/error.h"

namespace nearjoin {
namespace {

using google::protobuf::FieldDescriptor;

// Below this, a copy is cheaper than finding the field.
constexpr size_t kLargeFieldBytes = size_t{32} << 10;

// Visits the singular bytes fields that are not empty. Maps are left out, as their order is not fixed.
void ForEachBytesField(google::protobuf::Message& message, const std::function<void(std::string&)>& visit) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->type() == FieldDescriptor::TYPE_BYTES && !field->is_repeated()) {
      // Reflection has no other way to take a string without a copy. One with content is the message's own.
      std::string unused;
      auto& bytes = const_cast<std::string&>(reflection.GetStringReference(message, field, &unused));
      if (!bytes.empty()) visit(bytes);
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_repeated()) {
      ForEachBytesField(*reflection.MutableMessage(&message, field), visit);
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_map()) {
      for (int i = 0; i < reflection.FieldSize(message, field); ++i)
        ForEachBytesField(*reflection.MutableRepeatedMessage(&message, field, i), visit);
    }
  }
}

}  // namespace

Frame ToFrame(Message message) {
  Frame frame(1);
  std::string numbers;
  if (message.ByteSizeLong() >= kLargeFieldBytes) {
    uint32_t number = 0;
    ForEachBytesField(message, [&](std::string& bytes) {
      if (bytes.size() >= kLargeFieldBytes) {
        frame.push_back(std::exchange(bytes, "-"));
        numbers.append(reinterpret_cast<const char*>(&number), sizeof number);
      }
      ++number;
    });
  }
  // A peer message always gets this last part, which puts it in the lane of large frames. Otherwise a
  // reminder could overtake the rows that it asks about, and they would be sent twice.
  if (!numbers.empty() || message.has_peer()) frame.push_back(std::move(numbers));
  if (!message.SerializeToString(&frame.front())) throw Error(ErrorKind::kUsage, "a message is too large");
  return frame;
}

Message ToMessage(Frame frame) {
  const auto malformed = [] { return Error(ErrorKind::kUsage, "a message could not be decoded"); };
  Message message;
  if (!message.ParseFromString(frame.front())) throw malformed();
  if (frame.size() == 1) return message;

  std::vector<uint32_t> numbers(frame.size() - 2);
  if (frame.back().size() != numbers.size() * sizeof(uint32_t)) throw malformed();
  if (numbers.empty()) return message;
  std::memcpy(numbers.data(), frame.back().data(), frame.back().size());
  uint32_t number = 0;
  size_t placed = 0;
  ForEachBytesField(message, [&](std::string& bytes) {
    if (placed < numbers.size() && numbers[placed] == number) bytes = std::move(frame[++placed]);
    ++number;
  });
  if (placed != numbers.size()) throw malformed();
  return message;
}

}  // namespace nearjoin
