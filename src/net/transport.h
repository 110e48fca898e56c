// One-way frames between processes. It connects when first asked to send, and uses a connection both ways. A
// connection is connecting, open once both sides have proved a key, and then closed for good.
//
// - A frame arrives whole and authenticated, or not at all. Nothing is acknowledged or sent again here: that
//   is left to the protocol above.
// - Frames keep their order only within one lane of one connection.
// - Send never waits for the network. Frames that wait are bounded, and those for a stalled peer go first.
// - Silence counts only the time in which this process listened, so its own pause makes no peer seem lost.
//
// Any thread may call it. Callbacks come from the loop, one at a time for each connection. Several threads
// may run the loop, but none once the transport is destroyed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/arithmetic.h"
#include "net/connection.h"
#include "net/tls.h"

namespace nearjoin {

struct TransportOptions {
  Keys keys;
  std::optional<HostPort> listen;     // A client has none. Port 0 takes any free one.
  std::optional<HostPort> advertise;  // What others call, if it differs. Port 0 is the one listened on.
  // With more than this waiting in a lane, for all peers together, frames for that lane are dropped.
  size_t queue_bytes = 256 * kMiB;
};

bool IsClient(const Address& address);

class Transport : private Connection::Observer {
 public:
  // It may throw an Error, which ends the connection.
  using Receiver = std::function<void(const Address& from, Frame frame)>;
  using LossHandler = std::function<void(const Address& peer, const Error& cause)>;

  // `on_loss` hears of each connection to a node that failed or ended.
  Transport(asio::io_context& loop, const TransportOptions& options, Receiver receiver, LossHandler on_loss);

  // Empty for a client.
  const Address& address() const { return address_; }
  // Drops a frame that has no valid address, and logs that.
  void Send(const Address& to, Frame frame);
  // Some frame for a connected peer has yet to be handed to the kernel.
  bool IsSending() const;
  // For how many seconds this transport has listened since any bytes came from that node. Infinity if there
  // is no connection on which any did.
  double SilentFor(const Address& node) const;

 private:
  // When two nodes call each other at once, both connections stay.
  struct Peer {
    std::shared_ptr<Connection> dialled;
    std::shared_ptr<Connection> accepted;
    // The newest to open, since an older one may lead to a process that has died.
    Connection* route = nullptr;
    std::chrono::milliseconds backoff{0};
  };

  using Clock = std::chrono::steady_clock;

  void AcceptNext();
  void Admit(const std::shared_ptr<Connection>& guest);
  void KeepTime();
  // These three run under the mutex. The first is a clock that all but stops while the loop does not run, or
  // the receiver holds up a connection.
  Clock::duration Listened() const;
  bool MakeRoom(Lane lane);
  void Warn(const std::string& text);
  void OnOpen(Connection& connection) override;
  void OnBytes(Connection& connection) override;
  void OnFrame(Connection& connection, Frame frame) override;
  void OnClose(Connection& connection, const Error& cause) override;

  asio::io_context& loop_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  asio::steady_timer metronome_;
  const Address address_;
  Connection::Shared shared_;
  const size_t queue_bytes_;
  const Receiver receiver_;
  const LossHandler on_loss_;
  std::shared_mutex receiving_;  // Shared by the calls of the receiver.

  mutable std::mutex mutex_;
  // Under the mutex.
  std::unordered_map<Address, Peer> peers_;
  std::vector<std::shared_ptr<Connection>> guests_;  // Clients, and callers yet to show a key. Oldest first.
  uint64_t clients_seen_ = 0;
  Clock::time_point next_warning_;
  Clock::time_point ticked_at_ = Clock::now();
  Clock::duration listened_{0};  // It counts up to that tick.
  std::unordered_map<Address, Clock::duration> last_heard_;
  // The connections on which bytes came in this tick, and in the one before.
  std::unordered_set<std::shared_ptr<Connection>> heard_now_;
  std::unordered_set<std::shared_ptr<Connection>> heard_before_;
};

}  // namespace nearjoin
