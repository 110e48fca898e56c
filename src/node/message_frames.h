// Messages as frames. A large bytes field travels as a part of its own, so neither side copies it.
#pragma once

#include "cluster/messages.pb.h"
#include "net/frames.h"

namespace nearjoin {

Frame ToFrame(Message message);
// Throws kUsage if the frame is no message.
Message ToMessage(Frame frame);

}  // namespace nearjoin
