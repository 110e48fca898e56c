#include "table/opening/spellings.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <memory>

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

}  // namespace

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
}

void Spellings::Note(const arrow::Schema& of_file, FileFacts& facts) const {
  for (const std::string& own : of_file.field_names()) {
    if (std::ranges::any_of(names_, [&](const std::string& name) { return LookAlike(own, name); }))
      facts.add_spellings(own);
  }
}

void Spellings::RequireClear(const TableColumns& columns, const Listing& listing,
                             std::span<const FileFacts> facts) const {
  for (const std::string& name : names_) {
    if (std::ranges::count(listing.partition_columns, name, &arrow::Field::name) > 0) continue;
    // The filter may have dropped the file that gave the table its columns.
    std::vector<Namesakes> files{{name, columns.schema_url, columns.schema->field_names()}};
    for (const FileFacts& file : facts) files.emplace_back(name, file.file().url(), file.spellings());
    RequireOneColumn(name, files);
  }
}

}  // namespace nearjoin::table
