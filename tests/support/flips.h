// Flips each bit of a stored file in turn.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <string>

#include "store/store.h"

namespace nearjoin {

// `read` must give what it gives for the sound file, or throw kInput with `name` in the message.
inline void ExpectEachFlipHarmlessOrNamed(Store& store, const std::string& url, const std::string& name,
                                          const std::function<std::string()>& read, size_t step = 1) {
  const std::string sound = store.Get(url).value();
  const std::string right = read();
  size_t named = 0;
  for (size_t bit = 0; bit < 8 * sound.size() && !testing::Test::HasFailure(); bit += step) {
    SCOPED_TRACE(std::format("bit {} of byte {} of the {} in {}", bit % 8, bit / 8, sound.size(), url));
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(sound[bit / 8] ^ 1 << bit % 8);
    store.Put(url, damaged);
    try {
      EXPECT_EQ(read(), right);
    } catch (const Error& error) {
      EXPECT_EQ(error.kind(), ErrorKind::kInput) << error.what();
      EXPECT_THAT(error.what(), testing::HasSubstr(name));
      ++named;
    }
  }
  EXPECT_GT(named, 0) << url;
  store.Put(url, sound);
}

}  // namespace nearjoin
