#include "index/row_sums.h"

#include <algorithm>

#include "exchange/keys.h"
#include "index/coverage.h"
#include "partition/task_io.h"

namespace nearjoin {
namespace {

void Add(uint64_t rows, uint64_t hashes, FileSum& sum) {
  sum.set_rows(sum.rows() + rows);
  sum.set_hashes(sum.hashes() + hashes);
}

}  // namespace

Batch SumsByFile(const Plan& plan, std::span<const uint64_t> positions) {
  const auto& files = plan.base().files();
  std::vector<uint64_t> rows;
  std::vector<uint64_t> hashes;
  std::vector<uint64_t> numbers;
  while (!positions.empty()) {
    const auto file = std::ranges::upper_bound(files, positions.front(), {}, &DataFile::first_position) - 1;
    const int number = static_cast<int>(file - files.begin());
    std::vector source_rows(positions.begin(),
                            std::ranges::lower_bound(positions, file->first_position() + file->rows()));
    const uint64_t shift = plan.index().manifest().first_source_rows(number) - file->first_position();
    for (uint64_t& row : source_rows) row += shift;
    rows.push_back(source_rows.size());
    hashes.push_back(SumOfPositions(source_rows));
    numbers.push_back(number);
    positions = positions.subspan(source_rows.size());
  }
  return WithKeys(ToBatch({ToArray(std::move(rows)), ToArray(std::move(hashes))}), std::move(numbers));
}

void AddSums(const arrow::RecordBatch& sums, IndexManifest& manifest) {
  const auto rows = ValuesOf<uint64_t>(sums, 0);
  const auto hashes = ValuesOf<uint64_t>(sums, 1);
  const auto numbers = KeysOf(sums);
  for (size_t sum = 0; sum < numbers.size(); ++sum)
    Add(rows[sum], hashes[sum], manifest.mutable_sums()->at(static_cast<int>(numbers[sum])));
}

FileSum TotalOf(const IndexManifest& manifest) {
  FileSum total;
  for (const FileSum& sum : manifest.sums()) Add(sum.rows(), sum.hashes(), total);
  return total;
}

bool HasRowsOfEachFile(const IndexManifest& manifest) {
  const Snapshot& base = manifest.base();
  std::vector<uint64_t> most(base.files_size());
  for (const auto& [file, number] : FilesThatGiveRows(base)) most[number] = base.files(number).rows();
  const bool may_lack_rows = base.filters_rows() || base.spec().skip_invalid();
  return std::ranges::equal(manifest.sums(), most, [&](const FileSum& sum, uint64_t rows) {
    return may_lack_rows ? sum.rows() <= rows : sum.rows() == rows;
  });
}

}  // namespace nearjoin
