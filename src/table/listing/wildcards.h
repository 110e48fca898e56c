// Which parts of a path are a pattern, and which names they match.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/store.h"

namespace nearjoin::table {

// As in a shell, whatever the locale: ? and [...] stand for one letter of UTF-8.
bool MatchesName(std::string_view pattern, std::string_view name);

// The folder above the first wildcard. The name of a file system's folder has none, since it may have come
// from the working folder or from a link.
std::optional<std::string> GlobRoot(const std::string& url);

// Throws kInput if a name in that root, as a pattern, would match both its folder and another.
void RequireOneMeaning(Store& store, const std::string& root);
// The same for a bucket's folder before a final /*, which the glob's `matches` show.
void RequireOneMeaning(const std::string& glob, std::span<const ObjectInfo> matches);

}  // namespace nearjoin::table
