#include "delta/retyping.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/config.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <ranges>

#include "base/arrow_status.h"
#include "base/hash.h"
#include "delta/log.h"
#include "delta/ownership.h"
#include "delta/schema.h"
#include "store/parquet/batches.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

constexpr std::string_view kCopyPrefix = "0-copy-";
constexpr const char* kUntypedTag = "nearjoinUntyped";

// A job leaves such columns out.
bool MayHaveStandIns(const std::string& path) {
  return !IsWithin(path, kDataRoot) || path.substr(path.rfind('/') + 1).starts_with(kCopyPrefix);
}

bool Fits(const PinnedOutput& table, const std::string& url, const Publication& publication) {
  try {
    RequireFits(table, url, publication);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Whether the row has anything but nulls and lists.
bool HasItem(const arrow::Array& values, int64_t row) {
  if (values.IsNull(row)) return false;
  if (!arrow::is_list(values.type_id())) return true;
  const auto items = std::static_pointer_cast<arrow::BaseListScalar>(Unwrap(values.GetScalar(row)))->value;
  return std::ranges::any_of(std::views::iota(int64_t{0}, items->length()),
                             [&](int64_t item) { return HasItem(*items, item); });
}

Names UntypedIn(const Json& add) {
  const Json tag = add.value(Json::json_pointer("/tags") / kUntypedTag, Json());
  return tag.is_string() ? ParseJson(tag.get<std::string>()).get<Names>() : Names();
}

Names UntypedIn(const arrow::Schema& columns) {
  Names names;
  for (const auto& column : columns.fields()) {
    if (column->type()->id() == arrow::Type::NA) names.insert(column->name());
  }
  return names;
}

Names Among(Names names, const Names& others) {
  std::erase_if(names, [&](const std::string& name) { return !others.contains(name); });
  return names;
}

}  // namespace

void NoteUntyped(Json& add, const arrow::Schema& columns) {
  if (const Names names = UntypedIn(columns); !names.empty()) add["tags"][kUntypedTag] = Json(names).dump();
}

Publication Retyping::Fitted(const PinnedOutput& table) {
  Publication fitted = publication_;
  const Names written = WrittenColumns(table.schema);
  const Names blanks = Among(UntypedIn(*fitted.schema), written);
  if (blanks.empty() && Fits(table, url_, fitted)) return fitted;
  arrow::FieldVector columns = publication_.schema->fields();
  for (size_t i = 0; i < publication_.source_columns.size(); ++i) {
    const auto& source = publication_.source_columns[i];
    const bool has_null_lists =
        source->type()->id() == arrow::Type::NA && columns.at(i)->type()->id() == arrow::Type::LIST;
    if (IsListOfNulls(*source->type()) || (has_null_lists && written.contains(source->name())))
      columns.at(i) = source;
  }
  columns = FitColumns(arrow::Schema(columns), table.schema)->fields();
  for (size_t i = 0; i < columns.size(); ++i) {
    // In the files, a duration looks like any integer.
    const auto& own = publication_.schema->field(static_cast<int>(i));
    if (blanks.contains(own->name())) continue;
    if (own->type()->id() == arrow::Type::NA || publication_.units.contains(own->name())) columns[i] = own;
  }
  fitted.schema = arrow::schema(columns);
  RequireFits(table, url_, fitted);
  for (NewFile& file : fitted.files) file = Copy(file.path, fitted.partition_value, *fitted.schema, blanks);
  return fitted;
}

std::map<State::Files::key_type, NewFile> Retyping::WithoutStandIns(const State& state,
                                                                    const std::string& schema) {
  if (publication_.partition_key.empty() || IsBlank(state)) return {};
  const auto after = ParseSchema(schema);
  const std::string earlier = state.metadata.at("schemaString");
  const Names written = WrittenColumns(schema);
  const Names written_before = WrittenColumns(earlier);
  arrow::FieldVector stand_ins;
  arrow::FieldVector lists;  // Those whose items get their type.
  arrow::FieldVector columns;
  for (const auto before = ParseSchema(earlier); const auto& column : before->fields()) {
    if (column->name() == publication_.partition_key) continue;
    columns.push_back(after->GetFieldByName(column->name()));
    if (written.contains(column->name()) && !written_before.contains(column->name()))
      stand_ins.push_back(column);
    if (written_before.contains(column->name()) && !column->Equals(columns.back())) lists.push_back(column);
  }
  if (stand_ins.empty() && lists.empty()) return {};
  // As in the job's own files, with any others last.
  std::ranges::stable_sort(columns, {}, [&](const auto& column) {
    return static_cast<size_t>(publication_.schema->GetFieldIndex(column->name()));
  });

  // Every file is looked at before any is copied.
  struct Original {
    std::string partition_value;
    Names blanks;
    bool has_stand_in = false;
  };
  std::map<State::Files::key_type, Original> originals;
  for (const auto& [key, add] : state.files) {
    const Json value = add.at("partitionValues").value(publication_.partition_key, Json());
    if (value == publication_.partition_value) continue;
    Original original{value.is_null() ? "" : value.get<std::string>()};
    const Names left_out = UntypedIn(add);
    for (const auto& column : stand_ins) {
      const auto own = after->GetFieldByName(column->name());
      const bool changes = !column->Equals(own);
      if (!changes && !left_out.contains(column->name())) continue;
      const auto look = std::pair(key, column->name());
      if (MayHaveStandIns(key.first) && !contents_.contains(look))
        contents_.emplace(look, ContentOf(key.first, add, column, &arrow::Array::IsValid));
      const Content content = MayHaveStandIns(key.first) ? contents_.at(look) : Content::kAbsent;
      if (changes && content == Content::kValues)
        throw MisfitError(own->ToString(), column->ToString(), url_);
      if (content == Content::kAbsent ? left_out.contains(column->name()) : changes)
        original.blanks.insert(column->name());
      original.has_stand_in |= changes && content == Content::kNulls;
    }
    for (const auto& column : lists) {
      const auto look = std::pair(key, column->name());
      if (!items_.contains(look)) items_.emplace(look, ContentOf(key.first, add, column, HasItem));
      if (items_.at(look) == Content::kValues)
        throw MisfitError(after->GetFieldByName(column->name())->ToString(), column->ToString(), url_);
      original.has_stand_in |= items_.at(look) == Content::kNulls;
    }
    if (original.has_stand_in || !original.blanks.empty()) originals[key] = std::move(original);
  }
  std::map<State::Files::key_type, NewFile> copies;
  for (const auto& [key, original] : originals) {
    try {
      NewFile copy = Copy(key.first, original.partition_value, arrow::Schema(columns), original.blanks);
      copies[key] = std::move(copy);
    } catch (const Error& error) {
      // Delta's readers need no such copy, so another partition's lost or damaged file fails no job.
      if (original.has_stand_in || error.kind() != ErrorKind::kInput) throw;
    }
  }
  return copies;
}

void Retyping::RequireCopies() const {
  if (copies_.empty()) return;
  const std::vector<ObjectInfo> files = store_.List(UrlOf(DataFolder(publication_.job_id)));
  for (const std::string& path : copies_ | std::views::keys) {
    if (!std::ranges::binary_search(files, UrlOf(path), {}, &ObjectInfo::url)) Find(path);
  }
}

Retyping::Content Retyping::ContentOf(const std::string& path, const Json& add,
                                      const std::shared_ptr<arrow::Field>& column,
                                      const HasValue& has_value) const {
  const auto vector = add.find("deletionVector");
  const std::vector<uint64_t> deleted =
      ReadDeletedRows(store_, url_, vector == add.end() ? "" : vector->dump());
  Content content = Content::kAbsent;
  uint64_t first_row = 0;
  ReadBatches(std::make_shared<ArrowFile>(store_, Find(path)), arrow::Schema({column}),
              [&](const arrow::RecordBatch& rows) {
                const auto values = rows.column(0);
                content = std::max(content, Content::kNulls);
                for (int64_t row = 0; values->null_count() < values->length() && row < values->length();
                     ++row) {
                  if (has_value(*values, row) && !std::ranges::binary_search(deleted, first_row + row))
                    content = Content::kValues;
                }
                first_row += rows.num_rows();
              });
  return content;
}

std::string Retyping::UrlOf(const std::string& path) const {
  return ResolvePath(url_, HasScheme(path) ? path : EncodePath(path));
}

ObjectInfo Retyping::Find(const std::string& path) const {
  if (const auto file = store_.Stat(UrlOf(path))) return *file;
  throw Error(ErrorKind::kInput, std::format("{} was deleted before the job could commit", UrlOf(path)),
              "run the job again, and give VACUUM a retention that is longer than any job");
}

NewFile Retyping::Copy(const std::string& original, const std::string& partition_value,
                       const arrow::Schema& columns, const Names& blanks) {
  // One name has one content, so a retry or a rival may write it again.
  const std::string source = UrlOf(original);
  const uint64_t name =
      Hash(source.substr(IsWithin(source, url_) ? url_.size() : 0),
           Hash(FormatSchema(columns) + Json(blanks).dump(), Hash(std::string_view(ARROW_VERSION_STRING))));
  const std::string path = std::format(
      "{}/{}={}/{}{:016x}.pq", DataFolder(publication_.job_id), publication_.partition_key,
      partition_value.empty() ? "__HIVE_DEFAULT_PARTITION__" : arrow::util::UriEscape(partition_value),
      kCopyPrefix, name);
  if (const auto made = copies_.find(path); made != copies_.end()) return made->second;
  const std::string url = std::format("{}/{}", url_, path);
  const auto upload = store_.StartUpload(url);
  NewFile copy = publication_.convert(Find(original), columns, blanks, *upload);
  // To a job that reads the table, a published file that is written again has changed.
  if (store_.Stat(url) && FindPublished(store_, url_, publication_))
    throw Error(ErrorKind::kUnavailable, "another process has committed the job meanwhile", "try again");
  upload->Finish();
  copy.path = path;
  return copies_[path] = copy;
}

}  // namespace nearjoin::delta
