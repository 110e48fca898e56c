#include "table/listing/partitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <arrow/buffer.h>
#include <arrow/compute/cast.h>
#include <arrow/util/decimal.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <charconv>
#include <format>

#include "table/file/file_errors.h"
#include "table/filter/comparisons.h"
#include "table/filter/times.h"
#include "table/listing/paths.h"

namespace nearjoin::table {
namespace {

// "007" is text, as a number would lose its zeros.
bool IsInteger(const std::string& text) {
  int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return std::to_string(value) == text;
}

// deltalake writes every byte of a binary value as \u00XX. Spark writes the bytes.
std::string WithoutByteEscapes(const std::string& text) {
  std::string bytes;
  for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(2)) {
    std::string byte;
    if (!absl::ConsumePrefix(&rest, "\\u00") || rest.size() < 2 ||
        !absl::HexStringToBytes(rest.substr(0, 2), &byte))
      return text;
    bytes += byte;
  }
  return bytes;
}

// The text as a filter would take it, with or without quotes.
std::shared_ptr<arrow::Scalar> Spelled(const std::string& text, const TypePtr& type) {
  Operand::Kind kind = Operand::kText;
  if (absl::EqualsIgnoreCase(text, "true") || absl::EqualsIgnoreCase(text, "false")) {
    kind = Operand::kBoolean;
  } else if (text.find_first_not_of("0123456789+-.eE") == std::string::npos && IsNumber(type)) {
    kind = Operand::kNumber;
  }
  return LiteralAs({kind, text}, type);
}

// Of a text that spells a boolean, number or time of that type.
arrow::Decimal256 ValueOf(const std::string& text, const TypePtr& type) {
  if (IsNumber(type)) return static_cast<const arrow::Decimal256Scalar&>(*Spelled(text, type)).value;
  if (type->id() == arrow::Type::BOOL) return {absl::EqualsIgnoreCase(text, "true") ? 1 : 0};
  return {arrow::BasicDecimal256(ParseNanoseconds(text, *type).value_or(0))};
}

std::vector<std::pair<std::string_view, arrow::Decimal256>> WithValues(const std::set<std::string>& texts,
                                                                       const TypePtr& type) {
  std::vector<std::pair<std::string_view, arrow::Decimal256>> values;
  for (const std::string& text : texts) {
    if (!IsStandIn(text)) values.emplace_back(text, ValueOf(text, type));
  }
  return values;
}

}  // namespace

void AddHivePartitions(const std::string& root, Listing& listing, ListingRoom& room) {
  std::map<std::string, bool, InAnyLetterCase> is_integer;
  for (ListedFile& file : listing.files) {
    Segments folders = SegmentsBelow(root, file.object.url);
    folders.pop_back();
    for (const std::string_view folder : folders) {
      const size_t equals = folder.find('=');
      if (equals == std::string_view::npos || equals == 0) continue;
      const std::string key = arrow::util::UriUnescape(folder.substr(0, equals));
      const std::string value = arrow::util::UriUnescape(folder.substr(equals + 1));
      const bool is_null = value == kHiveNull || value == "NULL";
      if (const auto above = file.partition_values.find(key);
          above != file.partition_values.end() && above->first != key && above->second != value) {
        throw Error(ErrorKind::kInput,
                    std::format("the folders of {} give two values to one column, as {} and as {}",
                                file.object.url, Quote(above->first), Quote(key)),
                    "rename one of them; letter case does not tell columns apart");
      }
      file.partition_values[key] = is_null ? std::nullopt : std::optional(value);
      is_integer.try_emplace(key, true).first->second &= is_null || IsInteger(value);
    }
    if (!file.partition_values.empty()) room.Add(file.object.url);
  }
  for (const auto& [key, integer] : is_integer) {
    const bool are_null = std::ranges::all_of(listing.files, [&](const ListedFile& file) {
      const auto value = file.partition_values.find(key);
      return value != file.partition_values.end() && !value->second;
    });
    listing.partition_columns.push_back(arrow::field(key, are_null  ? arrow::null()
                                                          : integer ? arrow::int64()
                                                                    : arrow::utf8()));
  }
}

