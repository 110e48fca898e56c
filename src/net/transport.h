// One-way messages between processes. It connects when first asked to send, and uses a connection both
// ways. Nothing is acknowledged or sent again here: that is left to the protocol above.
//
// All calls and callbacks are on the loop, which must not run once the transport is destroyed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>

#include "base/arithmetic.h"
#include "cluster/runtime.h"
#include "net/connection.h"
#include "net/tls.h"

namespace nearjoin {

struct TransportOptions {
  Keys keys;
  std::optional<HostPort> listen;     // A client has none. Port 0 takes any free one.
  std::optional<HostPort> advertise;  // What others call, if it differs. Port 0 is the one listened on.
  size_t queue_bytes = 256 * kMiB;    // With more than this waiting for a peer, messages to it are dropped.
};

class Transport : private Connection::Observer {
 public:
  using Receiver = std::function<void(const Address& from, Message message)>;
  using LossHandler = std::function<void(const Address& peer, const Error& cause)>;

  // `on_loss` hears of each connection to a node that failed or ended.
  Transport(asio::io_context& loop, const TransportOptions& options, Receiver receiver, LossHandler on_loss);

  // Empty for a client.
  const Address& address() const { return address_; }
  void Send(const Address& to, const Message& message);

 private:
  // When two nodes call each other at once, both connections stay.
  struct Peer {
    std::shared_ptr<Connection> dialled;
    std::shared_ptr<Connection> accepted;
    // The newest to open, since an older one may lead to a process that has died.
    Connection* route = nullptr;
    std::chrono::milliseconds backoff{0};
  };

  void AcceptNext();
  void OnOpen(Connection& connection) override;
  void OnMessage(Connection& connection, Message message) override;
  void OnClose(Connection& connection, const Error& cause) override;

  asio::io_context& loop_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  const Address address_;
  const TlsContext tls_;
  const size_t queue_bytes_;
  const Receiver receiver_;
  const LossHandler on_loss_;
  std::unordered_map<Address, Peer> peers_;
  uint64_t clients_seen_ = 0;
  std::chrono::steady_clock::time_point next_refusal_log_;
};

}  // namespace nearjoin
