// Messages between processes. Encoding, TLS and the sockets run on threads of their own, so that bulk
// traffic never holds up the nodes' loop.
#pragma once

#include <asio/io_context.hpp>
#include <asio/strand.hpp>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "cluster/messages.pb.h"
#include "net/transport.h"

namespace nearjoin {

class Network {
 public:
  using Receiver = std::function<void(const Address& from, Message message)>;

  // The callbacks run on `loop`, which must not run once the network is destroyed.
  Network(asio::io_context& loop, const TransportOptions& options, Receiver receiver,
          Transport::LossHandler on_loss, size_t threads = 1);
  ~Network();

  const Address& address() const { return transport_.address(); }
  void Send(const Address& to, Message message);
  double SilentFor(const Address& node) const { return transport_.SilentFor(node); }
  std::span<std::jthread> threads() { return threads_; }
  // Waits until the kernel has all that was sent to connected peers, but no longer than `patience`.
  void Flush(std::chrono::milliseconds patience);

 private:
  void Run(const std::stop_token& stop);
  void Deliver(const Address& from, Frame frame);

  asio::io_context& loop_;
  const Receiver receiver_;
  const Transport::LossHandler on_loss_;

  const size_t max_undelivered_bytes_;
  std::mutex mutex_;
  std::condition_variable delivered_;
  size_t undelivered_bytes_ = 0;  // Of messages that wait for the loop. Under the mutex.
  bool stopping_ = false;         // Under the mutex.

  asio::io_context own_loop_;
  // It keeps the order of what is sent.
  asio::strand<asio::io_context::executor_type> outbox_{own_loop_.get_executor()};
  Transport transport_;
  std::vector<std::jthread> threads_;
};

}  // namespace nearjoin
