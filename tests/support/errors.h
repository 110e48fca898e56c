// EXPECT_THAT([&] { ... }, Fails(ErrorKind::kInput, "part of the message"));
#pragma once

#include <gmock/gmock.h>

#include <string>

#include "base/error.h"

namespace nearjoin {

inline auto Fails(ErrorKind kind, const std::string& text = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::kind, kind),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace nearjoin
