// A library to preload. Writes to a file in FOLDER wait for as long as the file SWITCH exists. Reads go on.
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <string>

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  while (path.native().starts_with(FOLDER) && access(SWITCH, F_OK) == 0) usleep(50'000);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
