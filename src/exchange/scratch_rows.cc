#include "exchange/scratch_rows.h"

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/count_up.h"
#include "exchange/keys.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

// A page costs about as much to decode as so many bytes to read.
constexpr uint64_t kPageBytes = 16 << 10;
// Each page repeats a header for each column, and the plan allows only a little room for those.
constexpr uint64_t kPageBytesPerHeaderByte = 16;
constexpr uint64_t kSortedBytes = 256 << 10;

const arrow::Buffer& NumbersOf(const arrow::ArrayData& vectors) {
  return *vectors.child_data.front()->buffers[1];
}

// Calls back with each stretch of consecutive rows: where in `rows` it begins, and how many it has.
void ForEachStretch(std::span<const uint32_t> rows, const auto& take) {
  for (size_t first = 0, end = 1; first < rows.size(); first = end++) {
    while (end < rows.size() && rows[end] == rows[end - 1] + 1) ++end;
    take(first, end - first);
  }
}

}  // namespace

ScratchRows::ScratchRows(Scratch& scratch, const Batch& rows, std::span<const uint32_t> order,
                         Caching caching)
    : file_(scratch, caching) {
  const auto& first = rows->schema()->field(0);
  if (first->type()->id() == arrow::Type::FIXED_SIZE_LIST) {
    const auto& type = static_cast<const arrow::FixedSizeListType&>(*first->type());
    vector_field_ = first;
    vector_bytes_ = type.list_size() * type.value_type()->byte_width();
    if (vector_bytes_ > 0) WriteVectors(KeepColumns(rows, 0, 1), order);
  }
  WritePages(Pick(DropColumns(rows, 0, vector_field_ ? 1 : 0), {order.begin(), order.end()}));
  file_.Finish();
}

void ScratchRows::WriteVectors(const Batch& vectors, std::span<const uint32_t> order) {
  const size_t step = DivideUp(kSortedBytes, vector_bytes_);
  for (size_t first = 0; first < order.size(); first += step) {
    const auto some = order.subspan(first, std::min(step, order.size() - first));
    const Batch sorted = Take(vectors, ToArray(std::vector(some.begin(), some.end())));
    file_.Append({NumbersOf(*sorted->column_data(0)).data_as<char>(), some.size() * vector_bytes_});
  }
}

void ScratchRows::WritePages(const Batch& rows) {
  no_rows_ = Unwrap(arrow::RecordBatch::MakeEmpty(rows->schema()));
  const bool has_keys = rows->schema()->fields().back()->type()->id() == arrow::Type::UINT64;
  const std::vector<uint64_t> bytes = BytesOfEachRow(*rows);
  const uint64_t page_bytes = std::max(kPageBytes, kPageBytesPerHeaderByte * SealBatch(no_rows_, 0).size());
  offsets_.push_back(file_.size());
  for (uint32_t first = 0, end = 0; first < bytes.size(); first = end) {
    for (uint64_t taken = 0; end < bytes.size() && taken < page_bytes;) taken += bytes[end++];
    file_.Append(SealBatch(rows->Slice(first, end - first), first));
    first_rows_.push_back(end);
    offsets_.push_back(file_.size());
    if (!has_keys) continue;
    first_keys_.push_back(KeysOf(*rows)[first]);
    last_keys_.push_back(KeysOf(*rows)[end - 1]);
  }
}

uint32_t ScratchRows::PageOf(uint32_t row) const {
  return std::ranges::upper_bound(first_rows_, row) - first_rows_.begin() - 1;
}

void ScratchRows::Fill(Pages& pages) const {
  std::vector<std::string> sealed;
  std::vector<ScratchFile::Extent> extents;
  sealed.reserve(pages.size());
  for (const uint32_t page : pages | std::views::keys)
    extents.push_back({offsets_[page], sealed.emplace_back(offsets_[page + 1] - offsets_[page], '\0')});
  file_.Read(extents);
  for (auto next = sealed.begin(); auto& [page, rows] : pages)
    rows = UnsealBatch(std::move(*next++), first_rows_[page]);
}

