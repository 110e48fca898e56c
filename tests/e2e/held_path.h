// For preloaded libraries. The program reaches an output through its folder's descriptor.
#pragma once

#include <unistd.h>

#include <climits>
#include <string>
#include <string_view>

// The path with that folder's name in place of /proc/self/fd/N.
inline std::string NamedPath(std::string_view path) {
  constexpr std::string_view kHandles = "/proc/self/fd/";
  if (!path.starts_with(kHandles)) return std::string(path);
  const std::string handle(path.substr(0, path.find('/', kHandles.size())));
  char folder[PATH_MAX] = {};
  if (readlink(handle.c_str(), folder, sizeof folder - 1) < 0) return std::string(path);
  return folder + std::string(path.substr(handle.size()));
}
