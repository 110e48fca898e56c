#include "table/listing/wildcards.h"

#include <fnmatch.h>

#include <algorithm>
#include <format>
#include <regex>
#include <set>
#include <vector>

#include "base/error.h"
#include "store/url.h"
#include "table/listing/paths.h"

namespace nearjoin::table {
namespace {

constexpr const char* kWildcards = "*?[";
constexpr size_t kAsciiLetters = 128;

bool IsAscii(std::string_view letter) { return static_cast<unsigned char>(letter[0]) < kAsciiLetters; }

std::vector<std::string_view> LettersOf(std::string_view text) {
  std::vector<std::string_view> letters;
  while (!text.empty()) {
    size_t bytes = 1;
    while (!IsAscii(text) && bytes < text.size() && (text[bytes] & 0xC0) == 0x80) ++bytes;
    letters.push_back(text.substr(0, bytes));
    text.remove_prefix(bytes);
  }
  return letters;
}

// A letter beyond ASCII becomes a byte that compares with the `known` letters' bytes as it does with them.
std::string InOneByteEach(std::string_view text, const std::set<std::string_view>& known) {
  std::string bytes;
  for (const std::string_view letter : LettersOf(text)) {
    const size_t rank = std::distance(known.begin(), known.lower_bound(letter));
    bytes += IsAscii(letter) ? letter[0] : static_cast<char>(kAsciiLetters + 2 * rank + known.count(letter));
  }
  return bytes;
}

bool MatchesBytes(std::string_view pattern, std::string_view name) {
  return fnmatch(std::string(pattern).c_str(), std::string(name).c_str(), 0) == 0;
}

bool MatchesItself(std::string_view name) {
  return name.find_first_of("*?") != std::string_view::npos && MatchesBytes(name, name);
}

bool HasClassOfLocale(std::string_view pattern) {
  static const std::regex named_class(R"(\[:(?!x?digit)[a-z]{5}:\])");
  return std::regex_search(pattern.begin(), pattern.end(), named_class);
}

Error TwoMeanings(const std::string& folder, std::string_view match, const std::string& hint) {
  return {ErrorKind::kInput, std::format("{} is both a folder and a pattern that matches {}", folder, match),
          hint};
}

}  // namespace

bool MatchesName(std::string_view pattern, std::string_view name) {
  if (pattern.find_first_of("?[") == std::string_view::npos) return MatchesBytes(pattern, name);
  if (!std::ranges::all_of(LettersOf(name), IsAscii) && HasClassOfLocale(pattern)) {
    throw Error(ErrorKind::kUsage, std::format("whether {} matches {} depends on the locale", pattern, name),
                "list the letters in the brackets");
  }
  std::set<std::string_view> known;
  std::ranges::remove_copy_if(LettersOf(pattern), std::inserter(known, known.end()), IsAscii);
  if (2 * known.size() >= kAsciiLetters) {
    throw Error(ErrorKind::kUsage, std::format("the pattern {} has too many different letters", pattern),
                "split it into several paths");
  }
  return MatchesBytes(InOneByteEach(pattern, known), InOneByteEach(name, known));
}

std::optional<std::string> GlobRoot(const std::string& url) {
  for (size_t wildcard = url.find_first_of(kWildcards); wildcard != std::string::npos;) {
    const size_t end = url.find('/', wildcard);
    // A stray empty folder named * hides nothing.
    const bool is_last_pattern = end == std::string::npos && MatchesItself(NameOf(url));
    if (is_last_pattern || !IsFolder(url.substr(0, end))) return url.substr(0, url.rfind('/', wildcard));
    wildcard = url.find_first_of(kWildcards, end);
  }
  return std::nullopt;
}

void RequireOneMeaning(Store& store, const std::string& root) {
  for (std::string folder = root; folder.find_first_of(kWildcards) != std::string::npos;
       folder = FolderOf(folder)) {
    const std::string_view own = NameOf(folder);
    if (!MatchesItself(own)) continue;
    const std::string above = FolderOf(folder);
    for (const std::string& name : store.ListNamesAnywhere(above)) {
      if (name == own || !MatchesName(own, name) || !IsFolder(std::format("{}/{}", above, name))) continue;
      throw TwoMeanings(folder, name, "rename that folder, or name the files without a glob");
    }
  }
}

void RequireOneMeaning(const std::string& glob, std::span<const ObjectInfo> matches) {
  if (!IsS3(glob) || NameOf(glob) != "*") return;
  const std::string folder = FolderOf(glob);
  const auto is_within = [&](const ObjectInfo& file) { return IsWithin(file.url, folder); };
  const auto other = std::ranges::find_if_not(matches, is_within);
  if (other != matches.end() && std::ranges::any_of(matches, is_within))
    throw TwoMeanings(folder, other->url, "for that folder alone, end the path with its name and no slash");
}

}  // namespace nearjoin::table
