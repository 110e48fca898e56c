#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <format>
#include <utility>

namespace nearjoin {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr std::string_view kClientPrefix = "client/";
constexpr auto kFirstBackoff = 10ms;
constexpr auto kLongestBackoff = 1000ms;
// Every worker of a large cluster calls a new leader at once. The kernel cuts this to its own limit.
constexpr int kListenBacklog = 65535;

tcp::acceptor Listen(asio::io_context& loop, const std::optional<HostPort>& address) {
  tcp::acceptor acceptor(loop);
  if (!address) return acceptor;
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(loop)
             .resolve(address->host, std::to_string(address->port), tcp::resolver::passive)
             .begin();
    acceptor.open(endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    acceptor.listen(kListenBacklog);
  } catch (const asio::system_error& error) {
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot listen on {}: {}", address->ToString(), error.code().message()),
                "give --listen a free port on one of this machine's addresses");
  }
  return acceptor;
}

Address OwnAddress(const TransportOptions& options, const tcp::acceptor& acceptor) {
  if (!options.listen) return {};
  HostPort own = options.advertise.value_or(HostPort{options.listen->host});
  if (own.IsWildcard()) own.host = asio::ip::host_name();
  if (own.port == 0) own.port = acceptor.local_endpoint().port();
  return own.ToString();
}

}  // namespace

Transport::Transport(asio::io_context& loop, const TransportOptions& options, Receiver receiver,
                     LossHandler on_loss)
    : loop_(loop),
      acceptor_(Listen(loop, options.listen)),
      accept_pause_(loop),
      address_(OwnAddress(options, acceptor_)),
      tls_(options.keys, address_),
      queue_bytes_(options.queue_bytes),
      receiver_(std::move(receiver)),
      on_loss_(std::move(on_loss)) {
  if (options.listen) AcceptNext();
}

void Transport::AcceptNext() {
  acceptor_.async_accept([this](const asio::error_code& error, tcp::socket socket) {
    if (!error) {
      std::make_shared<Connection>(std::move(socket), tls_, static_cast<Observer&>(*this))->Accept();
      return AcceptNext();
    }
    // Most likely there are no file descriptors left, and trying again at once would spin.
    spdlog::warn("cannot accept a connection: {}", error.message());
    accept_pause_.expires_after(kLongestBackoff);
    accept_pause_.async_wait([this](const asio::error_code&) { AcceptNext(); });
  });
}

void Transport::Send(const Address& to, const Message& message) {
  if (to.starts_with(kClientPrefix) && !peers_.contains(to)) return;
  Peer& peer = peers_[to];
  if (peer.route == nullptr) {
    peer.dialled = std::make_shared<Connection>(tcp::socket(loop_), tls_, static_cast<Observer&>(*this));
    peer.dialled->peer = to;
    peer.dialled->Dial(HostPort::Parse(to), peer.backoff);
    peer.route = peer.dialled.get();
  }
  if (peer.route->queued_bytes() <= queue_bytes_) peer.route->Send(message);
}

void Transport::OnOpen(Connection& connection) {
  const bool was_accepted = connection.peer.empty();
  if (was_accepted) {
    connection.peer =
        connection.from_client() ? std::format("{}{}", kClientPrefix, ++clients_seen_) : *connection.caller();
  }
  Peer& peer = peers_[connection.peer];
  peer.route = &connection;
  peer.backoff = 0ms;
  if (!was_accepted) return;
  if (const auto older = std::exchange(peer.accepted, connection.shared_from_this())) {
    older->Close(Error(ErrorKind::kUnavailable, "it connected anew"));
  }
}

void Transport::OnMessage(Connection& connection, Message message) {
  if (connection.from_client() && !message.has_request()) {
    return connection.Close(Error(ErrorKind::kUsage, "a client sent a message that only nodes may send"));
  }
  receiver_(connection.peer, std::move(message));
}

void Transport::OnClose(Connection& connection, const Error& cause) {
  const bool is_node = !connection.peer.empty() && !connection.peer.starts_with(kClientPrefix);
  if (!is_node) {
    peers_.erase(connection.peer);
    // Strangers must not be able to fill the log.
    const auto now = std::chrono::steady_clock::now();
    if (cause.kind() == ErrorKind::kUnavailable || now < next_refusal_log_) return;
    next_refusal_log_ = now + 10s;
    return spdlog::warn("dropped a caller: {}", cause.what());
  }
  Peer& peer = peers_[connection.peer];
  if (peer.dialled.get() == &connection) {
    peer.dialled.reset();
    peer.backoff = std::clamp(peer.backoff * 2, kFirstBackoff, kLongestBackoff);
  }
  if (peer.accepted.get() == &connection) peer.accepted.reset();
  if (peer.route != &connection) return;
  peer.route = peer.dialled ? peer.dialled.get() : peer.accepted.get();
  on_loss_(connection.peer, cause);
}

}  // namespace nearjoin
