// A simulated cluster that runs one job after another, on a seeded fleet and with a seeded layout.
#pragma once

#include "search/judge.h"
#include "sim/world.h"

namespace nearjoin::search {

class Cluster {
 public:
  explicit Cluster(uint64_t seed);

  void ChangeFleet();
  void DrawTuning();
  // Leaves alone the files that are there already.
  void Write(const std::string& folder, const Files& files);
  // Both throw unless the job commits.
  Report Commit(const JobSpec& spec);
  Result Run(const Join& join);

  // The latest job's options and layout.
  std::string Describe();

 private:
  std::string job_id() const { return std::format("job{}", jobs_); }

  sim::World world_;
  Dice dice_;                     // Apart from the world's, so that a change in the protocol changes no plan.
  std::vector<Address> workers_;  // Those that are up.
  int started_ = 0;
  int jobs_ = 0;
  int answers_to_loss_ = 0;
  Tuning tuning_;
};

}  // namespace nearjoin::search
