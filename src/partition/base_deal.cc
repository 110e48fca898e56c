#include "partition/base_deal.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "exchange/even_bytes.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr uint32_t kChunksPerEarlyOne = 8;
// Chance then moves a stripe's size by under 2%, so that even among thousands none outgrows its room.
constexpr uint64_t kEarlyRowsPerStripe = 4000;
// About one chunk for each worker. Those are read side by side, so counting them all costs little time.
constexpr uint64_t kStripesPerFirstChunk = 3;
// The deal waits for the slowest of its chunks, and more than these make it hardly any truer.
constexpr uint64_t kPlentyOfChunks = 512;
// In bytes, as multiples of the mean. The plan has room for the first. An early deal needs some to spare.
constexpr double kLargestStripe = 9.0 / 8;
constexpr double kLargestStripeDealt = 1.1;
// A list is under-counted if it has so many times more of the sample than of the first chunks.
constexpr double kUndercounted = 3;
// Shipping a query to a stripe costs about as much as so many pairs.
constexpr double kPairsPerVisit = 30'000;
// So many sampled visits say as much about a stripe as the counts do.
constexpr double kVisitsWorthTheCounts = 30;
// Rules for a recall of 0.95 had limits from 0.8 to 3.5. The loads' shares hardly depend on it.
constexpr double kUsualLimit = 2;

std::vector<float> AsMultiplesOfMean(const std::vector<double>& loads) {
  const double mean = std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size());
  std::vector<float> multiples(loads.size(), 1);
  for (size_t stripe = 0; mean > 0 && stripe < loads.size(); ++stripe)
    multiples[stripe] = static_cast<float>(loads[stripe] / mean);
  return multiples;
}

}  // namespace

// It goes by the chunks and the number of stripes alone, so that plans for other fleets deal alike.
uint32_t EarlyChunks(const Plan& plan) {
  const uint64_t all = plan.chunks_size();
  const uint64_t stripes = uint64_t{plan.layout().stripes()} * plan.layout().passes();
  uint64_t chunk_rows = 1;
  for (const RowRange& chunk : plan.chunks()) chunk_rows = std::max(chunk_rows, chunk.count());
  const uint64_t telling = DivideUp(SizeOf("early rows", 16, kEarlyRowsPerStripe) * stripes, chunk_rows);
  const uint64_t plenty = std::max(kPlentyOfChunks, 2 * telling);
  return std::max(std::min<uint64_t>(DivideUp(all, SizeOf("early chunks", 1, kChunksPerEarlyOne)), plenty),
                  std::min({telling, stripes / kStripesPerFirstChunk, all}));
}

StoredDeal DealByCounts(const Layout& layout, const ListCounts& counts, const Deal* early) {
  // Each pass is to keep its own region of the lists.
  if (early != nullptr && RegionsOf(layout) == 1) {
    const auto mended =
        Deal(Deal::Recount(early->stored(), counts)).Mended(static_cast<double>(layout.most_stripe_rows()));
    if (mended && BytesOfLargestPart(*mended, counts) <= kLargestStripe) return *mended;
  }
  return WithEvenBytes(
      Deal::Make(counts, layout.stripes() * layout.passes(), layout.runs_per_stripe(), RegionsOf(layout)),
      counts, kLargestStripeDealt);
}

StoredDeal DealEarly(const Plan& plan, const Findings& findings, const ListCounts& first_counts) {
  const auto& sampled = findings.lists().sampled_rows();
  const double all_sampled = std::reduce(sampled.begin(), sampled.end(), 1.0);
  const double all_counted = std::reduce(first_counts.rows.begin(), first_counts.rows.end(), 1.0);
  double missed = 0;
  for (size_t list = 0; const uint32_t rows : sampled) {
    const double counted = list < first_counts.rows.size() ? first_counts.rows[list] : 0;
    // Among thousands of stripes, what chance adds to the lists' samples would sum to a whole one.
    missed += std::max(0.0, (rows - std::sqrt(rows)) / all_sampled - kUndercounted * counted / all_counted);
    ++list;
  }
  const Layout& layout = plan.layout();
  if (missed * layout.stripes() * layout.passes() >= 1) return {};
  StoredDeal deal = DealByCounts(layout, first_counts);
  deal.clear_checksum_of_list();
  // A list that these chunks lack may still have rows.
  deal.mutable_rows_of_list()->resize(std::max(sampled.size(), deal.rows_of_list_size()), 0);
  const double scale = static_cast<double>(plan.chunks_size()) / std::max(EarlyChunks(plan), 1U);
  for (uint64_t& rows : *deal.mutable_rows_of_list())
    rows = std::max<uint64_t>(1, static_cast<double>(rows) * scale);
  return deal;
}

bool StripesFit(const Layout& layout, const Deal& deal, const ListCounts& tallies) {
  const std::vector<uint64_t> bytes = deal.SumsOfParts(tallies.bytes);
  return std::ranges::max(deal.SumsOfParts(tallies.rows)) <= layout.most_stripe_rows() &&
         static_cast<double>(std::ranges::max(bytes) * bytes.size()) <=
             kLargestStripe * std::reduce(bytes.begin(), bytes.end(), 0.0);
}

std::vector<float> LoadsByCounts(const Deal& base, const Deal& queries) {
  return AsMultiplesOfMean(
      base.RowsOfParts([&](uint32_t list) { return static_cast<double>(queries.RowsOf(list)); }));
}

std::vector<float> LoadsByProbes(const Deal& base, const Deal& queries,
                                 const std::function<Ragged<uint32_t>(size_t)>& probes_from) {
  const std::vector<float> guessed = LoadsByCounts(base, queries);
  std::vector<double> probers(base.stored().rows_of_list_size());
  std::vector<double> visits(guessed.size());
  std::vector<size_t> last_visitor(guessed.size(), SIZE_MAX);
  size_t query = 0;
  for (Ragged<uint32_t> probes = probes_from(0); probes.size() > 0; probes = probes_from(query)) {
    for (size_t i = 0; i < probes.size(); ++i, ++query) {
      for (const uint32_t list : probes[i]) {
        if (list < probers.size()) ++probers[list];
        for (const uint32_t stripe : base.PartsOf(list))
          visits[stripe] += std::exchange(last_visitor[stripe], query) != query ? 1 : 0;
      }
    }
  }
  std::vector<double> loads = base.RowsOfParts([&](uint32_t list) { return probers[list]; });
  const auto doubt = [&](size_t stripe) {
    return kVisitsWorthTheCounts / (kVisitsWorthTheCounts + visits[stripe]);
  };
  // The guesses get the scale of the stripes for which they stand in.
  double seen_sum = 0;
  double guessed_sum = 1e-9;
  for (size_t stripe = 0; stripe < loads.size(); ++stripe) {
    loads[stripe] += kPairsPerVisit * visits[stripe];
    seen_sum += doubt(stripe) * loads[stripe];
    guessed_sum += doubt(stripe) * guessed[stripe];
  }
  for (size_t stripe = 0; stripe < loads.size(); ++stripe)
    loads[stripe] = std::lerp(loads[stripe], guessed[stripe] * seen_sum / guessed_sum, doubt(stripe));
  return AsMultiplesOfMean(loads);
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

}  // namespace nearjoin
