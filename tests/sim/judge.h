// What clients and the storm tell whoever checks a run.
#pragma once

#include <string>

#include "cluster/runtime.h"
#include "sim/world.h"

namespace nearjoin::sim {

inline constexpr const char* kStateUrl = "/state";
inline constexpr const char* kInputsUrl = "/in";
inline constexpr const char* kOutputsUrl = "/out";
inline constexpr const char* kLinksUrl = "/links";

// By any of its names, or a file in or beside it.
inline bool NamesOutput(const std::string& message) {
  return message.find(kOutputsUrl) != std::string::npos || message.find(kLinksUrl) != std::string::npos;
}

class CrashCounter {
 public:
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

class Judge : public CrashCounter {
 public:
  virtual ~Judge() = default;

  virtual void NoteSubmit(const std::string& job_id) = 0;
  virtual void NoteCancel(const std::string& job_id) = 0;
  // `was_accepted` says whether the job had been acknowledged when the request was sent.
  virtual void Hear(const Address& from, const std::string& job_id, const Response& response,
                    bool was_accepted) = 0;
  virtual bool Accepted(const std::string& job_id) const = 0;
  virtual double TrueSeconds() const = 0;
};

class OutputJudge {
 public:
  virtual ~OutputJudge() = default;

  // In any folder that may be the output or the records. It may throw.
  virtual void OnChange(WatchedStore& folder, const std::string& url, WatchedStore::Change change) = 0;
  // Some machine begins or ceases to find another folder at the output's path.
  virtual void NoteHidden() = 0;
  virtual void NoteShown() = 0;
  virtual void NoteDeleted() = 0;
};

}  // namespace nearjoin::sim
