#include "table/listing/file_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <format>
#include <optional>

#include "table/listing/paths.h"

namespace nearjoin::table {
namespace {

// A path as the text between its numbers, and the numbers. Every reader takes KEY=VALUE folders by name, so
// their digits count as text.
struct NumberedPath {
  explicit NumberedPath(std::string_view path) : url(path) {
    constexpr std::string_view kDigits = "0123456789";
    for (std::string_view rest : arrow::internal::SplitString(url, '/')) {
      const bool is_partition = rest.find('=') != std::string_view::npos && rest.end() != url.end();
      while (!is_partition && rest.find_first_of(kDigits) != std::string_view::npos) {
        const size_t start = rest.find_first_of(kDigits);
        numbers.push_back(rest.substr(start, rest.find_first_not_of(kDigits, start) - start));
        text.append(rest.substr(0, start)).push_back('\0');
        rest.remove_prefix(start + numbers.back().size());
      }
      text.append(rest).push_back('/');
    }
  }

  std::string_view url;
  std::string text;
  Segments numbers;
};

// Whether the first number in which the two differ has more digits in the earlier path, and not by padding.
bool IsBackwards(const NumberedPath& earlier, const NumberedPath& later) {
  const auto [first, second] = std::ranges::mismatch(earlier.numbers, later.numbers);
  return first != earlier.numbers.end() && first->size() > second->size() && !first->starts_with('0');
}

// Whether the two are alike up to the first number in which they differ, and that ends a word in both. What
// follows may then be anything, such as a random suffix.
bool BeginAlike(const NumberedPath& one, const NumberedPath& other) {
  const auto [first, second] = std::ranges::mismatch(one.numbers, other.numbers);
  if (first == one.numbers.end() || second == other.numbers.end()) return false;
  const auto start = [](std::string_view url, std::string_view number) {
    return url.substr(0, number.data() - url.data());
  };
  const auto ends_word = [](std::string_view url, std::string_view number) {
    return number.end() == url.end() || !absl::ascii_isalpha(*number.end());
  };
  return start(one.url, *first) == start(other.url, *second) && ends_word(one.url, *first) &&
         ends_word(other.url, *second);
}

void RequireInOrder(const NumberedPath& earlier, const NumberedPath& later) {
  if (!IsBackwards(earlier, later)) return;
  throw Error(ErrorKind::kInput,
              std::format("ids are positions here, and in the order of names {} comes before {}", earlier.url,
                          later.url),
              "pad the numbers with zeros, or name the files in the order of their numbers, as a shell does "
              "for part_{0..11}.npy");
}

}  // namespace

void RequireClearOrder(const Listing& listing) {
  std::map<std::string, NumberedPath> latest_by_text;
  std::optional<NumberedPath> previous;
  for (const ListedFile& file : listing.files) {
    const NumberedPath path(file.object.url);
    NumberedPath& latest = latest_by_text.try_emplace(path.text, path).first->second;
    RequireInOrder(latest, path);
    if (previous && BeginAlike(*previous, path)) RequireInOrder(*previous, path);
    previous = path;
    latest = path;
  }
}

}  // namespace nearjoin::table
