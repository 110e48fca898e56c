// Tells whether several looks at a file system were all made through the same mounts.
#pragma once

#include <poll.h>

#include <format>
#include <string>

#include "base/error.h"
#include "store/posix_files.h"
#include "store/url.h"

namespace nearjoin {

class MountWatch {
 public:
  // Throws kInput if anything was mounted or unmounted since this was made.
  void RequireNoChange(const std::string& url) const {
    pollfd change{.fd = mounts_.fd(), .events = POLLPRI};
    if (IsS3(url) || poll(&change, 1, 0) == 0) return;
    throw Error(ErrorKind::kInput, std::format("the mounts changed while {} was read", url));
  }

 private:
  posix::Descriptor mounts_{"/proc/self/mountinfo", O_RDONLY};
};

}  // namespace nearjoin
