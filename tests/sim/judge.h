// What clients and the storm tell whoever checks a run.
#pragma once

#include <string>

#include "cluster/runtime.h"

namespace nearjoin::sim {

inline constexpr const char* kStateUrl = "/state";
inline constexpr const char* kInputsUrl = "/in";
inline constexpr const char* kOutputsUrl = "/out";

class Judge {
 public:
  virtual ~Judge() = default;

  virtual void NoteSubmit(const std::string& job_id) = 0;
  virtual void NoteCancel(const std::string& job_id) = 0;
  // `was_accepted` says whether the job had been acknowledged when the request was sent.
  virtual void Hear(const Address& from, const std::string& job_id, const Response& response,
                    bool was_accepted) = 0;
  virtual bool Accepted(const std::string& job_id) const = 0;
  virtual double TrueSeconds() const = 0;

  void NoteWorkerCrash() { ++worker_crashes_; }

 protected:
  int worker_crashes() const { return worker_crashes_; }
  // Whether so many workers have crashed since then that a task may be taken for the cause.
  bool BlamesCrashes(const Failure& failure, int crashes_before) const {
    constexpr int kCrashesThatFailAJob = 10;
    return failure.message().find("workers died while") != std::string::npos &&
           worker_crashes_ - crashes_before >= kCrashesThatFailAJob;
  }

 private:
  int worker_crashes_ = 0;
};

}  // namespace nearjoin::sim
