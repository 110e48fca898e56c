#include "table/opening/joined_tables.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>

#include "table/file/file_errors.h"
#include "table/filter/comparisons.h"
#include "table/listing/partition_filter.h"
#include "table/listing/partitions.h"
#include "table/listing/table_format.h"
#include "table/opening/filter_sample.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

using Texts = std::optional<std::set<std::string>>;

// The values of a partition column whose type is not declared, or is text. Nothing for any other column.
Texts FolderTexts(const Snapshot& snapshot, const arrow::Field& column) {
  if ((snapshot.has_table_version() && !arrow::is_string(column.type()->id())) ||
      std::ranges::count(snapshot.partition_columns(), column.name()) == 0)
    return std::nullopt;
  std::set<std::string> texts;
  for (const DataFile& file : snapshot.files()) {
    const auto value = file.partition_values().find(column.name());
    if (value != file.partition_values().end()) texts.insert(value->second);
  }
  return texts;
}

// Gives "7" for 007, +7, 7.0 or 7e0, and any text that spells no integer as it is.
std::string AsPlainInteger(const std::string& text) {
  if (int64_t whole = 0; absl::SimpleAtoi(text, &whole)) return std::to_string(whole);
  double real = 0;
  return absl::SimpleAtod(text, &real) && std::trunc(real) == real ? std::format("{:.0f}", real + 0.0) : text;
}

[[noreturn]] void RefuseSpellings(const std::string& name, const std::string& one, const std::string& other,
                                  const char* hint) {
  throw Error(ErrorKind::kUsage,
              std::format("the folders of column {} have {} in one table and {} in the other, which may or "
                          "may not be one value",
                          table::Quote(name), one, table::Quote(other)),
              hint);
}

// One side's code=7 and the other's code=007 could be one number or two codes, unless a side has both.
void RequireOneSpelling(const std::string& name, const std::set<std::string>& plain,
                        const std::set<std::string>& texts) {
  for (const std::string& text : texts) {
    const std::string other = AsPlainInteger(text);
    if (!plain.contains(other) || texts.contains(other)) continue;
    RefuseSpellings(name, other, text, "spell the folders of both tables alike");
  }
}

// What a table declares as text keeps its values apart, so it takes no type in which two are one.
void RequireDistinct(TableFormat format, const std::string& name, const std::set<std::string>& texts,
                     const table::TypePtr& type) {
  std::map<std::string, std::string_view> spellings;
  for (const std::string& text : texts) {
    const auto [first, is_new] = spellings.emplace(table::ParsePartitionValue(text, type)->ToString(), text);
    if (is_new) continue;
    throw Error(ErrorKind::kUsage,
                std::format("column {} of the {} table is text, and has both {} and {}, which are one value "
                            "in the other table's column",
                            table::Quote(name), table::FormatName(format),
                            table::Quote(std::string(first->second)), table::Quote(text)),
                "give the column one type in both tables");
  }
}

// The type that one column of a pair should take from the other, if any.
table::TypePtr TypeToAdopt(const arrow::Field& column, const Texts& texts, const Texts& other_texts,
                           const table::TypePtr& other_type) {
  if (!texts) return nullptr;
  if (arrow::is_integer(column.type()->id())) {
    if (!other_texts || !arrow::is_string(other_type->id())) return nullptr;
    RequireOneSpelling(column.name(), *texts, *other_texts);
    return other_type;
  }
  if (!other_texts) {
    if (arrow::is_binary(other_type->id())) {
      const auto is_digest = [](const std::string& text) { return table::BytesOfDigest(text).has_value(); };
      return std::ranges::any_of(*texts, is_digest) ? nullptr : other_type;
    }
    const auto type = arrow::is_integer(other_type->id()) ? arrow::int64() : other_type;
    return !arrow::is_base_binary_like(type->id()) && table::AllSpell(*texts, type) ? type : nullptr;
  }
  // Beside 7.5, one writer has 7 and another 7.0.
  std::set<std::string> fractions = *other_texts;
  std::erase_if(fractions, [&](const std::string& text) {
    return text.find('.') == std::string::npos || other_texts->contains(AsPlainInteger(text));
  });
  RequireOneSpelling(column.name(), *texts, fractions);
  // Writers spell one time or boolean in several ways, but 07 and 007 may well be two codes.
  std::set<std::string> all = *texts;
  all.insert(other_texts->begin(), other_texts->end());
  const table::TypePtr type = table::TypeSpelledBy(all);
  if (arrow::is_string(type->id())) table::RequireSameAsText(column.name(), *texts, *other_texts, false);
  return arrow::is_temporal(type->id()) || type->id() == arrow::Type::BOOL ? type : nullptr;
}

// Gives types to the folders among a condition's columns.
class ConditionFolders {
 public:
  ConditionFolders(const Snapshot& queries, const Snapshot& base, const table::ParsedPairFilter& parsed,
                   int keys)
      : parsed_(parsed),
        columns_{ColumnsOf(queries, parsed.columns[table::Term::kQuery].size(), keys),
                 ColumnsOf(base, parsed.columns[table::Term::kBase].size(), keys),
                 {{.field = arrow::field("score", arrow::float64())}}} {
    NoteComparisons(parsed.filter.condition);
    TypeEach();
    while (SpreadText()) {
    }
    for (const Comparison& comparison : comparisons_) RequireClear(comparison);
  }

