// Brings this worker something that every worker needs, the plan or a broadcast, down the relay tree.
//
// It travels in pieces, which are passed on as they come. Only the roots go to its source. A worker passes
// over an ancestor that is silent, but not one that is slow, or a slow source would get ever more callers.
// The question to the silent one stays open, and the first answer counts.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/worker/job_context.h"

namespace nearjoin {

class Relay {
 public:
  struct Hooks {
    std::function<void()> go_to_source;  // It ends with a call of Have.
    std::function<void(const Batch&)> on_arrival;
  };

  Relay(JobContext& context, Question question, Hooks hooks)
      : context_(context), question_(std::move(question)), hooks_(std::move(hooks)) {}

  // `whole` is the rows of a BytesProduct.
  void Have(Batch whole);
  uint64_t hash() const { return hash_; }
  void OnQuestion(const Caller& caller, uint32_t piece);
  // The parent is asked even before the thing `is_made`, so that it passes it on without delay.
  void Tick(bool is_made);

 private:
  void Ask(const Address& ancestor);
  void Take(const Address& giver, size_t piece, std::optional<Reply> reply);
  void AnswerWaiting();

  JobContext& context_;
  Question question_;  // For the next piece.
  Hooks hooks_;
  uint64_t hash_ = 0;  // Of the whole that the pieces are from.
  Batch whole_;
  std::vector<Batch> pieces_;  // Until it is whole.
  std::vector<std::pair<Caller, uint32_t>> waiting_;
  bool went_to_source_ = false;
  std::map<Address, Scope> asking_;  // At most one question for each ancestor.
};

}  // namespace nearjoin
