// Copies the loans of one stripe (Layout::Loan) from other workers' caches into that of its cache owner.
// Whatever does not arrive is later read from the store.
#pragma once

#include <deque>
#include <map>

#include "cluster/worker/loading/supply.h"

namespace nearjoin {

class Borrowing {
 public:
  // `on_done` is never called from inside the constructor.
  Borrowing(Loading& loading, uint32_t stripe, std::function<void()> on_done);

  bool is_done() const { return wanted_.empty() && under_way_ == 0; }

 private:
  struct Wanted {
    const Layout::Loan* loan;
    uint32_t piece;
  };

  void AskMore();
  void Take(const Wanted& wanted, std::optional<Reply> reply);

  JobContext& context_;
  std::function<void()> on_done_;
  std::deque<Wanted> wanted_;
  uint32_t under_way_ = 0;
  std::map<Address, uint32_t> refusals_;
  Turnstile::Permit permit_;
  Scope scope_{context_.runtime};
};

// The lender's side.
void Lend(JobContext& context, const Caller& caller, const Question& question);

}  // namespace nearjoin
