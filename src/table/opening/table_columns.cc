#include "table/opening/table_columns.h"

#include <algorithm>
#include <format>
#include <numeric>
#include <span>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/listing/partition_filter.h"
#include "table/reading/open_file.h"

namespace nearjoin::table {
namespace {

// A misspelt name should not cost the footers of a whole table.
constexpr size_t kMostOtherFiles = 64;

// Returns the files' indices, beginning with those whose partitions pass the filter, and how many those are.
// The others may have an older schema.
std::pair<std::vector<size_t>, size_t> WantedFirst(const TableSpec& spec, const Listing& listing) {
  std::vector<size_t> order(listing.files.size());
  std::iota(order.begin(), order.end(), 0);
  size_t wanted = order.size();
  if (spec.where().empty()) return {order, wanted};
  try {
    const PartitionVerdict verdict = FilterPartitions(ParseFilter(spec.where()), listing, spec.url());
    wanted -=
        std::ranges::stable_partition(order, [&](size_t file) { return verdict.may_pass[file]; }).size();
  } catch (const Error& error) {
    // The files may hold a partition column in a type that fits the filter. If not, the error comes again.
    if (error.kind() != ErrorKind::kUsage) throw;
  }
  return {order, wanted};
}

// Returns whether the table has rows.
bool TakeFirstFile(Listing& listing, TableColumns& columns) {
  columns.schema = listing.first_file->schema;
  if (!listing.first_file->url.empty()) columns.schema_url = listing.first_file->url;
  // Some writers keep a partition column in the files too, and with its true type.
  std::erase_if(listing.partition_columns, [&](const FieldPtr& column) {
    return FindColumn(*columns.schema, column->name(), columns.schema_url) >= 0;
  });
  for (const FieldPtr& column : listing.partition_columns) {
    columns.schema = Unwrap(columns.schema->AddField(columns.schema->num_fields(), column));
  }
  return listing.first_file->has_rows;
}

bool HasClearVectors(const arrow::Schema& schema, const TableSpec& spec) {
  try {
    ChooseVectorColumn(schema, spec, spec.url());
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::shared_ptr<arrow::Schema> SchemaOf(Store& store, const ListedFile& listed) {
  DataFile file = Describe(listed);
  return NamingFile(file.url(), [&] { return IdentifyFile(store, file, true)->schema(); });
}

// A column of only nulls has no type by which to know it for the vectors, so it takes that of another file.
void TypeColumnsOfNulls(Store& store, const TableSpec& spec, std::span<const size_t> wanted,
                        Listing& listing) {
  auto& schema = listing.first_file->schema;
  const auto is_untyped = [](const FieldPtr& column) { return HoldsOnlyNulls(*column); };
  for (const size_t place : SpreadFromLast(wanted.size(), kMostOtherFiles)) {
    arrow::FieldVector fields = schema->fields();
    if (std::ranges::none_of(fields, is_untyped) || HasClearVectors(*schema, spec)) return;
    const auto other = SchemaOf(store, listing.files[wanted[place]]);
    for (FieldPtr& column : fields) {
      const FieldPtr typed = other->GetFieldByName(column->name());
      if (typed && is_untyped(column)) column = typed;
    }
    schema = arrow::schema(std::move(fields), schema->metadata());
  }
}

}  // namespace

std::vector<size_t> SpreadFromLast(size_t count, size_t most) {
  std::vector<size_t> places;
  for (size_t i = 0; i < count; i += DivideUp(count, most)) places.push_back(count - 1 - i);
  return places;
}

void LearnColumns(Store& store, const TableSpec& spec, Listing& listing) {
  if (listing.declared || listing.first_file) return;
  listing.first_file = {.schema = arrow::schema(arrow::FieldVector{})};
  const auto [order, wanted] = WantedFirst(spec, listing);
  for (const size_t number : order) {
    const DataFile listed = Describe(listing.files[number]);
    NamingFile(listed.url(), [&] {
      DataFile file = listed;
      const auto reader = IdentifyFile(store, file, spec.skip_invalid());
      listing.first_file = {file.url(), reader->schema(), reader->rows() > 0};
    });
    // An empty file's types are often just a writer's guess.
    if (listing.first_file->has_rows) break;
  }
  // Any other job would fail for those nulls.
  if (spec.skip_invalid() || !spec.where().empty())
    TypeColumnsOfNulls(store, spec, std::span(order).first(wanted), listing);
}

FieldPtr TableColumns::Declared(const std::string& name) const { return FindFlat(*schema, name, schema_url); }

FieldPtr TableColumns::FindInOtherFiles(Store& store, const std::string& name) const {
  const auto other = OtherSchemaWith(store, name);
  return other ? FindFlat(*other, name, schema_url) : nullptr;
}

std::shared_ptr<arrow::Schema> TableColumns::OtherSchemaWith(Store& store, const std::string& name) const {
  for (const ListedFile& listed : other_files) {
    if (auto stored = SchemaOf(store, listed); FindFlat(*stored, name, listed.object.url)) return stored;
  }
  return nullptr;
}

TableColumns ChooseColumns(Store& store, const TableSpec& spec, Listing& listing, bool wants_vectors) {
  LearnColumns(store, spec, listing);
  TableColumns columns{.schema = listing.declared ? listing.declared->schema : nullptr,
                       .schema_url = spec.url()};
  std::optional<std::string> id;
  const bool has_schema = listing.declared || TakeFirstFile(listing, columns);
  if (has_schema && !wants_vectors) {
    const FieldPtr column = columns.Declared(spec.id_column());
    if (!column) RefuseMissingColumn(*columns.schema, spec.id_column(), columns.schema_url);
    id = column->name();
  } else if (has_schema) {
    columns.vector =
        RequireUtf8(ChooseVectorColumn(*columns.schema, spec, columns.schema_url), columns.schema_url);
    RequireVectors(*columns.Declared(columns.vector), spec.vector_type(), columns.schema_url);
    id = ChooseIdColumn(*columns.schema, spec, columns.schema_url);
    if (id) HeldIdType(*columns.Declared(*id), columns.schema_url);
  } else if (const FieldPtr column = columns.Declared(spec.id_column().empty() ? "id" : spec.id_column());
             column && CanBeId(column->type()) && !spec.row_ids()) {
    id = column->name();
  }
  const size_t files = listing.declared ? 0 : listing.files.size();
  for (const size_t i : SpreadFromLast(files, kMostOtherFiles))
    columns.other_files.push_back(listing.files[i]);
  columns.has_ids = id.has_value();
  if (id) columns.attributes.push_back(*id);
  for (const std::string& name : spec.columns()) {
    const FieldPtr column = columns.Declared(name);
    columns.attributes.push_back(column ? column->name() : name);
  }
  return columns;
}

}  // namespace nearjoin::table
