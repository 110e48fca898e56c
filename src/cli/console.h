// What a command says. Standard output has its result, and standard error has everything else.
#pragma once

#include <format>
#include <string>

#include "base/error.h"
#include "cli/text.h"
#include "node/json.h"

namespace nearjoin {

// The first four match ErrorKind.
enum class ExitCode {
  kSuccess = 0,
  kInternal = 1,
  kUsage = 2,
  kInput = 3,
  kUnavailable = 4,
  kCancelled = 5,
  kSuperseded = 6,
  kWrongResult = 7,
  kInterrupted = 130,
};

class Console {
 public:
  bool json = false;
  bool quiet = false;
  // Ends any `index` command in a hint, so that it runs where the job did. Only the client knows that place.
  std::string cluster_options;

  // A line of the result for people. Left out under --json.
  template <typename... Args>
  void Say(std::format_string<Args...> format, Args&&... args) {
    SayLine(std::format(format, std::forward<Args>(args)...));
  }
  // Adds fields to the one object that --json prints at the end.
  void Record(const Json& fields) { result_.update(fields); }

  void Fail(ExitCode code, const std::string& message, const std::string& hint = {});
  void Fail(const Error& error);

  // Ends the process at once: freeing a job's memory piece by piece would only take time.
  [[noreturn]] void Exit();
  // From now on, that ends the process with an error, on any thread, and is no crash.
  void ExitOnUncaughtLackOfMemory() const;

 private:
  void SayLine(const std::string& line) const;

  Json result_ = Json::object();
  ExitCode exit_code_ = ExitCode::kSuccess;
};

enum class LogStyle {
  kTerminal,  // `warning: ...`
  kNode,      // With the time.
};

// Sends the log to standard error, with every entry made printable.
void SetUpLogging(LogStyle style, bool verbose);

}  // namespace nearjoin
