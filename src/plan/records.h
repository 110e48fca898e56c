// Records are protobuf messages, stored as JSON with a format version.
#pragma once

#include <google/protobuf/message.h>

#include <cstdint>
#include <string>

#include "store/store.h"

namespace nearjoin {

inline constexpr uint32_t kRecordVersion = 1;

// One line, with the schema's field names and plain numbers.
std::string ToJson(const google::protobuf::Message& message);
// False if there is no such object. Throws kInput if it is damaged, or of a later format.
bool ReadRecord(Store& store, const std::string& url, google::protobuf::Message& record);

}  // namespace nearjoin
