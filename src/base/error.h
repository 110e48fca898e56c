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
  Error(ErrorKind kind, const std::string& message, std::string hint = {})
      : std::runtime_error(message), kind_(kind), hint_(std::move(hint)) {}

  // Any other exception becomes an internal error.
  static Error From(const std::exception& exception) {
    const auto* error = dynamic_cast<const Error*>(&exception);
    return error != nullptr ? *error : Error(ErrorKind::kInternal, exception.what());
  }

  ErrorKind kind() const { return kind_; }
  const std::string& hint() const { return hint_; }

 private:
  ErrorKind kind_;
  std::string hint_;
};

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
