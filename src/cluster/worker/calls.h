// Asks peers for rows that they have in memory, and answers their questions in turn.
//
// A question whose answer is late is not repeated. The asker sends a small reminder instead, and a peer that
// does not know the question refuses it. That queues behind any answer, so a slow network causes no extra
// traffic. Only a question for a few rows is repeated, through a third worker, if the peer is silent.
//
// A silent link may only be congested, and then still delivers all that it was given. So a question is given
// up for silence only if its asker can turn to someone else.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/hash.h"
#include "cluster/worker/peers.h"
#include "cluster/worker/turnstile.h"
#include "exchange/batches.h"

namespace nearjoin {

// See Answer.
struct Reply {
  Batch rows;
  std::vector<uint32_t> tasks;
  uint32_t slots = 0;
  uint64_t edition = 0;
  std::vector<Picks> picks;  // For another worker, the giver may name these in place of the rows.
};

// A peer's question that has not been answered yet. It is refused when the last copy is destroyed.
using Caller = std::shared_ptr<const std::pair<Address, uint64_t>>;

class Calls {
 public:
  // It gets nothing if the peer refused, is lost, or sent damaged rows.
  using OnReply = std::function<void(std::optional<Reply>)>;

  struct IfSilent {
    std::function<bool()> waits;  // While this is true, only the peer's leaving ends the question.
    bool detours;
  };

  Calls(Runtime& runtime, Peers& peers, Scope::OnError on_error)
      : runtime_(runtime), peers_(peers), on_error_(std::move(on_error)) {}

  // Calls back once, unless `scope` is destroyed first. The peer may be this worker.
  void Ask(const Scope& scope, const Address& peer, Question question, OnReply on_reply,
           IfSilent if_silent = {});

  Caller OnQuestion(const Address& from, const Question& question);
  // For a question that is meant for another worker.
  void PassOn(const Caller& caller, Question question);
  // Runs `prepare` off the loop, a few at a time, since each makes a copy of its rows.
  // The tables' rows queue for seconds at a busy reader. What is small, or for this worker, passes them.
  void Give(const Caller& caller, std::function<Reply()> prepare, bool is_small = false);

  // For a question that asks for no rows.
  void Confirm(const Caller& caller, bool agrees);

  void OnReminder(const Address& from, uint64_t number);
  void OnAnswer(const Address& from, Answer answer);
  bool is_swamped() const { return runtime_.Now() < swamped_until_; }

  void Tick();

 private:
  struct Asked {
    Address peer;
    Life life;
    OnReply on_reply;
    double asked_at = 0;
    double remind_at = 0;
    std::function<bool()> waits;
    std::optional<PeerMessage> detour;
    double detour_at = 0;
    bool wants_no_rows = false;
  };

  void Detour(Asked& asked);
  bool OutlastsSilence(const Asked& asked) const;
  void Finish(uint64_t number, std::optional<Reply> reply);
  void SayBriefly(const Address& asker, uint64_t number, bool agrees);

  Runtime& runtime_;
  Peers& peers_;
  Scope::OnError on_error_;
  uint64_t identity_ = Hash(peers_.plan_id());
  std::map<uint64_t, Asked> asked_;
  std::map<std::pair<Address, uint64_t>, std::pair<Caller::weak_type, double>> callers_;  // And since when.
  double swamped_until_ = 0;
  Turnstile giving_{runtime_, runtime_.pool().width() + 1};
  Scope scope_{runtime_};
};

}  // namespace nearjoin
