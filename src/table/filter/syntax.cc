#include "table/filter/syntax.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <format>
#include <optional>
#include <unordered_map>

#include "base/error.h"
#include "base/shared_by_key.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr int kMostNesting = 100;
constexpr size_t kShownBytes = 40;

// Longer symbols come first, so that <= is not taken for <.
constexpr std::pair<std::string_view, const char*> kComparisons[] = {
    {"<=", "less_equal"}, {">=", "greater_equal"}, {"<>", "not_equal"}, {"!=", "not_equal"},
    {"==", "equal"},      {"=", "equal"},          {"<", "less"},       {">", "greater"}};
constexpr std::string_view kKeywords[] = {"AND", "OR", "NOT", "IN", "IS", "BETWEEN"};
constexpr std::pair<std::string_view, int64_t> kSecondsOfUnits[] = {
    {"WEEK", 604'800}, {"DAY", 86'400}, {"HOUR", 3600}, {"MINUTE", 60}, {"SECOND", 1}};
constexpr size_t kMostSteps = 8;

bool IsWordByte(unsigned char byte) { return absl::ascii_isalnum(byte) || byte == '_' || byte >= 0x80; }

Condition Negated(Condition condition) {
  Condition negation{.kind = Condition::kNot};
  negation.parts.push_back(std::move(condition));
  return negation;
}

Condition Comparison(Operand left, const char* comparison, Operand right) {
  return {
      .kind = Condition::kCompare, .operands = {std::move(left), std::move(right)}, .comparison = comparison};
}

struct Names {
  // Adds the name if it is new.
  size_t PlaceOf(const std::string& name) {
    const auto [known, is_new] = places.try_emplace(name, all.size());
    if (is_new) all.push_back(name);
    return known->second;
  }

  std::vector<std::string> all;
  std::unordered_map<std::string, size_t> places;
  std::vector<QuotedDot> quoted_dots;
};

void NumberColumns(Condition& condition, Names& columns) {
  for (Condition& part : condition.parts) NumberColumns(part, columns);
  for (Operand& operand : condition.operands) {
    if (operand.kind == Operand::kColumn) operand.column = columns.PlaceOf(operand.text);
  }
}

// A recursive descent. Each method starts at a token, and leaves the text at the next one.
class Parser {
 public:
  Parser(std::string_view text, bool is_of_pairs) : rest_(text), is_of_pairs_(is_of_pairs) { Skip(0); }

  ParsedPairFilter Parse() {
    Condition condition = Disjunction();
    if (!rest_.empty()) Refuse("AND, OR, a comparison or the end");
    return {{std::move(condition), std::move(columns_.all), std::move(columns_.quoted_dots)},
            std::move(terms_),
            {std::move(columns_of_side_[0].all), std::move(columns_of_side_[1].all)},
            {std::move(columns_of_side_[0].quoted_dots), std::move(columns_of_side_[1].quoted_dots)}};
  }

 private:
  Condition Disjunction() { return Series(Condition::kOr, "OR", &Parser::Conjunction); }
  Condition Conjunction() { return Series(Condition::kAnd, "AND", &Parser::Factor); }

  Condition Series(Condition::Kind kind, std::string_view keyword, Condition (Parser::*part)()) {
    Condition series{.kind = kind};
    do {
      series.parts.push_back((this->*part)());
    } while (TakeWord(keyword));
    return series.parts.size() == 1 ? std::move(series.parts[0]) : std::move(series);
  }

  Condition Factor() {
    if (++nesting_ > kMostNesting) Refuse(std::format("at most {} levels of brackets and NOT", kMostNesting));
    Condition term;
    if (TakeWord("NOT")) {
      term = Negated(Factor());
    } else if (Take("(")) {
      term = Disjunction();
      if (!Take(")")) Refuse("a closing bracket");
    } else {
      term = Predicate(TakeOperand());
    }
    --nesting_;
    return term;
  }

  Condition Predicate(const Operand& subject) {
    for (const auto& [symbol, comparison] : kComparisons) {
      if (Take(symbol)) return Comparison(subject, comparison, TakeOperand());
    }
    const bool is_null_test = TakeWord("IS");
    const bool is_negated = TakeWord("NOT");
    Condition predicate{.operands = {subject}};
    if (is_null_test) {
      if (!TakeWord("NULL")) Refuse("NULL");
      predicate.kind = Condition::kIsNull;
    } else if (TakeWord("IN")) {
      TakeList(predicate);
    } else if (TakeWord("BETWEEN")) {
      predicate = {.parts = {Comparison(subject, "greater_equal", TakeOperand())}};
      if (!TakeWord("AND")) Refuse("AND");
      predicate.parts.push_back(Comparison(subject, "less_equal", TakeOperand()));
    } else if (is_negated) {
      Refuse("IN or BETWEEN");
    } else {
      predicate = Comparison(subject, "equal", {Operand::kBoolean, "true"});
    }
    return is_negated ? Negated(std::move(predicate)) : predicate;
  }

