#include "delta/retyping.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/config.h>
#include <arrow/util/uri.h>
#include <spdlog/spdlog.h>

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

constexpr int kReadsOfOneCopy = 4;
constexpr const char* kTooSlow = "copying them takes too long";

// Stops a long copy midway.
class TimedUpload final : public Upload {
 public:
  TimedUpload(Upload& upload, std::function<bool()> is_late)
      : upload_(upload), is_late_(std::move(is_late)) {}

  void Append(std::string_view bytes) override {
    if (is_late_()) throw Error(ErrorKind::kUsage, kTooSlow);
    upload_.Append(bytes);
  }
  void Finish() override { upload_.Finish(); }

 private:
  Upload& upload_;
  std::function<bool()> is_late_;
};

// A job leaves such columns out, and so do copies of its files. Only those have `untyped` ones.
bool MayHaveStandIns(const std::string& path, const Names& untyped) {
  return !IsWithin(path, kDataRoot) ||
         (untyped.empty() && path.substr(path.rfind('/') + 1).starts_with(kCopyPrefix));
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
  const bool fits = Fits(table, url_, fitted);
  if (blanks.empty() && fits) return fitted;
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
  std::vector<Order> orders;
  orders.reserve(fitted.files.size());
  for (const NewFile& file : fitted.files)
    orders.push_back({file.path, file.size, fitted.partition_value, blanks, /*is_optional=*/fits});
  fitted.files.clear();
  for (const auto& copy : CopyAll(orders, *fitted.schema)) {
    if (!copy) return publication_;
    fitted.files.push_back(*copy);
  }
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
  std::vector<State::Files::key_type> keys;
  std::vector<Order> orders;
  for (const auto& [key, add] : state.files) {
    const Json value = add.at("partitionValues").value(publication_.partition_key, Json());
    if (value == publication_.partition_value) continue;
    Order order{key.first, add.value("size", uint64_t{0}), value.is_null() ? "" : value.get<std::string>()};
    const Names left_out = UntypedIn(add);
    for (const auto& column : stand_ins) {
      const auto own = after->GetFieldByName(column->name());
      const bool changes = !column->Equals(own);
      if (!changes && !left_out.contains(column->name())) continue;
      const auto look = std::pair(key, column->name());
      const bool may_have_it = MayHaveStandIns(key.first, left_out);
      if (may_have_it && !contents_.contains(look))
        OutlastingBriefFaults(
            [&] { contents_.emplace(look, ContentOf(key.first, add, column, &arrow::Array::IsValid)); });
      const Content content = may_have_it ? contents_.at(look) : Content::kAbsent;
      if (changes && content == Content::kValues)
        throw MisfitError(own->ToString(), column->ToString(), url_);
      if (content == Content::kAbsent ? left_out.contains(column->name()) : changes)
        order.blanks.insert(column->name());
      if (changes && content == Content::kNulls) order.is_optional = false;
    }
    for (const auto& column : lists) {
      const auto look = std::pair(key, column->name());
      if (!items_.contains(look))
        OutlastingBriefFaults([&] { items_.emplace(look, ContentOf(key.first, add, column, HasItem)); });
      if (items_.at(look) == Content::kValues)
        throw MisfitError(after->GetFieldByName(column->name())->ToString(), column->ToString(), url_);
      if (items_.at(look) == Content::kNulls) order.is_optional = false;
    }
    if (order.is_optional && order.blanks.empty()) continue;
    keys.push_back(key);
    orders.push_back(std::move(order));
  }
  std::map<State::Files::key_type, NewFile> copies;
  for (size_t next = 0; const auto& copy : CopyAll(orders, arrow::Schema(columns))) {
    if (copy) copies[keys[next]] = *copy;
    ++next;
  }
  return copies;
}

