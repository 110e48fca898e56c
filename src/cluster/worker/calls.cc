#include "cluster/worker/calls.h"

#include <utility>
#include <variant>

namespace nearjoin {
namespace {

constexpr size_t kBytesWorthAThread = 128 << 10;

}  // namespace

void Calls::Ask(const Scope& scope, const Address& peer, Question question, OnReply on_reply,
                IfSilent if_silent) {
  const double now = runtime_.Now();
  question.set_number(runtime_.Random());
  Asked& asked =
      asked_[question.number()] = {peer, scope.life(), std::move(on_reply), now, now + kLongestRetrySeconds};
  asked.wants_no_rows = question.has_to_park();
  PeerMessage message;
  *message.mutable_question() = std::move(question);
  asked.waits = std::move(if_silent.waits);
  if (if_silent.detours) asked.detour.emplace(message).mutable_question()->set_meant_for(peer);
  peers_.Send(peer, std::move(message));
  Detour(asked);
}

// The third worker may not reach the peer either, so others are tried, ever more rarely.
void Calls::Detour(Asked& asked) {
  const double now = runtime_.Now();
  if (!asked.detour || now < asked.detour_at || !peers_.IsSilent(asked.peer) ||
      !peers_.routes().TakesPart(asked.peer))
    return;
  const std::vector<Address>& workers = peers_.routes().workers();
  const Address& third = workers[runtime_.Random() % workers.size()];
  if (third == runtime_.address() || peers_.IsSilent(third)) return;
  asked.detour_at = now + std::clamp((now - asked.asked_at) / 2, kBeatSeconds, kLongestRetrySeconds);
  peers_.Send(third, *asked.detour);
}

void Calls::PassOn(const Caller& caller, Question question) {
  const Address peer = std::exchange(*question.mutable_meant_for(), {});
  if (peers_.IsSilent(peer) || !peers_.routes().TakesPart(peer)) return;
  Ask(scope_, peer, std::move(question), [this, caller](std::optional<Reply> reply) {
    if (reply) Give(caller, [reply = *std::move(reply)] { return reply; });
  });
}

Caller Calls::OnQuestion(const Address& from, const Question& question) {
  Caller caller = std::make_shared<Caller::element_type>(from, question.number());
  callers_[*caller] = {caller, runtime_.Now()};
  return caller;
}

void Calls::Give(const Caller& caller, std::function<Reply()> prepare, bool is_small) {
  const bool is_own = caller->first == runtime_.address();
  auto seal = [prepare = std::move(prepare), is_own, number = caller->second,
               identity = identity_]() -> std::variant<Reply, PeerMessage> {
    Reply reply = prepare();
    if (is_own) return reply;
    PeerMessage message;
    Answer& answer = *message.mutable_answer();
    answer.set_number(number);
    answer.set_rows(reply.rows ? SealForWire(reply.rows, identity + number)
                               : SealForWire(reply.picks, identity + number));
    answer.mutable_tasks()->Assign(reply.tasks.begin(), reply.tasks.end());
    answer.set_slots(reply.slots);
    answer.set_edition(reply.edition);
    return message;
  };
  giving_.Enter(
      scope_,
      [this, caller, seal = std::move(seal), asked_at = runtime_.Now()](const Turnstile::Permit& permit) {
        if (runtime_.Now() - asked_at > kLongQueueSeconds)
          swamped_until_ = runtime_.Now() + kLongQueueSeconds;
        const auto send = [this, caller, permit](std::variant<Reply, PeerMessage> prepared) {
          callers_.erase(*caller);
          if (auto* reply = std::get_if<Reply>(&prepared)) return Finish(caller->second, std::move(*reply));
          peers_.Send(caller->first, std::get<PeerMessage>(std::move(prepared)));
        };
        scope_.Try(Scope::Lane::kStore, 0, seal, send, on_error_);
      },
      /*is_urgent=*/is_small || is_own);
}

void Calls::Confirm(const Caller& caller, bool agrees) {
  callers_.erase(*caller);
  SayBriefly(caller->first, caller->second, agrees);
}

void Calls::OnReminder(const Address& from, uint64_t number) {
  if (!callers_.contains({from, number})) SayBriefly(from, number, /*agrees=*/false);
}

void Calls::SayBriefly(const Address& asker, uint64_t number, bool agrees) {
  PeerMessage message;
  message.mutable_answer()->set_number(number);
  message.mutable_answer()->set_is_refusal(!agrees);
  peers_.Send(asker, std::move(message));
}

void Calls::OnAnswer(const Address& from, Answer answer) {
  const uint64_t number = answer.number();
  if (!asked_.contains(number)) return;
  if (answer.is_refusal()) return from == asked_.at(number).peer ? Finish(number, std::nullopt) : void();
  if (answer.rows().empty() && asked_.at(number).wants_no_rows) return Finish(number, Reply());
  const bool is_large = answer.rows().size() >= kBytesWorthAThread && runtime_.pool().width() > 1;
  const auto unseal = [answer = std::make_shared<Answer>(std::move(answer)),
                       identity = identity_ + number]() -> std::optional<Reply> {
    try {
      return Reply{UnsealBatch(std::move(*answer->mutable_rows()), identity),
                   {answer->tasks().begin(), answer->tasks().end()},
                   answer->slots(),
                   answer->edition()};
    } catch (const Error&) {
      return std::nullopt;  // Damaged: as if it was refused.
    }
  };
  const auto finish = [this, from,
                       asked = std::move(asked_.extract(number).mapped())](std::optional<Reply> reply) {
    peers_.NoteRows(from, reply.has_value());
    if (*asked.life) asked.on_reply(std::move(reply));
  };
  if (!is_large) return finish(unseal());
  scope_.Try(Scope::Lane::kStore, 0, unseal, finish,
             [finish](const Error& /*out_of_memory*/) { finish(std::nullopt); });
}

void Calls::Finish(uint64_t number, std::optional<Reply> reply) {
  const auto asked = asked_.extract(number);
  if (asked && *asked.mapped().life) asked.mapped().on_reply(std::move(reply));
}

bool Calls::OutlastsSilence(const Asked& asked) const {
  return peers_.routes().TakesPart(asked.peer) && asked.waits && asked.waits();
}

void Calls::Tick() {
  const double now = runtime_.Now();
  std::erase_if(callers_, [&](const auto& entry) {
    const bool is_refused = entry.second.first.expired() && now - entry.second.second >= kRefusalSeconds;
    if (is_refused) SayBriefly(entry.first.first, entry.first.second, /*agrees=*/false);
    return is_refused;
  });
  std::vector<uint64_t> failed;
  for (auto& [number, asked] : asked_) {
    if (!*asked.life || (peers_.IsLost(asked.peer, asked.asked_at) && !OutlastsSilence(asked))) {
      failed.push_back(number);
      continue;
    }
    Detour(asked);
    if (now >= asked.remind_at) {
      asked.remind_at = now + kLongestRetrySeconds;
      PeerMessage message;
      message.set_reminder(number);
      peers_.Send(asked.peer, std::move(message));
    }
  }
  for (const uint64_t number : failed) Finish(number, std::nullopt);
}

}  // namespace nearjoin
