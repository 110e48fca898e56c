// The names that readers of a folder ignore.
#pragma once

#include <string_view>

namespace nearjoin {

// It holds no rows, but says which files of a Spark stream count.
inline constexpr std::string_view kStreamLog = "_spark_metadata";

// What writers and desktops leave beside the data.
inline bool IsHidden(std::string_view name) {
  if (name.starts_with('_')) return name.find('=') == std::string_view::npos;
  return name.starts_with('.') || name.ends_with(".crc") || name.ends_with("_$folder$") ||
         name == "Thumbs.db" || name == "desktop.ini";
}

// A partition's value may end in anything.
inline bool IsHiddenFolder(std::string_view name) {
  return IsHidden(name) && (name.starts_with('.') || name.find('=') == std::string_view::npos);
}

}  // namespace nearjoin
