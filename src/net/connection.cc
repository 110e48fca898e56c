#include "net/connection.h"

#include <google/protobuf/io/coded_stream.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <asio/connect.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <format>
#include <utility>
#include <vector>

#include "base/huge_pages.h"

namespace nearjoin {
namespace {

using asio::ip::tcp;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Generous, because on a large network the first packets to a new peer can take seconds.
constexpr std::chrono::seconds kHandshakeTimeout{15};
// A peer that acknowledges nothing for this long is dropped, with whatever is queued for it.
constexpr int kSilenceTimeoutMs = 8000;
// Probes only free idle connections, so they are rare: a node may have a thousand.
constexpr int kIdleProbeSeconds = 20;

// A turn's worth of bytes stays in the cache, and lets other connections and timers have theirs.
constexpr size_t kWriteTurnBytes = size_t{112} << 10;
constexpr size_t kReadTurnBytes = size_t{1} << 20;
constexpr size_t kRecordBytes = size_t{16} << 10;

// Fresh pages cost a large message more than encrypting it does, and huge ones are far cheaper.
std::unique_ptr<char[]> AllocateFrame(size_t size) {
  auto bytes = std::make_unique_for_overwrite<char[]>(size);
  AdviseHugePages(bytes.get(), size);
  return bytes;
}

void Configure(tcp::socket& socket) {
  const auto set = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceTimeoutMs);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kIdleProbeSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSilenceTimeoutMs / 1000);
  socket.non_blocking(true);
}

}  // namespace

Connection::Connection(tcp::socket socket, const TlsContext& tls, Observer& observer)
    : socket_(std::move(socket)), timer_(socket_.get_executor()), tls_(tls), observer_(observer) {}

// A completion handler that keeps the connection alive, and runs `step` unless the operation failed.
template <typename Step>
auto Connection::Then(Step step) {
  return [self = shared_from_this(), step = std::move(step)](const asio::error_code& error = {},
                                                             const auto&... results) {
    if (error) self->Close(Error(ErrorKind::kUnavailable, error.message()));
    if (self->state_ != State::kClosed) step(results...);
  };
}

void Connection::Dial(const HostPort& target, std::chrono::milliseconds delay) {
  side_ = TlsSession::Side::kCaller;
  timer_.expires_after(delay);
  timer_.async_wait(Then([this, target] {
    LimitHandshake();
    Connect(target);
  }));
}

void Connection::Accept() {
  LimitHandshake();
  asio::post(socket_.get_executor(), Then([this] { StartSession(); }));
}

void Connection::LimitHandshake() {
  timer_.expires_after(kHandshakeTimeout);
  timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    if (self->state_ == State::kConnecting) self->Close(Error(ErrorKind::kUnavailable, "no answer"));
  });
}

void Connection::Connect(const HostPort& target) {
  const auto start = [this](const auto&...) { StartSession(); };
  asio::error_code is_name;
  const auto numeric = asio::ip::make_address(target.host, is_name);
  // Names share one resolver thread, where a slow one would hold up numeric addresses too.
  if (!is_name) return socket_.async_connect({numeric, target.port}, Then(start));
  const auto resolver = std::make_shared<tcp::resolver>(socket_.get_executor());
  resolver->async_resolve(target.host, std::to_string(target.port), tcp::resolver::numeric_service,
                          Then([this, resolver, start](const tcp::resolver::results_type& endpoints) {
                            asio::async_connect(socket_, endpoints, Then(start));
                          }));
}

void Connection::StartSession() {
  Configure(socket_);
  session_.emplace(tls_, side_, socket_.native_handle());
  Receive();
}

