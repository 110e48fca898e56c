// The products that this worker keeps, in memory or on scratch, and hands out pieces of.
//
// A product is being made, perhaps while it waits for the lists, and is then kept unchanged until it is
// dropped. Heartbeats list it in both states, and questions wait for it. Giving rows removes none, so the
// same question serves a stripe's first filling and its repair.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/worker/broadcast_relay.h"

namespace nearjoin {

class ProductStore {
 public:
  ProductStore(JobContext& context, BroadcastRelay& relay)
      : context_(context), relay_(relay), scope_(context.runtime) {}

  void Put(TaskId task, std::function<Product(const Broadcasts&)> make_product);
  void Drop(TaskId task);
  void DropStep(uint32_t step);
  std::set<uint32_t> TasksOf(uint32_t step) const;
  void OnQuestion(const Caller& caller, const Question::Products& question);
  void Describe(Heartbeat& heartbeat) const;

 private:
  void AnswerWaiting();

  JobContext& context_;
  BroadcastRelay& relay_;
  std::map<TaskId, std::optional<Product>> products_;  // Empty while it is being made.
  std::vector<std::pair<Caller, Question::Products>> waiting_;
  Scope scope_;
};

}  // namespace nearjoin
