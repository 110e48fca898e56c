// Something that a worker does throughout a run, beside its tasks, such as holding stripes.
//
// It is the worker's side of the leader's Placement. Each duty sees all orders, questions and messages, and
// ignores those that are not its own. WorkerJob::Begin starts those that the plan calls for.
#pragma once

#include "cluster/worker/calls.h"

namespace nearjoin {

class Duty {
 public:
  virtual ~Duty() = default;

  virtual void Follow(const Orders& orders) = 0;
  // It may move from a message that is its own.
  virtual void Receive(const Address& from, PeerMessage& message) = 0;
  virtual void OnQuestion(const Caller& caller, const Question& question) = 0;
  virtual void Tick() = 0;
  virtual void Describe(Heartbeat& heartbeat) const = 0;
};

}  // namespace nearjoin
