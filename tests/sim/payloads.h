// A payload is a `bytes` field of a message. Reflection finds them, so a new kind of message needs no code
// here.
#pragma once

#include <google/protobuf/message.h>

#include <cstddef>

#include "sim/dice.h"

namespace nearjoin::sim {

size_t PayloadBytes(google::protobuf::Message& message);

// Changes one byte of one payload. Returns false if there is none.
bool DamagePayload(google::protobuf::Message& message, Dice& dice);

}  // namespace nearjoin::sim
