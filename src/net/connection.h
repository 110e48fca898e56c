// One TCP connection, carrying frames both ways. An idle one holds no buffers.
// Any thread may call it. Its own work runs on its socket's executor, which must be a strand.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/error.h"
#include "net/address.h"
#include "net/frames.h"
#include "net/name_lookups.h"
#include "net/tls.h"

namespace nearjoin {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Called on the strand, never from inside Dial, Accept or Send.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnOpen(Connection& connection) = 0;
    virtual void OnBytes(Connection& connection) = 0;
    virtual void OnFrame(Connection& connection, Frame frame) = 0;
    virtual void OnClose(Connection& connection, const Error& cause) = 0;
  };

  // What the connections of one loop have in common.
  struct Shared {
    const TlsContext tls;
    Observer& observer;
    Backlog backlog{};
    NameLookups names{};  // Last, since its waiters hold connections, which point to the rest.
  };

  Connection(asio::ip::tcp::socket socket, Shared& shared);

  void Dial(const HostPort& target, std::chrono::milliseconds delay);
  void Accept();
  // Frames wait in a queue until the connection is open, and are lost if it closes.
  void Send(Frame frame);
  // Drops the lane's waiting frames, if the socket has taken nothing for a while.
  void DropIfStalled(Lane lane);
  // The next small message is not acknowledged at once, so that an answer can do that. The kernel keeps to
  // this until an answer fails to come.
  void DelayAcks();
  void Close(const Error& cause);

  bool is_open() const { return state_ == State::kOpen; }
  // Of an open connection: the other side has only the client key.
  bool from_client() const { return side_ == TlsSession::Side::kCallee && !session_->caller(); }
  const std::optional<std::string>& caller() const { return session_->caller(); }
  bool is_sending() const;

  std::string peer;  // The observer's name for the other side.

 private:
  enum class State { kConnecting, kOpen, kClosed };

  template <typename Step>
  auto Then(Step step);
  void GiveUpAfter(std::chrono::seconds patience);
  void Connect(const HostPort& target);
  void StartSession();
  void Receive();
  std::string_view ReceiveCiphertext();
  // Under the mutex.
  bool HasWork() const { return !unsent_.empty() || (is_open() && !writer_.empty()); }
  void Transmit();
  // True if more is queued.
  bool EncryptQueued();
  void SendCiphertext(bool more_follows);

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  Shared& shared_;
  std::atomic<State> state_ = State::kConnecting;
  TlsSession::Side side_ = TlsSession::Side::kCallee;
  std::optional<TlsSession> session_;

  FrameReader reader_;
  std::string unsent_;  // Ciphertext that the socket has yet to take.

  mutable std::mutex mutex_;
  // Under the mutex.
  FrameWriter writer_;
  bool transmitting_ = false;  // Transmit is running, or due to.
  std::chrono::steady_clock::time_point last_progress_;
};

}  // namespace nearjoin
