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
#include <future>
#include <map>
#include <ranges>
#include <thread>
#include <utility>

#include "base/hash.h"
#include "job/admission.h"
#include "job/commit.h"
#include "node/cluster_access.h"
#include "plan/folders.h"
#include "store/access.h"
#include "store/posix_files.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStem = "nearjoin-waiting-";
constexpr const char* kSharedFolder = "/dev/shm";
constexpr const char* kHidden = ".";
constexpr size_t kSignatureBytes = 16;
constexpr std::chrono::weeks kLifeOfANote{1};
constexpr std::chrono::seconds kPatienceWithAFolder{5};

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

// Links may be out of sight or lead elsewhere for a retry, so the spelling is a name too.
std::set<std::string> NamesOfJob(const std::string& job_id, JobSpec spec) {
  std::set<std::string> names{job_id + " " + EssenceOf(spec)};
  FaultOf([&] { spec.set_out(EndOfLinks(spec.out())); }, /*gives_up=*/true);
  names.insert(job_id + " " + EssenceOf(spec));
  return names;
}

std::string TimeIn(const std::string& name) {
  return name.substr(kStem.size(), name.rfind('-') - kStem.size());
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

// A job needs no home, so it goes on if that hangs. `call` must own what it uses.
template <typename Call>
auto UnlessItHangs(Call call) -> std::optional<decltype(call())> {
  const auto task = std::make_shared<std::packaged_task<decltype(call())()>>(std::move(call));
  auto result = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();  // No thread is to be had.
  }
  return result.wait_for(kPatienceWithAFolder) == std::future_status::ready ? std::optional(result.get())
                                                                            : std::nullopt;
}

void Remove(std::vector<fs::path> notes) {
  if (notes.empty()) return;
  UnlessItHangs([notes = std::move(notes)] {
    for (const fs::path& note : notes) unlink(note.c_str());
    return true;
  });
}

struct Notes {
  std::vector<fs::path> own;
  std::map<std::string, int64_t> ages_us;  // Of the others, by name.
};

Notes LeaveAndRead(const fs::path& folder, const std::string& prefix, const std::vector<std::string>& names,
                   bool is_signed) {
  Notes notes;
  std::error_code error;
  fs::create_directories(folder, error);
  const bool is_public = folder == kSharedFolder ||
                         (fs::status(folder, error).permissions() & fs::perms::sticky_bit) != fs::perms::none;
  for (const std::string& name : names) {
    const fs::path note = folder / (prefix + name);
    if (posix::Descriptor(note, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR).is_open()) notes.own.push_back(note);
  }
  // By the clock that has stamped the others.
  const auto now = fs::last_write_time(notes.own.empty() ? fs::path() : notes.own.front(), error);
  const bool has_clock = !error;
  for (fs::directory_iterator note(folder, error), end; !error && note != end; note.increment(error)) {
    std::string name = note->path().filename();
    if (!name.starts_with(prefix)) continue;
    name.erase(0, prefix.size());
    if (!name.starts_with(kStem) || std::ranges::count(names, name) > 0) continue;
    std::error_code gone;
    const auto written = note->last_write_time(gone);
    const auto age = has_clock && !gone ? now - written : fs::file_time_type::duration();
    if (age > kLifeOfANote) {
      unlink(note->path().c_str());
    } else if (is_signed || !is_public || !IsOfAnotherUser(note->path())) {
      notes.ages_us[name] = age / std::chrono::microseconds(1);
    }
  }
  return notes;
}

}  // namespace

// Any of these may be refused. With none, a retry has only its own time.
WaitingCommand::WaitingCommand(const std::string& job_id, const JobSpec& spec, const std::string& key)
    : began_us_(MicrosSinceBoot()), clock_(NameOfClock()) {
  if (job_id.empty()) return;
  names_of_job_ = NamesOfJob(job_id, spec);
  const bool has_home = VisitFolder(WaitingCommandsFolder(), "", /*leaves_note=*/true);
  VisitFolder(kSharedFolder, key, /*leaves_note=*/!key.empty() || !has_home);
  if (key.empty()) {
    bool is_link = false;
    FaultOf([&] { is_link = IsLink(spec.out()); }, /*gives_up=*/true);
    if (is_link) VisitFolder(fs::path(spec.out()).parent_path(), key, /*leaves_note=*/true, kHidden);
    return;
  }
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) Follow(word.substr(1), key, 0);  // It begins with '@'.
  for (const std::string& name : SignedNames(key, std::format("{}-{}", began_us_, clock_)))
    sockets_.push_back(BindSocket(name));
}

WaitingCommand::~WaitingCommand() { std::ranges::for_each(sockets_, close); }

CommandAge WaitingCommand::Age() const {
  return {static_cast<double>(MicrosSinceBoot() - began_us_ + head_start_us_) / 1e6,
          static_cast<double>(head_start_us_) / 1e6};
}

void WaitingCommand::BeginAgain() {
  const int64_t first_us = std::exchange(began_us_, MicrosSinceBoot());
  head_start_us_ += began_us_ - first_us;
  std::ranges::move(std::exchange(own_notes_, {}), std::back_inserter(earlier_notes_));
}

void WaitingCommand::NoteAcceptance() {
  Remove(std::exchange(earlier_notes_, {}));
  NoteRefusal();
}

void WaitingCommand::NoteRefusal() { Remove(std::exchange(own_notes_, {})); }

void WaitingCommand::NoteEarlierTurn() {
  std::erase_if(own_notes_,
                [](const fs::path& note) { return !note.filename().string().starts_with(kHidden); });
  Remove(std::exchange(own_notes_, {}));
}

bool WaitingCommand::VisitFolder(const fs::path& folder, const std::string& key, bool leaves_note,
                                 const std::string& prefix) {
  const auto names =
      leaves_note ? SignedNames(key, std::format("{}-{}", began_us_, clock_)) : std::vector<std::string>();
  const Notes notes =
      UnlessItHangs([=] { return LeaveAndRead(folder, prefix, names, !key.empty()); }).value_or(Notes());
  std::ranges::copy(notes.own, std::back_inserter(own_notes_));
  std::set<std::string> times;
  for (const auto& [name, age_us] : notes.ages_us) {
    if (Follow(name, key, age_us)) times.insert(TimeIn(name));
  }
  // A command's notes under the job's other names go with the one that was found.
  for (const std::string& name : notes.ages_us | std::views::keys) {
    if (times.contains(TimeIn(name))) earlier_notes_.push_back(folder / (prefix + name));
  }
  return !notes.own.empty();
}

std::vector<std::string> WaitingCommand::SignedNames(const std::string& key, const std::string& time) const {
  std::vector<std::string> names;
  for (const std::string& job : names_of_job_) {
    const std::string text = std::format("{} {}", time, job);
    unsigned char signature[EVP_MAX_MD_SIZE]{};
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
         reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature, nullptr);
    names.push_back(
        std::format("{}{}-{}", kStem, time,
                    absl::BytesToHexString({reinterpret_cast<const char*>(signature), kSignatureBytes})));
  }
  return names;
}

bool WaitingCommand::Follow(const std::string& name, const std::string& key, int64_t age_us) {
  if (!name.starts_with(kStem)) return false;
  const std::string time = TimeIn(name);
  if (std::ranges::count(SignedNames(key, time), name) == 0) return false;
  if (time.ends_with(clock_)) age_us = began_us_ - std::strtoll(time.c_str(), nullptr, 10);
  if (age_us > kLifeOfANote / std::chrono::microseconds(1)) return true;
  head_start_us_ = std::max(head_start_us_, age_us);
  return true;
}

}  // namespace nearjoin
