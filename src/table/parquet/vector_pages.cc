#include "table/parquet/vector_pages.h"

#include <parquet/level_conversion.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "table/file/file_errors.h"
#include "table/parquet/value_decoder.h"

namespace nearjoin::table {
namespace {

struct RowShape {
  uint64_t length = 0;          // In values that are present.
  const char* fault = nullptr;  // Set if the list, or a value in it, is null.
  uint64_t levels = 0;
  uint64_t before_fault = UINT64_MAX;  // In values.
  bool lacks_list = false;             // Some level says that the list is null or empty.
  uint64_t null_levels = 0;            // Those that say that it is null.
};

// Cuts pages into rows. A row may go on over any number of pages.
class RowSplitter {
 public:
  // `next_row` is the first to begin on the chunk's current page.
  RowSplitter(ColumnChunk& chunk, uint64_t next_row)
      : chunk_(chunk),
        element_level_(
            parquet::internal::LevelInfo::ComputeLevelInfo(&chunk.column()).repeated_ancestor_def_level),
        next_row_(next_row) {}

  uint64_t next_row() const { return next_row_; }
  const RowShape& open_row() const { return shape_; }
  // The levels on the current page before the first row that begins there.
  uint64_t leading_levels() const { return starts_.empty() ? chunk_.header().values : starts_[0].first; }

  // Finds the rows of the chunk's current page, and returns where in it the values begin.
  uint64_t StartPage() {
    const parquet::ColumnDescriptor& column = chunk_.column();
    const ColumnChunk::Sections page = chunk_.Split();
    const uint32_t levels = chunk_.header().values;
    FindLowLevels(page.repetition->span_as<uint8_t>(), column.max_repetition_level(), levels, starts_);
    FindLowLevels(page.definition->span_as<uint8_t>(), column.max_definition_level(), levels, gaps_);
    return page.values_offset;
  }

  // Goes through the page until row `end_row` would begin, and returns whether it would. It calls
  // piece(row, first dim, index among the page's values, count), and finished(row, shape) once a row is
  // whole.
  template <typename Piece, typename Finished>
  bool Split(uint64_t end_row, const Piece& piece, const Finished& finished) {
    uint32_t level = 0;
    uint32_t value = 0;
    auto gap = gaps_.begin();
    const auto advance = [&](uint32_t to) {
      uint32_t present = to - level;
      for (; gap != gaps_.end() && gap->first < to; ++gap) {
        const uint32_t absent = std::min(to, gap->first + gap->count) - std::max(level, gap->first);
        present -= absent;
        // One level below a value's own means an empty list.
        shape_.lacks_list |= gap->level < element_level_;
        if (gap->level + 1 < element_level_) shape_.null_levels += absent;
        if (gap->level + 1 != element_level_) {
          shape_.fault = gap->level < element_level_ ? kNullVector : kNullValue;
          shape_.before_fault =
              std::min(shape_.before_fault, shape_.levels + std::max(level, gap->first) - level);
        }
        if (gap->first + gap->count > to) break;
      }
      if (is_open_) piece(next_row_ - 1, shape_.length, value, present);
      shape_.length += present;
      shape_.levels += to - level;
      // DuckDB repeats the level of a null array for each of its elements.
      Expect(!shape_.lacks_list || shape_.levels == 1 || shape_.levels == shape_.null_levels,
             "a null or empty list has values");
      value += present;
      level = to;
    };
    for (const LevelRun& run : starts_) {
      for (uint32_t start = run.first; start < run.first + run.count; ++start) {
        if (start > level) advance(start);
        Close(finished);
        if (next_row_ == end_row) return true;
        ++next_row_;
        is_open_ = true;
      }
    }
    advance(chunk_.header().values);
    return false;
  }

  template <typename Finished>
  void Close(const Finished& finished) {
    if (is_open_) finished(next_row_ - 1, shape_);
    is_open_ = false;
    shape_ = {};
  }

