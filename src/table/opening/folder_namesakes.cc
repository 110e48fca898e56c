#include "table/opening/folder_namesakes.h"

#include <arrow/array.h>
#include <arrow/array/util.h>
#include <arrow/compute/cast.h>

#include <algorithm>
#include <format>

#include "table/file/file_errors.h"
#include "table/filter/comparisons.h"
#include "table/listing/partitions.h"

namespace nearjoin::table {
namespace {

using ScalarPtr = std::shared_ptr<arrow::Scalar>;

constexpr uint64_t kStepRows = 1 << 16;

// What each row must have. A spelling that is unknown here may stand for any one value.
ScalarPtr ValueSpelled(const std::string& text, FileReader& reader, int column) {
  TypePtr type = HeldType(reader.field(column)->type());
  if (type->id() == arrow::Type::NA) type = arrow::large_utf8();
  const auto first = [&] {
    return Expect(Conform(*reader.ReadColumn(column, 0, 1).front(), type)->GetScalar(0));
  };
  if (IsStandIn(text) && !first()->is_valid) return arrow::MakeNullScalar(type);
  if (const auto bytes = arrow::is_binary(type->id()) ? BytesOfDigest(text) : std::nullopt) {
    ScalarPtr digest = Expect(arrow::MakeScalar(type, arrow::Buffer::FromString(*bytes)));
    if (digest->Equals(*first())) return digest;
  }
  try {
    return ParsePartitionValue(text, type);
  } catch (const std::exception&) {
    return first();
  }
}

bool StatisticsProveAll(const FileReader& reader, int column, const ScalarPtr& value) {
  const auto is_it = [&](const ScalarPtr& bound) {
    if (!bound) return false;
    const auto cast = arrow::compute::Cast(bound, value->type);
    return cast.ok() && cast->scalar()->Equals(*value);
  };
  const std::vector<ValueBounds> groups = reader.BoundsOf(column);
  return !groups.empty() && std::ranges::all_of(groups, [&](const ValueBounds& group) {
    return !group.may_have_nulls && is_it(group.least) && is_it(group.greatest);
  });
}

bool AllRowsHave(FileReader& reader, int column, const ScalarPtr& value) {
  for (uint64_t first = 0; first < reader.rows(); first += kStepRows) {
    for (const auto& piece : reader.ReadColumn(column, first, std::min(kStepRows, reader.rows() - first))) {
      const auto wanted = Expect(arrow::MakeArrayFromScalar(*value, piece->length()));
      if (!Conform(*piece, value->type)->Equals(wanted, arrow::EqualOptions().nans_equal(true))) return false;
    }
  }
  return true;
}

bool HasOnlyGaps(FileReader& reader, int column) {
  for (uint64_t first = 0; first < reader.rows(); first += kStepRows) {
    for (const auto& piece : reader.ReadColumn(column, first, std::min(kStepRows, reader.rows() - first))) {
      const auto values = Conform(*piece, HeldType(piece->type()));
      for (int64_t row = 0; row < values->length(); ++row) {
        if (values->IsNull(row)) continue;
        const std::string text = Expect(values->GetScalar(row))->ToString();
        if (!IsStandIn(text) && text != kHiveNull) return false;
      }
    }
  }
  return true;
}

[[noreturn]] void Refuse(const TableFile& file, const std::string& name, const std::string& text) {
  throw UnclearColumn(
      ErrorKind::kInput,
      std::format("it is unclear which column is {}: {} has other values in it than its folder {}",
                  Quote(name), file.file().url(), Quote(name + "=" + text)),
      "rename the column or the folders' key");
}

}  // namespace

void RequireFolderFitsRows(const TableFile& file, const std::string& name,
                           const std::optional<std::string>& text) {
  const int column = file.reader().rows() > 0 ? file.Find(name) : -1;
  if (column < 0) return;
  const ScalarPtr value = text ? ValueSpelled(*text, file.reader(), column)
                               : arrow::MakeNullScalar(HeldType(file.reader().field(column)->type()));
  if (StatisticsProveAll(file.reader(), column, value) || AllRowsHave(file.reader(), column, value)) return;
  Refuse(file, name, text.value_or("NULL"));
}

void RequireOnlyGaps(const TableFile& file, const std::string& name) {
  if (const int column = file.Find(name); column >= 0 && !HasOnlyGaps(file.reader(), column))
    Refuse(file, name, "NULL");
}

}  // namespace nearjoin::table
