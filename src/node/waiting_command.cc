#include "node/waiting_command.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/hmac.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <fstream>
#include <optional>

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStem = "@nearjoin-";  // The kernel lists the leading zero byte so.
constexpr size_t kSignatureBytes = 16;

// Machines and time namespaces may share a home, but not a steady clock.
std::string NameOfClock() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  return boot + fs::read_symlink("/proc/self/ns/time", ignored).string();
}

std::string SignedName(const std::string& key, const std::string& subject, int64_t began_us) {
  const std::string text = std::format("{}{} {}", kStem, began_us, subject);
  unsigned char signature[EVP_MAX_MD_SIZE]{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature, nullptr);
  return std::format("{}{}-{}-", kStem, began_us,
                     absl::BytesToHexString({reinterpret_cast<const char*>(signature), kSignatureBytes}));
}

// It never listens.
int BindSocket(const std::string& name) {
  const int bound = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1, 1);
  std::ignore =
      bind(bound, reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
  return bound;
}

int LockNewNote(const fs::path& note) {
  const int file = open(note.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file >= 0 && flock(file, LOCK_EX | LOCK_NB) == 0) std::ignore = ftruncate(file, 1);
  return file;
}

// Deletes the note of a command that was killed. One that is still empty may be about to be locked.
bool IsHeld(const fs::path& note) {
  const int file = open(note.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  const bool was_locked = lseek(file, 0, SEEK_END) > 0;
  const bool is_held = was_locked && flock(file, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  close(file);
  if (was_locked && !is_held) unlink(note.c_str());
  return is_held;
}

}  // namespace

WaitingCommand::WaitingCommand(const fs::path& folder, const std::string& key, const std::string& job) {
  const int64_t now_us = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  const std::string subject = NameOfClock() + " " + job;
  const auto time_in = [&](const std::string& name) -> std::optional<int64_t> {
    if (!name.starts_with(kStem)) return std::nullopt;
    const int64_t began_us = std::strtoll(name.c_str() + kStem.size(), nullptr, 10);
    return name.starts_with(SignedName(key, subject, began_us)) ? std::optional(began_us) : std::nullopt;
  };
  int64_t first_us = now_us;
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) first_us = std::min(first_us, time_in(word).value_or(now_us));
  std::error_code error;
  fs::create_directories(folder, error);
  for (fs::directory_iterator note(folder, error), end; !error && note != end; note.increment(error)) {
    if (const auto began_us = time_in(note->path().filename()); began_us && IsHeld(note->path()))
      first_us = std::min(first_us, *began_us);
  }
  head_start_seconds_ = static_cast<double>(now_us - first_us) / 1e6;

  // Either may be refused. With neither, a retry has only its own time.
  const std::string name = SignedName(key, subject, first_us) + std::to_string(now_us);
  socket_ = BindSocket(name);
  note_ = folder / name;
  lock_ = LockNewNote(note_);
}

WaitingCommand::~WaitingCommand() {
  if (socket_ >= 0) close(socket_);
  if (lock_ < 0) return;
  unlink(note_.c_str());
  close(lock_);
}

}  // namespace nearjoin
