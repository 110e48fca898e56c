#include "net/address.h"

#include <algorithm>
#include <asio/ip/address.hpp>
#include <charconv>
#include <format>

#include "base/error.h"

namespace nearjoin {
namespace {

// An address must fit in a TLS key identity, which holds 256 bytes.
constexpr size_t kMaxAddressBytes = 220;

}  // namespace

HostPort HostPort::Parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon != std::string_view::npos && address.size() <= kMaxAddressBytes) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    const std::string_view digits = address.substr(colon + 1);
    const char* const end = digits.data() + digits.size();
    uint16_t port = 0;
    const bool is_port =
        std::from_chars(std::to_address(digits.begin()), end, port) == std::from_chars_result{end, {}};
    if (is_port && !host.empty() && host.find_first_of("/ ,") == std::string_view::npos) {
      return {std::string(host), port};
    }
  }
  throw Error(ErrorKind::kUsage, std::format("'{}' is not an address", address),
              "write it as HOST:PORT, such as 10.0.0.5:7700");
}

std::string HostPort::ToString() const {
  return host.find(':') == std::string::npos ? std::format("{}:{}", host, port)
                                             : std::format("[{}]:{}", host, port);
}

bool HostPort::IsLoopback() const {
  asio::error_code not_numeric;
  return host == "localhost" || asio::ip::make_address(host, not_numeric).is_loopback();
}

bool HostPort::IsWildcard() const {
  asio::error_code not_numeric;
  return asio::ip::make_address(host, not_numeric).is_unspecified() && !not_numeric;
}

std::vector<std::string> ParseAddresses(std::string_view list) {
  std::vector<std::string> addresses;
  for (size_t start = 0; start <= list.size();) {
    const size_t end = std::min(list.find(',', start), list.size());
    std::string address = HostPort::Parse(list.substr(start, end - start)).ToString();
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
    start = end + 1;
  }
  return addresses;
}

}  // namespace nearjoin