Batch ScratchRows::PickFrom(const Pages& pages, std::span<const uint32_t> rows) const {
  std::vector<Batch> pieces;
  auto next = rows.begin();
  for (const auto& [page, of_page] : pages) {
    std::vector<uint32_t> picks;
    for (; next != rows.end() && *next < first_rows_[page + 1]; ++next)
      picks.push_back(*next - first_rows_[page]);
    // A slice would keep the whole page alive.
    if (!picks.empty() && pages.size() == 1) return Take(of_page, ToArray(std::move(picks)));
    pieces.push_back(Pick(of_page, std::move(picks)));
  }
  return rows.empty() ? no_rows_ : Concatenate(pieces);
}

void ScratchRows::ReadVectors(std::span<const uint32_t> rows, char* out) const {
  std::vector<ScratchFile::Extent> extents;
  ForEachStretch(rows, [&](size_t first, size_t count) {
    extents.push_back({rows[first] * vector_bytes_, {out + first * vector_bytes_, count * vector_bytes_}});
  });
  file_.Read(extents);
}

void ScratchRows::Found::Prefetch() const {
  const uint64_t width = source->vector_bytes_;
  ForEachStretch(
      rows, [&](size_t first, size_t count) { source->file_.Prefetch(rows[first] * width, count * width); });
}

Batch ScratchRows::Complete(std::span<const Found> pieces) {
  std::vector<Batch> others;
  uint64_t bytes = 0;
  for (const Found& piece : pieces) {
    others.push_back(piece.others);
    bytes += piece.rows.size() * piece.source->vector_bytes_;
  }
  Batch joined = Concatenate(others);
  const auto& field = pieces.front().source->vector_field_;
  if (!field) return joined;
  Require(bytes == joined->num_rows() * pieces.front().source->vector_bytes_, "vectors of one size");
  const std::shared_ptr<arrow::Buffer> numbers = table::AllocateLarge(bytes);
  char* out = numbers->mutable_data_as<char>();
  for (const Found& piece : pieces) {
    piece.source->ReadVectors(piece.rows, out);
    out += piece.rows.size() * piece.source->vector_bytes_;
  }
  return Unwrap(
      joined->AddColumn(0, field, arrow::MakeArray(PlainColumn(field->type(), joined->num_rows(), numbers))));
}

Batch ScratchRows::ReadWithoutVectors(std::span<const uint32_t> rows) const {
  Pages pages;
  for (auto next = rows.begin(); next != rows.end();) {
    const uint32_t page = pages.try_emplace(PageOf(*next)).first->first;
    next = std::lower_bound(next, rows.end(), first_rows_[page + 1]);
  }
  Fill(pages);
  return PickFrom(pages, rows);
}

Batch ScratchRows::Read(std::span<const uint32_t> rows) const {
  const Found found{this, {rows.begin(), rows.end()}, ReadWithoutVectors(rows)};
  return Complete({&found, 1});
}

ScratchRows::Found ScratchRows::Find(const Selection& selection) const {
  const auto pages_of = [&](const Selection::Range& range) {
    const uint32_t first = std::ranges::lower_bound(last_keys_, range.first()) - last_keys_.begin();
    const uint32_t end = std::ranges::upper_bound(first_keys_, range.last()) - first_keys_.begin();
    return std::views::iota(first, std::max(first, end));
  };
  Pages pages;
  for (const Selection::Range& range : selection.ranges()) {
    for (const uint32_t page : pages_of(range)) pages.try_emplace(page);
  }
  Fill(pages);
  std::vector<uint32_t> rows;
  for (const Selection::Range& range : selection.ranges()) {
    for (const uint32_t page : pages_of(range)) {
      const auto keys = KeysOf(*pages.at(page));
      for (auto key = std::ranges::lower_bound(keys, range.first());
           key != keys.end() && *key <= range.last(); ++key)
        rows.push_back(first_rows_[page] + (key - keys.begin()));
    }
  }
  Batch others = PickFrom(pages, rows);
  return {this, std::move(rows), std::move(others)};
}

}  // namespace nearjoin
