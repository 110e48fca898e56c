// JSON for other programs to read.
#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>

namespace nearjoin {

using Json = nlohmann::ordered_json;

// Unlike protobuf's own JSON, this has every field, null if absent, and keeps all integers as numbers.
Json JsonOf(const google::protobuf::Message& message);

// One line of ASCII, whatever bytes the strings hold.
std::string JsonText(const Json& json);

}  // namespace nearjoin
