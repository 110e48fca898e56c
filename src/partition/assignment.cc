#include "partition/assignment.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "ivf/sizing.h"
#include "partition/match_keys.h"
#include "partition/small_batch.h"
#include "plan/shortcuts.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

uint64_t SpilledKey(uint32_t list, uint64_t position, Twin twin) {
  constexpr uint64_t kTwinBits = 2 * ivf::kMostSpilledLists - 1;
  return (ListKey(list, position) & ~kTwinBits) | (twin.is_original ? ivf::kMostSpilledLists : 0) | twin.list;
}

// They share all but their keys with the originals.
Batch SparesOf(const Batch& originals) {
  const auto own_keys = KeysOf(*originals);
  const auto positions = Rows{originals}.positions();
  std::vector<uint64_t> keys(own_keys.size());
  for (size_t row = 0; row < keys.size(); ++row)
    keys[row] = SpilledKey(TwinOfKey(own_keys[row]).list, positions[row], {ListOfKey(own_keys[row]), true});
  return WithKeys(DropColumns(originals, originals->num_columns() - 1, 1), std::move(keys));
}

bool SpillsWith(const Plan& plan, uint32_t lists, double rivals) {
  // The planner must know that such a threshold is tight, or it would keep room for every row twice.
  constexpr double kCosineOfNearCopies = 0.9;
  if (plan.spec().metric() == JobSpec::COSINE && ThresholdOf(plan.spec()) >= kCosineOfNearCopies)
    return false;
  return MaySieve(plan) && !plan.approx().has_index() && lists > 1 && lists <= ivf::kMostSpilledLists &&
         ivf::SpillingPays(ExpectedMatches(plan.queries()), ExpectedMatches(plan.base()), lists, rivals,
                           plan.spec().recall());
}

template <typename T>
std::vector<T> ValuesAs(const Matrix& vectors) {
  static constexpr double kMost = std::numeric_limits<T>::max();
  std::vector<T> values(vectors.rows * vectors.dims);
  vectors.Visit([&](const auto* stored) {
    std::transform(stored, stored + values.size(), values.begin(),
                   [](double value) { return static_cast<T>(std::clamp(value, -kMost, kMost)); });
  });
  return values;
}

}  // namespace

std::vector<uint32_t> OwnLists(const Plan& plan, const Matrix& vectors, const Broadcasts& broadcasts,
                               Pool& pool) {
  const bool is_double = (IndexOf(plan) != nullptr ? IndexOf(plan)->table() : plan.base()).is_double();
  std::vector<uint32_t> lists(vectors.rows);
  if (vectors.is_double == is_double || !plan.has_approx()) {
    if (broadcasts.spiller) return broadcasts.spiller->Assign(vectors, pool).firsts;
    broadcasts.tree->Assign(vectors, lists, pool);
    return lists;
  }
  // The two types round differently on the way to a list. A vector that this cast changes has no equal row.
  const size_t step = DivideUp(4 * kMiB, std::max<size_t>(vectors.row_bytes(), 1));
  for (size_t first = 0; first < vectors.rows; first += step) {
    const Matrix some = vectors.Slice(first, std::min(step, vectors.rows - first));
    const auto assign = [&](const auto& values) {
      return OwnLists(plan, {values.data(), some.rows, some.dims, is_double}, broadcasts, pool);
    };
    std::ranges::copy(is_double ? assign(ValuesAs<double>(some)) : assign(ValuesAs<float>(some)),
                      &lists[first]);
  }
  return lists;
}

Batch WithListKeys(const Plan& plan, const Rows& rows, const Columns& columns, const Broadcasts& broadcasts,
                   Pool& pool) {
  std::vector<uint32_t> lists(rows.size());
  if (ListsAreKeys(plan)) {
    const MatchKeys keys(*rows.batch, columns.match_keys);
    for (size_t row = 0; row < lists.size(); ++row) lists[row] = Hash(keys[row]) % ListsOf(plan);
  } else {
    lists = OwnLists(plan, rows.vectors(), broadcasts, pool);
  }
  const auto positions = rows.positions();
  std::vector<uint64_t> keys(rows.size());
  for (size_t row = 0; row < keys.size(); ++row) keys[row] = ListKey(lists[row], positions[row]);
  return WithKeys(rows.batch, std::move(keys));
}

Batch BaseWithListKeys(const Plan& plan, const Rows& rows, const Broadcasts& broadcasts, Pool& pool) {
  if (!broadcasts.spiller) return WithListKeys(plan, rows, Columns::OfBase(plan.spec()), broadcasts, pool);
  const auto [firsts, seconds] = broadcasts.spiller->Assign(rows.vectors(), pool);
  const auto positions = rows.positions();
  std::vector<uint64_t> keys(rows.size());
  for (size_t row = 0; row < keys.size(); ++row)
    keys[row] = SpilledKey(firsts[row], positions[row], {seconds[row], false});
  const Batch originals = WithKeys(rows.batch, std::move(keys));
  return plan.layout().exchanges_base() ? Concatenate(std::vector{originals, SparesOf(originals)}, pool)
                                        : originals;
}

std::vector<Batch> WithSpares(const Plan& plan, const Broadcasts& broadcasts, std::vector<Batch> slots) {
  if (!broadcasts.spiller || plan.layout().exchanges_base()) return slots;
  for (size_t slot = 0, count = slots.size(); slot < count; ++slot) slots.push_back(SparesOf(slots[slot]));
  return slots;
}

bool MaySieve(const Plan& plan) {
  return plan.has_approx() && !IsSmallBatch(plan) && plan.base().dims() >= ivf::kFewestSievedDims &&
         Supports(Shortcut::kSieve, plan.spec());
}

bool MaySpill(const Plan& plan) { return SpillsWith(plan, ListsOf(plan), /*rivals=*/ListsOf(plan)); }

// An index's rows have descended. Only a descent parts rows that the lattice cannot, as --nprobe needs.
bool Seeks(const Plan& plan) {
  return plan.has_approx() && !plan.approx().has_index() && Supports(Shortcut::kSieve, plan.spec()) &&
         ivf::SeekingPays(ExpectedMatches(plan.base()), plan.base().dims());
}

bool HasTightThreshold(const Plan& plan, const Lists& lists) {
  constexpr double kShareOfSpread = 0.4;  // A cosine of about 0.87, among text embeddings.
  const Metric metric = MetricOf(plan.spec());
  const double threshold = ThresholdOf(plan.spec());
  if (!std::isfinite(threshold) || metric == Metric::kDot || plan.spec().nprobe() > 0 ||
      lists.spreads().empty())
    return false;
  std::vector spreads(lists.spreads().begin(), lists.spreads().end());
  std::ranges::sort(spreads);
  const double squared_distance = metric == Metric::kL2 ? threshold * threshold : 2 * (1 - threshold);
  return squared_distance < kShareOfSpread * spreads[spreads.size() / 2];
}

bool Sieves(const Plan& plan, const Lists& lists) {
  return MaySieve(plan) && !HasTightThreshold(plan, lists) &&
         ivf::SievingPays(ExpectedMatches(plan.queries()), KOfMethod(plan.spec()),
                          ExpectedMatches(plan.base()), lists.spreads_size(), lists.rivals());
}

bool Spills(const Plan& plan, uint32_t lists, double rivals) {
  return MaySpill(plan) && SpillsWith(plan, lists, rivals);
}

}  // namespace nearjoin
