// A cluster's secrets, as JSON files that only their owner can read.
#pragma once

#include <filesystem>
#include <string>

#include "net/tls.h"
#include "node/certificate.h"

namespace nearjoin {

inline constexpr const char* kNodeCredentialsName = "node.json";
inline constexpr const char* kClientCredentialsName = "client.json";
inline constexpr const char* kPageTokenName = "page.token";
inline constexpr const char* kPageCertificateName = "page.crt";

struct Credentials {
  std::string address;  // Of the coordinators, if it was known when they were made.
  Keys keys;
  std::string page_token;
  Certificate page_certificate;  // Only in a node's.
};

// Makes new secrets, and writes the four files named above in `folder`. It never replaces old ones.
void CreateCredentials(const std::filesystem::path& folder, const std::string& address);

Credentials ReadCredentials(const std::filesystem::path& file);

// From the system's secure generator, in hexadecimal.
std::string RandomHex(size_t bytes);

}  // namespace nearjoin