 private:
  ColumnChunk& chunk_;
  uint32_t element_level_;  // The definition level from which the list has an element.
  uint64_t next_row_;
  bool is_open_ = false;
  RowShape shape_;
  std::vector<LevelRun> starts_;
  std::vector<LevelRun> gaps_;
};

bool IsValid(const RowShape& shape, const VectorSink& sink) {
  return sink.Takes(shape.length) &&
         (sink.takes_prefix() ? shape.before_fault >= sink.length() : shape.fault == nullptr);
}

void Reject(uint64_t row, const RowShape& shape, VectorSink& sink) {
  if (shape.fault != nullptr) return sink.Reject(row, shape.fault);
  sink.RejectLength(row, shape.length);
}

// Calls finished(row, shape) page by page, from the page of row `first` until row `end` or `enough`.
template <typename Finished, typename Enough>
void ScanShapes(ColumnChunk& chunk, const SeekPoints* points, uint64_t first, uint64_t end,
                const Finished& finished, const Enough& enough) {
  chunk.Seek(first, end - first, points);
  RowSplitter splitter(chunk, chunk.before());
  do {
    splitter.StartPage();
    if (splitter.Split(end, [](auto...) {}, finished) || enough()) return;
  } while (chunk.Next());
  splitter.Close(finished);
}

}  // namespace

bool DecodeVectors(ColumnChunk& chunk, const SeekPoints* points, uint64_t chunk_first, VectorSink& sink) {
  const uint64_t first = std::max(sink.first(), chunk_first) - chunk_first;
  const uint64_t end = std::min(sink.end() - chunk_first, chunk.rows());
  const uint64_t dims = sink.length();
  const uint64_t even = chunk.even_length();
  chunk.Seek(first, end - first, points);
  RowSplitter splitter(chunk, DivideUp(chunk.before(), std::max<uint64_t>(even, 1)));
  ValueDecoder decoder(chunk);

  using Copy = ValueDecoder::Copy;
  std::vector<Copy> copies;  // One for the whole page, unless it has invalid rows.
  const auto piece = [&](uint64_t row, uint64_t dim, uint64_t from, uint64_t count) {
    if (row < first || dim >= dims) return;
    count = std::min(count, dims - dim);
    const uint64_t to = (chunk_first + row) * dims + dim;
    if (Copy* last = copies.empty() ? nullptr : &copies.back();
        last != nullptr && last->from + last->count == from && last->to + last->count == to) {
      last->count += count;
    } else {
      copies.push_back({from, to, count});
    }
  };
  bool uneven = false;
  const auto finished = [&](uint64_t row, const RowShape& shape) {
    if (IsValid(shape, sink)) return;
    uneven = even > 0;
    if (!uneven && row >= first) Reject(chunk_first + row, shape, sink);
  };

  bool done = false;
  do {
    const uint64_t values_offset = splitter.StartPage();
    if (even > 0) {
      const uint64_t leading = RoundUp(chunk.before(), even) - chunk.before();
      if (splitter.leading_levels() != std::min<uint64_t>(leading, chunk.header().values)) return false;
    }
    copies.clear();
    done = splitter.Split(end, piece, finished);
    if (uneven) return false;
    decoder.Write(values_offset, copies, sink);
    // Were the last row to go on, whoever reads the next page would find it uneven.
    done |= even > 0 && splitter.next_row() == end && splitter.open_row().length == even;
  } while (!done && chunk.Next());
  splitter.Close(finished);
  if (even > 0 && (uneven || splitter.next_row() != end)) return false;
  Expect(splitter.next_row() == end, "a column has fewer rows than the footer says");
  chunk.CheckCount();
  return true;
}

uint64_t DecodeEvenBinary(ColumnChunk& chunk, uint64_t first, uint64_t end, uint64_t length,
                          const BinaryVisitor& visit) {
  constexpr uint64_t kPartBytes = 512 << 10;
  const uint64_t stride = sizeof(uint32_t) + length;
  uint64_t row = first;
  while (chunk.column().physical_type() == parquet::Type::BYTE_ARRAY &&
         chunk.header().encoding == parquet::Encoding::PLAIN) {
    const ColumnChunk::Sections page = chunk.Split();
    std::vector<LevelRun> nulls;
    if (const int level = chunk.column().max_definition_level(); level > 0)
      FindLowLevels(page.definition->span_as<uint8_t>(), level, chunk.header().values, nulls);
    if (!nulls.empty() || page.values_offset + chunk.header().values * stride != chunk.body_bytes()) break;
    for (const uint64_t stop = std::min(end, chunk.before() + chunk.header().values); row < stop;) {
      const BufferPtr part = chunk.Part(page.values_offset + (row - chunk.before()) * stride,
                                        std::min(stop - row, DivideUp(kPartBytes, stride)) * stride);
      for (std::string_view rest(*part); !rest.empty(); rest.remove_prefix(stride), ++row) {
        if (LoadUnaligned<uint32_t>(rest.data()) != length) return row;
        visit(row, rest.substr(sizeof(uint32_t), length));
      }
    }
    if (row == end) break;
    Expect(chunk.Next(), "a column has fewer rows than the footer says");
  }
  chunk.CheckCount();
  return row;
}

void RejectFirstUneven(ColumnChunk& chunk, uint64_t chunk_first, VectorSink& sink) {
  bool found = false;
  const auto finished = [&](uint64_t row, const RowShape& shape) {
    if (found || IsValid(shape, sink)) return;
    Reject(chunk_first + row, shape, sink);
    found = true;
  };
  ScanShapes(chunk, nullptr, 0, chunk.rows(), finished, [&] { return found; });
  Expect(found, "a column's pages disagree with the footer");
}

void DecodeLengths(ColumnChunk& chunk, const SeekPoints* points, uint64_t first, uint64_t count,
                   Lengths& lengths) {
  const size_t wanted = lengths.size() + count;
  const auto finished = [&](uint64_t row, const RowShape& shape) {
    if (row >= first) lengths.push_back(shape.lacks_list ? 0 : shape.levels);
  };
  ScanShapes(chunk, points, first, first + count, finished, [] { return false; });
  Expect(lengths.size() == wanted, "a column has fewer rows than the footer says");
}

void DecodeValidity(ColumnChunk& chunk, const SeekPoints* points, uint64_t first, uint64_t count,
                    std::vector<bool>& validity) {
  const size_t wanted = validity.size() + count;
  const auto finished = [&](uint64_t row, const RowShape& shape) {
    if (row >= first) validity.push_back(!shape.lacks_list || shape.fault == nullptr);
  };
  ScanShapes(chunk, points, first, first + count, finished, [] { return false; });
  Expect(validity.size() == wanted, "a column has fewer rows than the footer says");
  chunk.CheckCount();
}

}  // namespace nearjoin::table