  void Retype(Snapshot& table, table::Term::Side side) const {
    arrow::FieldVector fields = AttributeSchema(table)->fields();
    for (const Column& column : columns_[side]) fields[column.place] = column.field;
    table.set_attribute_schema(table::SchemaToBytes(fields));
  }

 private:
  struct Column {
    // Lists are compared by their elements.
    table::TypePtr type() const {
      return arrow::is_list(field->type()->id()) ? field->type()->field(0)->type() : field->type();
    }
    bool is_text() const { return arrow::is_string(type()->id()); }

    std::shared_ptr<arrow::Field> field;
    size_t place = 0;  // Among its table's attributes.
    bool is_untyped = false;
    bool is_folders = false;
    std::set<std::string> texts = {};  // Of those.
    bool was_integers = false;
  };

  // Each is noted from both sides.
  struct Comparison {
    Column& column;
    Column& other;
    bool is_ordering;
    bool goes_by_spelling;  // It is between the tables, and has no arithmetic.
  };

  static std::vector<Column> ColumnsOf(const Snapshot& table, size_t count, int keys) {
    const arrow::FieldVector fields = AttributeSchema(table)->fields();
    std::vector<Column> columns;
    for (size_t place = fields.size() - keys - count; columns.size() < count; ++place) {
      const Texts texts = table.has_table_version() ? std::nullopt : FolderTexts(table, *fields[place]);
      columns.push_back({fields[place], place, IsUntyped(table, *fields[place]), texts.has_value(),
                         texts.value_or(std::set<std::string>())});
    }
    return columns;
  }

  Column& ColumnOf(const table::Term& term) { return columns_[term.side][term.column]; }

  void NoteComparisons(const table::Condition& condition) {
    for (const table::Condition& part : condition.parts) NoteComparisons(part);
    for (const table::Operand& other : condition.operands | std::views::drop(1)) {
      const table::Operand& subject = condition.operands[0];
      if (subject.kind != table::Operand::kColumn || other.kind != table::Operand::kColumn) continue;
      const table::Term& a = parsed_.terms[subject.column];
      const table::Term& b = parsed_.terms[other.column];
      if (ColumnOf(a).is_untyped || ColumnOf(b).is_untyped) continue;
      const bool is_ordering = table::IsOrdering(condition.comparison);
      const bool by_spelling = a.side != b.side && a.steps.empty() && b.steps.empty();
      comparisons_.push_back({ColumnOf(a), ColumnOf(b), is_ordering, by_spelling});
      comparisons_.push_back({ColumnOf(b), ColumnOf(a), is_ordering, by_spelling});
    }
  }

  void TypeEach() {
    // Unlike the widest decimal, it leaves digits for arithmetic.
    const table::TypePtr narrower = arrow::decimal256(44, 22);
    std::map<Column*, table::TypePtr> types;
    for (size_t term = 0; term < parsed_.terms.size(); ++term) {
      Column& column = ColumnOf(parsed_.terms[term]);
      if (!column.is_folders || !column.is_text()) continue;
      table::TypePtr type =
          table::TypeOfFolders(parsed_.filter.condition, parsed_.filter.columns[term], column.texts);
      if (table::IsNumber(type) && table::AllSpell(column.texts, narrower)) type = narrower;
      types.try_emplace(&column, type);
      if (arrow::is_string(type->id())) types[&column] = arrow::utf8();
    }
    for (const auto& [column, type] : types) column->field = column->field->WithType(type);
    // A filter may have left only folders of nulls.
    for (const auto& [column, other, is_ordering, by_spelling] : comparisons_) {
      if (types.contains(&column) && column.texts.empty())
        column.field = column.field->WithType(other.type());
    }
  }

  // Returns whether any folders have become text. Plain integers do so only beside other folders.
  bool SpreadText() {
    bool has_spread = false;
    for (const auto& [column, other, is_ordering, by_spelling] : comparisons_) {
      if (!column.is_folders || column.is_text() || !other.is_text()) continue;
      if (arrow::is_integer(column.field->type()->id()) && !other.is_folders) continue;
      column.was_integers = arrow::is_integer(column.field->type()->id());
      column.field = column.field->WithType(arrow::utf8());
      has_spread = true;
    }
    return has_spread;
  }

  static void RequireClear(const Comparison& comparison) {
    const auto& [column, other, is_ordering, by_spelling] = comparison;
    if (!column.is_folders) return;
    if (column.was_integers && is_ordering) {
      std::set<std::string> numbers = other.texts;
      std::erase_if(numbers,
                    [](const std::string& text) { return !table::AllSpell({text}, table::WideDecimal()); });
      table::RequireSameAsText(column.field->name(), column.texts, numbers, true);
    }
    if (column.is_text() && other.is_text()) {
      if (other.is_folders) RequireOneSpelling(column.field->name(), column.texts, other.texts);
      if (other.is_folders || is_ordering) {
        table::RequireSameAsText(column.field->name(), column.texts,
                                 other.is_folders ? other.texts : column.texts, is_ordering);
      }
    } else if (by_spelling && table::IsNumber(column.field->type()) && table::IsNumber(other.type())) {
      RequireSpelledAlike(column, other, is_ordering);
    }
  }

