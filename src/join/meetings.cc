#include "join/meetings.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/arrow_status.h"
#include "kernel/search.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr const char* kColumn = "meetings";  // The first row has them all.
constexpr size_t kSweeps = 2;

}  // namespace

uint64_t SumOfProbes(uint64_t position, std::span<const uint32_t> lists, const Deal* deal,
                     StripeRange stripes) {
  uint64_t sum = 0;
  for (const uint64_t list : lists) {
    if (list >= Probes::kMet) continue;
    const auto meet = [&](uint32_t stripe) {
      if (stripe - stripes.first < stripes.count) sum += Hash(list << 32 | stripe);
    };
    deal != nullptr
        ? void(std::ranges::for_each(deal->PartsOf(list), meet))
        : void(std::ranges::for_each(std::views::iota(stripes.first, stripes.first + stripes.count), meet));
  }
  return sum * (Hash(position) | 1);
}

void Dues::RequireMet(const MeetingsByStripe& met, const Partition& partition, StripeRange stripes) const {
  uint64_t open = probes;
  for (uint32_t index = 0; everywhere != 0 && index < stripes.count; ++index)
    open += everywhere * partition.fingerprints().at(stripes.first + index);
  for (const auto [stripe, sum] : met) open -= sum;
  Require(open == 0, "each probe of a query to be answered once");
}

Meetings::Meetings(const arrow::RecordBatch& carry) {
  const auto column = carry.GetColumnByName(kColumn);
  if (!column) return;
  const auto [offsets, values] = FromLists(*column);
  const auto* sums = values->data()->GetValues<uint64_t>(1);
  sums_.assign(sums, sums + values->length());
}

Meetings Meetings::After(const Step& step, const MeetingsByStripe& met) const {
  Meetings more = *this;
  for (const auto [stripe, sum] : met) {
    more.sums_.resize(std::max(more.sums_.size(), kSweeps * (stripe + 1)));
    more.sums_[kSweeps * stripe + (step.kind() == Step::PROBE_FURTHER ? 1 : 0)] = sum;
  }
  return more;
}

void Meetings::RequireAll(const Plan& plan, const Partition& partition, const Rows& queries) const {
  const uint64_t whole = partition.RequireWhole();
  const bool is_by_key = ListsAreKeys(plan) && partition.deal() != nullptr;
  const auto keys = KeysOf(*queries.batch);
  uint64_t owed = 0;
  for (size_t query = 0; const uint64_t position : queries.positions()) {
    if (is_by_key) {
      for (const uint32_t stripe : partition.deal()->PartsOf(ListOfKey(keys[query++])))
        owed += Hash(position) * partition.fingerprints()[stripe];
    } else {
      owed += Hash(position) * whole;
    }
  }
  Require(std::reduce(sums_.begin(), sums_.end()) == owed, "each query to meet all of the base that it must");
}

Batch Meetings::AddTo(const Batch& carry) const {
  if (sums_.empty() || carry->num_rows() == 0) return carry;
  std::vector<uint32_t> offsets(carry->num_rows() + 1, sums_.size());
  offsets.front() = 0;
  return Unwrap(carry->AddColumn(0, kColumn, ToLists({offsets.begin(), offsets.end()}, *ToArray(sums_))));
}

}  // namespace nearjoin
