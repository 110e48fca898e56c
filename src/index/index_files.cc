#include "index/index_files.h"

#include <cmath>

#include "plan/steps.h"
#include "store/cached_store.h"
#include "table/snapshot.h"

namespace nearjoin {

IndexFiles::IndexFiles(const Plan& plan, Cache* cache) : cache_(cache), is_join_(!plan.has_index()) {
  if (cache == nullptr) return;
  std::vector<std::string> urls;
  for (const DataFile& file : (is_join_ ? *IndexOf(plan) : plan.index().earlier()).table().files())
    urls.push_back(file.url());
  use_ = cache->Begin(is_join_ ? plan.spec().index() : plan.spec().out(), urls);
}

double IndexFiles::Read(Store& store, const std::function<void(Store&)>& read) const {
  const auto read_from = [&](Store& source) {
    RecallingStore recalling(source, companions_);
    read(recalling);
  };
  if (cache_ != nullptr) {
    // A refresh reads only a narrow column of the files that it keeps, which is not worth whole pieces.
    CachedStore cached(store, *cache_, use_, /*keeps_reads=*/is_join_);
    try {
      read_from(cached);
      return cached.ShareFromCache();
    } catch (const Error& error) {
      // Only the store's own bytes can fail the job.
      if (error.kind() != ErrorKind::kInput) throw;
      cached.DropWhatWasRead();
    }
  }
  read_from(store);
  return 0;
}

void IndexFiles::ReadBytes(Store& store, Counters& counters,
                           const std::function<uint64_t(Store&)>& read) const {
  uint64_t bytes = 0;
  const double share = Read(store, [&](Store& source) { bytes = read(source); });
  const uint64_t from_cache = std::llround(share * static_cast<double>(bytes));
  counters.set_bytes_from_cache(counters.bytes_from_cache() + from_cache);
  counters.set_bytes_read(counters.bytes_read() + bytes - from_cache);
}

Batch IndexFiles::ReadRows(Store& store, Counters& counters, const std::function<Batch(Store&)>& read) const {
  Batch rows;
  ReadBytes(store, counters, [&](Store& source) { return BytesOf(rows = read(source)); });
  return rows;
}

bool IndexFiles::HasMiddleOf(const Snapshot& table, const RowRange& range) const {
  const uint64_t middle = range.first() + range.count() / 2;
  const DataFile& file = FileAt(table, middle);
  const uint64_t offset = file.size() / file.rows() * (middle - file.first_position());
  return cache_ != nullptr && cache_->Has(use_, {{.url = file.url()}, offset / Cache::kPieceBytes});
}

void IndexFiles::Write(Store& store, const std::function<void(Store&)>& write) const {
  if (cache_ == nullptr) return write(store);
  CachedStore cached(store, *cache_, use_);
  write(cached);
}

}  // namespace nearjoin
