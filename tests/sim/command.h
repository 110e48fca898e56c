// One run of `nearjoin join`: it submits a job, follows it, and exits when the real command would.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin::sim {

// A refusal, or a job that has ended.
inline bool IsFinal(const Response& answer) {
  return answer.has_failure() || answer.job().state() > JobStatus::RUNNING;
}

class Command : public Node {
 public:
  struct Line {
    std::string job_id;  // It may be empty without a cluster.
    JobSpec spec;
    std::vector<Address> coordinators;
    bool is_local = false;
    double patience_seconds = 0;
    double unknown_seconds = 0;  // Its patience with an ending that is unknown.
  };
  struct Hooks {
    // It gets the last answer. Unless that is final, the exit code is 4.
    std::function<void(const Response&)> on_exit;
    std::function<void(const Response&)> on_answer = [](const Response&) {};
    // Without a cluster, this must start the coordinator and the worker, unless they run.
    std::function<void(const JobSpec&)> on_resolved = [](const JobSpec&) {};
  };

  Command(Runtime& runtime, Line line, Hooks hooks);

  void Start() override;
  void Receive(const Address& from, Message message) override;

 private:
  void Resolve();
  void Tick();
  void Ask();
  void Send();
  void Hear(Response answer);
  void Exit();

  Runtime& runtime_;
  const Line line_;
  const Hooks hooks_;
  const double began_at_ = runtime_.Now();
  std::optional<double> stuck_since_;
  std::optional<double> unknown_since_;
  Request request_;
  Response last_;
  bool is_resolved_ = false;
  bool has_exited_ = false;
};

}  // namespace nearjoin::sim
