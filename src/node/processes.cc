#include "node/processes.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <format>
#include <fstream>
#include <system_error>
#include <thread>

#include "base/error.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kExitTimeout = 60s;

Command CommandOf(const fs::path& process) {
  Command command;
  std::ifstream stream(process / "cmdline");
  for (std::string argument; std::getline(stream, argument, '\0');) command.push_back(argument);
  return command;
}

// A process has given up its ports once it is a zombie with no threads left.
bool HasExited(pid_t process) {
  waitpid(process, nullptr, WNOHANG);
  std::string status;
  std::getline(std::ifstream(std::format("/proc/{}/status", process)), status, '\0');
  return status.empty() || (status.find("\nState:\tZ") != std::string::npos &&
                            status.find("\nThreads:\t1\n") != std::string::npos);
}

}  // namespace

pid_t StartDetached(const Command& command, const fs::path& log) {
  std::vector<char*> arguments;
  for (const std::string& argument : command) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process = 0;
  const int error = posix_spawn(&process, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot start {}: {}", command[0], std::system_category().message(error)));
  }
  return process;
}

std::vector<pid_t> FindProcesses(const std::vector<Command>& commands, uid_t owner) {
  std::vector<pid_t> found;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const fs::path& process = entry.path();
    const pid_t id = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
    struct stat about{};
    if (id <= 0 || stat(process.c_str(), &about) != 0) continue;
    if (about.st_uid != owner && about.st_uid != geteuid() && about.st_uid != 0) continue;
    const Command running = CommandOf(process);
    const auto is_running = [&](const Command& command) {
      // The program may have been named by another path.
      return command.size() > 1 && running.size() >= command.size() &&
             std::equal(command.begin() + 1, command.end(), running.begin() + 1);
    };
    if (std::ranges::any_of(commands, is_running)) found.push_back(id);
  }
  return found;
}

void KillProcesses(const std::vector<pid_t>& processes) {
  for (const pid_t process : processes) {
    if (kill(process, 0) != 0 && errno == EPERM) {
      throw Error(ErrorKind::kUsage, std::format("cannot stop process {}: it is another user's", process),
                  "run the command as that user, or as root");
    }
  }
  for (const pid_t process : processes) kill(process, SIGKILL);
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (const pid_t process : processes) {
    while (!HasExited(process)) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw Error(ErrorKind::kUnavailable, std::format("process {} was killed but has not ended", process),
                    "it may be stuck on a file system that does not answer");
      }
      std::this_thread::sleep_for(2ms);
    }
  }
}

}  // namespace nearjoin
