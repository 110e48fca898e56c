#include "monitor/http_listener.h"

#include <algorithm>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "base/error.h"
#include "base/process_limits.h"
#include "net/listen.h"

namespace nearjoin {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxConnections = 256;
constexpr size_t kFilesForEachConnection = 8;  // The rest are for the node itself.
constexpr size_t kMaxThreads = 64;
constexpr size_t kMaxRequestBytes = 64 << 10;
constexpr std::chrono::seconds kLongestRequest{10};  // From its first byte.
constexpr std::chrono::milliseconds kPauseAfterFailure{100};

std::optional<asio::ssl::context> MakeTls(const Certificate* certificate) {
  if (certificate == nullptr) return std::nullopt;
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  // OpenSSL would ask for a password on the terminal.
  tls.set_password_callback([](size_t, asio::ssl::context::password_purpose) { return std::string(); });
  asio::error_code error;
  if (tls.use_certificate_chain(asio::buffer(certificate->chain_pem), error) ||
      tls.use_private_key(asio::buffer(certificate->key_pem), asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(tls.native_handle()) != 1) {
    throw Error(ErrorKind::kUsage, "the status page's certificate or key cannot be used",
                "both must be PEM, belong together, and have no password");
  }
  return tls;
}

}  // namespace

// It lasts for as long as some step waits with it.
struct HttpListener::Connection {
  explicit Connection(tcp::socket accepted) : socket(std::move(accepted)), deadline(socket.get_executor()) {}

  void WithStream(const auto& step) { tls ? step(*tls) : step(socket); }
  void Close() {
    asio::error_code ignored;
    std::ignore = socket.close(ignored);
  }

  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  asio::steady_timer deadline;
  std::string bytes;  // The request, and then the response.
  bool waits_for_peer = true;
};

HttpListener::HttpListener(const HostPort& address, const Certificate* certificate, Answerer answerer)
    : answerer_(std::move(answerer)),
      tls_(MakeTls(certificate)),
      acceptor_(Listen(loop_, address)),
      port_(acceptor_.local_endpoint().port()),
      answering_(kMaxThreads) {
  Accept();
  thread_ = std::jthread([this] { loop_.run(); });
}

void HttpListener::Accept() {
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    if (error) {
      const auto pause = std::make_shared<asio::steady_timer>(loop_, kPauseAfterFailure);
      return pause->async_wait([this, pause](asio::error_code) { Accept(); });
    }
    if (MakeRoom()) {
      const Link link = std::make_shared<Connection>(std::move(socket));
      connections_.push_back(link);
      link->socket.async_wait(tcp::socket::wait_read, [this, link](asio::error_code closed) {
        if (!closed) Greet(link);
      });
    }
    Accept();
  });
}

// A sound peer is done at once, so the oldest connection is the one to lose.
bool HttpListener::MakeRoom() {
  connections_.remove_if(std::mem_fn(&std::weak_ptr<Connection>::expired));
  if (connections_.size() < std::min(kMaxConnections, OpenFileLimit() / kFilesForEachConnection)) return true;
  const auto oldest =
      std::ranges::find_if(connections_, [](const auto& one) { return one.lock()->waits_for_peer; });
  if (oldest == connections_.end()) return false;
  oldest->lock()->Close();
  connections_.erase(oldest);
  return true;
}

void HttpListener::Greet(const Link& link) {
  link->deadline.expires_after(kLongestRequest);
  link->deadline.async_wait([weak = std::weak_ptr(link)](asio::error_code cancelled) {
    if (const Link late = weak.lock(); late && !cancelled) late->Close();
  });
  if (!tls_) return Read(link);
  link->tls.emplace(link->socket, *tls_)
      .async_handshake(asio::ssl::stream_base::server, [this, link](asio::error_code error) {
        if (!error) Read(link);
      });
}

void HttpListener::Read(const Link& link) {
  link->WithStream([&](auto& stream) {
    asio::async_read_until(stream, asio::dynamic_buffer(link->bytes, kMaxRequestBytes), "\r\n\r\n",
                           [this, link](asio::error_code error, size_t) {
                             if (!error && link->socket.is_open()) Answer(link);
                           });
  });
}

void HttpListener::Answer(const Link& link) {
  link->deadline.cancel();
  link->waits_for_peer = false;
  // The link is moved on, so that only the loop's thread ever ends a connection.
  answering_.Post([this, link = Link(link)]() mutable {
    link->bytes = answerer_(link->bytes);
    asio::post(loop_, [this, link = std::move(link)] { Write(link); });
  });
}

void HttpListener::Write(const Link& link) {
  link->waits_for_peer = true;
  link->WithStream([&](auto& stream) {
    asio::async_write(stream, asio::buffer(link->bytes), [link](asio::error_code error, size_t) {
      if (error) return;
      if (link->tls) return link->tls->async_shutdown([link](asio::error_code) {});
      // To close with a body unread would reset the connection, and the peer could lose the response.
      std::ignore = link->socket.shutdown(tcp::socket::shutdown_send, error);
      link->bytes = std::string();
      asio::async_read(link->socket, asio::dynamic_buffer(link->bytes, kMaxRequestBytes),
                       [link](asio::error_code, size_t) {});
    });
  });
}

}  // namespace nearjoin
