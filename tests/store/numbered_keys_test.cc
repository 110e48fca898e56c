#include "store/numbered_keys.h"

#include <gtest/gtest.h>

#include <format>
#include <random>
#include <set>

namespace nearjoin {
namespace {

struct Folder {
  KeyPage Answer(const KeyQuery& query) {
    ++requests;
    KeyPage page;
    for (auto key = keys.upper_bound(query.token.empty() ? query.after : query.token); key != keys.end();
         ++key) {
      if (!key->starts_with(query.prefix)) continue;
      if (page.objects.size() == (query.wants_one ? 1 : page_keys)) {
        page.token = page.objects.back().url;
        break;
      }
      page.objects.push_back({*key});
    }
    return page;
  }

  // Empty if the keys show no numbering.
  std::set<std::string> List() {
    const std::vector<ObjectInfo> first = Answer({}).objects;
    const auto rest = ListNumberedKeys(first, [&](const std::vector<KeyQuery>& queries) {
      ++round_trips;
      std::vector<KeyPage> pages(queries.size());
      for (size_t i = 0; i < pages.size(); ++i) pages[i] = Answer(queries[i]);
      return pages;
    });
    if (!rest) return {};
    std::set<std::string> listed;
    for (const ObjectInfo& object : first) listed.insert(object.url);
    for (const ObjectInfo& object : *rest) listed.insert(object.url);
    return listed;
  }

  size_t page_keys = 1000;
  std::set<std::string> keys;
  size_t requests = 0;
  size_t round_trips = 1;
};

TEST(NumberedKeys, TakeARoundTripForTenPages) {
  Folder folder{.keys = {"_SUCCESS"}};
  for (int number = 0; number < 22'888; ++number)
    folder.keys.insert(std::format("part-{:05}.parquet", number));
  EXPECT_EQ(folder.List(), folder.keys);
  EXPECT_EQ(folder.round_trips, 4);
}

TEST(NumberedKeys, AWrongGuessIsNotRepeated) {
  Folder folder;
  for (int number = 0; number < 1000; ++number) folder.keys.insert(std::format("k=0000/0{:03}", number));
  for (int key = 1; key <= 5000; ++key) folder.keys.insert(std::format("k={:04}/0000", key));
  EXPECT_EQ(folder.List(), folder.keys);
  EXPECT_EQ(folder.requests, 6 + 11);
}

TEST(NumberedKeys, NoKeyIsMissedWhateverTheNames) {
  const std::vector<std::string> letters{"0", "0", "1", "5", "8", "9", "9", "9", "/", ":", "~", "\u00e9"};
  int guessed = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    Folder folder{.page_keys = 1 + random() % 12};
    for (uint64_t count = 20 + random() % 300; count > 0; --count) {
      std::string key = std::to_string(random() % 3);
      for (uint64_t length = 1 + random() % 5; length > 0; --length)
        key += letters[random() % letters.size()];
      folder.keys.insert(key);
    }
    const std::set<std::string> listed = folder.List();
    if (listed.empty()) continue;
    ++guessed;
    ASSERT_EQ(listed, folder.keys) << seed;
  }
  EXPECT_GT(guessed, 1000);
}

}  // namespace
}  // namespace nearjoin
