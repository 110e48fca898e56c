// A library to preload in a process that has mounts of its own. It counts the looks under $SHARE from the
// moment that a job's outcome is stored. An empty disk covers that folder from look $LEAVES until look
// $RETURNS. Both may be lists, with commas. With $COUNTS_DELETES, a deletion counts as a look.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <string>

#include "held_path.h"

namespace {

std::atomic<bool> is_decided;
std::atomic<int> looks;

bool IsIn(const std::string& look, const char* setting) {
  return ("," + std::string(getenv(setting)) + ",").find("," + look + ",") != std::string::npos;
}

void LookAt(std::string_view path) {
  const char* share = getenv("SHARE");
  if (!is_decided || !NamedPath(path).starts_with(share)) return;
  const std::string look = std::to_string(looks++);
  if (IsIn(look, "LEAVES") && mount("own-disk", share, "tmpfs", 0, nullptr) != 0) abort();
  if (IsIn(look, "RETURNS") && umount2(share, MNT_DETACH) != 0) abort();
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the system's names are reserved.
extern "C" int link(const char* from, const char* to) noexcept {
  if (std::string_view(to).ends_with("/outcome.json")) is_decided = true;
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}

extern "C" int stat(const char* path, struct stat* status) noexcept {
  LookAt(path);
  return fstatat(AT_FDCWD, path, status, 0);
}

extern "C" int unlink(const char* path) noexcept {
  if (getenv("COUNTS_DELETES") != nullptr) LookAt(path);
  return unlinkat(AT_FDCWD, path, 0);
}

// That is its name in a program that was built for an older C library.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __xstat(int /*version*/, const char* path, struct stat* status) noexcept {
  return stat(path, status);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