  void TakeList(Condition& in) {
    in.kind = Take("(") ? Condition::kIn : Condition::kInList;
    const std::string_view start = rest_;
    do {
      in.operands.push_back(TakeOperand());
    } while (in.kind == Condition::kIn && Take(","));
    if (in.kind == Condition::kIn && !Take(")")) Refuse("a comma or a closing bracket");
    if (in.kind == Condition::kIn || in.operands[1].kind == Operand::kColumn) return;
    rest_ = start;
    Refuse("a list in brackets, or a column of lists");
  }

  Operand TakeOperand() {
    if (auto term = is_of_pairs_ ? TakeTerm() : std::nullopt) return *std::move(term);
    if (rest_.starts_with('\'')) return {Operand::kText, TakeQuoted()};
    if (auto number = TakeNumber()) return {Operand::kNumber, std::move(*number)};
    const std::string word(Word());
    if (IsAtQuotedName() || (!word.empty() && rest_.substr(word.size()).starts_with('.')))
      return Column(TakeName(columns_));
    const std::string upper = absl::AsciiStrToUpper(word);
    if (word.empty() || std::ranges::count(kKeywords, upper) > 0) Refuse("a column or a value");
    Skip(word.size());
    if (upper == "NULL") return {Operand::kNull};
    if (upper == "TRUE" || upper == "FALSE") return {Operand::kBoolean, absl::AsciiStrToLower(word)};
    if ((upper == "DATE" || upper == "TIME" || upper == "TIMESTAMP") && rest_.starts_with('\''))
      return {Operand::kTime, TakeQuoted()};
    return Column(word);
  }

  Operand Column(const std::string& name) {
    if (is_of_pairs_) {
      throw Error(ErrorKind::kUsage,
                  std::format("--where does not say which table has the column {}", Quote(name)),
                  "write query.NAME, base.NAME or score, and text in single quotes");
    }
    return {Operand::kColumn, name, columns_.PlaceOf(name)};
  }

  // The score, or a table's column with any arithmetic. A constant that is added or multiplied may come
  // first.
  std::optional<Operand> TakeTerm() {
    const std::string_view start = rest_;
    Term term;
    if (!TakeWord("score")) {
      std::optional<Arithmetic> first = TakeConstant("add");
      const bool is_factor = first && first->unit_seconds == 0 && Take("*");
      if ((first && !is_factor && !Take("+")) || !TakeColumn(term)) {
        rest_ = start;
        if (first && first->unit_seconds > 0) Refuse("a column to add the interval to");
        return std::nullopt;
      }
      if (is_factor) term.steps.push_back({"multiply", first->number});
      while (Take("*")) AddStep("multiply", term);
      if (first && !is_factor) term.steps.push_back(*first);
      // In SQL, two minus signs begin a comment.
      while (rest_.starts_with('+') || (rest_.starts_with('-') && !rest_.starts_with("--"))) {
        const bool adds = rest_.starts_with('+');
        Skip(1);
        AddStep(adds ? "add" : "subtract", term);
      }
    }
    const std::string spelling(
        absl::StripTrailingAsciiWhitespace(start.substr(0, start.size() - rest_.size())));
    const size_t place = columns_.PlaceOf(spelling);
    if (place == terms_.size()) terms_.push_back(std::move(term));
    return Operand{Operand::kColumn, spelling, place};
  }

  bool TakeColumn(Term& term) {
    const bool is_of_query = TakeWord("query");
    if (!is_of_query && !TakeWord("base")) return false;
    if (!Take(".")) Refuse("a point and a column's name");
    term.side = is_of_query ? Term::kQuery : Term::kBase;
    const std::string name = TakeName(columns_of_side_[term.side]);
    if (name.empty()) Refuse("a column's name");
    term.column = columns_of_side_[term.side].PlaceOf(name);
    return true;
  }

  bool IsAtQuotedName() const { return rest_.starts_with('"') || rest_.starts_with('`'); }

  // A column's, or with dots a field's. Each step may have quotes of its own.
  std::string TakeName(Names& names) {
    std::string name;
    std::vector<size_t> quoted_dots;
    for (;; name += '.') {
      const bool is_quoted = IsAtQuotedName();
      if (is_quoted) {
        name += TakeQuoted();
      } else {
        if (Word().empty()) Refuse(name.empty() ? "a column's name" : "a field's name");
        name += Word();
        Skip(Word().size());
      }
      if (!Take(".")) break;
      if (is_quoted || IsAtQuotedName()) quoted_dots.push_back(name.size());
    }
    if (quoted_dots.size() > kMostNesting) Refuse(std::format("at most {} fields in a name", kMostNesting));
    for (const size_t place : quoted_dots) names.quoted_dots.push_back({name, place});
    return name;
  }

  void AddStep(const std::string& function, Term& term) {
    if (term.steps.size() >= kMostSteps) Refuse(std::format("at most {} steps of arithmetic", kMostSteps));
    const bool is_product_with_interval =
        function == "multiply" && absl::EqualsIgnoreCase(Word(), "INTERVAL");
    const auto step = is_product_with_interval ? std::nullopt : TakeConstant(function);
    if (!step) Refuse(function == "multiply" ? "a number" : "a number or an interval");
    term.steps.push_back(*step);
  }

