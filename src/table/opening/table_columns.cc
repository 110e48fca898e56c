#include "table/opening/table_columns.h"

#include <algorithm>
#include <format>
#include <numeric>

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

// Returns the files' indices, beginning with those whose partitions pass the filter. The others may have an
// older schema.
std::vector<size_t> WantedFirst(const TableSpec& spec, const Listing& listing) {
  std::vector<size_t> order(listing.files.size());
  std::iota(order.begin(), order.end(), 0);
  if (spec.where().empty()) return order;
  try {
    const PartitionVerdict verdict = FilterPartitions(ParseFilter(spec.where()), listing, spec.url());
    std::ranges::stable_partition(order, [&](size_t file) { return verdict.may_pass[file]; });
  } catch (const Error& error) {
    // The files may hold a partition column in a type that fits the filter. If not, the error comes again.
    if (error.kind() != ErrorKind::kUsage) throw;
  }
  return order;
}

// Returns whether the table has rows.
bool TakeFirstFile(Listing& listing, TableColumns& columns) {
  columns.schema = listing.first_file->schema;
  if (!listing.first_file->url.empty()) columns.schema_url = listing.first_file->url;
  // Some writers keep a partition column in the files too, and with its true type.
  std::erase_if(listing.partition_columns,
                [&](const FieldPtr& column) { return columns.Declared(column->name()) != nullptr; });
  for (const FieldPtr& column : listing.partition_columns) {
    columns.schema = Unwrap(columns.schema->AddField(columns.schema->num_fields(), column));
  }
  return listing.first_file->has_rows;
}

}  // namespace

void LearnColumns(Store& store, const TableSpec& spec, Listing& listing) {
  if (listing.declared || listing.first_file) return;
  listing.first_file = {.schema = arrow::schema(arrow::FieldVector{})};
  for (const size_t number : WantedFirst(spec, listing)) {
    const DataFile listed = Describe(listing.files[number]);
    NamingFile(listed.url(), [&] {
      DataFile file = listed;
      const auto reader = IdentifyFile(store, file, spec.skip_invalid());
      listing.first_file = {file.url(), reader->schema(), reader->rows() > 0};
    });
    // An empty file's types are often just a writer's guess.
    if (listing.first_file->has_rows) break;
  }
}

FieldPtr TableColumns::Declared(const std::string& name) const {
  const int column = FindColumn(*schema, name, schema_url);
  return column < 0 ? nullptr : schema->field(column);
}

FieldPtr TableColumns::FindInOtherFiles(Store& store, const std::string& name) const {
  for (const ListedFile& listed : other_files) {
    DataFile file = Describe(listed);
    const auto stored = NamingFile(file.url(), [&] { return IdentifyFile(store, file, true)->schema(); });
    if (const int column = FindColumn(*stored, name, file.url()); column >= 0) return stored->field(column);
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
  for (size_t i = 0; i < files; i += DivideUp(files, kMostOtherFiles))
    columns.other_files.push_back(listing.files[files - 1 - i]);
  columns.has_ids = id.has_value();
  if (id) columns.attributes.push_back(*id);
  for (const std::string& name : spec.columns()) {
    const FieldPtr column = columns.Declared(name);
    columns.attributes.push_back(column ? column->name() : name);
  }
  return columns;
}

}  // namespace nearjoin::table
