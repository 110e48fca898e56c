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

// These throw kUsage. Case does not matter, and a number may have a fraction.
uint64_t ParseBytes(std::string_view text);    // 4G, 4GB and 4GiB are all 4 x 2^30. At least 1.
uint64_t ParseCount(std::string_view text);    // 320k, 120M, 1.5B or 1.5G
uint64_t ParseSeconds(std::string_view text);  // 90, 90s, 30m, 12h, 7d. 6M is refused.

}  // namespace nearjoin
