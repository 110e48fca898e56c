// A library to preload. Giving back a file's room makes a folder in MARKS, which names the kind of thread.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  mkdir(gettid() == getpid() ? MARKS "/main" : MARKS "/other", S_IRWXU);
  return static_cast<int>(syscall(SYS_fallocate, descriptor, mode, offset, size));
}
