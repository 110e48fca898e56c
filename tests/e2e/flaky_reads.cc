// Preloaded, it fails every other read of the files whose paths fit PATTERN, and makes MARK.
#include <fnmatch.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <string>

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  static std::atomic<int> reads = 0;
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  if (fnmatch(PATTERN, path.c_str(), FNM_PATHNAME) != 0 || ++reads % 2 == 0)
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
  mkdir(MARK, S_IRWXU);
  errno = EIO;
  return -1;
}
