#include "cli/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <utf8proc.h>

#include <array>
#include <charconv>
#include <cmath>
#include <format>
#include <map>
#include <optional>

#include "base/error.h"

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

using Units = std::map<std::string, double, std::less<>>;

// `text` is in lower case.
std::optional<uint64_t> ParseWithUnit(std::string_view text, const Units& units) {
  double number = 0;
  const char* const end = text.data() + text.size();
  const auto [unit_start, error] = std::from_chars(std::to_address(text.begin()), end, number);
  const auto unit = units.find(absl::StripAsciiWhitespace({unit_start, end}));
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  const double value = number * unit->second;
  return value >= 0 && value < 0x1p62 ? std::optional(std::llround(value)) : std::nullopt;
}

uint64_t Expect(std::optional<uint64_t> value, std::string_view text, std::string_view what) {
  if (!value) throw Error(ErrorKind::kUsage, std::format("'{}' is not {}", text, what));
  return *value;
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

uint64_t ParseBytes(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(text);
  const auto bytes = ParseWithUnit(absl::StripSuffix(absl::StripSuffix(lower, "b"), "i"),
                                   {{"", 1}, {"k", 0x1p10}, {"m", 0x1p20}, {"g", 0x1p30}, {"t", 0x1p40}});
  return Expect(bytes == 0 ? std::nullopt : bytes, text, "a size, such as 512M or 4G");
}

uint64_t ParseCount(std::string_view text) {
  const Units units = {{"", 1}, {"k", 1e3}, {"m", 1e6}, {"b", 1e9}, {"g", 1e9}, {"t", 1e12}};
  return Expect(ParseWithUnit(absl::AsciiStrToLower(text), units), text, "a number, such as 5000 or 1.5M");
}

uint64_t ParseSeconds(std::string_view text) {
  if (text.find('M') != std::string_view::npos) {
    throw Error(ErrorKind::kUsage,
                std::format("'{}' could be minutes or months; write m for minutes, or d for days", text));
  }
  const Units units = {{"", 1}, {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  return Expect(ParseWithUnit(absl::AsciiStrToLower(text), units), text,
                "a duration, such as 30m, 12h or 7d");
}

}  // namespace nearjoin
