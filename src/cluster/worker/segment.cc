#include "cluster/worker/segment.h"

#include "base/choices.h"
#include "base/error.h"
#include "exchange/plain_rows.h"
#include "exchange/scratch_rows.h"
#include "exchange/wire_rows.h"
#include "store/page_cache.h"

namespace nearjoin {

Segment::Segment(Scratch& scratch, std::span<const RowSlice> pieces, const Ragged<uint32_t>& runs)
    : vector_field_(pieces.front().batch->schema()->field(0)),
      vector_bytes_(VectorBytesOf(*pieces.front().batch)) {
  std::vector<const char*> starts;
  for (const auto& [batch, first, count] : pieces) {
    const auto plain = PlainRows::Of(*batch->column_data().front());
    Require(plain && plain->row_bytes == vector_bytes_, "vectors of one size, without nulls");
    for (int64_t row = first; row < first + count; ++row)
      starts.push_back(plain->values + row * vector_bytes_);
  }
  Pool this_thread;
  const Batch others = JoinSlices(pieces, this_thread, /*first_column=*/1);
  // A read that skips the cache waits behind the disk's write-back. One that does not pushes stripes out.
  const bool is_cached = Pays("cached segment", PageCacheHolds(scratch.held_bytes()));
  auto file = std::make_unique<ScratchFile>(scratch, is_cached ? Caching::kCached : Caching::kUncached);
  std::string bytes;
  for (size_t run = 0; run < runs.size(); ++run) {
    const std::span<const uint32_t> rows = runs[run];
    bytes.clear();
    WireRows(Pick(others, {rows.begin(), rows.end()})).AppendTo(bytes);
    runs_.push_back({file->size(), file->size() + bytes.size()});
    file->Append(bytes);
    VisitRows(
        rows, vector_bytes_, [&](uint32_t row) { return starts[row]; },
        [&](const char* row) { file->Append({row, vector_bytes_}); });
  }
  file->Finish();
  bytes_ = file->size();
  file_.emplace(scratch, std::move(file));
}

void Segment::Read(std::span<const Wanted> wanted) const {
  const std::shared_ptr<const ScratchFile> file = file_->Get();
  NoteShortcut("discarded segment", file == nullptr);
  if (!file) throw Error(ErrorKind::kUnavailable, "parked tiles have given way to other rows");
  const Run& run = runs_.at(wanted.front().place.run);
  std::string bytes(run.vectors - run.others, '\0');
  std::vector<ScratchFile::Extent> extents{{run.others, bytes}};
  for (const auto& [place, vectors, others] : wanted)
    extents.push_back({run.vectors + place.first * vector_bytes_, {vectors, place.count * vector_bytes_}});
  file->Read(extents);

  const Batch all = WireRows::Read(std::move(bytes));
  std::vector<RowSlice> slices;
  int64_t rows = 0;
  for (const Wanted& some : wanted)
    rows += slices.emplace_back(all, some.place.first, some.place.count).count;
  // The plan has room only for the rows that are wanted.
  Pool this_thread;
  const Batch kept = rows == all->num_rows() ? all : JoinSlices(slices, this_thread);
  for (int64_t first = 0; const Wanted& some : wanted)
    *some.others = {kept, std::exchange(first, first + some.place.count), some.place.count};
}

}  // namespace nearjoin
