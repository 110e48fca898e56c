#include "store/s3_pace.h"

#include <algorithm>
#include <utility>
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
constexpr double kLeftAloneSeconds = 180;

}  // namespace

void UsualPace::Add(double rate) {
  const std::scoped_lock lock(mutex_);
  rates_.push_back(rate);
  if (rates_.size() > kSamples) rates_.pop_front();
  if (rate_of_last_cut_ < kCrawlingShare * rate) next_cut_at_ = cuts_in_vain_ = 0;
}

double UsualPace::Usual() const {
  std::vector<double> rates(rates_.begin(), rates_.end());
  std::ranges::sort(rates);
  return rates.empty() ? kAssumedRate : rates[rates.size() / 2];
}

void UsualPace::NoteRest(const std::string& url, size_t bytes, double seconds) {
  const std::scoped_lock lock(mutex_);
  if (seconds < kWindowSeconds + static_cast<double>(bytes) / (kCrawlingShare * Usual())) cut_at_.erase(url);
}

bool UsualPace::AllowsCut(const std::string& url, double rate, double now) {
  const std::scoped_lock lock(mutex_);
  if (now < next_cut_at_ || rate >= kCrawlingShare * Usual()) return false;
  std::erase_if(cut_at_, [&](const auto& cut) { return now - cut.second > kLeftAloneSeconds; });
  if (!cut_at_.emplace(url, now).second) return false;
  rate_of_last_cut_ = rate;
  next_cut_at_ = now + kWindowSeconds * (1 << std::min(cuts_in_vain_++, kMostDoublings));
  return true;
}

void DownloadPace::BeginRequest(size_t bytes, double now) {
  was_cut_ |= std::exchange(is_cut_, false);
  bytes_ = bytes;
  began_ = now;
  window_began_.reset();
  is_sampled_ = false;
}

bool DownloadPace::MayGoOn(size_t received, double now) {
  if (received == 0 || is_cut_) return !is_cut_;
  if (window_began_) {
    if (now - *window_began_ < kWindowSeconds) return true;
    const double rate = static_cast<double>(received - received_before_window_) / (now - *window_began_);
    const bool ends_soon = static_cast<double>(bytes_ - received) <= rate * kWindowSeconds;
    is_cut_ = !ends_soon && usual_.AllowsCut(url_, rate, now);
    if (!is_sampled_) usual_.Add(rate);
    is_sampled_ = true;
  }
  window_began_ = now;
  received_before_window_ = received;
  return !is_cut_;
}

void DownloadPace::Finish(double now) {
  if (was_cut_) usual_.NoteRest(url_, bytes_, now - began_);
  if (!is_sampled_ && bytes_ >= kLeastSampledBytes) usual_.Add(static_cast<double>(bytes_) / (now - began_));
}

}  // namespace nearjoin