bool Retyping::StillHasCopies() {
  if (copies_.empty()) return true;
  const std::vector<ObjectInfo> files = store_.List(UrlOf(DataFolder(publication_.job_id)));
  Names deleted;
  for (const auto& [path, copy] : copies_) {
    if (std::ranges::binary_search(files, UrlOf(path), {}, &ObjectInfo::url)) continue;
    if (copy.is_optional) {
      deleted.insert(path);
    } else {
      Find(path);
    }
  }
  for (const std::string& path : deleted) LeaveOut(path, "a copy was deleted");
  return deleted.empty();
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

std::string Retyping::PathOf(const Order& order, const arrow::Schema& columns) const {
  // One name has one content, so a retry or a rival may write it again.
  const std::string source = UrlOf(order.original);
  const uint64_t name = Hash(
      source.substr(IsWithin(source, url_) ? url_.size() : 0),
      Hash(FormatSchema(columns) + Json(order.blanks).dump(), Hash(std::string_view(ARROW_VERSION_STRING))));
  const std::string& partition_value = order.partition_value;
  return std::format(
      "{}/{}={}/{}{:016x}.pq", DataFolder(publication_.job_id), publication_.partition_key,
      partition_value.empty() ? "__HIVE_DEFAULT_PARTITION__" : arrow::util::UriEscape(partition_value),
      kCopyPrefix, name);
}

std::vector<std::optional<NewFile>> Retyping::CopyAll(const std::vector<Order>& orders,
                                                      const arrow::Schema& columns) {
  std::vector<std::string> paths;
  size_t optional_files = 0;
  uint64_t optional_bytes = 0;
  for (const Order& order : orders) {
    paths.push_back(PathOf(order, columns));
    optional_files += order.is_optional ? 1 : 0;
    optional_bytes += order.is_optional ? order.size : 0;
  }
  const bool is_too_much = optional_files > kMostOptionalFiles || optional_bytes > kMostOptionalBytes;
  for (size_t i = 0; i < orders.size(); ++i) {
    if (orders[i].is_optional && is_too_much) LeaveOut(paths[i], "there is too much to copy");
    Advance(orders[i], paths[i], [&] {
      if (!AdoptEarlier(paths[i])) Write(orders[i], columns, paths[i]);
    });
  }
  // Only now, so that damage has little time between the reading and the commit.
  std::vector<std::optional<NewFile>> files(orders.size());
  for (size_t i = 0; i < orders.size(); ++i) {
    int tries = 0;
    Advance(orders[i], paths[i], [&] {
      // Damage may show only as reads that keep failing.
      if (++tries % kReadsOfOneCopy != 0 && ReadBack(orders[i], paths[i])) return;
      Write(orders[i], columns, paths[i]);
      if (ReadBack(orders[i], paths[i])) return;
      throw Error(ErrorKind::kInput,
                  std::format("{} is damaged each time that it is written", UrlOf(paths[i])),
                  "check the output's store");
    });
    if (const auto copy = copies_.find(paths[i]); copy != copies_.end()) files[i] = copy->second.file;
  }
  return files;
}

void Retyping::Advance(const Order& order, const std::string& path, const std::function<void()>& step) {
  if (copies_.contains(path)) return;
  if (!order.is_optional) return OutlastingBriefFaults(step);
  if (left_out_.contains(path)) return;
  if (optional_seconds_left_ <= 0) return LeaveOut(path, kTooSlow);
  const double start = clock_();
  try {
    OutlastingBriefFaults(step);
  } catch (const Error& error) {
    LeaveOut(path, error.what());
  }
  optional_seconds_left_ -= clock_() - start;
}

// Among many files, even rare faults would spoil every try at the commit. An outage is for the caller to wait
// out.
void Retyping::OutlastingBriefFaults(const std::function<void()>& step) const {
  constexpr int kMostTries = 8;
  const double start = clock_();
  for (int tries = 1;; ++tries) {
    try {
      return step();
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable || tries == kMostTries ||
          clock_() - start >= kStoreDeadlineSeconds)
        throw;
    }
  }
}

// Whether an earlier try at the commit has left the copy.
bool Retyping::AdoptEarlier(const std::string& path) {
  if (!store_.Stat(UrlOf(path))) return false;
  // Its writer may have died before the name was durable. A refused put-if-absent ensures that.
  return IsS3(url_) || !store_.PutIfAbsent(UrlOf(path), "");
}

void Retyping::Write(const Order& order, const arrow::Schema& columns, const std::string& path) {
  const double end = clock_() + optional_seconds_left_;
  const ObjectInfo original = Find(order.original);
  const auto upload = store_.StartUpload(UrlOf(path));
  TimedUpload timed(*upload, [&] { return order.is_optional && clock_() > end; });
  publication_.convert(original, columns, order.blanks, order.is_optional, timed);
  // To a job that reads the table, a published file that is written again has changed.
  if (store_.Stat(UrlOf(path)) && FindPublished(store_, url_, publication_))
    throw Error(ErrorKind::kUnavailable, "another process has committed the job meanwhile", "try again");
  timed.Finish();
}

bool Retyping::ReadBack(const Order& order, const std::string& path) {
  const ObjectInfo file = Find(path);
  const auto rows = publication_.read_back(file);
  if (rows) copies_[path] = {{.path = path, .size = file.size, .rows = *rows}, order.is_optional};
  return rows.has_value();
}

void Retyping::LeaveOut(const std::string& path, std::string_view reason) {
  if (left_out_.empty()) spdlog::warn("some files of {} stay without a column of nulls: {}", url_, reason);
  left_out_.insert(path);
  copies_.erase(path);
}

}  // namespace nearjoin::delta
