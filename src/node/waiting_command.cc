#include "node/waiting_command.h"

#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <format>
#include <fstream>

namespace nearjoin {
namespace {

constexpr std::string_view kStem = "@nearjoin-";  // The kernel lists the leading zero byte so.
constexpr size_t kSignatureBytes = 16;

// A time namespace has its own steady clock.
std::string SignedName(const std::string& key, const std::string& job, int64_t began_us) {
  std::error_code ignored;
  const std::string text =
      std::format("{}{} {} {}", kStem, began_us,
                  std::filesystem::read_symlink("/proc/self/ns/time", ignored).string(), job);
  unsigned char signature[EVP_MAX_MD_SIZE]{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), signature, nullptr);
  return std::format("{}{}-{}-", kStem, began_us,
                     absl::BytesToHexString({reinterpret_cast<const char*>(signature), kSignatureBytes}));
}

}  // namespace

WaitingCommand::WaitingCommand(const std::string& key, const std::string& job)
    : socket_(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const int64_t now_us = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  int64_t first_us = now_us;
  std::ifstream sockets("/proc/net/unix");
  for (std::string word; sockets >> word;) {
    if (!word.starts_with(kStem)) continue;
    const int64_t began_us = std::strtoll(word.c_str() + kStem.size(), nullptr, 10);
    if (began_us < first_us && word.starts_with(SignedName(key, job, began_us))) first_us = began_us;
  }
  head_start_seconds_ = static_cast<double>(now_us - first_us) / 1e6;
  const std::string name = SignedName(key, job, first_us) + std::to_string(now_us);
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1, 1);
  // It never listens. If it is refused its name, a retry has only its own time.
  std::ignore =
      bind(socket_, reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

WaitingCommand::~WaitingCommand() {
  if (socket_ >= 0) close(socket_);
}

}  // namespace nearjoin
