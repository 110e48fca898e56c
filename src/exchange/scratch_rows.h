// Rows on scratch. They are immutable, and any thread may read them.
//
// Vectors, if the first column has them, lie back to back, so that a single one can be fetched. The other
// columns do too, as a record for each row, if all are plain numbers. If not, they lie in small pages.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "exchange/batches.h"
#include "exchange/exchange.pb.h"
#include "store/scratch.h"

namespace nearjoin {

// Of one row. It is 0 if the first column has no vectors.
uint64_t VectorBytesOf(const arrow::RecordBatch& rows);

class ScratchRows {
 public:
  // How the vectors' values lie on the disk. Short ones are widened by ReadVectors, and nothing else reads
  // them.
  enum Values { kAsGiven, kFloat16, kBfloat16 };
  // The shortest that changes no bit.
  static Values ShortestFor(const arrow::RecordBatch& rows);

  // Writes those rows of the slices that `order` names, which are then numbered in that order. Their vectors
  // go to `copy` too, as far as they fit.
  ScratchRows(Scratch& scratch, std::span<const RowSlice> slices, std::span<const uint32_t> order,
              Caching caching = Caching::kCached, std::span<char> copy = {}, Values values = kAsGiven);

  uint32_t size() const { return first_rows_.back(); }
  // About what they take once read.
  uint64_t bytes() const { return file_.size() + size() * (vector_bytes_ - written_bytes()); }
  uint64_t vector_bytes() const { return vector_bytes_; }

  // These take their rows in rising order.
  Batch Read(std::span<const uint32_t> rows) const;
  Batch ReadWithoutVectors(std::span<const uint32_t> rows) const;
  void ReadVectors(std::span<const uint32_t> rows, char* out) const;
  ScratchFile::StartedRead StartOnVectors(std::span<const uint32_t> rows, char* out) const;
  // Joins what those have read.
  Batch WithVectors(const Batch& others, std::shared_ptr<arrow::Buffer> vectors) const;
  // From so far into all the vectors on.
  void ReadBytesOfVectors(uint64_t offset, std::span<char> out) const { file_.Read({{{offset, out}}}); }

  // Some of the rows, with all but their vectors read.
  struct Found {
    const ScratchRows* source;
    std::vector<uint32_t> rows;
    Batch others;

    // Starts the disk on the vectors.
    void Prefetch() const;
    // The source outlives them.
    Picks ToPicks() &&;
  };
  // For rows that were written in the order of their keys.
  Found Find(const Selection& selection) const;
  // Has the disk bring all that is not vectors, if that is little.
  void PrefetchKeys() const;
  // Joins the pieces, and reads each vector straight into its place.
  static Batch Complete(std::span<const Found> pieces);

 private:
  using Pages = std::map<uint32_t, Batch>;

  uint64_t written_bytes() const { return values_ == kAsGiven ? vector_bytes_ : vector_bytes_ / 2; }
  void WriteVectors(std::span<const RowSlice> slices, std::span<const uint32_t> order, std::span<char> copy);
  void WriteRecords(const Batch& rows);
  void WritePages(const Batch& rows);
  void EndPage(const arrow::RecordBatch& rows, uint32_t end);
  ScratchFile::StartedRead StartOnCells(uint64_t offset, uint64_t width, std::span<const uint32_t> rows,
                                        char* out) const;
  Batch ReadRecords(std::span<const uint32_t> rows) const;
  Found FindRecords(const Pages& pages, const Selection& selection) const;
  uint32_t PageOf(uint32_t row) const;
  void Fill(Pages& pages) const;
  Batch PickFrom(const Pages& pages, std::span<const uint32_t> rows) const;

  ScratchFile file_;
  std::shared_ptr<arrow::Field> vector_field_;  // Null if there are no vectors.
  uint64_t vector_bytes_;                       // Of one row.
  Values values_;
  Batch no_rows_;  // Of the other columns.
  // Where each column begins in a record, and then the end. Empty if there are no records.
  std::vector<size_t> places_;
  // By page, and then the end. Records have pages only for finding keys, and only the first offset.
  std::vector<uint32_t> first_rows_{0};
  std::vector<uint64_t> offsets_;
  // By page, if the last column can be a key.
  std::vector<uint64_t> first_keys_;
  std::vector<uint64_t> last_keys_;
};

}  // namespace nearjoin
