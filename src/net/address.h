// Network addresses as users write them: host:port, or [host]:port for IPv6.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nearjoin {

// Where messages for a node go: host:port, or a name that was given to a client's connection.
using Address = std::string;

struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Throws kUsage.
  static HostPort Parse(std::string_view address);

  std::string ToString() const;
  // Judged from the text alone, so any name but `localhost` counts as reachable from outside.
  bool IsLoopback() const;
  bool IsWildcard() const;
};

// Splits a list of addresses at its commas, and checks each.
std::vector<std::string> ParseAddresses(std::string_view list);

}  // namespace nearjoin
