#include "store/s3_pace.h"

#include <algorithm>
#include <vector>

namespace nearjoin {
namespace {

constexpr double kWindowSeconds = 1;
constexpr double kCrawlingShare = 1.0 / 8;  // Of the median rate.
constexpr size_t kSamples = 15;
constexpr double kAssumedRate = 8e6;  // Until there is a sample.
// Less shows only the store's latency.
constexpr size_t kLeastSampledBytes = 256 << 10;
constexpr int kMostDoublings = 6;

}  // namespace

void UsualPace::Add(double rate) {
  const std::scoped_lock lock(mutex_);
  rates_.push_back(rate);
  if (rates_.size() > kSamples) rates_.pop_front();
  if (rate_of_last_cut_ < kCrawlingShare * rate) next_cut_at_ = cuts_in_vain_ = 0;
}

bool UsualPace::AllowsCut(double rate, double now) {
  const std::scoped_lock lock(mutex_);
  std::vector<double> rates(rates_.begin(), rates_.end());
  std::ranges::sort(rates);
  const double usual = rates.empty() ? kAssumedRate : rates[rates.size() / 2];
  if (now < next_cut_at_ || rate >= kCrawlingShare * usual) return false;
  rate_of_last_cut_ = rate;
  next_cut_at_ = now + kWindowSeconds * (1 << std::min(cuts_in_vain_++, kMostDoublings));
  return true;
}

bool DownloadPace::MayGoOn(size_t received, double now) {
  if (received == 0 || is_cut_) return !is_cut_;
  if (window_began_) {
    if (now - *window_began_ < kWindowSeconds) return true;
    const double rate = static_cast<double>(received - received_before_window_) / (now - *window_began_);
    const bool ends_soon = static_cast<double>(bytes_ - received) <= rate * kWindowSeconds;
    is_cut_ = !ends_soon && usual_.AllowsCut(rate, now);
    if (!is_sampled_) usual_.Add(rate);
    is_sampled_ = true;
  }
  window_began_ = now;
  received_before_window_ = received;
  return !is_cut_;
}

void DownloadPace::Finish(double now) {
  if (!is_sampled_ && bytes_ >= kLeastSampledBytes) usual_.Add(static_cast<double>(bytes_) / (now - began_));
}

}  // namespace nearjoin
