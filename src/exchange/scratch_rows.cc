#include "exchange/scratch_rows.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/count_up.h"
#include "base/short_floats.h"
#include "exchange/keys.h"
#include "exchange/plain_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

// A page costs about as much to decode as so many bytes to read.
constexpr uint64_t kPageBytes = 16 << 10;
// Each page repeats a header for each column, and the plan allows only a little room for those.
constexpr uint64_t kPageBytesPerHeaderByte = 16;
constexpr uint64_t kBytesAtOnce = 256 << 10;
constexpr uint64_t kPrefetchedKeyBytes = 4 * kMiB;

constexpr size_t kValuesAtOnce = 2048;

template <typename Short>
bool HoldsAll(std::span<const float> values) {
  uint32_t changed = 0;
  for (size_t first = 0; first < values.size() && changed == 0; first += kValuesAtOnce) {
    for (const float value : values.subspan(first, std::min(kValuesAtOnce, values.size() - first)))
      changed |= std::bit_cast<uint32_t>(value) ^ std::bit_cast<uint32_t>(float{Short::Of(value)});
  }
  return changed == 0;
}

template <typename Short>
void Shorten(const char* floats, std::span<uint16_t> out) {
  for (size_t i = 0; i < out.size(); ++i)
    out[i] = Short::Of(table::LoadUnaligned<float>(floats + i * sizeof(float))).bits;
}

// The short values fill the second half of the room.
template <typename Short>
void WidenInPlace(char* room, size_t count) {
  Short shorts[kValuesAtOnce];
  for (size_t first = 0; first < count; first += kValuesAtOnce) {
    const size_t some = std::min(kValuesAtOnce, count - first);
    std::memcpy(shorts, room + (count + first) * sizeof(Short), some * sizeof(Short));
    for (size_t i = 0; i < some; ++i) {
      const float value = shorts[i];
      std::memcpy(room + (first + i) * sizeof value, &value, sizeof value);
    }
  }
}

// Calls back with each stretch of consecutive rows: where in `rows` it begins, and how many it has.
void ForEachStretch(std::span<const uint32_t> rows, const auto& take) {
  for (size_t first = 0, end = 1; first < rows.size(); first = end++) {
    while (end < rows.size() && rows[end] == rows[end - 1] + 1) ++end;
    take(first, end - first);
  }
}

// The sorted `keys` are those of the rows from `first_row` on.
void AddRowsIn(const Selection::Range& range, std::span<const uint64_t> keys, uint32_t first_row,
               std::vector<uint32_t>& rows) {
  for (auto key = std::ranges::lower_bound(keys, range.first()); key != keys.end() && *key <= range.last();
       ++key)
    rows.push_back(first_row + (key - keys.begin()));
}

}  // namespace

uint64_t VectorBytesOf(const arrow::RecordBatch& rows) {
  const auto* type = dynamic_cast<const arrow::FixedSizeListType*>(rows.schema()->field(0)->type().get());
  return type == nullptr ? 0 : type->list_size() * type->value_type()->byte_width();
}

ScratchRows::Values ScratchRows::ShortestFor(const arrow::RecordBatch& rows) {
  if (VectorBytesOf(rows) == 0 ||
      rows.schema()->field(0)->type()->field(0)->type()->id() != arrow::Type::FLOAT)
    return kAsGiven;
  const auto plain = PlainRows::Of(*rows.column_data().front());
  if (!plain) return kAsGiven;
  const std::span values(reinterpret_cast<const float*>(plain->values),
                         rows.num_rows() * plain->row_bytes / sizeof(float));
  return HoldsAll<BrainFloat<>>(values) ? kBfloat16 : HoldsAll<Half>(values) ? kFloat16 : kAsGiven;
}

ScratchRows::ScratchRows(Scratch& scratch, std::span<const RowSlice> slices, std::span<const uint32_t> order,
                         Caching caching, std::span<char> copy, Values values)
    : file_(scratch, caching), vector_bytes_(VectorBytesOf(*slices.front().batch)), values_(values) {
  const auto& [batch, first, count] = slices.front();
  if (batch->column_data(0)->type->id() == arrow::Type::FIXED_SIZE_LIST)
    vector_field_ = batch->schema()->field(0);
  if (vector_bytes_ > 0 && !order.empty()) WriteVectors(slices, order, copy);
  const int skipped = vector_field_ ? 1 : 0;
  Pool this_thread;
  const Batch others = Pick(slices.size() == 1 ? DropColumns(batch->Slice(first, count), 0, skipped)
                                               : JoinSlices(slices, this_thread, skipped),
                            {order.begin(), order.end()});
  no_rows_ = Unwrap(arrow::RecordBatch::MakeEmpty(others->schema()));
  offsets_.push_back(file_.size());
  if (std::ranges::all_of(others->column_data(),
                          [](const auto& column) { return PlainRows::Of(*column).has_value(); })) {
    WriteRecords(others);
  } else {
    WritePages(others);
  }
  file_.Finish();
}

