// A library to preload. Calls about FOLDER wait for as long as the file SWITCH exists. As on a client that
// has lost its server, names are still known. With HANGS_AT_WRITEBACK set, the first upload makes that file.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "held_path.h"

namespace {

void WaitIfHung(const char* path) {
  while (NamedPath(path).starts_with(FOLDER) && access(SWITCH, F_OK) == 0) usleep(50'000);
}

}  // namespace

extern "C" int open(const char* path, int flags, unsigned mode) {
  WaitIfHung(path);
  return reinterpret_cast<decltype(&open)>(dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

extern "C" int statvfs(const char* path, void* room) {
  WaitIfHung(path);
  return reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"))(path, room);
}

extern "C" int sync_file_range(int file, off_t offset, off_t bytes, unsigned flags) {
  static std::atomic<bool> is_first = std::getenv("HANGS_AT_WRITEBACK") != nullptr;
  if (is_first.exchange(false)) {
    std::fclose(std::fopen(SWITCH, "w"));
    WaitIfHung(FOLDER);
  }
  return reinterpret_cast<decltype(&sync_file_range)>(dlsym(RTLD_NEXT, "sync_file_range"))(file, offset,
                                                                                           bytes, flags);
}
