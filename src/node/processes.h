// Starting and stopping nodes as processes of this machine.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace nearjoin {

using Command = std::vector<std::string>;

// In a session of its own, so that it outlives this process and its terminal.
pid_t StartDetached(const Command& command, const std::filesystem::path& log);

// The processes of `owner`, this user or root whose arguments begin with those of one of `commands`. A
// recorded process id would not do: it misses a node that was started again, and may have passed to a
// stranger.
std::vector<pid_t> FindProcesses(const std::vector<Command>& commands, uid_t owner);

// Returns once they are gone, or throws. Nodes keep nothing that must be saved, so they get no warning.
void KillProcesses(const std::vector<pid_t>& processes);

}  // namespace nearjoin
