#include "cli/console.h"

#include <absl/strings/match.h>
#include <execinfo.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <iostream>

#include "base/process_limits.h"

namespace nearjoin {
namespace {

const char* NameOf(ExitCode code) {
  switch (code) {
    case ExitCode::kUsage:
      return "usage";
    case ExitCode::kInput:
      return "input";
    case ExitCode::kUnavailable:
      return "unavailable";
    case ExitCode::kCancelled:
      return "cancelled";
    case ExitCode::kSuperseded:
      return "superseded";
    case ExitCode::kWrongResult:
      return "wrong_result";
    case ExitCode::kInterrupted:
      return "interrupted";
    default:
      return "internal";
  }
}

[[noreturn]] void ExitWithoutAllocating(bool json) {
  constexpr ExitCode kCode = ExitCode::kUnavailable;
  flockfile(stdout);  // Other threads may come here too.
  std::cerr << "error: " << Error::kLacksMemory << "\nhint: " << Error::kLacksMemoryHint << '\n';
  if (json) {
    std::cout << R"({"error":{"kind":")" << NameOf(kCode) << R"(","message":")" << Error::kLacksMemory
              << R"(","hint":")" << Error::kLacksMemoryHint << R"(","exit_code":)" << static_cast<int>(kCode)
              << "}}\n"
              << std::flush;
  }
  std::_Exit(static_cast<int>(kCode));
}

class PrintableEntry : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm&, spdlog::memory_buf_t& out) override {
    out.append(Printable({entry.payload.data(), entry.payload.size()}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<PrintableEntry>(); }
};

}  // namespace

void Console::SayLine(const std::string& line) const {
  if (!json && !quiet) std::cout << Printable(line) << '\n';
}

void Console::Fail(ExitCode code, const std::string& message, const std::string& hint) {
  exit_code_ = code;
  const std::string advice = absl::StrContains(hint, "with: nearjoin index ") ? hint + cluster_options : hint;
  result_["error"] = {
      {"kind", NameOf(code)}, {"message", message}, {"hint", advice}, {"exit_code", static_cast<int>(code)}};
  std::cerr << std::format("error: {}\n", Printable(message));
  if (!hint.empty()) std::cerr << std::format("hint: {}\n", Printable(advice));
}

void Console::Fail(const Error& error) {
  Fail(static_cast<ExitCode>(error.kind()), error.what(), error.hint());
}

void Console::Exit() {
  if (json) std::cout << JsonText(result_) << '\n';
  if (!std::cout.flush() && exit_code_ == ExitCode::kSuccess) {
    Fail(ExitCode::kInput, "the command did its work, but could not write all of its standard output",
         "check the disk or the program that the output goes to");
  }
  std::_Exit(static_cast<int>(exit_code_));
}

void Console::ExitOnUncaughtLackOfMemory() const {
  // This makes glibc load its unwinder, for which it would later lack the memory.
  void* frame = nullptr;
  backtrace(&frame, 1);
  static const Console* const console = this;
  static const std::terminate_handler usual = std::set_terminate([] {
    try {
      if (std::current_exception()) throw;
      // libstdc++ loses an exception that meets a `noexcept` of its own, as in a directory_iterator.
      if (errno == ENOMEM && HasMemoryLimit()) ExitWithoutAllocating(console->json);
    } catch (const std::exception& exception) {
      if (IsLackOfMemory(exception)) ExitWithoutAllocating(console->json);
    } catch (...) {
      usual();
    }
    usual();
  });
}

void SetUpLogging(LogStyle style, bool verbose) {
  const bool is_node = style == LogStyle::kNode;
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<PrintableEntry>('*').set_pattern(is_node || verbose ? "%Y-%m-%dT%H:%M:%S.%eZ %l: %*"
                                                                          : "%l: %*");
  auto logger =
      std::make_shared<spdlog::logger>("nearjoin", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(verbose ? spdlog::level::debug : is_node ? spdlog::level::info : spdlog::level::warn);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace nearjoin
