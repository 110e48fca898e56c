#include "partition/base_deal.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "exchange/even_bytes.h"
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
constexpr double kLargestSampledStripe = 1.5;  // A plan that deals by the sample has room for it.
// A list is under-counted if it has so many times more of the sample than of the first chunks.
constexpr double kUndercounted = 3;

double LargestStripe(const Layout& layout) {
  return layout.deals_by_sample() ? kLargestSampledStripe : kLargestStripe;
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
    if (mended && BytesOfLargestPart(*mended, counts) <= LargestStripe(layout)) return *mended;
  }
  return WithEvenBytes(
      Deal::Make(counts, layout.stripes() * layout.passes(), layout.runs_per_stripe(), RegionsOf(layout)),
      counts, kLargestStripeDealt);
}

StoredDeal DealEarly(const Plan& plan, const Broadcasts& broadcasts, const ListCounts& first_counts) {
  const auto& sampled = broadcasts.lists().sampled_rows();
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

StoredDeal DealBySample(const Plan& plan, const Lists& lists) {
  ListCounts counts;
  // A list that the sample missed may still have rows.
  for (const uint32_t rows : lists.sampled_rows()) counts.rows.push_back(rows + 1);
  return DealByCounts(plan.layout(), counts);
}

bool StripesFit(const Layout& layout, const Deal& deal, const ListCounts& tallies) {
  const std::vector<uint64_t> bytes = deal.SumsOfParts(tallies.bytes);
  return std::ranges::max(deal.SumsOfParts(tallies.rows)) <= layout.most_stripe_rows() &&
         static_cast<double>(std::ranges::max(bytes) * bytes.size()) <=
             LargestStripe(layout) * std::reduce(bytes.begin(), bytes.end(), 0.0);
}

}  // namespace nearjoin
