#include "partition/stripe_loads.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/arithmetic.h"
#include "plan/spec.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Shipping a query to a stripe costs about as much as so many pairs.
constexpr double kPairsPerVisit = 30'000;
// Rules for a recall of 0.95 had limits from 0.8 to 3.5. The loads' shares hardly depend on it.
constexpr double kUsualLimit = 2;
// Chance then moves a worker's load by about 3%.
constexpr double kRoutedPerWorker = 512;
constexpr uint32_t kSpansPerStripe = 4;

std::vector<float> AsMultiplesOfMean(const std::vector<double>& loads) {
  const double mean = std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size());
  std::vector<float> multiples(loads.size(), 1);
  for (size_t stripe = 0; mean > 0 && stripe < loads.size(); ++stripe)
    multiples[stripe] = static_cast<float>(loads[stripe] / mean);
  return multiples;
}

uint32_t SpanOf(uint64_t list, uint64_t stripes, const Lists& lists) {
  return list * kSpansPerStripe * stripes / lists.sampled_rows_size();
}

}  // namespace

std::vector<float> LoadsByCounts(const Deal& base, const Deal& queries) {
  return AsMultiplesOfMean(
      base.RowsOfParts([&](uint32_t list) { return static_cast<double>(queries.RowsOf(list)); }));
}

bool RoutesAhead(const Plan& plan) {
  return plan.has_approx() && plan.layout().exchanges_base() && !plan.layout().holds_codes() &&
         plan.fleet().workers() > 1;
}

ProbeRule LikelyRule(const Plan& plan, const Lists& lists) {
  ProbeRule rule;
  // Under dot, a limit has no usual scale.
  if (plan.spec().nprobe() > 0 || MetricOf(plan.spec()) == Metric::kDot) {
    rule.set_nprobe(std::ceil(ExpectedProbes(plan.spec(), lists.spreads_size(), lists.rivals())));
  } else {
    rule.mutable_limits()->resize(lists.spreads_size(), kUsualLimit);
  }
  return rule;
}

// A span's rows count its probes, and its bytes their pairs.
ListCounts RouteAhead(const Plan& plan, const Broadcasts& broadcasts, const Batch& queries,
                      size_t most_probes, Pool& pool) {
  if (!broadcasts.likely_router) return {};
  const double share =
      kRoutedPerWorker * plan.fleet().workers() / std::max<double>(ExpectedMatches(plan.queries()), 1);
  const auto keys = KeysOf(*queries);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < keys.size(); ++row) {
    if (static_cast<uint32_t>(keys[row]) < share * 0x1p32) rows.push_back(row);
  }
  if (rows.empty()) return {};
  const Rows routed{Take(queries, ToArray(std::move(rows)))};

  const Lists& lists = broadcasts.lists();
  const ProbeRule rule = LikelyRule(plan, lists);
  const uint32_t stripes = plan.layout().stripes() * plan.layout().passes();
  const double rows_per_sampled = static_cast<double>(ExpectedMatches(plan.base())) /
                                  std::reduce(lists.sampled_rows().begin(), lists.sampled_rows().end(), 1.0);
  ListCounts spans;
  spans.bytes.resize(size_t{kSpansPerStripe} * stripes);
  std::vector<size_t> last_visitor(stripes, SIZE_MAX);
  for (size_t query = 0; query < routed.size();) {
    const Matrix rest = routed.vectors().Slice(query, routed.size() - query);
    const Ragged<uint32_t> probes = broadcasts.likely_router->Probe(rest, rule, pool, most_probes).lists;
    for (size_t each = 0; each < probes.size(); ++each, ++query) {
      for (const uint32_t list : probes[each]) {
        const uint32_t span = SpanOf(list, stripes, lists);
        const bool visits = std::exchange(last_visitor[span / kSpansPerStripe], query) != query;
        spans.Add(span, 1, 0);
        spans.bytes[span] +=
            rows_per_sampled * lists.sampled_rows(static_cast<int>(list)) + (visits ? kPairsPerVisit : 0);
      }
    }
  }
  return spans;
}

std::vector<float> LoadsByRoutes(const Deal& base, const Lists& lists, const ListCounts& routed) {
  const auto span_of = [&](uint32_t list) { return SpanOf(list, base.stored().parts(), lists); };
  std::vector<double> rows(size_t{kSpansPerStripe} * base.stored().parts());
  for (int list = 0; list < lists.sampled_rows_size(); ++list) rows[span_of(list)] += base.RowsOf(list);
  return AsMultiplesOfMean(base.RowsOfParts([&](uint32_t list) {
    return base.RowsOf(list) > 0 ? routed.BytesOf(span_of(list)) / rows.at(span_of(list)) : 0;
  }));
}

}  // namespace nearjoin
