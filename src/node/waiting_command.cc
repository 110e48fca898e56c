#include "node/waiting_command.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <openssl/hmac.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <fstream>

#include "base/hash.h"
#include "job/admission.h"
#include "job/commit.h"
#include "node/cluster_access.h"
#include "plan/folders.h"
#include "store/posix_files.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStem = "nearjoin-waiting-";
constexpr const char* kSharedFolder = "/dev/shm";
constexpr size_t kSignatureBytes = 16;
constexpr std::chrono::weeks kLifeOfANote{1};

// Machines, boots and time namespaces may share a home, but not a steady clock.
std::string NameOfClock() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  return std::format("{:016x}", Hash(boot + fs::read_symlink("/proc/self/ns/time", ignored).string()));
}

// It goes on while the machine is suspended.
int64_t MicrosSinceBoot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return absl::ToInt64Microseconds(absl::DurationFromTimespec(now));
}

std::string NameOfJob(const std::string& job_id, JobSpec spec) {
  FaultOf([&] { spec.set_out(EndOfLinks(spec.out())); }, /*gives_up=*/true);
  return job_id + " " + EssenceOf(spec);
}

// It never listens.
int BindSocket(const std::string& name) {
  const int bound = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  std::ignore =
      bind(bound, reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
  return bound;
}

void Remove(const std::vector<fs::path>& notes) {
  for (const fs::path& note : notes) unlink(note.c_str());
}

}  // namespace

// Any of these may be refused. With none, a retry has only its own time.
WaitingCommand::WaitingCommand(const std::string& job_id, const JobSpec& spec, const std::string& key)
    : began_us_(MicrosSinceBoot()), clock_(NameOfClock()), job_(NameOfJob(job_id, spec)) {
  LeaveNote(WaitingCommandsFolder(), "");
  if (key.empty()) return;
  LeaveNote(kSharedFolder, key);
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) Follow(word.substr(1), key, 0);  // It begins with '@'.
  socket_ = BindSocket(SignedName(key, std::format("{}-{}", began_us_, clock_)));
}

WaitingCommand::~WaitingCommand() {
  if (socket_ >= 0) close(socket_);
}

double WaitingCommand::AgeSeconds() const {
  return static_cast<double>(MicrosSinceBoot() - began_us_ + head_start_us_) / 1e6;
}

void WaitingCommand::NoteAcceptance() const {
  Remove(earlier_notes_);
  Remove(own_notes_);
}

void WaitingCommand::NoteRefusal() const { Remove(own_notes_); }

void WaitingCommand::LeaveNote(const fs::path& folder, const std::string& key) {
  const fs::path own = folder / SignedName(key, std::format("{}-{}", began_us_, clock_));
  own_notes_.push_back(own);
  std::error_code error;
  fs::create_directories(folder, error);
  std::ignore = posix::Descriptor(own, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR).is_open();
  const auto now = fs::last_write_time(own, error);  // By the clock that has stamped the others.
  const bool has_clock = !error;
  for (fs::directory_iterator note(folder, error), end; !error && note != end; note.increment(error)) {
    const std::string name = note->path().filename();
    if (!name.starts_with(kStem) || note->path() == own) continue;
    std::error_code gone;
    const auto written = note->last_write_time(gone);
    const auto age = has_clock && !gone ? now - written : fs::file_time_type::duration();
    if (age > kLifeOfANote) {
      Remove({note->path()});
    } else if (Follow(name, key, age / std::chrono::microseconds(1))) {
      earlier_notes_.push_back(note->path());
    }
  }
}

std::string WaitingCommand::SignedName(const std::string& key, const std::string& time) const {
  const std::string text = time + " " + job_;
  unsigned char signature[EVP_MAX_MD_SIZE]{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature, nullptr);
  return std::format("{}{}-{}", kStem, time,
                     absl::BytesToHexString({reinterpret_cast<const char*>(signature), kSignatureBytes}));
}

bool WaitingCommand::Follow(const std::string& name, const std::string& key, int64_t age_us) {
  if (!name.starts_with(kStem)) return false;
  const std::string time = name.substr(kStem.size(), name.rfind('-') - kStem.size());
  if (name != SignedName(key, time)) return false;
  if (time.ends_with(clock_)) age_us = began_us_ - std::strtoll(time.c_str(), nullptr, 10);
  head_start_us_ = std::max(head_start_us_, age_us);
  return true;
}

}  // namespace nearjoin
