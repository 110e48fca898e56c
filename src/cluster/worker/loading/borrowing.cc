#include "cluster/worker/loading/borrowing.h"

#include <utility>

#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr uint32_t kPiecesAtOnce = 2;
constexpr uint32_t kMostRefusals = 4 * kPiecesAtOnce;  // A lender may begin the job a little later.

}  // namespace

Borrowing::Borrowing(Loading& loading, uint32_t stripe, std::function<void()> on_done)
    : context_(loading.context), on_done_(std::move(on_done)) {
  if (CacheOwnerOf(context_.layout(), stripe) != context_.runtime.address()) return;
  for (const Layout::Loan& loan : context_.layout().loans()) {
    if (loan.stripe() != stripe) continue;
    for (const uint32_t piece : context_.work->index_files().PiecesLacking(loan.object()))
      wanted_.push_back({&loan, piece});
  }
  if (is_done()) return;
  loading.sources.Enter(scope_, [this](Turnstile::Permit permit) {
    permit_ = std::move(permit);
    AskMore();
  });
}

void Borrowing::AskMore() {
  while (under_way_ < kPiecesAtOnce && !wanted_.empty()) {
    const Wanted wanted = wanted_.front();
    wanted_.pop_front();
    if (refusals_[wanted.loan->lender()] >= kMostRefusals) continue;
    ++under_way_;
    Question question;
    question.set_cached_object(wanted.loan->object());
    question.set_piece(wanted.piece);
    context_.calls.Ask(scope_, wanted.loan->lender(), std::move(question),
                       std::bind_front(&Borrowing::Take, this, wanted));
  }
  if (!is_done()) return;
  permit_.reset();
  on_done_();
}

void Borrowing::Take(const Wanted& wanted, std::optional<Reply> reply) {
  const auto go_on = [this](bool has_room) {
    if (!has_room) wanted_.clear();
    --under_way_;
    AskMore();
  };
  if (!reply) {
    const Address& lender = wanted.loan->lender();
    refusals_[lender] += context_.peers.IsSilent(lender) ? kMostRefusals : 1;
    wanted_.push_back(wanted);
  }
  if (!reply || BytesIn(*reply->rows).empty()) return go_on(true);
  const auto keep = [work = context_.work, wanted, rows = std::move(reply->rows)] {
    return work->index_files().Borrow(wanted.loan->object(), wanted.piece, BytesIn(*rows));
  };
  scope_.Try(Scope::Lane::kStore, 0, keep, go_on, [go_on](const Error& /*error*/) { go_on(false); });
}

void Lend(JobContext& context, const Caller& caller, const Question& question) {
  context.calls.Give(caller, [work = context.work, question] {
    return Reply{RowsOfBytes(work->index_files().Lend(question.cached_object(), question.piece()))};
  });
}

}  // namespace nearjoin
