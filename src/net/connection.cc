#include "net/connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <asio/connect.hpp>
#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <utility>
#include <vector>

namespace nearjoin {
namespace {

using asio::ip::tcp;

// These are generous, because on a large network the first packets to a quiet peer can take seconds.
constexpr std::chrono::seconds kConnectTimeout{15};
// The other side may have a thousand callers to greet, on one busy core.
constexpr std::chrono::seconds kHandshakeTimeout{30};
// A peer that acknowledges nothing for this long is dropped, with whatever is queued for it.
constexpr int kSilenceTimeoutMs = 15'000;
constexpr std::chrono::seconds kStalledAfter{2};
// Probes only free idle connections, so they are rare: a node may have a thousand.
constexpr int kKeepAliveSeconds = 20;

// The most that one connection writes in a turn of the loop. This much stays in the cache, and leaves time
// for other connections and timers.
constexpr size_t kWriteTurnBytes = size_t{112} << 10;
constexpr size_t kReadTurnBytes = size_t{256} << 10;
// Nothing can overtake the bytes in the kernel, and megabytes for each of many peers would exhaust its
// memory.
constexpr int kMaxUnsentBytes = 256 << 10;

void SetOption(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

void Configure(tcp::socket& socket) {
  const auto set = std::bind_front(SetOption, std::ref(socket));
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilenceTimeoutMs);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSilenceTimeoutMs / 1000);
  socket.non_blocking(true);
}

}  // namespace

Connection::Connection(tcp::socket socket, Shared& shared)
    : socket_(std::move(socket)), timer_(socket_.get_executor()), shared_(shared), writer_(shared.backlog) {}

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
    GiveUpAfter(kConnectTimeout);
    Connect(target);
  }));
}

void Connection::Accept() {
  asio::post(socket_.get_executor(), Then([this] { StartSession(); }));
}

void Connection::GiveUpAfter(std::chrono::seconds patience) {
  timer_.expires_after(patience);
  timer_.async_wait([self = shared_from_this()](const asio::error_code& replaced) {
    if (!replaced && self->state_ == State::kConnecting)
      self->Close(Error(ErrorKind::kUnavailable, "no answer"));
  });
}

void Connection::Connect(const HostPort& target) {
  const auto start = [this](const auto&...) { StartSession(); };
  asio::error_code is_name;
  const auto numeric = asio::ip::make_address(target.host, is_name);
  if (!is_name) return socket_.async_connect({numeric, target.port}, Then(start));
  shared_.names.Resolve(socket_.get_executor(), target,
                        Then([this, start](const tcp::resolver::results_type& endpoints) {
                          asio::async_connect(socket_, endpoints, Then(start));
                        }));
}

void Connection::StartSession() {
  GiveUpAfter(kHandshakeTimeout);
  Configure(socket_);
  session_.emplace(shared_.tls, side_);
  Receive();
}

// Valid until the thread's next call.
std::string_view Connection::ReceiveCiphertext() {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kReadTurnBytes);
  asio::error_code error;
  const size_t count = socket_.read_some(asio::buffer(buffer.get(), kReadTurnBytes), error);
  // Frames carry their length, so a cut-off one is never mistaken for a whole.
  if (error == asio::error::eof) throw Error(ErrorKind::kUnavailable, "the connection was closed");
  if (error && error != asio::error::would_block) throw Error(ErrorKind::kUnavailable, error.message());
  return {buffer.get(), count};
}

