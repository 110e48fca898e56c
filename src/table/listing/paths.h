// Takes the paths of a table's files apart.
#pragma once

#include <arrow/util/string.h>

#include <string>
#include <string_view>
#include <vector>

namespace nearjoin::table {

using Segments = std::vector<std::string_view>;

// An S3 key may hold "//", which counts as one slash.
inline Segments SegmentsBelow(std::string_view root, std::string_view url) {
  Segments segments = arrow::internal::SplitString(url.substr(root.size() + 1), '/');
  std::erase(segments, "");
  return segments;
}

// Empty at the top of a file system.
inline std::string FolderOf(const std::string& url) { return url.substr(0, url.rfind('/')); }
inline std::string_view NameOf(std::string_view url) { return url.substr(url.rfind('/') + 1); }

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

}  // namespace nearjoin::table
