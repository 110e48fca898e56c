// Brings the rows of one need, piece by piece, from the workers or files that hold the products.
//
// A product is unasked, asked of one keeper, or here. An answer names the products that it has, and the rest
// are unasked again, as are all of a question that fails. Only one answer to a question counts. So each
// product comes exactly once, whoever has made it. If one is lost or damaged, the inflow asks the leader to
// have it made again, and waits.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/worker/job_context.h"

namespace nearjoin {

class Inflow {
 public:
  // It gets the rows of so many products, and may destroy the inflow.
  using OnPiece = std::function<void(Batch rows, size_t products)>;

  // A question names at most `products_per_question`. `on_short` is called when there are products to be had
  // that have not been allowed.
  Inflow(
      JobContext& context, Need need, OnPiece on_piece, size_t products_per_question = SIZE_MAX,
      std::function<void()> on_short = [] {});

  const Need& need() const { return need_; }
  // Lets it ask for so many more products, whichever are to be had first. It never brings a piece at once.
  void Allow(size_t products);
  // While many products are yet to be made, a question waits until it can name about so many.
  void set_lot(size_t products) { lot_ = products; }

 private:
  void AskMore();
  void AskKeepers();
  void Ask(const Address& keeper, const std::vector<uint32_t>& tasks);
  void Read(uint32_t task);
  void AskAgainSoon(double seconds);

  JobContext& context_;
  Need need_;
  OnPiece on_piece_;
  size_t products_per_question_;
  std::function<void()> on_short_;
  std::set<uint32_t> unasked_;
  size_t lot_ = 1;
  size_t allowed_ = 0;
  size_t most_asking_;
  std::multiset<Address> asking_;
  uint32_t pauses_ = 0;
  bool pausing_ = false;
  Scope scope_;
};

}  // namespace nearjoin
