// How a node answers a coordinator that asks what it sees in the store.
#pragma once

#include "cluster/scope.h"

namespace nearjoin {

inline void AnswerStateQuestion(Runtime& runtime, Scope& scope, const Address& coordinator,
                                const StateQuestion& question) {
  const auto answer = [&runtime, coordinator](const std::string& identity) {
    Message message;
    message.mutable_state_answer()->set_identity(identity);
    runtime.Send(coordinator, std::move(message));
  };
  scope.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime.store(), url = question.identity_url()] { return store.Get(url).value_or(""); },
      answer, [answer](const Error& /*error*/) { answer(""); });
}

inline std::function<void(bool)> Answerer(Runtime& runtime, const Address& coordinator,
                                          const OpinionQuestion& question) {
  return [&runtime, coordinator, number = question.number()](bool yes) {
    Message message;
    message.mutable_opinion_answer()->set_number(number);
    message.mutable_opinion_answer()->set_yes(yes);
    runtime.Send(coordinator, std::move(message));
  };
}

inline void AnswerProbeQuestion(Runtime& runtime, Scope& scope, const Address& coordinator,
                                const OpinionQuestion& question) {
  const auto answer = Answerer(runtime, coordinator, question);
  scope.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime.store(), url = question.probe_url()] { return store.Stat(url).has_value(); }, answer,
      [answer](const Error& error) {
        if (error.kind() != ErrorKind::kUnavailable) answer(false);
      });
}

}  // namespace nearjoin
