// A library to preload, which makes each read and write of a file in FOLDER take SECONDS.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

namespace {

void WaitIfSlow(int descriptor) {
  char link[32];
  char path[sizeof(FOLDER)] = {};
  std::snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && std::strcmp(path, FOLDER) == 0) sleep(SECONDS);
}

}  // namespace

extern "C" ssize_t write(int descriptor, const void* bytes, size_t size) {
  WaitIfSlow(descriptor);
  return syscall(SYS_write, descriptor, bytes, size);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  WaitIfSlow(descriptor);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  WaitIfSlow(descriptor);
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}

// No read is served from the cache.
extern "C" ssize_t preadv2(int /*descriptor*/, const iovec* /*places*/, int /*count*/, off_t /*offset*/,
                           int /*flags*/) {
  errno = EAGAIN;
  return -1;
}
