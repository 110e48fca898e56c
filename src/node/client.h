// Asks a cluster's leader, or the coordinator in this process. Calls block, running the host's loop.
//
// Requests are safe to repeat, so each goes to every coordinator, again and again, until a leader answers.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/runtime.h"
#include "node/host.h"
#include "node/waiting_command.h"

namespace nearjoin {

struct ClientOptions {
  std::vector<Address> coordinators;
  std::string key = {};  // That all clients of the cluster have.
  // The coordinator is on the same host, so nothing is lost and nothing is sent twice.
  bool in_process = false;
  // How long to go on without a leader that can serve the request. By default it depends on the request.
  std::optional<double> patience_seconds;
};

// A refusal is thrown as its Error. Running out of patience is kUnavailable, and so is an unknown ending.
class Client {
 public:
  Client(Host& host, ClientOptions options);

  const std::string& key() const { return key_; }

  // Returns when the job is accepted. Until a first worker has found the state folder, it tells `on_waiting`.
  JobStatus Submit(const std::string& job_id, const JobSpec& spec, uint32_t min_workers = 0,
                   const Schedule& schedule = {}, CommandAge age = {},
                   const std::function<void(const JobStatus&)>& on_waiting = {});
  // Returns when the job has ended, or after `wait`.
  JobStatus Watch(const std::string& job_id, std::chrono::milliseconds wait);
  // Returns at once, and queues no job again that a cancel has taken off the queue.
  JobStatus Look(const std::string& job_id);
  // Stops the job in this process where it is, and it shows as queued. One that is already ending goes on.
  JobStatus Halt(const std::string& job_id);
  // Returns when the job has ended, as cancelled or otherwise.
  // With the options that this client has `submitted`, that holds even for a job that is not accepted yet.
  JobStatus Cancel(const std::string& job_id, const std::function<void(const JobStatus&)>& on_progress,
                   const JobSpec* submitted = nullptr);
  ClusterStatus Survey();

  // Watches until the job has ended, telling `on_progress` about once a second.
  JobStatus Await(JobStatus status, const std::function<void(const JobStatus&)>& on_progress);

 private:
  class Caller;

  Response Call(Request request);

  Host& host_;
  std::string key_;
  Caller* caller_ = nullptr;  // Owned by the host.
};

}  // namespace nearjoin
