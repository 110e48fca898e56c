#include "node/json.h"

#include <absl/strings/ascii.h>

#include "plan/status.h"

namespace nearjoin {
namespace {

using google::protobuf::FieldDescriptor;

// Of a repeated field, the element at `index`.
Json ValueOf(const google::protobuf::Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define NEARJOIN_GET(Type)                                                    \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return NEARJOIN_GET(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return NEARJOIN_GET(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return NEARJOIN_GET(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return NEARJOIN_GET(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return NEARJOIN_GET(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return NEARJOIN_GET(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return NEARJOIN_GET(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return absl::AsciiStrToLower(NEARJOIN_GET(Enum)->name());
    case FieldDescriptor::CPPTYPE_STRING:
      return NEARJOIN_GET(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return JsonOf(NEARJOIN_GET(Message));
  }
#undef NEARJOIN_GET
  return nullptr;
}

}  // namespace

Json JsonOf(const google::protobuf::Message& message) {
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int number = 0; number < type.field_count(); ++number) {
    const FieldDescriptor* field = type.field(number);
    Json& value = object[std::string(field->name())];
    if (field->is_repeated()) {
      value = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        value.push_back(ValueOf(message, field, index));
      }
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      value = ValueOf(message, field, 0);
    }
  }
  if (const auto* job = google::protobuf::DynamicCastMessage<JobStatus>(&message))
    object["state"] = StateName(*job);
  return object;
}

std::string JsonText(const Json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace nearjoin
