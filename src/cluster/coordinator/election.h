// Picks one coordinator to lead, through a record in the store that the leader keeps changing.
//
// Nothing is safe because of this: for a moment there can be two leaders, and they only waste work.
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/roster.h"
#include "cluster/scope.h"

namespace nearjoin {

class Election {
 public:
  // `on_change` gets the epoch on gaining the lead, and nothing on losing it.
  Election(Runtime& runtime, const std::string& state_url, const Roster& roster,
           std::function<void(std::optional<uint64_t>)> on_change, Scope::OnError on_error);

  // This leader has not renewed its record for so long that another may have taken over.
  bool InDoubt() const;

 private:
  void Read();
  void Consider(const Leadership& record);
  void Write(uint64_t epoch);
  void Failed(const Error& error);

  Runtime& runtime_;
  std::string url_;
  const Roster& roster_;
  std::function<void(std::optional<uint64_t>)> on_change_;
  Scope::OnError on_error_;
  std::optional<uint64_t> epoch_;  // While leading.
  uint64_t seen_beat_ = 0;
  double seen_at_ = 0;
  double renewed_at_ = 0;
  double outnumbered_since_ = runtime_.Now();
  Scope scope_;
};

}  // namespace nearjoin
