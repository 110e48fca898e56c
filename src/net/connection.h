// One TCP connection, carrying frames both ways: a 4-byte little-endian length, then a Message.
// It lives on one loop. An idle one holds no buffers.
#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "cluster/messages.pb.h"
#include "net/address.h"
#include "net/tls.h"

namespace nearjoin {

inline constexpr size_t kMaxFrameBytes = size_t{1} << 30;
inline constexpr size_t kMaxClientFrameBytes = size_t{1} << 20;

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Called from the loop, never from inside Dial, Accept or Send.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnOpen(Connection& connection) = 0;
    virtual void OnMessage(Connection& connection, Message message) = 0;
    virtual void OnClose(Connection& connection, const Error& cause) = 0;
  };

  Connection(asio::ip::tcp::socket socket, const TlsContext& tls, Observer& observer);

  void Dial(const HostPort& target, std::chrono::milliseconds delay);
  void Accept();
  // Messages wait in a queue until the connection is open, and are lost if it closes.
  void Send(const Message& message);
  void Close(const Error& cause);

  bool is_open() const { return state_ == State::kOpen; }
  // Of an open connection: the other side has only the client key.
  bool from_client() const { return side_ == TlsSession::Side::kCallee && !session_->caller(); }
  const std::optional<std::string>& caller() const { return session_->caller(); }
  size_t queued_bytes() const { return queued_bytes_; }

  std::string peer;  // The observer's name for the other side.

 private:
  enum class State { kConnecting, kOpen, kClosed };

  struct Frame {
    std::unique_ptr<char[]> bytes;
    size_t size = 0;
    size_t done = 0;  // Bytes sent or received so far.
  };

  template <typename Step>
  auto Then(Step step);
  void LimitHandshake();
  void Connect(const HostPort& target);
  void StartSession();
  void Receive();
  bool ReadFrame();
  void Transmit();
  void EncryptQueued();

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  const TlsContext& tls_;
  Observer& observer_;
  State state_ = State::kConnecting;
  TlsSession::Side side_ = TlsSession::Side::kCallee;
  std::optional<TlsSession> session_;

  std::array<uint8_t, 4> header_{};
  size_t header_done_ = 0;
  Frame incoming_;

  std::deque<Frame> queue_;
  size_t queued_bytes_ = 0;
  bool transmitting_ = false;
  std::string in_flight_;
};

}  // namespace nearjoin
