#include "base/spare_copy.h"

#include <algorithm>
#include <mutex>
#include <queue>
#include <set>
#include <utility>

#include "base/huge_pages.h"

namespace nearjoin {
namespace {

// Copies grow to so much of the bound, so that its ups and downs cause few reads.
constexpr double kFilledShare = 7.0 / 8;

// They are never destroyed, since threads outlive main. The mutex guards every copy's counts too. A view that
// cannot be made is ended while it is held.
std::recursive_mutex& mutex = *new std::recursive_mutex;
std::set<SpareCopy*>& copies = *new std::set<SpareCopy*>;
uint64_t bound = 0;
uint64_t bytes_of_all = 0;
uint64_t size_of_all = 0;

}  // namespace

SpareCopy::SpareCopy(uint64_t size) : size_(size) {
  const std::lock_guard lock(mutex);
  copies.insert(this);
  size_of_all += size_;
}

SpareCopy::~SpareCopy() {
  const std::lock_guard lock(mutex);
  bytes_of_all -= held_bytes_;
  size_of_all -= size_;
  copies.erase(this);
}

SpareCopy::View SpareCopy::Pin(uint64_t bytes) {
  ++views_;
  return {new std::string_view(pages_->data(), bytes),
          [self = shared_from_this()](const std::string_view* view) {
            delete view;
            const std::lock_guard lock(mutex);
            --self->views_;
            Shed();
          }};
}

SpareCopy::View SpareCopy::Start(const Fill& fill) {
  std::unique_lock lock(mutex);
  const auto most = static_cast<uint64_t>(kFilledShare * static_cast<double>(bound));
  const double share = static_cast<double>(most) / static_cast<double>(size_of_all);
  const auto fair = static_cast<uint64_t>(share * size_);
  // It takes only whole pages of its share from richer copies.
  uint64_t wanted = std::min(size_, RoundUp(fair, kHugePageBytes));
  if (bytes_of_all - held_bytes_ + wanted > most)
    wanted = std::min(size_, fair / kHugePageBytes * kHugePageBytes);
  if (!is_filling_ && wanted > valid_bytes_)
    return GrowTo(std::max(wanted, held_bytes_), fill, std::move(lock));
  // Views that overlap must not keep the copy beyond the bound for good.
  return valid_bytes_ == 0 || bytes_of_all > bound ? nullptr : Pin(valid_bytes_);
}

SpareCopy::View SpareCopy::GrowTo(uint64_t bytes, const Fill& fill,
                                  std::unique_lock<std::recursive_mutex> lock) {
  if (!pages_) pages_.emplace(size_);
  // A run may bring pages from an earlier use.
  if (held_bytes_ == 0 && bytes < size_) pages_->DiscardFrom(bytes);
  View view = Pin(bytes);
  bytes_of_all += bytes - std::exchange(held_bytes_, bytes);
  Shed();
  is_filling_ = true;
  lock.unlock();
  try {
    fill(pages_->data(), valid_bytes_, bytes);
  } catch (...) {
    lock.lock();
    is_filling_ = false;
    throw;
  }
  lock.lock();
  is_filling_ = false;
  valid_bytes_ = bytes;
  return view;
}

void SpareCopy::CutTo(uint64_t bytes) {
  pages_->DiscardFrom(bytes);
  bytes_of_all -= std::exchange(held_bytes_, bytes) - bytes;
  valid_bytes_ = std::min(valid_bytes_, bytes);
}

// A huge page at a time, from the copy whose last one lies the furthest back.
void SpareCopy::Shed() {
  if (bytes_of_all <= bound) return;
  const auto last_page = [](const SpareCopy* copy) {
    return (copy->held_bytes_ - 1) / kHugePageBytes * kHugePageBytes;
  };
  std::priority_queue<std::pair<double, SpareCopy*>> queue;
  const auto enter = [&](SpareCopy* copy) {
    if (copy->views_ > 0 || copy->held_bytes_ == 0) return;
    queue.emplace(static_cast<double>(last_page(copy) + copy->held_bytes_) / static_cast<double>(copy->size_),
                  copy);
  };
  std::ranges::for_each(copies, enter);
  while (bytes_of_all > bound && !queue.empty()) {
    SpareCopy* copy = queue.top().second;
    queue.pop();
    copy->CutTo(last_page(copy));
    enter(copy);
  }
}

void SpareCopy::SetBound(uint64_t bytes) {
  const std::lock_guard lock(mutex);
  bound = bytes;
  Shed();
}

uint64_t SpareCopy::BytesOfAll() {
  const std::lock_guard lock(mutex);
  return bytes_of_all;
}

}  // namespace nearjoin
