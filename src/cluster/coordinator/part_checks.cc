#include "cluster/coordinator/part_checks.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "job/commit.h"
#include "job/stored_parts.h"
#include "plan/folders.h"

namespace nearjoin {
namespace {

// A file system that keeps checksums shows damage as a failed read, like a passing fault.
constexpr double kUnreadableSeconds = 3 * kTakeOverStuckSeconds;

PartChecks::Found UnlessOutputIsLost(Store& store, const Plan& plan,
                                     const std::function<std::vector<Task>()>& find, bool is_repeat = false) {
  try {
    std::vector<Task> tasks = find();
    if (tasks.empty() || SeesOutput(store, plan)) return tasks;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    if (!SeesOutput(store, plan)) return std::nullopt;
    if (is_repeat) throw;
    // It may only just have got the output back.
    return UnlessOutputIsLost(store, plan, find, /*is_repeat=*/true);
  }
  return std::nullopt;
}

}  // namespace

PartChecks::PartChecks(Runtime& runtime, const Plan& plan,
                       std::shared_ptr<const std::vector<Receipt>> receipts, std::function<void(Found)> done,
                       Scope::OnError failed)
    : runtime_(runtime),
      plan_(std::make_shared<const Plan>(plan)),
      done_(std::move(done)),
      failed_(std::move(failed)) {
  Run(std::move(receipts));
}

Detached PartChecks::Run(std::shared_ptr<const std::vector<Receipt>> receipts) {
  // The workers begin while the leader lists the parts.
  lots_ = LotsOf(*plan_, *receipts);
  if (lots_.size() > 1) first_number_ = runtime_.Random();
  for (size_t lot = 0; lot < lots_.size(); ++lot) open_.insert(lot);
  untaken_ = open_;
  // The first lot is the leader's, so the checks cannot end before the listing.
  untaken_.erase(0);
  const Found missing = co_await scope_.Persist(
      [&store = runtime_.store(), plan = plan_, receipts] {
        return UnlessOutputIsLost(store, *plan,
                                  [&] { return TasksWithMissingParts(store, *plan, *receipts); });
      },
      failed_);
  if (!missing || !missing->empty() || lots_.empty()) co_return Finish(missing);
  for (untaken_.insert(0); !open_.empty();) {
    const size_t lot = *(untaken_.empty() ? open_ : untaken_).begin();
    untaken_.erase(lot);
    const double began = runtime_.Now();
    const auto has_long_failed = std::make_shared<std::atomic<bool>>();
    const Found found = co_await scope_.Persist(
        [&store = runtime_.store(), &pool = runtime_.store_pool(), plan = plan_, parts = lots_[lot],
         has_long_failed] {
          const std::string witness = *has_long_failed ? JobMarkerUrl(*plan) : "";
          return UnlessOutputIsLost(store, *plan,
                                    [&] { return TasksWithDamagedParts(store, parts, pool, witness); });
        },
        [this, began, has_long_failed](const Error& error) {
          *has_long_failed = runtime_.Now() - began > kUnreadableSeconds;
          failed_(error);
        });
    if (!found) co_return Finish(found);
    longest_seconds_ = std::max(longest_seconds_, runtime_.Now() - began);
    damaged_.insert(damaged_.end(), found->begin(), found->end());
    Close(lot);
  }
}

void PartChecks::Share(const std::vector<Address>& workers, uint32_t most_calls) {
  const double now = runtime_.Now();
  most_asked_ = most_calls / kPartsReadAtOnce;
  // Until one lot is done, nothing tells how long they take.
  std::erase_if(asked_at_, [&](const auto& asked) {
    return longest_seconds_ > 0 && now - asked.second > Patience() && untaken_.insert(asked.first).second;
  });
  for (const Address& worker : workers) {
    if (untaken_.empty() || asked_at_.size() >= most_asked_) return;
    if (now >= busy_until_[worker]) Ask(worker, *untaken_.begin());
  }
}

void PartChecks::Ask(const Address& worker, size_t lot) {
  untaken_.erase(lot);
  asked_at_[lot] = runtime_.Now();
  // Only a lot that it finds sound frees it sooner.
  busy_until_[worker] = runtime_.Now() + Patience() + kStalledSeconds;
  Message message;
  message.mutable_opinion_question()->set_number(first_number_ + lot);
  *message.mutable_opinion_question()->mutable_lot() = lots_[lot];
  runtime_.Send(worker, std::move(message));
}

void PartChecks::Hear(const Address& worker, const OpinionAnswer& answer) {
  const size_t lot = answer.number() - first_number_;
  if (lot >= lots_.size()) return;
  const auto asked = asked_at_.extract(lot);
  if (!answer.has_found()) {
    if (asked) untaken_.insert(lot);
    return;
  }
  if (asked) longest_seconds_ = std::max(longest_seconds_, runtime_.Now() - asked.mapped());
  busy_until_.erase(worker);
  Close(lot);
  if (!untaken_.empty() && asked_at_.size() < most_asked_) Ask(worker, *untaken_.begin());
}

void PartChecks::Close(size_t lot) {
  open_.erase(lot);
  untaken_.erase(lot);
  asked_at_.erase(lot);
  if (open_.empty()) Finish(damaged_);
}

void PartChecks::Finish(Found found) {
  if (done_) scope_.After(0, std::bind_front(std::exchange(done_, {}), std::move(found)));
}

}  // namespace nearjoin
