// Tells which refusals a read-only folder excuses. A coordinator may refuse a job once for each of its own
// writes of that job's records that the folder has turned down, and only with that write's error.
#pragma once

#include <map>
#include <string>

#include "sim/auditor.h"
#include "store/url.h"

namespace nearjoin::sim {

class RefusedWrites {
 public:
  explicit RefusedWrites(World& world) {
    world.on_read_only = [this, &world](const Machine& writer, const std::string& url, const Error& error) {
      Write& write = writes_[{writer.address, error.what()}];
      write.url = url;
      write.refused_at = world.timeline.now();
      ++write.untold;
    };
    world.send_watchers.emplace_back([this, &world](const Machine& from, const Message& message) {
      if (message.response().has_failure())
        NoteTold(from.address, message.response().failure(), world.timeline.now());
    });
  }

  // All the clients that wait for one admission are told at the same moment.
  void NoteTold(const Address& from, const Failure& failure, double now) {
    const auto write = writes_.find({from, failure.message()});
    if (write == writes_.end() || std::exchange(write->second.told_at, now) == now) return;
    write->second.is_overtold |= --write->second.untold < 0;
  }

  bool Excuse(const Address& from, const std::string& job_id, const Failure& failure) const {
    const auto write = writes_.find({from, failure.message()});
    if (write == writes_.end() || write->second.is_overtold) return false;
    return IsWithin(write->second.url, std::format("{}/jobs/{}", kStateUrl, job_id)) ||
           write->second.url == std::format("{}/queue/{}", kStateUrl, job_id);
  }

  // When the write that excuses this refusal was turned down.
  double RefusedAt(const Address& from, const Failure& failure) const {
    return writes_.at({from, failure.message()}).refused_at;
  }

 private:
  struct Write {
    std::string url;
    double refused_at = 0;
    int untold = 0;
    double told_at = -1;
    bool is_overtold = false;
  };

  std::map<std::pair<Address, std::string>, Write> writes_;  // By writer and error.
};

}  // namespace nearjoin::sim
