#include "partition/assignment.h"

#include "partition/match_keys.h"
#include "plan/steps.h"

namespace nearjoin {

Batch WithListKeys(const Plan& plan, const Rows& rows, const Columns& columns, const Findings& findings,
                   Precision precision, Pool& pool) {
  std::vector<uint32_t> lists(rows.size());
  if (ListsAreKeys(plan)) {
    const MatchKeys keys(*rows.batch, columns.match_keys);
    for (size_t row = 0; row < lists.size(); ++row) lists[row] = Hash(keys[row]) % ListsOf(plan);
  } else if (precision == Precision::kRough) {
    findings.tree->AssignRoughly(rows.vectors(), lists, pool);
  } else {
    findings.tree->Assign(rows.vectors(), lists, pool);
  }
  const auto positions = rows.positions();
  std::vector<uint64_t> keys(rows.size());
  for (size_t row = 0; row < keys.size(); ++row) keys[row] = ListKey(lists[row], positions[row]);
  return WithKeys(rows.batch, std::move(keys));
}

}  // namespace nearjoin
