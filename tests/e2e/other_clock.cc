// A library to preload. The process finds another name for its steady clock, as on another machine.
#include <fcntl.h>
#include <unistd.h>

#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the system's names are reserved.
extern "C" ssize_t readlink(const char* path, char* target, size_t size) noexcept {
  if (std::string_view(path) != "/proc/self/ns/time") return readlinkat(AT_FDCWD, path, target, size);
  return static_cast<ssize_t>(std::string_view("other").copy(target, size));
}
