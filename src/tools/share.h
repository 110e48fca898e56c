// One machine's part of some work that several share.
#pragma once

#include <cstdint>
#include <format>

#include "base/error.h"

namespace nearjoin {

struct Share {
  uint32_t part = 0;
  uint32_t parts = 1;
  bool is_named = false;  // The user asked for a part, even if it is the only one.

  bool is_whole() const { return parts == 1; }
  // Whether the thing with this number is this part's.
  bool Has(uint64_t number) const { return number % parts == part; }
  void Validate() const {
    if (part < parts) return;
    throw Error(ErrorKind::kUsage, std::format("there is no part {} of {}", part, parts),
                "parts count from 0");
  }
};

}  // namespace nearjoin