void Connection::Receive() {
  Ciphertext& ciphertext = Ciphertext::OfThisThread();
  const bool was_open = is_open();
  std::vector<Frame> frames;
  std::optional<Error> failure;
  size_t turn_bytes = 0;
  try {
    ciphertext.incoming = ReceiveCiphertext();
    if (state_ == State::kConnecting && session_->Handshake()) state_ = State::kOpen;
    while (is_open()) {
      const size_t count = session_->Read(reader_.Room());
      if (count == 0) break;
      turn_bytes += count;
      if (auto frame = reader_.Advance(count, from_client() ? kMaxClientFrameBytes : SIZE_MAX))
        frames.push_back(std::move(*frame));
    }
    if (is_open()) session_->FreeEmptyBuffers();
  } catch (const std::exception& exception) {
    failure = Error::From(exception);
  }
  // These are the handshake's answers, or the alert that tells the caller why it failed.
  unsent_ += ciphertext.outgoing;
  ciphertext.outgoing.clear();
  ciphertext.incoming = {};

  // The observer runs outside the try block, so that its own errors are not taken for the network's.
  if (!was_open && is_open()) {
    timer_.cancel();
    shared_.observer.OnOpen(*this);
  }
  if (is_open() && turn_bytes > 0) shared_.observer.OnBytes(*this);
  for (Frame& frame : frames) {
    if (is_open()) shared_.observer.OnFrame(*this, std::move(frame));
  }
  if (state_ == State::kClosed) return;
  if (std::unique_lock lock(mutex_); HasWork() && !std::exchange(transmitting_, true)) {
    lock.unlock();
    Transmit();
  }
  if (failure) return Close(*failure);
  socket_.async_wait(tcp::socket::wait_read, Then([this] { Receive(); }));
}

void Connection::Send(Frame frame) {
  const std::lock_guard lock(mutex_);
  if (state_ == State::kClosed) return;
  if (writer_.empty()) last_progress_ = std::chrono::steady_clock::now();
  writer_.Push(std::move(frame));
  if (!is_open() || std::exchange(transmitting_, true)) return;
  // Waiting for the end of this turn of the loop lets a burst of frames share one system call.
  asio::post(socket_.get_executor(), Then([this] { Transmit(); }));
}

bool Connection::is_sending() const {
  const std::lock_guard lock(mutex_);
  return transmitting_ || (is_open() && !writer_.empty());
}

void Connection::DropIfStalled(Lane lane) {
  const std::lock_guard lock(mutex_);
  if (std::chrono::steady_clock::now() > last_progress_ + kStalledAfter) writer_.DropWaiting(lane);
}

void Connection::DelayAcks() {
  asio::post(socket_.get_executor(), Then([this] { SetOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 0); }));
}

void Connection::Transmit() {
  try {
    SendCiphertext(is_open() && unsent_.empty() && EncryptQueued());
  } catch (const std::exception& exception) {
    Ciphertext::OfThisThread().outgoing.clear();
    return Close(Error::From(exception));
  }
  if (const std::lock_guard lock(mutex_); !HasWork()) {
    transmitting_ = false;
    return;
  }
  socket_.async_wait(tcp::socket::wait_write, Then([this] { Transmit(); }));
}

// A frame that is under way stays where it is, so it is read without the mutex.
bool Connection::EncryptQueued() {
  FrameWriter::Record scratch;
  std::unique_lock lock(mutex_);
  while (writer_.HasMore()) {
    if (Ciphertext::OfThisThread().outgoing.size() >= kWriteTurnBytes) return true;
    const std::string_view plaintext = writer_.Next(scratch);
    lock.unlock();
    session_->Write(plaintext);
    lock.lock();
  }
  session_->FreeEmptyBuffers();
  return false;
}

// Sends the older of the two buffers' bytes, and keeps whatever the socket leaves of them.
void Connection::SendCiphertext(bool more_follows) {
  std::string& fresh = Ciphertext::OfThisThread().outgoing;
  const std::string& bytes = unsent_.empty() ? fresh : unsent_;
  if (bytes.empty()) return;
  asio::error_code error;
  const size_t sent = socket_.send(asio::buffer(bytes), more_follows ? MSG_MORE : 0, error);
  if (error && error != asio::error::would_block) throw Error(ErrorKind::kUnavailable, error.message());
  bytes.substr(sent).swap(unsent_);
  fresh.clear();
  const std::lock_guard lock(mutex_);
  if (sent > 0) last_progress_ = std::chrono::steady_clock::now();
}

void Connection::Close(const Error& cause) {
  if (state_.exchange(State::kClosed) == State::kClosed) return;
  asio::dispatch(socket_.get_executor(), [this, keep_alive = shared_from_this(), cause] {
    timer_.cancel();
    asio::error_code already_closed;
    std::ignore = socket_.close(already_closed);
    std::unique_lock lock(mutex_);
    writer_.Clear();
    lock.unlock();
    shared_.observer.OnClose(*this, cause);
  });
}

}  // namespace nearjoin
