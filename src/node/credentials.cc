#include "node/credentials.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <spdlog/fmt/ranges.h>
#include <unistd.h>

#include <cerrno>
#include <format>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>
#include <vector>

#include "base/error.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr int kFormatVersion = 1;
constexpr size_t kSecretBytes = 32;

void WritePrivateFile(const fs::path& path, const std::string& text) {
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const bool written =
      file >= 0 && write(file, text.data(), text.size()) == std::ssize(text) && fsync(file) == 0;
  const std::string cause = std::system_category().message(errno);
  if (file >= 0) close(file);
  if (!written) throw Error(ErrorKind::kInput, std::format("cannot write {}: {}", path.string(), cause));
}

}  // namespace

std::string RandomHex(size_t bytes) {
  std::vector<unsigned char> random(bytes);
  Require(RAND_bytes(random.data(), static_cast<int>(bytes)) == 1, "a source of randomness");
  return fmt::format("{:02x}", fmt::join(random, ""));
}

void CreateCredentials(const fs::path& folder, const std::string& address) {
  for (const char* name :
       {kNodeCredentialsName, kClientCredentialsName, kPageTokenName, kPageCertificateName}) {
    if (!fs::exists(folder / name)) continue;
    throw Error(ErrorKind::kUsage, std::format("{} already exists", (folder / name).string()),
                "new credentials would lock out whoever has the old ones; choose another folder");
  }
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
  const std::string token = RandomHex(kSecretBytes);
  const Certificate certificate = MakeSelfSignedCertificate();
  nlohmann::ordered_json secrets = {{"version", kFormatVersion},
                                    {"address", address},
                                    {"client_key", RandomHex(kSecretBytes)},
                                    {"page_token", token}};
  WritePrivateFile(folder / kPageTokenName, token + "\n");
  WritePrivateFile(folder / kPageCertificateName, certificate.chain_pem);
  WritePrivateFile(folder / kClientCredentialsName, secrets.dump(2) + "\n");
  secrets["node_key"] = RandomHex(kSecretBytes);
  secrets["page_certificate"] = certificate.chain_pem;
  secrets["page_key"] = certificate.key_pem;
  WritePrivateFile(folder / kNodeCredentialsName, secrets.dump(2) + "\n");
}

Credentials ReadCredentials(const fs::path& file) {
  const auto refusal = [&](const std::string& cause) {
    return Error(ErrorKind::kUsage, std::format("cannot read credentials from {}: {}", file.string(), cause),
                 "use node.json or client.json, as written by `nearjoin credentials`");
  };
  if (fs::is_directory(file)) throw refusal("it is a folder");
  std::ifstream stream(file);
  if (!stream) throw refusal(std::system_category().message(errno));
  try {
    const auto json = nlohmann::json::parse(stream);
    if (json.at("version") != kFormatVersion) throw refusal("it is from another version of nearjoin");
    Credentials credentials{
        .address = json.value("address", ""),
        .keys = {json.at("client_key"), json.value("node_key", "")},
        .page_token = json.at("page_token"),
        .page_certificate = {json.value("page_certificate", ""), json.value("page_key", "")}};
    const auto is_secret = [](const std::string& text) { return text.size() == 2 * kSecretBytes; };
    if (!is_secret(credentials.keys.client) || !is_secret(credentials.page_token) ||
        !(credentials.keys.node.empty() || is_secret(credentials.keys.node))) {
      throw refusal("a key has the wrong length");
    }
    return credentials;
  } catch (const nlohmann::json::exception&) {
    // The parser's own message quotes the text, which may be secret.
    throw refusal("it is not a credentials file");
  }
}

}  // namespace nearjoin
