#include "table/opening/spellings.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <memory>
#include <optional>
#include <ranges>

#include "base/letter_case.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

// Systems differ in whether an accent is part of its letter. Bytes that are not UTF-8 stay.
std::string Composed(const std::string& name) {
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> composed(
      utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(name.c_str())), std::free);
  return composed ? reinterpret_cast<const char*>(composed.get()) : name;
}

bool LookAlike(const std::string& a, const std::string& b) {
  return AreAlikeButForCase(Composed(a), Composed(b));
}

// A file's columns whose names look like one name.
struct Namesakes {
  template <typename Names>
  Namesakes(const std::string& name, std::string_view of_url, const Names& all) : url(of_url) {
    std::ranges::copy_if(all, std::back_inserter(names),
                         [&](const std::string& own) { return LookAlike(own, name); });
  }

  std::string Describe() const {
    const auto quote = [](std::string* text, const std::string& name) { *text += Quote(name); };
    return std::format("{} has {}", url, absl::StrJoin(names, " and ", quote));
  }

  std::string_view url;
  std::vector<std::string> names;
};

void RequireOneColumn(const std::string& name, const std::vector<Namesakes>& files) {
  const auto has_it = [&](const Namesakes& file) { return std::ranges::count(file.names, name) > 0; };
  const auto twins = std::ranges::find_if(files, [](const Namesakes& file) { return file.names.size() > 1; });
  for (const Namesakes& file : files) {
    if (file.names.empty() || has_it(file)) continue;
    if (twins == files.end() && absl::EqualsIgnoreCase(file.names[0], name)) continue;
    const auto other = twins != files.end() ? twins : std::ranges::find_if(files, has_it);
    throw Error(ErrorKind::kInput,
                std::format("it is unclear which column is {}: {}{}", Quote(name), file.Describe(),
                            other != files.end() ? ", and " + other->Describe() : ""),
                "spell it alike in all files or, if they are two columns, rename one");
  }
}

// Fields count only if the job may read one.
std::vector<std::string> NamesIn(const ColumnTree& tree, bool with_fields) {
  std::vector<std::string> names;
  for (const FieldPtr& column : with_fields ? tree.AllFlat() : tree.FlatFieldsOf(-1))
    names.push_back(column->name());
  return names;
}

// Nothing if the file merely lacks it. The steps end early at a column that can have no fields.
std::optional<FieldPath> PathIn(const ColumnTree& tree, const std::string& name, const std::string& url) {
  const auto [column, is_whole] = tree.Approach(name, url);
  if (column < 0) return std::nullopt;
  const arrow::Type::type type = tree.Flat(column)->type()->id();
  if (!is_whole && (type == arrow::Type::STRUCT || type == arrow::Type::NA)) return std::nullopt;
  FieldPath path = tree.PathOf(column);
  path.set_name(name);
  path.clear_has_twin();
  return path;
}

bool IsWhole(const FieldPath& path) { return absl::StrJoin(path.steps(), ".").size() == path.name().size(); }

struct PathInFile {
  std::string Describe() const {
    std::string text;
    for (const std::string& step : path.steps() | std::views::reverse)
      text += (text.empty() ? "" : " of ") + Quote(step);
    return std::format("{} has the {} {}{}", url, path.steps_size() > 1 ? "field" : "column", text,
                       IsWhole(path) ? "" : ", which is no struct");
  }

  std::string_view url;
  FieldPath path;
};

// Nothing unless the name stands for a field.
std::optional<FieldPath> OneField(const std::vector<PathInFile>& files) {
  const auto field = std::ranges::find_if(
      files, [](const PathInFile& file) { return file.path.steps_size() > 1 && IsWhole(file.path); });
  if (field == files.end()) return std::nullopt;
  for (const PathInFile& file : files) {
    if (std::ranges::equal(file.path.steps(), field->path.steps(), absl::EqualsIgnoreCase)) continue;
    throw Error(ErrorKind::kInput,
                std::format("it is unclear which column is {}: {}, and {}", Quote(field->path.name()),
                            field->Describe(), file.Describe()),
                "write all files of a table with one type for it, or rename one of the two");
  }
  return field->path;
}

}  // namespace

