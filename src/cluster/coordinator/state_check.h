// Finds out whether this coordinator sees the same state folder as the others.
//
// One whose share is not mounted finds an empty folder on its own disk, and would lead a cluster of its own.
// So each folder gets a random identity, and the workers say which one they find.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/roster.h"
#include "cluster/scope.h"

namespace nearjoin {

class StateCheck {
 public:
  StateCheck(Runtime& runtime, std::string state_url, const Roster& roster);

  void OnAnswer(const Address& worker, const StateAnswer& answer);
  void Tick();

  // Whether the workers have answered, and no other identity was found by more of them.
  bool passed() const { return has_polled_ && !fault_; }
  // Workers have found this folder, now or at some earlier time. Until then it may be the wrong one.
  bool confirmed() const { return confirmed_; }
  // Why the folder cannot be used, if that is known.
  const std::optional<Error>& fault() const { return fault_; }

 private:
  struct Witness {
    double ask_at = 0;
    std::optional<std::string> identity;
  };

  std::string IdentityUrl() const { return state_url_ + "/identity"; }
  std::string ConfirmationUrl() const { return IdentityUrl() + ".confirmed"; }
  void Confirm();
  void ReadIdentity();
  void ReadAgainLater();

  Runtime& runtime_;
  const std::string state_url_;
  const Roster& roster_;
  std::string identity_;  // Empty until it has been read.
  bool is_reading_ = false;
  std::map<Address, Witness> witnesses_;
  double polling_since_ = 0;
  bool has_polled_ = false;
  bool confirmed_ = false;
  std::optional<Error> fault_;
  Scope scope_;
};

}  // namespace nearjoin
