// Tells Python's pickles from other bytes.
#pragma once

#include <string_view>

namespace nearjoin::table {

// Whether the bytes are one pickle of a list, an array or another such object, in any protocol, and perhaps
// padding. They are only walked, never loaded. Random bytes pass less than once in 10^12.
bool IsPickle(std::string_view bytes);

}  // namespace nearjoin::table