void RequireFieldsAt(std::span<const QuotedDot> dots, const Snapshot& table) {
  for (const auto& [name, place] : dots) {
    size_t start = 0;
    if (const FieldPath* path = FieldNamed(table, name)) {
      for (const std::string& step : path->steps()) start += start <= place ? step.size() + 1 : 0;
    }
    if (start == place + 1) continue;
    throw Error(ErrorKind::kUsage,
                std::format("the condition asks for the field {} of {}, but in {} the name {} stands for a "
                            "column or field that has the dot in its own name",
                            Quote(name.substr(place + 1)), Quote(name.substr(0, place)), table.spec().url(),
                            Quote(name)),
                "for that one, put the whole name in one pair of quotes; for the other, rename it");
  }
}

Spellings::Spellings(const TableSpec& spec, const TableColumns& columns,
                     std::vector<std::string> filter_columns)
    : names_(std::move(filter_columns)) {
  names_.insert(names_.end(), spec.columns().begin(), spec.columns().end());
  const auto add = [&](const std::string& chosen, const std::string& given, const std::string& usual) {
    const std::string& asked = given.empty() ? usual : given;
    names_.push_back(AreAlikeButForCase(asked, chosen) ? asked : chosen);
  };
  if (columns.has_ids) add(columns.attributes[0], spec.id_column(), "id");
  if (!columns.vector.empty()) add(columns.vector, spec.vector_column(), "vector");
  for (const std::string& name : names_) {
    if (absl::StrContains(name, '.')) dotted_.insert(name);
  }
}

void Spellings::Note(const ColumnTree& of_file, FileFacts& facts) const {
  for (const std::string& name : dotted_) {
    if (const auto path = PathIn(of_file, name, facts.file().url())) *facts.add_paths() = *path;
  }
  for (const std::string& own : NamesIn(of_file, !dotted_.empty())) {
    if (std::ranges::any_of(names_, [&](const std::string& name) { return LookAlike(own, name); }))
      facts.add_spellings(own);
  }
}

void Spellings::RequireClear(const TableColumns& columns, const Listing& listing,
                             std::span<const FileFacts> facts) const {
  const std::vector<std::string> of_table = NamesIn(ColumnTree(*columns.schema), !dotted_.empty());
  for (const std::string& name : names_) {
    if (std::ranges::count(listing.partition_columns, name, &arrow::Field::name) > 0) continue;
    // The filter may have dropped the file that gave the table its columns.
    std::vector<Namesakes> files{{name, columns.schema_url, of_table}};
    for (const FileFacts& file : facts) files.emplace_back(name, file.file().url(), file.spellings());
    RequireOneColumn(name, files);
  }
}

std::vector<FieldPath> Spellings::Fields(Store& store, const TableColumns& columns,
                                         std::span<const FileFacts> facts) const {
  std::vector<FieldPath> fields;
  for (const std::string& name : dotted_) {
    std::vector<PathInFile> files;
    const auto add = [&](const arrow::Schema& schema) {
      if (const auto path = PathIn(ColumnTree(schema), name, columns.schema_url))
        files.push_back({columns.schema_url, *path});
    };
    add(*columns.schema);
    for (const FileFacts& file : facts) {
      const auto path = std::ranges::find(file.paths(), name, &FieldPath::name);
      if (path != file.paths().end()) files.push_back({file.file().url(), *path});
    }
    if (const auto other = files.empty() ? columns.OtherSchemaWith(store, name) : nullptr) add(*other);
    // In a table without files, any dot may lead into a struct.
    if (files.empty()) {
      fields.emplace_back().set_name(name);
      for (const std::string_view step : absl::StrSplit(name, '.')) fields.back().add_steps(step);
    }
    if (const auto field = OneField(files)) fields.push_back(*field);
  }
  return fields;
}

}  // namespace nearjoin::table
