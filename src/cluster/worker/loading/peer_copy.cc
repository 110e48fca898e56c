#include "cluster/worker/loading/peer_copy.h"

#include <utility>

namespace nearjoin {

PeerCopy::PeerCopy(Loading& loading, uint32_t stripe, Address peer, OnComplete on_complete,
                   std::function<void()> on_failure)
    : loading_(loading),
      stripe_(stripe),
      peer_(std::move(peer)),
      on_complete_(std::move(on_complete)),
      on_failure_(std::move(on_failure)) {
  AskNext();
}

void PeerCopy::AskNext() {
  loading_.questions.Enter(scope_, [this, index = asked_++](const Turnstile::Permit& permit) {
    Question question;
    question.mutable_slot()->set_stripe(stripe_);
    question.mutable_slot()->set_slot(index);
    loading_.context.calls.Ask(
        scope_, peer_, std::move(question),
        [this, index, permit](std::optional<Reply> reply) { Arrive(index, std::move(reply), permit); });
  });
}

void PeerCopy::Arrive(uint32_t index, std::optional<Reply> reply, const Turnstile::Permit& permit) {
  if (!reply || reply->edition != edition_.value_or(reply->edition)) return std::exchange(on_failure_, {})();
  edition_ = reply->edition;
  slots_.resize(reply->slots);
  loading_.Hold(scope_, std::move(reply->rows), [this, index, permit](HeldRows rows) {
    slots_[index] = std::move(rows);
    if (++held_ == slots_.size()) return on_complete_(std::move(slots_));
    while (asked_ < std::min(slots_.size(), held_ + loading_.turns_per_stripe())) AskNext();
  });
}

}  // namespace nearjoin