void Connection::Receive() {
  const bool was_open = is_open();
  std::vector<Message> messages;
  std::optional<Error> failure;
  bool has_more = false;
  try {
    if (!was_open && session_->Handshake()) state_ = State::kOpen;
    size_t turn_bytes = 0;
    while (is_open() && turn_bytes < kReadTurnBytes && (has_more = ReadFrame())) {
      turn_bytes += kRecordBytes;
      if (!incoming_.bytes || incoming_.done < incoming_.size) continue;
      const Frame frame = std::exchange(incoming_, {});
      header_done_ = 0;
      Message message;
      if (!message.ParseFromArray(frame.bytes.get(), static_cast<int>(frame.size))) {
        throw Error(ErrorKind::kInternal, "a message could not be decoded");
      }
      messages.push_back(std::move(message));
    }
  } catch (const Error& error) {
    failure = error;
  }

  // The observer runs outside the try block, so that its own errors are not taken for the network's.
  if (!was_open && is_open()) {
    timer_.cancel();
    observer_.OnOpen(*this);
  }
  for (Message& message : messages) {
    if (is_open()) observer_.OnMessage(*this, std::move(message));
  }
  if (state_ == State::kClosed) return;
  // After a failed handshake this sends the alert that tells the caller why.
  if (!transmitting_) Transmit();
  if (failure) return Close(*failure);
  if (has_more) {
    asio::post(socket_.get_executor(), Then([this] { Receive(); }));
  } else {
    socket_.async_wait(tcp::socket::wait_read, Then([this] { Receive(); }));
  }
}

// Takes up to one record's bytes of the current frame. False if none have arrived.
bool Connection::ReadFrame() {
  if (incoming_.bytes) {
    const size_t count =
        session_->Read({incoming_.bytes.get() + incoming_.done, incoming_.size - incoming_.done});
    incoming_.done += count;
    return count > 0;
  }
  const size_t count =
      session_->Read({reinterpret_cast<char*>(header_.data()) + header_done_, header_.size() - header_done_});
  header_done_ += count;
  if (header_done_ == header_.size()) {
    uint32_t size = 0;
    std::ignore = CodedInputStream::ReadLittleEndian32FromArray(header_.data(), &size);
    if (size > (from_client() ? kMaxClientFrameBytes : kMaxFrameBytes)) {
      throw Error(ErrorKind::kUsage, std::format("a message of {} bytes is too large", size));
    }
    incoming_ = {AllocateFrame(size), size};
  }
  return count > 0;
}

void Connection::Send(const Message& message) {
  const size_t size = message.ByteSizeLong();
  Require(size <= kMaxFrameBytes, "a message of at most 1 GiB");
  Frame frame{AllocateFrame(header_.size() + size), header_.size() + size};
  auto* const start = reinterpret_cast<uint8_t*>(frame.bytes.get());
  std::ignore =
      message.SerializeWithCachedSizesToArray(CodedOutputStream::WriteLittleEndian32ToArray(size, start));
  queued_bytes_ += frame.size;
  queue_.push_back(std::move(frame));
  if (!is_open() || transmitting_) return;
  // Waiting for the end of this turn of the loop lets a burst of messages share one system call.
  transmitting_ = true;
  asio::post(socket_.get_executor(), Then([this] { Transmit(); }));
}

void Connection::Transmit() {
  try {
    if (is_open()) EncryptQueued();
  } catch (const Error& error) {
    return Close(error);
  }
  in_flight_.clear();
  in_flight_.swap(session_->ciphertext());
  transmitting_ = !in_flight_.empty();
  if (transmitting_) {
    const auto whole = [](const asio::error_code& error, size_t) { return error ? 0 : kMaxFrameBytes; };
    asio::async_write(socket_, asio::buffer(in_flight_), whole, Then([this](size_t) { Transmit(); }));
  } else {
    in_flight_.shrink_to_fit();
    session_->ciphertext().shrink_to_fit();
  }
}

void Connection::EncryptQueued() {
  if (queue_.empty()) return;
  std::string& ciphertext = session_->ciphertext();
  ciphertext.reserve(std::min(queued_bytes_, kWriteTurnBytes) + kRecordBytes / 16);
  while (!queue_.empty() && ciphertext.size() < kWriteTurnBytes) {
    Frame& frame = queue_.front();
    const size_t count = std::min(frame.size - frame.done, kRecordBytes);
    session_->Write({frame.bytes.get() + frame.done, count});
    frame.done += count;
    queued_bytes_ -= count;
    if (frame.done == frame.size) queue_.pop_front();
  }
}

void Connection::Close(const Error& cause) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  const auto keep_alive = shared_from_this();
  timer_.cancel();
  asio::error_code already_closed;
  std::ignore = socket_.close(already_closed);
  queue_.clear();
  observer_.OnClose(*this, cause);
}

}  // namespace nearjoin
