#include "work/file_lists.h"

#include "table/listing/partition_filter.h"

namespace nearjoin {
namespace {

// These are measured. The first two are besides the texts.
constexpr uint64_t kFileBytes = 320;
constexpr uint64_t kPartitionValueBytes = 80;
constexpr uint64_t kCopiesWhilePlanning = 6;
constexpr uint64_t kCopiesOfListing = 3;

constexpr size_t kFilesWorthFiltering = 1000;

// A filter on partitions leaves files out of the plan, unless rows are numbered through all.
std::vector<bool> FilesKept(const table::ListedTable& listed) {
  const TableSpec& spec = listed.spec;
  if (spec.where().empty() || spec.row_ids() || listed.listing.files.size() < kFilesWorthFiltering)
    return std::vector<bool>(listed.listing.files.size(), true);
  return table::FilterPartitions(*table::SharedFilter(spec.where()), listed.listing, spec.url()).may_pass;
}

}  // namespace

uint64_t BytesOfFiles(const Snapshot& table) {
  uint64_t bytes = 0;
  for (const DataFile& file : table.files())
    bytes += kFileBytes + file.ByteSizeLong() + file.partition_values_size() * kPartitionValueBytes;
  return bytes;
}

uint64_t BytesToPlan(const Inputs& inputs) {
  uint64_t bytes = 0;
  for (const Input& input : inputs.tables) {
    if (input.recalled) bytes += kCopiesWhilePlanning * BytesOfFiles(*input.recalled);
    std::vector<bool> is_kept;
    NamingSide(input, [&] { is_kept = FilesKept(input.table); });
    for (size_t number = 0; const table::ListedFile& file : input.table.listing.files) {
      bytes += (is_kept[number++] ? kCopiesWhilePlanning : kCopiesOfListing) *
               (kFileBytes + file.object.url.size() + file.deletion_vector.size() +
                file.partition_values.size() * kPartitionValueBytes);
    }
  }
  return bytes;
}

}  // namespace nearjoin
