#include "table/listing/stored_listing.h"

#include "base/hash.h"
#include "table/reading/table_file.h"

namespace nearjoin::table {

StoredListing ToStored(const Listing& listing) {
  StoredListing stored;
  for (const ListedFile& listed : listing.files) {
    StoredListing::File& file = *stored.add_files();
    file.set_url(listed.object.url);
    file.set_size(listed.object.size);
    file.set_version(listed.object.version);
    file.set_modified_ms(listed.object.modified_ms);
    file.set_pins_time(listed.object.pins_time);
    file.set_deletion_vector(listed.deletion_vector);
    file.set_facts(listed.facts);
    for (const auto& [column, value] : listed.partition_values) {
      StoredListing::PartitionValue& pair = *file.add_partition_values();
      pair.set_column(column);
      if (value) pair.set_value(*value);
    }
  }
  stored.set_partition_columns(SchemaToBytes(listing.partition_columns));
  if (const auto& declared = listing.declared) {
    stored.set_table_format(declared->format);
    stored.set_table_version(declared->version);
    stored.set_table_schema(SchemaToBytes(declared->schema->fields()));
    stored.set_column_mapping(static_cast<uint32_t>(declared->column_mapping));
  }
  if (const auto& first = listing.first_file) {
    stored.mutable_first_file()->set_url(first->url);
    stored.mutable_first_file()->set_schema(
        SchemaToBytes(first->schema->fields(), first->schema->metadata()));
    stored.mutable_first_file()->set_has_rows(first->has_rows);
  }
  return stored;
}

uint64_t HashOfLog(const Listing& listing) {
  StoredListing stored = ToStored(listing);
  for (StoredListing::File& file : *stored.mutable_files()) file.clear_facts();
  return Hash(stored.SerializeAsString());
}

Listing FromStored(const StoredListing& stored) {
  Listing listing;
  listing.partition_columns = SchemaFromBytes(stored.partition_columns())->fields();
  PartitionValues none;
  if (stored.has_table_version()) {
    listing.declared = {stored.table_format(), stored.table_version(), SchemaFromBytes(stored.table_schema()),
                        static_cast<delta::ColumnMapping>(stored.column_mapping())};
    // Only a Delta log may spell a column in another letter case than its schema does.
    none = stored.table_format() == DELTA ? NoValuesOf(listing.partition_columns)
                                          : PartitionValues(InAnyLetterCase{.tells_cases_apart = true});
  }
  for (const StoredListing::File& file : stored.files()) {
    ListedFile& listed = listing.files.emplace_back();
    listed.object = {file.url(), file.size(), file.version(), file.modified_ms(), file.pins_time()};
    listed.deletion_vector = file.deletion_vector();
    listed.facts = file.facts();
    listed.partition_values = none;
    for (const StoredListing::PartitionValue& pair : file.partition_values())
      listed.partition_values[pair.column()] = pair.has_value() ? std::optional(pair.value()) : std::nullopt;
  }
  if (const auto& first = stored.first_file(); stored.has_first_file())
    listing.first_file = {first.url(), SchemaFromBytes(first.schema()), first.has_rows()};
  return listing;
}

}  // namespace nearjoin::table
