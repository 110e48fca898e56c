// Numbers and users' text, as people should see them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nearjoin {

// Escapes whatever could start a new line, steer a terminal or reverse the text, and invalid UTF-8.
std::string Printable(std::string_view text);

std::string FormatCount(uint64_t count);    // 1,234,567
std::string FormatRate(double per_second);  // 1.23M
std::string FormatBytes(uint64_t bytes);    // 1.5 GiB
std::string FormatSeconds(double seconds);  // 0.25 s, 3 min 20 s, 2 h 05 min

}  // namespace nearjoin
