#include "cli/text.h"

#include <utf8proc.h>

#include <array>
#include <cmath>
#include <format>

namespace nearjoin {
namespace {

bool IsHarmless(utf8proc_int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category != UTF8PROC_CATEGORY_CC && category != UTF8PROC_CATEGORY_CF &&
         category != UTF8PROC_CATEGORY_ZL && category != UTF8PROC_CATEGORY_ZP;
}

std::string Scaled(double value, double step, const std::array<const char*, 6>& units) {
  size_t unit = 0;
  for (; value >= 999.5 && unit + 1 < units.size(); ++unit) value /= step;
  return std::format("{:.3g}{}", value, units[unit]);
}

}  // namespace

std::string Printable(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    utf8proc_int32_t code_point = 0;
    const auto length = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                         std::ssize(text), &code_point);
    if (length > 0 && IsHarmless(code_point)) {
      result += text.substr(0, length);
    } else if (length > 1) {
      result += std::format("\\u{{{:x}}}", code_point);
    } else {
      result += std::format("\\x{:02x}", static_cast<uint8_t>(text.front()));
    }
    text.remove_prefix(length > 0 ? length : 1);
  }
  return result;
}

std::string FormatCount(uint64_t count) {
  return count < 1000 ? std::to_string(count)
                      : std::format("{},{:03}", FormatCount(count / 1000), count % 1000);
}

std::string FormatRate(double per_second) { return Scaled(per_second, 1000, {"", "k", "M", "G", "T", "P"}); }

std::string FormatBytes(uint64_t bytes) {
  return Scaled(static_cast<double>(bytes), 1024, {" B", " KiB", " MiB", " GiB", " TiB", " PiB"});
}

std::string FormatSeconds(double seconds) {
  if (seconds < 10) return std::format("{:.2f} s", seconds);
  const int64_t whole = std::llround(seconds);
  if (whole < 60) return std::format("{} s", whole);
  if (whole < 3600) return std::format("{} min {:02} s", whole / 60, whole % 60);
  return std::format("{} h {:02} min", whole / 3600, whole / 60 % 60);
}

}  // namespace nearjoin