std::shared_ptr<arrow::Scalar> ParsePartitionValue(const std::string& text, const TypePtr& type) {
  if (arrow::is_binary(type->id()))
    return Expect(arrow::MakeScalar(type, arrow::Buffer::FromString(WithoutByteEscapes(text))));
  if (auto value = Spelled(text, type)) return value;
  if (arrow::is_decimal(type->id())) {
    // Arrow's cast looks the scale up in a table, unchecked.
    arrow::Decimal256 number;
    int32_t scale = 0;
    Expect(arrow::Decimal256::FromString(text, &number, nullptr, &scale).ok() &&
               scale <= arrow::Decimal128Type::kMaxPrecision,
           "a partition value does not fit its decimal column");
  }
  const auto parse = [&](const std::string& spelling) {
    return arrow::compute::Cast(std::make_shared<arrow::StringScalar>(spelling), type);
  };
  auto value = parse(text);
  if (!value.ok() && type->id() == arrow::Type::TIMESTAMP) value = parse(text + "Z");  // UTC is implied.
  return Expect(std::move(value)).scalar();
}

bool IsStandIn(const std::string& text) {
  static const std::set<std::string> kWords{"", "nat", "none", "null", "na", "<na>"};
  double number = 0;
  return kWords.contains(absl::AsciiStrToLower(text)) ||
         (absl::SimpleAtod(text, &number) && !Spelled(text, WideDecimal()));
}

bool AllSpell(const std::set<std::string>& texts, const TypePtr& type) {
  return std::ranges::all_of(texts, [&](const std::string& text) { return Spelled(text, type) != nullptr; });
}

TypePtr TypeSpelledBy(const std::set<std::string>& texts) {
  using arrow::TimeUnit;
  for (const TypePtr& type :
       {arrow::boolean(), WideDecimal(), arrow::date32(), arrow::time64(TimeUnit::NANO),
        arrow::timestamp(TimeUnit::MICRO), arrow::timestamp(TimeUnit::NANO),
        arrow::timestamp(TimeUnit::MICRO, "UTC"), arrow::timestamp(TimeUnit::NANO, "UTC")}) {
    if (!texts.empty() && AllSpell(texts, type)) return type;
  }
  return arrow::large_utf8();
}

void RequireSameAsText(const std::string& column, const std::set<std::string>& texts,
                       const std::set<std::string>& others, bool is_ordering) {
  std::set<std::string> all = texts;
  all.insert(others.begin(), others.end());
  const auto found = std::ranges::find_if(all, IsStandIn);
  const std::string stand_in = found == all.end() ? "" : Quote(*found);
  std::erase_if(all, IsStandIn);
  const TypePtr type = TypeSpelledBy(all);
  if (arrow::is_string(type->id()) || (IsNumber(type) && !is_ordering)) return;
  const std::string hint =
      stand_in.empty()
          ? "write a number or a boolean without quotes, and compare the folders with no text or word"
          : std::format("a folder of {} makes them all text: leave it out with a glob, or name it NULL",
                        stand_in);
  if (is_ordering && !stand_in.empty()) {
    throw Error(ErrorKind::kUsage,
                std::format("the filter orders the folders of {}, among which {} has no place", Quote(column),
                            stand_in),
                hint);
  }
  const auto other_values = WithValues(others, type);
  for (const auto& [text, value] : WithValues(texts, type)) {
    for (const auto& [other, other_value] : other_values) {
      if ((text == other) == (value == other_value) &&
          (!is_ordering || (text < other) == (value < other_value)))
        continue;
      throw Error(
          ErrorKind::kUsage,
          std::format(
              "the filter compares the folder {} with the text {}, and their values would compare otherwise",
              Quote(std::format("{}={}", column, text)), Quote(std::string(other))),
          hint);
    }
  }
}

}  // namespace nearjoin::table
