// Opens files and folders within the served roots, and turns the system's errors into ours.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <format>
#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "store/served_roots.h"

namespace nearjoin::posix {

inline constexpr const char* kHandles = "/proc/self/fd";

inline bool IsMissing(int code) { return code == ENOENT || code == ENOTDIR; }

Error Failure(std::string_view action, const std::string& path, int code);
[[noreturn]] void Fail(std::string_view action, const std::string& path, int code = errno);
[[noreturn]] void FailToFollow(const std::string& link);

// Empty if the path is missing.
std::optional<struct stat> StatusOf(const std::string& path);

class Descriptor {
 public:
  // Without O_NONBLOCK, opening a named pipe would hang.
  Descriptor(const std::string& path, int flags, mode_t mode = 0666)
      : fd_(open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK, mode)) {}
  Descriptor(const Descriptor&) = delete;
  ~Descriptor() {
    if (is_open()) close(fd_);
  }

  bool is_open() const { return fd_ >= 0; }
  int fd() const { return fd_; }
  // It leads to what was opened, whatever has become of that path.
  std::filesystem::path handle() const { return std::format("{}/{}", kHandles, fd_); }

 private:
  int fd_;
};

// Like pread and write, but no system call that may hang is given the caller's bytes, if it has a deadline.
ssize_t ReadSome(const Descriptor& file, uint64_t offset, std::span<char> out);
ssize_t WriteSome(const Descriptor& file, std::string_view bytes);
// Reads as much as needs no wait.
size_t ReadCached(const Descriptor& file, uint64_t offset, std::span<char> out);

// A link may be swapped after a path was checked, so what has been opened is checked too. `name` is that of
// an entry, if a folder was opened for its sake.
void CheckOpened(const ServedRoots& served, const std::string& url, const Descriptor& file,
                 const std::filesystem::path& name = {});

// A way to an entry of a folder that no swap of a link can lead outside the served roots. It is only for
// calls that do not follow a link at the path's end.
class Entry {
 public:
  Entry(const ServedRoots& served, const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }

 private:
  std::optional<Descriptor> folder_;
  std::filesystem::path path_;
};

}  // namespace nearjoin::posix
