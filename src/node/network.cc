#include "node/network.h"

#include <spdlog/spdlog.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <exception>
#include <utility>

#include "cluster/runtime.h"
#include "node/message_frames.h"

namespace nearjoin {

Network::Network(asio::io_context& loop, const TransportOptions& options, Receiver receiver,
                 Transport::LossHandler on_loss, size_t threads)
    : loop_(loop),
      receiver_(std::move(receiver)),
      on_loss_(std::move(on_loss)),
      max_undelivered_bytes_(options.queue_bytes),
      own_loop_(static_cast<int>(threads)),
      transport_(own_loop_, options, std::bind_front(&Network::Deliver, this),
                 [this](const Address& peer, const Error& cause) {
                   asio::post(loop_, [this, peer, cause] { on_loss_(peer, cause); });
                 }) {
  while (threads_.size() < threads) threads_.emplace_back([this](const std::stop_token& stop) { Run(stop); });
}

Network::~Network() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  delivered_.notify_all();
}

void Network::Run(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { own_loop_.stop(); });
  try {
    const auto keep_waiting = asio::make_work_guard(own_loop_);
    own_loop_.run();
  } catch (...) {
    asio::post(loop_, [failure = std::current_exception()] { std::rethrow_exception(failure); });
  }
}

void Network::Send(const Address& to, Message message) {
  asio::post(outbox_, [this, to, message = std::move(message)]() mutable {
    try {
      transport_.Send(to, ToFrame(std::move(message)));
    } catch (const std::exception& exception) {
      spdlog::error("dropped a message for {}: {}", to, exception.what());
    }
  });
}

void Network::Deliver(const Address& from, Frame frame) {
  const size_t bytes = FrameBytes(frame);
  Message message = ToMessage(std::move(frame));
  if (IsClient(from) && !message.has_request())
    throw Error(ErrorKind::kUsage, "a client sent a message that only nodes may send");
  if (message.has_ping()) transport_.Send(from, ToFrame(Pong()));
  {
    // While the loop is far behind, nothing more is read, and TCP holds the senders back.
    std::unique_lock lock(mutex_);
    delivered_.wait(lock, [&] { return stopping_ || undelivered_bytes_ <= max_undelivered_bytes_; });
    undelivered_bytes_ += bytes;
  }
  asio::post(loop_, [this, from, bytes, message = std::move(message)]() mutable {
    {
      const std::lock_guard lock(mutex_);
      undelivered_bytes_ -= bytes;
    }
    delivered_.notify_all();
    receiver_(from, std::move(message));
  });
}

void Network::Flush(std::chrono::milliseconds patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (std::chrono::steady_clock::now() < deadline) {
    auto is_sending = asio::post(outbox_, asio::use_future([this] { return transport_.IsSending(); }));
    if (is_sending.wait_until(deadline) != std::future_status::ready || !is_sending.get()) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace nearjoin
