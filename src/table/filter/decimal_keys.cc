#include "table/filter/decimal_keys.h"

#include <arrow/array.h>
#include <arrow/builder.h>
#include <arrow/compute/function.h>
#include <arrow/compute/kernel.h>
#include <arrow/compute/registry.h>
#include <arrow/util/decimal.h>

#include <string>

#include "base/arrow_status.h"

namespace nearjoin::table {
namespace {

namespace compute = arrow::compute;

constexpr const char* kFunction = "nearjoin_decimal_key";

std::string SortableBytes(const arrow::Decimal256& number) {
  auto little_endian = number.ToBytes();
  little_endian.back() ^= 0x80;
  return {little_endian.rbegin(), little_endian.rend()};
}

// A key has the whole part, and then the fraction in 76 digits. Both have the number's sign.
arrow::Status MakeKeys(compute::KernelContext* context, const compute::ExecSpan& batch,
                       compute::ExecResult* out) {
  const arrow::Decimal256Array decimals(batch[0].array.ToArrayData());
  const int32_t scale = static_cast<const arrow::DecimalType&>(*decimals.type()).scale();
  arrow::LargeBinaryBuilder keys(context->memory_pool());
  for (int64_t row = 0; row < decimals.length(); ++row) {
    if (decimals.IsNull(row)) {
      ARROW_RETURN_NOT_OK(keys.AppendNull());
      continue;
    }
    ARROW_ASSIGN_OR_RAISE(
        const auto parts,
        arrow::Decimal256(decimals.GetValue(row)).Divide(arrow::Decimal256::GetScaleMultiplier(scale)));
    const auto fraction = parts.second.IncreaseScaleBy(arrow::Decimal256Type::kMaxPrecision - scale);
    ARROW_RETURN_NOT_OK(keys.Append(SortableBytes(parts.first) + SortableBytes(fraction)));
  }
  ARROW_ASSIGN_OR_RAISE(const auto finished, keys.Finish());
  out->value = finished->data();
  return arrow::Status::OK();
}

// Arrow looks its functions up without a lock, so this must come before any other thread starts.
const arrow::Status kRegistered = [] {
  compute::ScalarKernel kernel({arrow::Type::DECIMAL256}, arrow::large_binary(), MakeKeys);
  kernel.null_handling = compute::NullHandling::COMPUTED_NO_PREALLOCATE;
  kernel.mem_allocation = compute::MemAllocation::NO_PREALLOCATE;
  const auto function =
      std::make_shared<compute::ScalarFunction>(kFunction, compute::Arity::Unary(), compute::FunctionDoc());
  ARROW_RETURN_NOT_OK(function->AddKernel(std::move(kernel)));
  return compute::GetFunctionRegistry()->AddFunction(function);
}();

}  // namespace

compute::Expression DecimalKey(const compute::Expression& decimal) {
  Check(kRegistered);
  return compute::call(kFunction, {decimal});
}

}  // namespace nearjoin::table
