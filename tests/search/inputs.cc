#include "search/inputs.h"

#include <arrow/util/float16.h>

#include <bit>
#include <format>

#include "search/vectors.h"
#include "support/tables.h"

namespace nearjoin::search {
namespace {

// What --use-dims leaves out.
constexpr size_t kUnusedDims = 8;

float ToBfloat16(double value) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(static_cast<float>(value)) & 0xFFFF0000);
}

double Storable(const Inputs& inputs, double value) {
  switch (inputs.spec.base().vector_type()) {
    case TableSpec::BFLOAT16:
      return ToBfloat16(value);
    case TableSpec::FLOAT16:
      return arrow::util::Float16::FromDouble(std::clamp(value, -6e4, 6e4)).ToDouble();
    case TableSpec::INT8:
      return std::clamp(std::round(20 * value), -128.0, 127.0);
    case TableSpec::BITS:
      return value > 0 ? 1 : 0;
    default:
      return inputs.options.contains("float64") ? value : static_cast<float>(value);
  }
}

std::string Pack(TableSpec::VectorType type, const std::vector<double>& vector) {
  std::string bytes;
  const auto append = [&](auto value) { bytes.append(reinterpret_cast<const char*>(&value), sizeof value); };
  for (size_t dim = 0; dim < vector.size(); ++dim) {
    const auto value = static_cast<float>(vector[dim]);
    if (type == TableSpec::BFLOAT16) append(static_cast<uint16_t>(std::bit_cast<uint32_t>(value) >> 16));
    if (type == TableSpec::FLOAT16) append(arrow::util::Float16::FromFloat(value).bits());
    if (type == TableSpec::FLOAT32) append(value);
    if (type == TableSpec::INT8) append(static_cast<int8_t>(value));
    if (type != TableSpec::BITS) continue;
    if (dim % 8 == 0) append('\0');
    if (value != 0) bytes.back() = static_cast<char>(bytes.back() | 0x80 >> dim % 8);
  }
  return bytes;
}

template <typename Builder>
ArrayPtr Column(std::span<const Row> rows, const auto& value_of) {
  Builder builder;
  for (const Row& row : rows) {
    const std::optional value = std::invoke(value_of, row);
    Check(value ? builder.Append(*value) : builder.AppendNull());
  }
  return Unwrap(builder.Finish());
}

ArrayPtr VectorColumn(const Inputs& inputs, std::span<const Row> rows, bool is_widened) {
  const TableSpec& spec = inputs.spec.base();
  const auto stored = [&](const Row& row) {
    std::vector<double> vector = row.vector;
    if (spec.use_dims() > 0) vector.resize(vector.size() + kUnusedDims, row.tag % 2 == 0 ? 0 : 100);
    return vector;
  };
  if (spec.vector_type() != TableSpec::AS_DECLARED)
    return Column<arrow::BinaryBuilder>(
        rows, [&](const Row& row) { return Pack(spec.vector_type(), stored(row)); });
  const auto values = std::make_shared<arrow::DoubleBuilder>();
  arrow::ListBuilder lists(arrow::default_memory_pool(), values);
  for (const Row& row : rows) {
    Check(lists.Append());
    Check(values->AppendValues(stored(row)));
  }
  const auto type = is_widened || inputs.options.contains("float64") ? arrow::float64() : arrow::float32();
  return Unwrap(arrow::compute::Cast(*Unwrap(lists.Finish()), arrow::list(type)));
}

ArrayPtr IdColumn(const Inputs& inputs, std::span<const Row> rows) {
  if (inputs.options.contains("string ids"))
    return Column<arrow::StringBuilder>(rows, [](const Row& row) { return get<std::string>(row.id); });
  return Column<arrow::Int64Builder>(rows, [](const Row& row) { return get<int64_t>(row.id); });
}

ArrayPtr FriendsColumn(std::span<const Row> rows) {
  const auto values = std::make_shared<arrow::Int64Builder>();
  arrow::ListBuilder lists(arrow::default_memory_pool(), values);
  for (const Row& row : rows) {
    const auto friends = row.Friends();
    Check(lists.Append(friends.has_value()));
    if (!friends) continue;
    for (const auto& one : *friends) Check(values->AppendOrNull(one));
  }
  return Unwrap(lists.Finish());
}

void DrawReading(Dice& dice, uint32_t dims, Inputs& inputs) {
  const auto draw = [&](const char* option, double chance) {
    return dice.Chance(chance) && inputs.options.emplace(option).second;
  };
  const auto metric = dims % 8 == 0 && dice.Chance(0.18)
                          ? JobSpec::HAMMING
                          : dice.Pick({JobSpec::COSINE, JobSpec::DOT, JobSpec::L2});
  inputs.spec.set_metric(metric);
  inputs.options.insert(JobSpec::Metric_Name(metric));
  TableSpec table;
  if (metric == JobSpec::HAMMING) {
    table.set_vector_type(TableSpec::BITS);
  } else if (dice.Chance(0.67)) {
    table.set_vector_type(
        dice.Pick({TableSpec::BFLOAT16, TableSpec::FLOAT16, TableSpec::FLOAT32, TableSpec::INT8}));
    inputs.options.insert(TableSpec::VectorType_Name(table.vector_type()));
  } else {
    draw("float64", 0.5);
  }
  if (draw("--use-dims", 0.25)) table.set_use_dims(dims);
  table.set_skip_invalid(table.vector_type() < TableSpec::INT8 && draw("--invalid skip", 0.25));
  table.set_row_ids(!draw("string ids", 0.3) && draw("--row-ids", 0.25));
  if (dims % 3 == 0) table.set_vector_column("inner.vector");
  *inputs.spec.mutable_queries() = *inputs.spec.mutable_base() = table;
  inputs.spec.mutable_queries()->set_url("/in/queries");
  inputs.spec.mutable_base()->set_url("/in/base");
}

}  // namespace

