// Has all parts of a job read back from the store, which may be far more than one node can do.
//
// The leader goes through the lots until none is left, and the workers relieve it of those that they find
// sound. So the check waits for no worker, and no worker's fault makes a part count as damaged.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/scope.h"

namespace nearjoin {

class PartChecks {
 public:
  // The tasks whose parts are missing or damaged. Nothing if it is this coordinator that has lost the output.
  using Found = std::optional<std::vector<Task>>;

  // `done` may destroy this. After a lasting error, the leader checks nothing more.
  PartChecks(Runtime& runtime, const Plan& plan, std::shared_ptr<const std::vector<Receipt>> receipts,
             std::function<void(Found)> done, Scope::OnError failed);

  // Gives lots to those that are idle, for about `most_calls` store calls at once.
  void Share(const std::vector<Address>& workers, uint32_t most_calls);
  void Hear(const Address& worker, const OpinionAnswer& answer);

 private:
  Detached Run(std::shared_ptr<const std::vector<Receipt>> receipts);
  void Ask(const Address& worker, size_t lot);
  void Close(size_t lot);
  void Finish(Found found);
  double Patience() const { return kLateTaskSeconds + 2 * longest_seconds_; }

  Runtime& runtime_;
  const std::shared_ptr<const Plan> plan_;
  std::function<void(Found)> done_;
  const Scope::OnError failed_;
  std::vector<PartLot> lots_;
  uint64_t first_number_ = 0;  // Of the questions. It is random, so no other check's answer counts.
  std::set<size_t> open_;
  std::set<size_t> untaken_;
  std::map<size_t, double> asked_at_;  // Of the lots whose answers are due.
  std::map<Address, double> busy_until_;
  size_t most_asked_ = 0;
  double longest_seconds_ = 0;
  std::vector<Task> damaged_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
