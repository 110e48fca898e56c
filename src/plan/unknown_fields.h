// Protobuf keeps the fields of a later version aside, where nothing would obey them.
#pragma once

#include <google/protobuf/message.h>

namespace nearjoin {

// At any depth. A reserved field is known: an earlier version had it.
bool HasUnknownField(const google::protobuf::Message& message);

}  // namespace nearjoin
