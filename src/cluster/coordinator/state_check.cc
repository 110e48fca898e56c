#include "cluster/coordinator/state_check.h"

#include <format>

namespace nearjoin {
namespace {

constexpr double kReadAgainSeconds = 0.5;
constexpr double kAskAgainSeconds = 10;

}  // namespace

StateCheck::StateCheck(Runtime& runtime, std::string state_url, const Roster& roster)
    : runtime_(runtime), state_url_(std::move(state_url)), roster_(roster), scope_(runtime) {
  ReadIdentity();
}

void StateCheck::ReadIdentity() {
  is_reading_ = true;
  scope_.Try(
      Scope::Lane::kLease, 0,
      [&store = runtime_.store(), state_url = state_url_, url = IdentityUrl(),
       confirmation_url = ConfirmationUrl(), proposal = std::format("{:016x}\n", runtime_.Random())] {
        RequirePutIfAbsent(store, state_url);
        if (store.PutIfAbsent(url, proposal)) return std::pair(proposal, false);
        return std::pair(store.Get(url).value_or(""), store.Stat(confirmation_url).has_value());
      },
      [this](const std::pair<std::string, bool>& found) {
        const auto& [identity, confirmed] = found;
        if (identity.empty()) return ReadAgainLater();
        if (identity_.empty()) polling_since_ = runtime_.Now();
        identity_ = identity;
        confirmed_ = confirmed;
        is_reading_ = false;
        Tick();
      },
      [this](const Error& error) {
        fault_ = error;
        ReadAgainLater();
      });
}

void StateCheck::ReadAgainLater() {
  is_reading_ = true;
  scope_.After(kReadAgainSeconds, [this] { ReadIdentity(); });
}

// The note lets a later coordinator answer for the folder's jobs while no worker is up.
void StateCheck::Confirm() {
  confirmed_ = true;
  scope_.Persist(
      0,
      [&store = runtime_.store(), url = ConfirmationUrl()] {
        store.Put(url, "");
        return true;
      },
      [](bool) {}, [](const Error& /*error*/) {});
}

void StateCheck::OnAnswer(const Address& worker, const StateAnswer& answer) {
  if (const auto witness = witnesses_.find(worker); witness != witnesses_.end())
    witness->second.identity = answer.identity();
}

void StateCheck::Tick() {
  if (identity_.empty()) return;
  const double now = runtime_.Now();
  std::erase_if(witnesses_, [&](const auto& entry) { return !roster_.members().contains(entry.first); });
  uint32_t answers = 0;
  int lead = 0;
  for (const auto& [worker, member] : roster_.members()) {
    if (!member.alive) continue;
    Witness& witness = witnesses_[worker];
    answers += witness.identity.has_value();
    if (witness.identity == identity_) {
      ++lead;
      continue;
    }
    // A worker that finds nothing lacks the share itself, and says nothing about this coordinator.
    if (!witness.identity.value_or("").empty()) --lead;
    if (now < witness.ask_at) continue;
    witness.ask_at = now + (confirmed_ ? kAskAgainSeconds : roster_.SilenceLimit());
    Message message;
    message.mutable_state_question()->set_identity_url(IdentityUrl());
    runtime_.Send(worker, std::move(message));
  }
  has_polled_ |= 2 * answers > roster_.alive() || now - polling_since_ > roster_.SilenceLimit();
  if (has_polled_ && lead > 0 && !confirmed_) Confirm();
  fault_.reset();
  if (lead >= 0) return;
  fault_ = Error(ErrorKind::kUsage,
                 std::format("the workers find other records in {} than this coordinator", state_url_),
                 "give every node the same --state folder: is it mounted on this machine?");
  if (!is_reading_) ReadAgainLater();
}

}  // namespace nearjoin
