#include "store/s3_silence.h"

#include <algorithm>
#include <format>
#include <random>
#include <utility>

#include "store/url.h"

namespace nearjoin {
namespace {

constexpr double kNotableSeconds = 2;  // Of silence.
constexpr double kPromptSeconds = 1;
// A made-up key may lie on the crowded shard too, so the next waits only this long for each that is open.
constexpr double kSecondsPerOpenQuestion = 0.5;
// A longer time between two looks was a pause of this process.
constexpr double kLongestLookSeconds = 5;

}  // namespace

double Silences::LastSignOfLife(const std::string& url, double now) {
  std::unique_lock lock(mutex_);
  Bucket& bucket = buckets_[url.substr(0, url.find('/', kS3Scheme.size()))];
  const double answered_at = bucket.answered_at;
  if (now - answered_at < kNotableSeconds ||
      now - bucket.asked_at < kSecondsPerOpenQuestion * std::max(1, bucket.questions))
    return answered_at;
  bucket.asked_at = now;
  ++bucket.questions;
  lock.unlock();
  ask_(std::format("{}.{:08x}", url, std::random_device()()), [this, &bucket](std::optional<double> at) {
    const std::scoped_lock ending(mutex_);
    --bucket.questions;
    bucket.answered_at = at.value_or(bucket.answered_at);
  });
  return answered_at;
}

double Silences::NoteSilence(const std::string& url, double since, double now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(objects_, [&](const auto& each) { return now - each.second.seen_at > kSilentStoreSeconds; });
  SilentObject& object = objects_.try_emplace(url, since).first->second;
  object.seen_at = now;
  return object.since;
}

void Silences::NoteAnswer(const std::string& url, double after_seconds, double now) {
  const std::scoped_lock lock(mutex_);
  objects_.erase(url);
  patience_.NoteAnswerAfter(after_seconds, now);
}

double Silences::PatienceSeconds(double least, double now) {
  const std::scoped_lock lock(mutex_);
  return patience_.Seconds(least, now);
}

bool SilenceWatch::MayGoOn(uint64_t bytes, double now) {
  const bool was_paused = now - std::exchange(looked_at_, now) > kLongestLookSeconds;
  if (std::exchange(bytes_, bytes) != bytes || was_paused) {
    if (now - moved_at_ >= kNotableSeconds && !was_paused) NoteAnswer();
    moved_at_ = life_at_ = now;
    excused_seconds_ = 0;
    is_object_prompt_ = nullptr;
  }
  if (now - moved_at_ < kNotableSeconds) return true;

  const double since = all_.NoteSilence(request_.url, moved_at_, now);
  // A call that was given up stays only to show how late its answer is.
  if (now - since < kSilentObjectSeconds && !deadline::IsGivenUp()) {
    if (const double life_at = all_.LastSignOfLife(request_.url, now); life_at > life_at_) {
      life_at_ = life_at;
      request_.on_life();
    }
    if (IsHung(moved_at_ - since, now)) return false;
  }
  return now - life_at_ < kSilentStoreSeconds;
}

bool SilenceWatch::IsHung(double earlier_seconds, double now) {
  const double at_stake = request_.resumes ? 0 : moved_at_ - began_;
  const double limit = all_.PatienceSeconds(
      std::max({request_.least_seconds, at_stake, 2 * earlier_seconds, 2 * excused_seconds_}), now);
  const double silence = now - moved_at_;
  if (!is_object_prompt_ && silence >= limit - 2 * kPromptSeconds) {
    is_object_prompt_ = std::make_shared<std::atomic<bool>>();
    all_.ask_(request_.url, [is_prompt = is_object_prompt_, now](std::optional<double> at) {
      *is_prompt = at && *at - now < kPromptSeconds;
    });
    return false;
  }
  if (silence < limit) return false;
  excused_seconds_ = silence;
  return *std::exchange(is_object_prompt_, nullptr);
}

}  // namespace nearjoin
