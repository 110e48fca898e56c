#include "table/opening/joined_tables.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <ranges>

#include "table/file/file_errors.h"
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

// One side's code=7 and the other's code=007 could be one number or two codes, unless a side has both.
void RequireOneSpelling(const std::string& name, const std::set<std::string>& plain,
                        const std::set<std::string>& texts) {
  for (const std::string& text : texts) {
    const std::string other = AsPlainInteger(text);
    if (!plain.contains(other) || texts.contains(other)) continue;
    throw Error(ErrorKind::kUsage,
                std::format("the folders of column {} have {} in one table and {} in the other, which may or "
                            "may not be one value",
                            table::Quote(name), other, table::Quote(text)),
                "spell the folders of both tables alike");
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
table::TypePtr TypeToAdopt(const arrow::Field& column, Texts texts, const Texts& other_texts,
                           const table::TypePtr& other_type) {
  if (!texts) return nullptr;
  if (arrow::is_integer(column.type()->id())) {
    if (!other_texts || !arrow::is_string(other_type->id())) return nullptr;
    RequireOneSpelling(column.name(), *texts, *other_texts);
    return other_type;
  }
  if (!other_texts) {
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
  texts->insert(other_texts->begin(), other_texts->end());
  const table::TypePtr type = table::TypeSpelledBy(*texts);
  return arrow::is_temporal(type->id()) || type->id() == arrow::Type::BOOL ? type : nullptr;
}

// Calls visit(a, b) and visit(b, a) for any two terms that are compared.
void ForEachCompared(const table::Condition& condition, const std::function<void(size_t, size_t)>& visit) {
  for (const table::Condition& part : condition.parts) ForEachCompared(part, visit);
  for (const table::Operand& other : condition.operands | std::views::drop(1)) {
    const table::Operand& subject = condition.operands[0];
    if (subject.kind != table::Operand::kColumn || other.kind != table::Operand::kColumn) continue;
    visit(subject.column, other.column);
    visit(other.column, subject.column);
  }
}

}  // namespace

void NamingSide(const TableSpec& spec, const std::string& side, const std::function<void()>& open) {
  try {
    open();
  } catch (const Error& error) {
    // A column that was named may be the other table's, which an option for both would name anew.
    std::vector<std::pair<std::string, std::string>> own;
    const auto narrow = [&](const std::string& option) {
      own.emplace_back("--" + option, "--" + side + "-" + option);
    };
    if (!spec.id_column().empty()) {
      narrow("id-column");
      narrow("row-ids");
    }
    if (!spec.vector_column().empty()) narrow("vector-column");
    const std::string hint = absl::StrReplaceAll(error.hint(), own);
    if (hint == error.hint()) throw;
    throw Error(error.kind(), error.what(), hint);
  }
}

Snapshot OpenWithKeys(Store& store, TableSpec spec, const std::string& side,
                      const std::vector<std::string>& keys, Pool& pool) {
  spec.mutable_columns()->Add(keys.begin(), keys.end());
  Snapshot snapshot;
  NamingSide(spec, side, [&] { snapshot = OpenSnapshot(store, spec, pool); });
  return snapshot;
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

void SettleConditionFolders(Snapshot& queries, Snapshot& base, const table::ParsedPairFilter& parsed,
                            int keys) {
  const std::array tables{&queries, &base};
  std::array columns{AttributeSchema(queries)->fields(), AttributeSchema(base)->fields()};
  auto score = arrow::field("score", arrow::float64());
  const auto column_of = [&](size_t number) -> std::shared_ptr<arrow::Field>& {
    const auto& [side, column, steps] = parsed.terms[number];
    if (side == table::Term::kScore) return score;
    return std::span(columns[side]).last(parsed.columns[side].size() + keys)[column];
  };
  std::vector<size_t> typed;
  std::vector<size_t> quoted;
  std::vector<table::TypePtr> types(parsed.terms.size());
  for (size_t term = 0; term < types.size(); ++term) {
    if (!arrow::is_string(column_of(term)->type()->id())) continue;
    const Snapshot& table = *tables[parsed.terms[term].side];
    const Texts texts = table.has_table_version() ? std::nullopt : FolderTexts(table, *column_of(term));
    if (!texts) continue;
    types[term] = table::TypeOfFolders(parsed.filter.condition, parsed.filter.columns[term], *texts);
    (arrow::is_string(types[term]->id()) ? quoted : typed).push_back(term);
  }
  for (const size_t term : typed) column_of(term) = column_of(term)->WithType(types[term]);
  for (const size_t term : quoted) column_of(term) = column_of(term)->WithType(arrow::utf8());
  ForEachCompared(parsed.filter.condition, [&](size_t term, size_t other) {
    if (types[term] && arrow::is_string(column_of(other)->type()->id()))
      column_of(term) = column_of(term)->WithType(arrow::utf8());
  });
  queries.set_attribute_schema(table::SchemaToBytes(columns[table::Term::kQuery]));
  base.set_attribute_schema(table::SchemaToBytes(columns[table::Term::kBase]));
}

}  // namespace nearjoin
