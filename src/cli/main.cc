#include <arrow/util/utf8.h>
#include <parquet/properties.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <new>
#include <span>

#include "base/arithmetic.h"
#include "base/small_heap.h"
#include "cli/commands.h"
#include "cli/examples.h"
#include "cli/options.h"
#include "kernel/target.h"
#include "node/host.h"
#include "node/machine.h"

namespace nearjoin {
namespace {

// The command that was being parsed, as the user would type it.
std::string CommandPath(const CLI::App& app) {
  const auto chosen = app.get_subcommands();
  return chosen.empty() ? app.get_name() : app.get_name() + " " + CommandPath(*chosen.front());
}

void Run(std::span<char*> arguments, Console& console) {
  for (const std::string_view argument : arguments.subspan(1)) {
    // Known early, so that a mistake in the other options is reported as JSON too.
    if (argument == "--json") console.json = true;
  }
  // Arrow's own allocator would keep a second pile of freed memory. Arrow chooses at its first use.
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*replace=*/0);
  // These are made at first use, behind guards that ThreadSanitizer cannot see, so that must precede any
  // thread.
  parquet::default_writer_properties();
  parquet::default_arrow_writer_properties();
  arrow::util::InitializeUTF8();
  for (const std::string_view argument : arguments.subspan(1)) {
    if (!arrow::util::ValidateUTF8(argument)) {
      throw Error(ErrorKind::kUsage, std::format("the argument '{}' is not valid UTF-8", argument));
    }
  }

  if (const char* target = std::getenv("NEARJOIN_SIMD"); target != nullptr && *target != '\0')
    ForceTarget(target);

  CLI::App app("The k most similar base rows for every query row, as one batch job.", "nearjoin");
  app.set_version_flag("--version", "nearjoin " NEARJOIN_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->column_width(34);
  AddJobCommands(app, console);
  AddStatusCommand(app, console);
  AddExplainCommand(app, console);
  AddFilesCommand(app, console);
  AddCleanCommand(app, console);
  AddCheckCommands(app, console);
  AddGenerateCommand(app, console);
  AddClusterCommands(app, console);
  AddS3SettingsCommand(app, console);
  AddHandOverCommands(app, console);
  AddNodeCommands(app);
  AddExamples(app);
  try {
    ParseArguments(app, arguments.subspan(1));
    if (app.get_subcommands().empty()) throw CLI::RequiredError("a command");
  } catch (const CLI::Success& request) {
    console.json = false;
    app.exit(request);
  } catch (const CLI::ParseError& error) {
    throw Error(ErrorKind::kUsage, error.what(), std::format("see `{} --help`", CommandPath(app)));
  }
}

}  // namespace
}  // namespace nearjoin

// A sanitizer must see each object. The library's other forms of these operators call them.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
void* operator new(size_t bytes) {
  if (void* object = nearjoin::small_heap.Allocate(bytes)) return object;
  if (void* object = std::malloc(bytes)) return object;
  throw std::bad_alloc();
}

void* operator new(size_t bytes, std::align_val_t alignment) {
  using nearjoin::SmallHeap;
  const size_t unit = std::max(static_cast<size_t>(alignment), SmallHeap::kWidestAlignment);
  void* object = unit == SmallHeap::kWidestAlignment && bytes <= SmallHeap::kLargestBytes
                     ? nearjoin::small_heap.Allocate(nearjoin::RoundUp(std::max(bytes, unit), unit))
                     : nullptr;
  if (object == nullptr && posix_memalign(&object, unit, bytes) != 0) throw std::bad_alloc();
  return object;
}

void operator delete(void* object) noexcept {
  nearjoin::small_heap.Has(object) ? nearjoin::small_heap.Free(object) : std::free(object);
}
void operator delete(void* object, size_t /*bytes*/) noexcept { operator delete(object); }
void operator delete(void* object, std::align_val_t /*alignment*/) noexcept { operator delete(object); }
#endif

int main(int argc, char** argv) {
  using namespace nearjoin;
  // A reader that has gone, or a file at its size limit, must show as a failed write.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  if (const char* parent = std::getenv("NEARJOIN_PARENT")) {
    InterruptWhenParentEnds(static_cast<pid_t>(std::strtol(parent, nullptr, 10)));
    unsetenv("NEARJOIN_PARENT");  // The nodes that `cluster up` starts must outlive it.
  }
  Console console;
  console.ExitOnUncaughtLackOfMemory();
  SetUpLogging(LogStyle::kTerminal, /*verbose=*/false);
  try {
    Run({argv, static_cast<size_t>(argc)}, console);
  } catch (const Interrupted&) {
    console.Fail(ExitCode::kInterrupted, "interrupted");
  } catch (const std::filesystem::filesystem_error& error) {
    console.Fail(ExitCode::kInput, std::format("{}: {}", error.path1().string(), error.code().message()));
  } catch (const std::exception& exception) {
    console.Fail(Error::From(exception));
  }
  console.Exit();
}
