// The pairs of a shortcut and an option that the search must reach.
#pragma once

#include "search/inputs.h"

namespace nearjoin::search {

std::string NameOfPair(bool is_exact, std::string_view shortcut, std::string_view option);

Names AllowedPairs();

}  // namespace nearjoin::search
