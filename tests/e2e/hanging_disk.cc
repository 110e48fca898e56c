// A library to preload. Calls about FOLDER wait for as long as the file SWITCH exists. As on a client that
// has lost its server, names are still known.
#include <dlfcn.h>
#include <unistd.h>

#include <cstring>

namespace {

void WaitIfHung(const char* path) {
  while (std::strstr(path, FOLDER) == path && access(SWITCH, F_OK) == 0) usleep(50'000);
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
