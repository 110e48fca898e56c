// The one exception type. Its kind decides the exit code, and whether trying again can help.
#pragma once

#include <exception>
#include <format>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace nearjoin {

enum class ErrorKind {
  kInternal = 1,     // A bug.
  kUsage = 2,        // The options are wrong or past a limit.
  kInput = 3,        // The data is wrong, missing or changed.
  kUnavailable = 4,  // A store, peer or capacity is missing for now: try again.
};

class Error : public std::runtime_error {
 public:
  Error(ErrorKind kind, const std::string& message, std::string hint = {}, std::string record = {})
      : std::runtime_error(message), kind_(kind), hint_(std::move(hint)), record_(std::move(record)) {}

  // The system's refusal of memory, a thread or a descriptor becomes kUnavailable, and any other exception
  // an internal error.
  static Error From(const std::exception& exception);

  ErrorKind kind() const { return kind_; }
  const std::string& hint() const { return hint_; }
  // The URL of the record that could not be read or written, if the fault is of one.
  const std::string& record() const { return record_; }
  // Another machine may do better, but the same work would fail here again.
  bool lacks_memory() const { return what() == kLacksMemory; }

  static constexpr std::string_view kLacksMemory = "the system refuses nearjoin more memory";
  static constexpr std::string_view kLacksMemoryHint =
      "raise `ulimit -v` and `ulimit -d`, or set --memory to what the machine really has free";

 private:
  ErrorKind kind_;
  std::string hint_;
  std::string record_;
};

// Allocates nothing.
bool IsLackOfMemory(const std::exception& exception);

// For a reader that is about to blame its data: throws if a limit on the memory is the likelier cause.
void BlameMemoryLimit(const std::exception& exception);

[[noreturn, gnu::cold, gnu::noinline]] inline void FailToHold(std::string_view what,
                                                              std::source_location where) {
  throw Error(ErrorKind::kInternal, std::format("{}:{}: expected {}", where.file_name(), where.line(), what));
}

// An invariant, checked in release builds too.
inline void Require(bool holds, std::string_view what,
                    std::source_location where = std::source_location::current()) {
  if (!holds) FailToHold(what, where);
}

}  // namespace nearjoin