void ScratchRows::WriteVectors(std::span<const RowSlice> slices, std::span<const uint32_t> order,
                               std::span<char> copy) {
  std::vector<const char*> starts;
  for (const auto& [batch, first, count] : slices) {
    const auto plain = PlainRows::Of(*batch->column_data().front());
    Require(plain || count == 0, "vectors without nulls");
    for (int64_t row = first; row < first + count; ++row)
      starts.push_back(plain->values + row * vector_bytes_);
  }
  std::vector<uint16_t> shorts(values_ == kAsGiven ? 0 : vector_bytes_ / sizeof(float));
  VisitRows(
      order, vector_bytes_, [&](uint32_t row) { return starts[row]; },
      [&](const char* row) {
        (values_ == kFloat16 ? Shorten<Half> : Shorten<BrainFloat<>>)(row, shorts);
        file_.Append({shorts.empty() ? row : reinterpret_cast<const char*>(shorts.data()), written_bytes()});
        copy = copy.subspan(std::string_view(row, vector_bytes_).copy(copy.data(), copy.size()));
      });
}

void ScratchRows::WriteRecords(const Batch& rows) {
  std::vector<PlainRows> columns;
  places_.push_back(0);
  for (const auto& column : rows->column_data())
    places_.push_back(places_.back() + columns.emplace_back(*PlainRows::Of(*column)).row_bytes);
  const size_t page_rows = DivideUp(kPageBytes, vector_bytes_ + places_.back());
  std::string page(page_rows * places_.back(), '\0');
  while (size() < rows->num_rows()) {
    const size_t end = std::min<size_t>(size() + page_rows, rows->num_rows());
    char* next = page.data();
    for (size_t row = size(); row < end; ++row) {
      for (const auto& [values, bytes] : columns) next = CopyCell(values + row * bytes, bytes, next);
    }
    file_.Append({page.data(), next});
    EndPage(*rows, end);
  }
}

void ScratchRows::WritePages(const Batch& rows) {
  const std::vector<uint64_t> bytes = BytesOfEachRow(*rows);
  const uint64_t page_bytes = std::max(kPageBytes, kPageBytesPerHeaderByte * SealBatch(no_rows_, 0).size());
  for (uint32_t first = 0, end = 0; first < bytes.size(); first = end) {
    for (uint64_t taken = 0; end < bytes.size() && taken < page_bytes;) taken += bytes[end++];
    file_.Append(SealBatch(rows->Slice(first, end - first), first));
    offsets_.push_back(file_.size());
    EndPage(*rows, end);
  }
}

