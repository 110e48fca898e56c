// A library to preload. The first process to store a file whose path fits PATTERN makes the folder MARK, and
// pauses. With BEFORE, it does so just before it adds that file, or replaces a .parquet file.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "held_path.h"

namespace {

void PauseIfFirst(const char* path) {
  if (fnmatch(PATTERN, NamedPath(path).c_str(), 0) == 0 && mkdir(MARK, S_IRWXU) == 0) raise(SIGSTOP);
}

int Storing(const char* path, const auto& store) {
  if (BEFORE && (std::string_view(path).ends_with(".parquet") || access(path, F_OK) != 0)) PauseIfFirst(path);
  const int result = store();
  if (result == 0) PauseIfFirst(path);
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the system's names are reserved.
extern "C" int link(const char* from, const char* to) noexcept {
  return Storing(to, [&] { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); });
}

extern "C" int rename(const char* from, const char* to) noexcept {
  return Storing(to, [&] { return renameat(AT_FDCWD, from, AT_FDCWD, to); });
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
