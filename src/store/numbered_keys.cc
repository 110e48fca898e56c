#include "store/numbered_keys.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/listing_room.h"

namespace nearjoin {
namespace {

// The place of the last digit that most of a page's keys share. Its ends may have others, such as _SUCCESS.
size_t PlaceOfPageDigit(const std::vector<ObjectInfo>& page) {
  const std::string& early = page[page.size() / 10].url;
  const std::string& late = page[page.size() * 9 / 10].url;
  return std::string_view(early.begin(), std::ranges::mismatch(early, late).in1).find_last_of("0123456789");
}

bool HasDigitAt(const std::string& key, size_t place) {
  return place < key.size() && absl::ascii_isdigit(key[place]);
}

// Asks for what follows `key` until its digit at `place` has run through 9, and lastly for one key beyond.
void AddDecade(const std::string& key, size_t place, std::vector<KeyQuery>& queries) {
  const std::string stem = key.substr(0, place);
  for (char digit = key[place]; digit <= '9'; ++digit)
    queries.push_back({.prefix = stem + digit, .after = digit == key[place] ? key : ""});
  queries.push_back({.after = stem + "9~", .wants_one = true});
}

}  // namespace

std::optional<std::vector<ObjectInfo>> ListNumberedKeys(const std::vector<ObjectInfo>& first_page,
                                                        const AskForKeys& ask) {
  // Directory buckets list in no order.
  if (first_page.empty() || !std::ranges::is_sorted(first_page, {}, &ObjectInfo::url)) return std::nullopt;
  const size_t place = PlaceOfPageDigit(first_page);
  if (!HasDigitAt(first_page.back().url, place)) return std::nullopt;

  std::vector<ObjectInfo> objects;
  std::vector<KeyQuery> next;
  ListingRoom room;
  AddDecade(first_page.back().url, place, next);
  while (!next.empty()) {
    const std::vector<KeyQuery> queries = std::exchange(next, {});
    const auto pages = ask(queries);
    if (!pages) return std::nullopt;
    const size_t known = objects.size();
    for (size_t i = 0; i < queries.size(); ++i) {
      const KeyQuery& query = queries[i];
      const KeyPage& page = (*pages)[i];
      for (const ObjectInfo& object : page.objects) room.Add(object.url);
      std::ranges::copy(page.objects, std::back_inserter(objects));
      if (page.token.empty()) continue;
      if (!query.wants_one) {
        next.push_back({.prefix = query.prefix, .token = page.token});
        continue;
      }
      const std::string key = page.objects.empty() ? "" : page.objects.back().url;
      const bool has_paid = objects.size() - known >= 2 * first_page.size();
      if (has_paid && HasDigitAt(key, place) && key.substr(0, place) > query.after.substr(0, place)) {
        AddDecade(key, place, next);
      } else {
        next.push_back({.after = query.after});
      }
    }
  }
  return objects;
}

}  // namespace nearjoin
