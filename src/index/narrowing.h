// A join's filter may be an index's own, AND further terms on the columns that the index carries.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/approx.pb.h"
#include "table/filter/filter.h"

namespace nearjoin {

inline bool HasOtherFilter(const Snapshot& indexed, const Snapshot& base) {
  return indexed.spec().where() != base.spec().where();
}

// What `wanted` asks beyond `own`, with only the columns that this names. Empty if it lacks a term of `own`.
// Either may be no filter.
std::optional<table::ParsedFilter> FurtherTerms(const std::string& own, const std::string& wanted);

bool CarriesInAnyCase(const Snapshot& indexed, const std::string& name);

// `base` has a filter with such terms. Empty unless they are sure to pass the same rows of the index as of
// the base's files.
std::optional<Narrowing> NarrowingFor(const Snapshot& indexed, const Snapshot& base);

class NarrowingTest {
 public:
  NarrowingTest(const Narrowing& narrowing, const std::string& wanted);

  // Whether each row passes, or null if all do. The rows end with the narrowing's columns.
  std::shared_ptr<arrow::BooleanArray> Evaluate(const arrow::RecordBatch& stored) const;

 private:
  std::vector<table::TypePtr> types_;
  std::optional<table::Filter> filter_;
};

}  // namespace nearjoin
