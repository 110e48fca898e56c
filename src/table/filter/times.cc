#include "table/filter/times.h"

#include <absl/strings/str_replace.h>
#include <arrow/util/value_parsing.h>

#include <algorithm>
#include <array>

#include "base/arrow_status.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr int64_t kSecond = 1'000'000'000;
constexpr size_t kFractionDigits = 9;

std::string ZoneOf(const arrow::DataType& type) {
  return type.id() == Type::TIMESTAMP ? static_cast<const arrow::TimestampType&>(type).timezone() : "";
}

bool IsInUtc(const arrow::DataType& type) {
  return ZoneOf(type).ends_with("UTC") || ZoneOf(type) == "+00:00";
}

// Cuts the fraction of a second out of the text. Empty if it is finer than nanoseconds.
std::optional<int64_t> TakeFraction(std::string& text) {
  const size_t point = text.find('.');
  if (point == std::string::npos) return 0;
  std::string digits = text.substr(point + 1, text.find_first_not_of("0123456789", point + 1) - point - 1);
  const bool follows_seconds = std::count(text.data(), text.data() + point, ':') == 2;
  if (!follows_seconds || digits.find_first_not_of('0', kFractionDigits) != std::string::npos)
    return std::nullopt;
  text.erase(point, 1 + digits.size());
  digits.resize(kFractionDigits, '0');
  return std::stoll(digits);
}

}  // namespace

int64_t NanosecondsPerUnit(const arrow::DataType& type) {
  constexpr std::array<int64_t, 4> kOfUnit{kSecond, 1'000'000, 1000, 1};
  switch (type.id()) {
    case Type::DATE32:
      return 86'400 * kSecond;
    case Type::DATE64:
      return kOfUnit[arrow::TimeUnit::MILLI];
    case Type::TIME32:
    case Type::TIME64:
      return kOfUnit[static_cast<const arrow::TimeType&>(type).unit()];
    case Type::TIMESTAMP:
      return kOfUnit[static_cast<const arrow::TimestampType&>(type).unit()];
    case Type::DURATION:
      return kOfUnit[static_cast<const arrow::DurationType&>(type).unit()];
    default:
      return 0;
  }
}

std::optional<int64_t> InfinityOf(const arrow::DataType& type) {
  if (type.id() == Type::DATE32) return INT32_MAX;
  const bool has_one =
      type.id() == Type::DATE64 || (type.id() == Type::TIMESTAMP && NanosecondsPerUnit(type) > 1);
  return has_one ? std::optional(INT64_MAX) : std::nullopt;
}

bool AreOnOneClock(const arrow::DataType& a, const arrow::DataType& b) {
  if (NanosecondsPerUnit(a) == 0 || NanosecondsPerUnit(b) == 0) return false;
  if (arrow::is_time(a.id()) != arrow::is_time(b.id()) ||
      (a.id() == Type::DURATION) != (b.id() == Type::DURATION))
    return false;
  return ZoneOf(a).empty() == ZoneOf(b).empty() || (arrow::is_date(a.id()) && IsInUtc(b)) ||
         (arrow::is_date(b.id()) && IsInUtc(a));
}

std::optional<arrow::Decimal128> ParseNanoseconds(std::string text, const arrow::DataType& type) {
  if (!arrow::is_temporal(type.id())) return std::nullopt;
  if (arrow::is_time(type.id())) text.insert(0, "1970-01-01 ");
  absl::StrReplaceAll({{" UTC", "Z"}, {" +", "+"}, {" -", "-"}}, &text);
  const std::optional<int64_t> fraction = TakeFraction(text);
  int64_t seconds = 0;
  bool has_offset = false;
  if (!fraction || !arrow::internal::ParseTimestampISO8601(text.data(), text.size(), arrow::TimeUnit::SECOND,
                                                           &seconds, &has_offset)) {
    return std::nullopt;
  }
  // A time with no offset is in UTC. For a column in another zone, that would be a guess.
  if (has_offset == ZoneOf(type).empty() && !IsInUtc(type)) return std::nullopt;
  return arrow::Decimal128(seconds) * kSecond + *fraction;
}

std::shared_ptr<arrow::Scalar> ParseTime(const std::string& text, const TypePtr& type) {
  const auto nanoseconds = ParseNanoseconds(text, *type);
  if (!nanoseconds) return nullptr;
  const auto [units, rest] = Unwrap(nanoseconds->Divide(NanosecondsPerUnit(*type)));
  const auto value = units.ToInteger<int64_t>();
  return rest == 0 && value.ok() ? Unwrap(arrow::MakeScalar(type, *value)) : nullptr;
}

}  // namespace nearjoin::table
