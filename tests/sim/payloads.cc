#include "sim/payloads.h"

#include <string>
#include <vector>

namespace nearjoin::sim {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct Payload {
  Message* message;
  const FieldDescriptor* field;
  int index;  // Of a repeated field.

  const std::string& Get(std::string& buffer) const {
    const auto* reflection = message->GetReflection();
    return field->is_repeated() ? reflection->GetRepeatedStringReference(*message, field, index, &buffer)
                                : reflection->GetStringReference(*message, field, &buffer);
  }

  void Set(std::string bytes) const {
    const auto* reflection = message->GetReflection();
    if (field->is_repeated()) return reflection->SetRepeatedString(message, field, index, std::move(bytes));
    reflection->SetString(message, field, std::move(bytes));
  }
};

void Collect(Message& message, std::vector<Payload>& payloads) {
  const auto* reflection = message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection->ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const int count = field->is_repeated() ? reflection->FieldSize(message, field) : 1;
    for (int index = 0; field->type() == FieldDescriptor::TYPE_BYTES && index < count; ++index) {
      payloads.push_back({&message, field, index});
    }
    for (int index = 0; field->type() == FieldDescriptor::TYPE_MESSAGE && index < count; ++index) {
      Collect(field->is_repeated() ? *reflection->MutableRepeatedMessage(&message, field, index)
                                   : *reflection->MutableMessage(&message, field),
              payloads);
    }
  }
}

}  // namespace

size_t PayloadBytes(Message& message) {
  std::vector<Payload> payloads;
  Collect(message, payloads);
  size_t bytes = 0;
  std::string buffer;
  for (const Payload& payload : payloads) bytes += payload.Get(buffer).size();
  return bytes;
}

bool DamagePayload(Message& message, Dice& dice) {
  std::vector<Payload> payloads;
  Collect(message, payloads);
  std::string buffer;
  std::erase_if(payloads, [&](const Payload& payload) { return payload.Get(buffer).empty(); });
  if (payloads.empty()) return false;
  const Payload victim = dice.Pick(payloads);
  victim.Set(dice.Damage(victim.Get(buffer)));
  return true;
}

}  // namespace nearjoin::sim
