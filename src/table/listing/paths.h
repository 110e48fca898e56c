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

}  // namespace nearjoin::table
