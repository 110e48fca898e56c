// A worker's side of the check that a coordinator sees the same state folder as its workers.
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

}  // namespace nearjoin
