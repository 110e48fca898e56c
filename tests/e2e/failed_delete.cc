// A library to preload. Once the file $RESULT exists, delete number $FAILS meets EIO, and says so.
// With $LINK_FAILS set, the first link does.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the system's names are reserved.
extern "C" int unlinkat(int folder, const char* path, int flags) noexcept {
  static std::atomic<int> deletes = 0;
  const char* result = std::getenv("RESULT");
  const char* fails = std::getenv("FAILS");
  if (result == nullptr || fails == nullptr || access(result, F_OK) != 0 ||
      std::to_string(++deletes) != fails)
    return static_cast<int>(syscall(SYS_unlinkat, folder, path, flags));
  std::fputs("a delete fails\n", stderr);
  errno = EIO;
  return -1;
}

extern "C" int link(const char* from, const char* to) noexcept {
  static std::atomic<bool> fails = std::getenv("LINK_FAILS") != nullptr;
  if (!fails.exchange(false)) return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
  errno = EIO;
  return -1;
}

extern "C" int unlink(const char* path) noexcept { return unlinkat(AT_FDCWD, path, 0); }
extern "C" int rmdir(const char* path) noexcept { return unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