  // Values then match just as spellings do. An order is one of numbers, unless a table has two spellings of
  // one, as versions and codes do.
  static void RequireSpelledAlike(const Column& column, const Column& other, bool is_ordering) {
    const auto value_of = [](const std::string& text) {
      return table::ParsePartitionValue(text, table::WideDecimal())->ToString();
    };
    std::map<std::string, std::vector<std::string>> spellings;
    for (const std::string& text : other.texts) spellings[value_of(text)].push_back(text);
    for (const std::string& text : column.texts) {
      for (const std::string& twin : spellings[value_of(text)]) {
        if (twin == text || (is_ordering && !column.texts.contains(twin))) continue;
        RefuseSpellings(
            column.field->name(), text, twin,
            "use --match-on or --differ-on to go by their spelling, or add + 0 to compare numbers");
      }
    }
  }

  const table::ParsedPairFilter& parsed_;
  std::array<std::vector<Column>, 3> columns_;  // By Term::Side.
  std::vector<Comparison> comparisons_;
};

}  // namespace

void NamingSide(const TableSpec& spec, const std::string& side, const std::function<void()>& open) {
  try {
    open();
  } catch (const Error& error) {
    // An option for both would silently change the other table's ids, or a column that was named for it.
    std::vector<std::pair<std::string, std::string>> own;
    const auto narrow = [&](const std::string& option) {
      own.emplace_back("--" + option, "--" + side + "-" + option);
    };
    narrow("id-column");
    narrow("row-ids");
    narrow("vector-column");
    std::string hint = absl::StrReplaceAll(error.hint(), own);
    if (hint == error.hint()) throw;
    if (spec.vector_column().empty() && absl::StrContains(hint, "vector-column"))
      hint += "; --vector-column would name it in both tables";
    throw Error(error.kind(), error.what(), hint);
  }
}

bool IsUntyped(const Snapshot& table, const arrow::Field& column) {
  return table.rows() == 0 || std::ranges::count(table.untyped_columns(), column.name()) > 0;
}

void SettlePartitionKeys(Snapshot& queries, Snapshot& base, int keys) {
  if (keys == 0) return;
  arrow::FieldVector query_columns = AttributeSchema(queries)->fields();
  arrow::FieldVector base_columns = AttributeSchema(base)->fields();
  for (int from_end = 1; from_end <= keys; ++from_end) {
    auto& query_key = query_columns[query_columns.size() - from_end];
    auto& base_key = base_columns[base_columns.size() - from_end];
    const Texts query_texts = FolderTexts(queries, *query_key);
    const Texts base_texts = FolderTexts(base, *base_key);
    // Both are declared as text.
    if (query_texts && base_texts && queries.has_table_version() && base.has_table_version()) continue;
    const auto settle = [](const Snapshot& snapshot, std::shared_ptr<arrow::Field>& key, const Texts& texts,
                           const Texts& other_texts, const table::TypePtr& other_type) {
      const auto type = TypeToAdopt(*key, texts, other_texts, other_type);
      if (!texts || !type) return;
      if (snapshot.has_table_version()) RequireDistinct(snapshot.table_format(), key->name(), *texts, type);
      key = key->WithType(type);
    };
    settle(queries, query_key, query_texts, base_texts, base_key->type());
    settle(base, base_key, base_texts, query_texts, query_key->type());
  }
  queries.set_attribute_schema(table::SchemaToBytes(query_columns));
  base.set_attribute_schema(table::SchemaToBytes(base_columns));
}

void SettleGroupKey(Snapshot& base, int attribute) {
  arrow::FieldVector columns = AttributeSchema(base)->fields();
  const Texts texts = base.has_table_version() ? std::nullopt : FolderTexts(base, *columns[attribute]);
  if (!texts) return;
  std::set<std::string> typed = *texts;
  std::erase_if(typed, table::IsStandIn);
  const table::TypePtr type = table::TypeSpelledBy(typed);
  if (!arrow::is_temporal(type->id()) && type->id() != arrow::Type::BOOL) return;
  std::set<std::string> values;
  for (const std::string& text : typed) values.insert(table::ParsePartitionValue(text, type)->ToString());
  if (values.size() == typed.size()) return;
  if (typed != *texts) table::RequireSameAsText(columns[attribute]->name(), *texts, *texts, false);
  columns[attribute] = columns[attribute]->WithType(type);
  base.set_attribute_schema(table::SchemaToBytes(columns));
}

void SettleConditionFolders(Snapshot& queries, Snapshot& base, const table::ParsedPairFilter& parsed,
                            int keys) {
  const ConditionFolders folders(queries, base, parsed, keys);
  folders.Retype(queries, table::Term::kQuery);
  folders.Retype(base, table::Term::kBase);
}

}  // namespace nearjoin