  std::optional<Arithmetic> TakeConstant(const std::string& function) {
    const bool is_interval = TakeWord("INTERVAL");
    const auto number = is_interval && rest_.starts_with('\'') ? TakeQuoted() : TakeNumber();
    if (!is_interval) return number ? std::optional(Arithmetic{function, *number}) : std::nullopt;
    for (const auto& [unit, seconds] : kSecondsOfUnits) {
      if (number && (TakeWord(unit) || TakeWord(std::string(unit) + "S")))
        return Arithmetic{function, *number, seconds};
    }
    Refuse("an interval's number, and then WEEK, DAY, HOUR, MINUTE or SECOND");
  }

  // Within quotes, a doubled quote stands for itself.
  std::string TakeQuoted() {
    const char quote = rest_[0];
    std::string text;
    for (size_t i = 1; i < rest_.size(); text += rest_[i++]) {
      if (rest_[i] != quote) continue;
      ++i;
      if (i == rest_.size() || rest_[i] != quote) {
        Skip(i);
        return text;
      }
    }
    Refuse("a closing quote");
  }

  std::optional<std::string> TakeNumber() {
    size_t end = 0;
    const auto take = [&](std::string_view choices) {
      const bool found = end < rest_.size() && choices.find(rest_[end]) != std::string_view::npos;
      end += found;
      return found;
    };
    const auto take_digits = [&] {
      const size_t start = end;
      end = std::min(rest_.find_first_not_of("0123456789", end), rest_.size());
      return end > start;
    };
    take("+-");
    const bool has_whole_part = take_digits();
    if (!(take(".") && take_digits()) && !has_whole_part) return std::nullopt;
    if (take("eE")) {
      take("+-");
      if (!take_digits()) Refuse("a number");
    }
    if (end < rest_.size() && IsWordByte(rest_[end])) Refuse("a number, or a column's name in double quotes");
    std::string number(rest_.substr(0, end).substr(rest_.starts_with('+')));
    Skip(end);
    return number;
  }

  std::string_view Word() const { return {rest_.begin(), std::ranges::find_if_not(rest_, IsWordByte)}; }

  bool TakeWord(std::string_view keyword) {
    const bool found = absl::EqualsIgnoreCase(Word(), keyword);
    if (found) Skip(keyword.size());
    return found;
  }

  bool Take(std::string_view symbol) {
    const bool found = rest_.starts_with(symbol);
    if (found) Skip(symbol.size());
    return found;
  }

  void Skip(size_t bytes) { rest_ = absl::StripLeadingAsciiWhitespace(rest_.substr(bytes)); }

  [[noreturn]] void Refuse(std::string_view expected) const {
    throw Error(
        ErrorKind::kUsage,
        std::format("{} needs {} at {}", is_of_pairs_ ? "--where" : "the filter", expected,
                    rest_.empty() ? "its end" : Quote(std::string(rest_.substr(0, kShownBytes)))),
        is_of_pairs_
            ? "it is a filter on query.NAME, base.NAME and score, in which a column may have a constant "
              "added, subtracted or multiplied, as in: base.ts >= query.ts - INTERVAL '30' DAY AND score < "
              "query.positive * 0.95"
            : "filters have =, !=, <, <=, >, >=, IN, BETWEEN, IS NULL, AND, OR and NOT, on columns and "
              "values, as in: lang IN ('en', 'de') AND dt >= '2027-01-01'");
  }

  std::string_view rest_;
  const bool is_of_pairs_;
  Names columns_;
  std::vector<Term> terms_;
  std::array<Names, 2> columns_of_side_;
  int nesting_ = 0;
};

}  // namespace

ParsedFilter ParseFilter(const std::string& text) {
  return Parser(text, /*is_of_pairs=*/false).Parse().filter;
}

std::shared_ptr<const ParsedFilter> SharedFilter(const std::string& text) {
  return SharedByKey<ParsedFilter>(text, [&] { return std::make_shared<ParsedFilter>(ParseFilter(text)); });
}

std::shared_ptr<const ParsedPairFilter> ParsePairFilter(const std::string& text) {
  return SharedByKey<ParsedPairFilter>(
      text, [&] { return std::make_shared<ParsedPairFilter>(Parser(text, /*is_of_pairs=*/true).Parse()); });
}

bool LooksIn(const Condition& condition, size_t column) {
  return (condition.kind == Condition::kInList && condition.operands[1].column == column) ||
         std::ranges::any_of(condition.parts, [&](const Condition& part) { return LooksIn(part, column); });
}

ParsedFilter FilterOf(Condition part) {
  Names columns;
  NumberColumns(part, columns);
  return {std::move(part), std::move(columns.all)};
}

size_t ParsedPairFilter::CountComputed(Term::Side side) const {
  return std::ranges::count_if(terms,
                               [&](const Term& term) { return term.side == side && !term.steps.empty(); });
}

}  // namespace nearjoin::table
