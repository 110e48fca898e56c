// Turns Arrow's returned statuses into exceptions, where a failure can only be a bug.
#pragma once

#include <arrow/result.h>
#include <arrow/status.h>

#include <utility>

#include "base/error.h"

namespace nearjoin {

inline void Check(const arrow::Status& status) {
  if (!status.ok()) throw Error(ErrorKind::kInternal, status.ToString());
}

template <typename T>
T Unwrap(arrow::Result<T> result) {
  Check(result.status());
  return std::move(result).ValueUnsafe();
}

}  // namespace nearjoin