void ScratchRows::EndPage(const arrow::RecordBatch& rows, uint32_t end) {
  if (rows.schema()->fields().back()->type()->id() == arrow::Type::UINT64) {
    first_keys_.push_back(KeysOf(rows)[size()]);
    last_keys_.push_back(KeysOf(rows)[end - 1]);
  }
  first_rows_.push_back(end);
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

ScratchFile::StartedRead ScratchRows::StartOnCells(uint64_t offset, uint64_t width,
                                                   std::span<const uint32_t> rows, char* out) const {
  std::vector<ScratchFile::Extent> extents;
  ForEachStretch(rows, [&](size_t first, size_t count) {
    extents.push_back({offset + rows[first] * width, {out + first * width, count * width}});
  });
  return {file_, std::move(extents)};
}

ScratchFile::StartedRead ScratchRows::StartOnVectors(std::span<const uint32_t> rows, char* out) const {
  Require(values_ == kAsGiven, "values that need no widening");
  return StartOnCells(0, vector_bytes_, rows, out);
}

void ScratchRows::ReadVectors(std::span<const uint32_t> rows, char* out) const {
  StartOnCells(0, written_bytes(), rows, out + rows.size() * (vector_bytes_ - written_bytes())).Finish();
  if (values_ == kAsGiven) return;
  (values_ == kFloat16 ? WidenInPlace<Half>
                       : WidenInPlace<BrainFloat<>>)(out, rows.size() * vector_bytes_ / sizeof(float));
}

Batch ScratchRows::ReadRecords(std::span<const uint32_t> rows) const {
  const size_t width = places_.back();
  arrow::BufferVector buffers;
  arrow::ArrayDataVector columns;
  for (int column = 0; column < no_rows_->num_columns(); ++column) {
    buffers.push_back(table::AllocateLarge(rows.size() * (places_[column + 1] - places_[column])));
    columns.push_back(
        PlainColumn(no_rows_->schema()->field(column)->type(), std::ssize(rows), buffers.back()));
  }
  const size_t step = std::min(rows.size(), DivideUp(kBytesAtOnce, width));
  const auto records = std::make_unique_for_overwrite<char[]>(step * width);
  for (size_t first = 0; first < rows.size(); first += step) {
    const size_t count = std::min(step, rows.size() - first);
    StartOnCells(offsets_.front(), width, rows.subspan(first, count), records.get()).Finish();
    for (size_t column = 0; column < buffers.size(); ++column) {
      const size_t place = places_[column];
      const size_t bytes = places_[column + 1] - place;
      char* next = buffers[column]->mutable_data_as<char>() + first * bytes;
      for (size_t row = 0; row < count; ++row) next = CopyCell(&records[row * width + place], bytes, next);
    }
  }
  return arrow::RecordBatch::Make(no_rows_->schema(), std::ssize(rows), std::move(columns));
}

void ScratchRows::PrefetchKeys() const {
  if (const uint64_t bytes = file_.size() - offsets_.front(); bytes <= kPrefetchedKeyBytes)
    file_.Prefetch(offsets_.front(), bytes);
}

void ScratchRows::Found::Prefetch() const {
  const uint64_t width = source->written_bytes();
  ForEachStretch(
      rows, [&](size_t first, size_t count) { source->file_.Prefetch(rows[first] * width, count * width); });
}

// A few rows at a time, so that they are taken while they are in the cache.
Picks ScratchRows::Found::ToPicks() && {
  auto visit = [source = source, rows = std::move(rows)](const auto& take) {
    const size_t step = std::min(rows.size(), DivideUp(kBytesAtOnce, source->vector_bytes_));
    const auto room = std::make_unique_for_overwrite<char[]>(step * source->vector_bytes_);
    for (size_t first = 0; first < rows.size(); first += step) {
      const size_t count = std::min(step, rows.size() - first);
      source->ReadVectors(std::span(rows).subspan(first, count), room.get());
      take({room.get(), count * source->vector_bytes_});
    }
  };
  return {source->vector_field_, std::move(visit), std::move(others)};
}

Batch ScratchRows::Complete(std::span<const Found> pieces) {
  std::vector<Batch> others;
  uint64_t bytes = 0;
  for (const Found& piece : pieces) {
    others.push_back(piece.others);
    bytes += piece.rows.size() * piece.source->vector_bytes_;
  }
  Batch joined = Concatenate(others);
  if (!pieces.front().source->vector_field_) return joined;
  Require(bytes == joined->num_rows() * pieces.front().source->vector_bytes_, "vectors of one size");
  const std::shared_ptr<arrow::Buffer> numbers = table::AllocateLarge(bytes);
  char* out = numbers->mutable_data_as<char>();
  for (const Found& piece : pieces) {
    piece.source->ReadVectors(piece.rows, out);
    out += piece.rows.size() * piece.source->vector_bytes_;
  }
  return pieces.front().source->WithVectors(joined, numbers);
}

Batch ScratchRows::WithVectors(const Batch& others, std::shared_ptr<arrow::Buffer> vectors) const {
  const auto column = PlainColumn(vector_field_->type(), others->num_rows(), std::move(vectors));
  return Unwrap(others->AddColumn(0, vector_field_, arrow::MakeArray(column)));
}

Batch ScratchRows::ReadWithoutVectors(std::span<const uint32_t> rows) const {
  if (!places_.empty()) return ReadRecords(rows);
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

ScratchRows::Found ScratchRows::FindRecords(const Pages& pages, const Selection& selection) const {
  std::vector<uint32_t> rows;
  for (const uint32_t page : pages | std::views::keys) {
    for (uint32_t row = first_rows_[page]; row < first_rows_[page + 1]; ++row) rows.push_back(row);
  }
  Batch near = ReadRecords(rows);
  const auto keys = KeysOf(*near);
  std::vector<uint32_t> picks;
  for (const Selection::Range& range : selection.ranges()) AddRowsIn(range, keys, 0, picks);
  if (picks.size() == rows.size()) return {this, std::move(rows), std::move(near)};
  std::ranges::transform(picks, rows.begin(), [&](uint32_t pick) { return rows[pick]; });
  rows.resize(picks.size());
  return {this, std::move(rows), Take(near, ToArray(std::move(picks)))};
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
  if (!places_.empty()) return FindRecords(pages, selection);
  Fill(pages);
  std::vector<uint32_t> rows;
  for (const Selection::Range& range : selection.ranges()) {
    for (const uint32_t page : pages_of(range))
      AddRowsIn(range, KeysOf(*pages.at(page)), first_rows_[page], rows);
  }
  Batch others = PickFrom(pages, rows);
  return {this, std::move(rows), std::move(others)};
}

}  // namespace nearjoin
