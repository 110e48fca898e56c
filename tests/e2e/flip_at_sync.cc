// Preloaded, it flips a bit of the first file that is synced under a path that fits PATTERN, and makes MARK.
// With ALWAYS, it damages each such file.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstdlib>

extern "C" int fsync(int fd) {
  char handle[32];
  char path[PATH_MAX] = {};
  snprintf(handle, sizeof handle, "/proc/self/fd/%d", fd);
  if (readlink(handle, path, sizeof path - 1) > 0 && fnmatch(PATTERN, path, FNM_PATHNAME) == 0 &&
      (mkdir(MARK, 0700) == 0 || ALWAYS)) {
    const int file = open(path, O_RDWR);
    char byte = 0;
    if (pread(file, &byte, 1, 100) != 1) abort();
    byte ^= 1;
    if (pwrite(file, &byte, 1, 100) != 1) abort();
    close(file);
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}
