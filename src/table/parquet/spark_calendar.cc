#include "table/parquet/spark_calendar.h"

#include <arrow/scalar.h>

#include <algorithm>
#include <format>
#include <vector>

#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr const char* kVersionNote = "org.apache.spark.version";
constexpr const char* kOldOthersNote = "org.apache.spark.legacyDateTime";
constexpr const char* kOldInt96Note = "org.apache.spark.legacyINT96";
constexpr const char* kZoneNote = "org.apache.spark.timeZone";

// In days since 1970.
constexpr int64_t kFirstGregorianDay = -141'427;
constexpr int64_t kJulianMarchOfYearZero = -719'470;
// Before 1900, Spark's two calendars also disagree on the offsets of time zones.
constexpr int64_t kFirstDayOf1900 = -25'567;

int64_t DivideDown(int64_t number, int64_t by) { return number / by - (number % by < 0 ? 1 : 0); }

// The calendars part by a day at the end of February in three of every four years that end in 00.
int64_t DaysToAdd(int64_t day) {
  if (day >= kFirstGregorianDay) return 0;
  const int64_t year = DivideDown(4 * (day - kJulianMarchOfYearZero) + 3, 4 * 365 + 1);
  return 2 - DivideDown(year, 100) + DivideDown(year, 400);
}

int64_t TicksPerDay(const arrow::DataType& type) {
  if (type.id() == Type::DATE32) return 1;
  int64_t ticks = 86'400;
  for (int unit = static_cast<const arrow::TimestampType&>(type).unit(); unit > arrow::TimeUnit::SECOND;
       --unit)
    ticks *= 1000;
  return ticks;
}

}  // namespace

std::shared_ptr<arrow::KeyValueMetadata> NotesOnCalendar(const arrow::KeyValueMetadata& notes) {
  auto kept = std::make_shared<arrow::KeyValueMetadata>();
  for (const char* key : {kVersionNote, kOldOthersNote, kOldInt96Note, kZoneNote}) {
    if (notes.Contains(key)) kept->Append(key, *notes.Get(key));
  }
  return kept;
}

SparkCalendar::SparkCalendar(const arrow::KeyValueMetadata* notes, const parquet::SchemaDescriptor& schema)
    : schema_(schema) {
  const std::string version = notes != nullptr ? notes->Get(kVersionNote).ValueOr("") : "";
  if (version.empty()) return;
  // Spark too compares its versions as text.
  has_old_others_ = version < "3.0.0" || notes->Contains(kOldOthersNote);
  has_old_int96_ = version < "3.1.0" || notes->Contains(kOldInt96Note);
  zone_ = notes->Get(kZoneNote).ValueOr("");
  for (const char* utc : {"UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"}) {
    if (zone_ == utc) zone_.clear();
  }
}

std::shared_ptr<arrow::Array> SparkCalendar::Convert(std::shared_ptr<arrow::Array> stored,
                                                     std::span<const int> leaves) const {
  if (std::ranges::none_of(leaves, [&](int leaf) { return IsOld(leaf); })) return stored;
  return arrow::MakeArray(ConvertNested(stored->data(), leaves));
}

void SparkCalendar::Mend(ValueBounds& bounds, int leaf) const {
  if (!bounds.least || !IsOld(leaf)) return;
  const arrow::Scalar& least = *bounds.least;
  if (least.type->id() == Type::DATE32 &&
      static_cast<const arrow::Date32Scalar&>(least).value >= kFirstGregorianDay)
    return;
  if (least.type->id() == Type::TIMESTAMP &&
      static_cast<const arrow::TimestampScalar&>(least).value >= kFirstDayOf1900 * TicksPerDay(*least.type))
    return;
  bounds.least = bounds.greatest = nullptr;
}

bool SparkCalendar::IsOld(int leaf) const {
  const parquet::ColumnDescriptor& column = *schema_.Column(leaf);
  if (column.physical_type() == parquet::Type::INT96) return has_old_int96_;
  if (!has_old_others_) return false;
  // Timestamps without a zone came after the old calendar.
  const parquet::LogicalType& type = *column.logical_type();
  return type.is_date() || (type.is_timestamp() &&
                            static_cast<const parquet::TimestampLogicalType&>(type).is_adjusted_to_utc());
}

SparkCalendar::DataPtr SparkCalendar::ConvertNested(const DataPtr& stored,
                                                    std::span<const int>& leaves) const {
  if (!stored->child_data.empty()) {
    DataPtr converted = stored->Copy();
    for (DataPtr& child : converted->child_data) child = ConvertNested(child, leaves);
    return converted;
  }
  Expect(!leaves.empty(), "a column has more parts than its schema");
  const int leaf = leaves.front();
  leaves = leaves.subspan(1);
  if (!IsOld(leaf)) return stored;
  if (stored->type->id() == Type::DATE32) return ConvertLeaf<int32_t>(stored, leaf);
  return stored->type->id() == Type::TIMESTAMP ? ConvertLeaf<int64_t>(stored, leaf) : stored;
}

template <typename Ticks>
SparkCalendar::DataPtr SparkCalendar::ConvertLeaf(const DataPtr& stored, int leaf) const {
  const int64_t ticks_per_day = TicksPerDay(*stored->type);
  const bool needs_zone = stored->type->id() == Type::TIMESTAMP && !zone_.empty();
  const Ticks* values = stored->GetValues<Ticks>(1);
  std::vector<Ticks> moved;
  for (int64_t i = 0; i < stored->length; ++i) {
    if (values[i] >= kFirstDayOf1900 * ticks_per_day || stored->IsNull(i)) continue;
    if (needs_zone) {
      throw Unusable(
          std::format("column {} has a time before 1900 in Spark's legacy calendar, in the zone {}",
                      Quote(schema_.Column(leaf)->path()->ToDotString()), Quote(zone_)),
          "write it again in Spark, with spark.sql.parquet.datetimeRebaseModeInWrite and "
          "int96RebaseModeInWrite set to CORRECTED");
    }
    if (moved.empty()) moved.assign(values - stored->offset, values + stored->length);
    moved[stored->offset + i] += DaysToAdd(DivideDown(values[i], ticks_per_day)) * ticks_per_day;
  }
  if (moved.empty()) return stored;
  DataPtr converted = stored->Copy();
  converted->buffers[1] = arrow::Buffer::FromVector(std::move(moved));
  return converted;
}

}  // namespace nearjoin::table
