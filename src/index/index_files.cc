#include "index/index_files.h"

#include <cmath>
#include <set>

#include "base/arithmetic.h"
#include "base/count_up.h"
#include "delta/deletion_vector.h"
#include "plan/steps.h"
#include "store/cached_store.h"
#include "table/reading/open_file.h"
#include "table/snapshot.h"

namespace nearjoin {

std::vector<CachedObject> CachedObjectsOf(const IndexInput& index) {
  const std::string folder = index.lists_url().substr(0, index.lists_url().rfind('/') + 1);
  std::vector<CachedObject> objects;
  std::set<std::pair<uint32_t, std::string>> companions;
  for (int number = 0; const uint32_t run : index.run_of_file()) {
    const DataFile& file = index.table().files(number++);
    objects.push_back({table::PinnedObject(file), run});
    if (!file.deletion_vector().empty())
      companions.emplace(run, folder + delta::DeletionVectorFileName(file.deletion_vector()));
    if (const std::string& moves = index.moves_urls(static_cast<int>(run)); !moves.empty())
      companions.emplace(run, moves);
  }
  for (const auto& [run, url] : companions) objects.push_back({{.url = url}, run});
  return objects;
}

IndexFiles::IndexFiles(const Plan& plan, Cache* cache) : cache_(cache), is_join_(!plan.has_index()) {
  if (cache == nullptr) return;
  objects_ = CachedObjectsOf(is_join_ ? *IndexOf(plan) : plan.index().earlier());
  std::vector<std::string> urls;
  urls.reserve(objects_.size());
  for (const auto& [object, run] : objects_) urls.push_back(object.url);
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

void IndexFiles::KeepCompanion(Store& store, const std::string& url, std::string_view bytes) const {
  if (cache_ != nullptr) CachedStore(store, *cache_, use_).KeepWhole(url, bytes);
}

std::vector<uint32_t> IndexFiles::PiecesLacking(uint32_t object) const {
  if (cache_ == nullptr) return {};
  const ObjectInfo& info = objects_.at(object).object;
  std::vector<uint32_t> pieces = CountUpTo(std::max<uint64_t>(DivideUp(info.size, Cache::kPieceBytes), 1));
  std::erase_if(pieces, [&](uint32_t piece) { return cache_->Has(use_, {info, piece}); });
  return pieces;
}

std::string IndexFiles::Lend(uint32_t object, uint32_t piece) const {
  return cache_ == nullptr ? "" : cache_->ReadWhole(use_, {objects_.at(object).object, piece});
}

bool IndexFiles::Borrow(uint32_t object, uint32_t piece, std::string_view bytes) const {
  const Cache::Piece borrowed{objects_.at(object).object, piece};
  cache_->Offer(use_, borrowed, bytes, /*is_from_cache=*/true);
  return cache_->Has(use_, borrowed);
}

}  // namespace nearjoin
