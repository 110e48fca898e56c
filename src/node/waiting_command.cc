#include "node/waiting_command.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <fstream>

#include "base/hash.h"
#include "job/admission.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

// Machines may share the folder, but not a steady clock.
std::string NameOfClock() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  return boot + fs::read_symlink("/proc/self/ns/time", ignored).string();
}

// Deletes the note of a command that was killed. One that is still empty may be about to be locked.
bool IsWaitingFor(const fs::path& note, const JobSpec& spec) {
  const int file = open(note.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  JobSpec theirs;
  const bool is_whole = theirs.ParseFromFileDescriptor(file) && !theirs.out().empty();
  const bool is_held = is_whole && flock(file, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  close(file);
  if (is_whole && !is_held) unlink(note.c_str());
  return is_held && IsSameJob(theirs, spec);
}

}  // namespace

WaitingCommand::WaitingCommand(const fs::path& folder, const std::string& job, const JobSpec& spec) {
  const std::string stem = std::format("{:016x}-", Hash(NameOfClock() + job));
  const int64_t now_us = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  int64_t first_us = now_us;
  std::error_code error;
  fs::create_directories(folder, error);
  for (fs::directory_iterator note(folder, error), end; !error && note != end; note.increment(error)) {
    const std::string name = note->path().filename();
    if (name.starts_with(stem) && IsWaitingFor(note->path(), spec))
      first_us = std::min<int64_t>(first_us, std::strtoll(name.c_str() + stem.size(), nullptr, 10));
  }
  head_start_seconds_ = static_cast<double>(now_us - first_us) / 1e6;
  note_ = folder / std::format("{}{}-{}", stem, first_us, now_us);
  lock_ = open(note_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (lock_ >= 0 && flock(lock_, LOCK_EX | LOCK_NB) == 0)
    std::ignore = WithoutListings(spec).SerializeToFileDescriptor(lock_);
}

WaitingCommand::~WaitingCommand() {
  if (lock_ < 0) return;
  unlink(note_.c_str());
  close(lock_);
}

}  // namespace nearjoin