std::optional<std::vector<std::optional<int64_t>>> Row::Friends() const {
  if (tag % 23 == 1) return std::nullopt;
  std::vector<std::optional<int64_t>> friends(tag % 97 == 2 ? 400 : tag % 5);
  for (int64_t i = 0; i < std::ssize(friends); ++i) friends[i] = tag * i % 7 + 3 * i;
  if (tag % 19 == 3) friends.push_back(key == 1 ? std::nullopt : key);
  return friends;
}

Inputs DrawInputs(Dice& dice) {
  Inputs inputs;
  // An index has codes from 128 dims on, and the sieve needs 192.
  const int dims =
      dice.Chance(0.5) ? dice.Pick({128, 192, 192, 200, 203}) : dice.Pick({2, 7, 16, 24, 32, 33, 64, 72});
  DrawReading(dice, dims, inputs);
  const bool is_double = inputs.options.contains("float64");
  VectorSource source(dice, dims, is_double);
  const int keys = dice.Pick({1, 2, 5, 40});
  const int families = dice.Pick({3, 30, 300, 3000});
  const auto draw_rows = [&](size_t count, int ids, double copied_share) {
    std::vector<Row> rows(count);
    for (int tag = 0; Row& row : rows) {
      // Unique ids are in another order than the rows.
      const int64_t number = ids > 0 ? dice.Int(0, ids) : tag * 7919 % 10'007 - 100;
      row.id = inputs.spec.base().row_ids() ? tag : number;
      if (inputs.options.contains("string ids"))
        row.id = std::format("{}{}", dims % 3 == 0 ? "a-long-prefix-" : "", number);
      row.vector = source.Draw(dice);
      for (double& value : row.vector) value = Storable(inputs, value);
      if (std::cmp_less(tag, inputs.base.size()) && dice.Chance(0.2)) row.vector = inputs.base[tag].vector;
      if (tag > 0 && dice.Chance(copied_share)) row.vector = rows[dice.Int(0, std::min(tag - 1, 9))].vector;
      if (inputs.spec.base().skip_invalid() && dice.Chance(0.02)) row.vector.front() = NAN;
      if (!dice.Chance(0.05)) row.key = static_cast<int64_t>(dice.LogReal(1, keys + 1));
      if (!dice.Chance(families > 30 ? 0.1 : 0.002)) row.family = dice.Int(1, families);
      row.tag = tag++;
    }
    return rows;
  };
  const auto base_rows = static_cast<size_t>(dice.LogReal(400, dims < 128 ? 4000 : 1500));
  const int base_ids = dice.Pick({0, 0, 0, 5, 300});
  inputs.base = draw_rows(base_rows, base_ids, dice.Pick({0.0, 0.0, 0.05, 0.5}));
  if (dice.Chance(0.15)) source = VectorSource(dice, dims, is_double);
  const int queries = dice.Int(70, 250);
  inputs.queries = draw_rows(queries, /*ids=*/0, dice.Pick({0.0, 0.1, 0.6}));
  return inputs;
}

Files Encode(Dice& dice, const Inputs& inputs, const std::vector<Row>& all, bool is_widened) {
  Files files(dice.Int(1, 5));
  const int group_rows = dice.Pick({50, 200, 10'000});
  for (size_t file = 0; file < files.size(); ++file) {
    const std::span rows(all.begin() + all.size() * file / files.size(),
                         all.begin() + all.size() * (file + 1) / files.size());
    const ArrayPtr vectors = VectorColumn(inputs, rows, is_widened);
    const auto inner = Unwrap(arrow::StructArray::Make({FriendsColumn(rows), vectors},
                                                       std::vector<std::string>{"friends", "vector"}));
    const bool is_nested = !inputs.spec.base().vector_column().empty();
    files[file] = ParquetOf({{"id", IdColumn(inputs, rows)},
                             {"vector", is_nested ? Column<arrow::Int64Builder>(rows, &Row::tag) : vectors},
                             {"inner", inner},
                             {"tag", Column<arrow::Int64Builder>(rows, &Row::tag)},
                             {"key", Column<arrow::Int64Builder>(rows, &Row::key)},
                             {"family", Column<arrow::Int64Builder>(rows, &Row::family)},
                             {"bound", Column<arrow::DoubleBuilder>(rows, &Row::bound)}},
                            group_rows, parquet::WriterProperties::Builder().disable_dictionary()->build());
  }
  return files;
}

std::vector<Row> DrawEarlierBase(Dice& dice, std::vector<Row> base) {
  const double changed_share = dice.Pick({0.0, 0.02, 0.2});
  std::erase_if(base, [&](const Row&) { return dice.Chance(changed_share); });
  for (Row& row : base) {
    if (dice.Chance(changed_share)) row.vector = dice.Pick(base).vector;
  }
  if (dice.Chance(0.5)) dice.Shuffle(base);
  return base;
}

}  // namespace nearjoin::search
