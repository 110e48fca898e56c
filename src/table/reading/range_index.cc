#include "table/reading/range_index.h"

#include <arrow/array.h>

#include "table/file/file_errors.h"
#include "table/file/pandas_note.h"

namespace nearjoin::table {
namespace {

class IndexedFile : public FileReader {
 public:
  IndexedFile(std::unique_ptr<FileReader> file, const std::string& name, int64_t start, int64_t step)
      : file_(std::move(file)),
        index_column_(file_->schema()->num_fields()),
        schema_(Expect(file_->schema()->AddField(index_column_, arrow::field(name, arrow::int64())))),
        start_(start),
        step_(step) {}

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return file_->rows(); }

  FieldPtr AsWritten(int column) const override {
    return column == index_column_ ? field(column) : file_->AsWritten(Stored(column));
  }

  Survey TakeSurvey(const SurveyRequest& request) override {
    SurveyRequest stored = request;
    const uint64_t uses = std::erase(stored.attribute_columns, index_column_);
    std::erase(stored.filter_columns, index_column_);
    for (auto* some : {&stored.attribute_columns, &stored.filter_columns}) {
      for (int& column : *some) column = Stored(column);
    }
    stored.id_column = stored.id_column == index_column_ ? -1 : Stored(stored.id_column);
    stored.vector_column = Stored(stored.vector_column);
    Survey survey = file_->TakeSurvey(stored);
    survey.attribute_bytes += uses * rows() * sizeof(int64_t);
    return survey;
  }

  std::vector<ValueBounds> BoundsOf(int column) const override {
    return column == index_column_ ? std::vector<ValueBounds>() : file_->BoundsOf(Stored(column));
  }

  uint64_t RowsTogether(uint64_t first) const override { return file_->RowsTogether(first); }
  void ReadVectors(int column, VectorSink& sink) override { file_->ReadVectors(Stored(column), sink); }
  Lengths ReadLengths(int column, uint64_t first, uint64_t count) override {
    return file_->ReadLengths(Stored(column), first, count);
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    if (column != index_column_) return file_->ReadColumn(Stored(column), first, count);
    std::vector<int64_t> values(count);
    for (uint64_t i = 0; i < count; ++i) values[i] = start_ + (first + i) * step_;
    return {std::make_shared<arrow::Int64Array>(count, arrow::Buffer::FromVector(std::move(values)))};
  }

 private:
  // The fields of structs are numbered after the columns, and so after the index.
  int Stored(int column) const { return column > index_column_ ? column - 1 : column; }

  std::unique_ptr<FileReader> file_;
  int index_column_;
  std::shared_ptr<arrow::Schema> schema_;
  int64_t start_;
  int64_t step_;
};

}  // namespace

std::unique_ptr<FileReader> WithRangeIndex(std::unique_ptr<FileReader> file) {
  const std::optional<RangeIndex> index = NamedRangeIndex(*file->schema());
  if (!index) return file;
  const auto& [name, start, stop, step] = *index;
  // Other tools copy the note along when they filter or split a table, and then it no longer holds.
  const __int128 last = start + __int128{step} * (file->rows() - 1);
  const bool fits = step > 0 ? last < stop && last + step >= stop : last > stop && last + step <= stop;
  if (!fits || file->schema()->GetFieldIndex(name) >= 0) return file;
  return std::make_unique<IndexedFile>(std::move(file), name, start, step);
}

}  // namespace nearjoin::table
