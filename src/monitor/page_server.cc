#include "monitor/page_server.h"

#include <httplib.h>
#include <openssl/crypto.h>

#include <format>
#include <span>

#include "monitor/metrics.h"
#include "node/json.h"

namespace nearjoin {
namespace {

constexpr unsigned char kHtml[] = {
#embed "page/index.html"
};
constexpr unsigned char kStyle[] = {
#embed "page/style.css"
};
constexpr unsigned char kScript[] = {
#embed "page/script.js"
};

// A thread serves one connection at a time, so a connection gets one only once its request comes, and is
// closed after the answer. Until then it waits in the kernel, for this long at least.
constexpr int kIdleConnectionSeconds = 24 * 3600;
constexpr size_t kIdleThreads = 2;
constexpr size_t kMaxThreads = 64;
constexpr size_t kMaxWaitingConnections = 64;

std::unique_ptr<httplib::Server> MakeServer(const PageOptions& options) {
  if (options.listen.IsLoopback()) return std::make_unique<httplib::Server>();
  const auto& [chain, key] = options.certificate;
  auto server = std::make_unique<httplib::SSLServer>(
      httplib::SSLServer::PemMemory{chain.data(), chain.size(), key.data(), key.size()});
  if (!server->is_valid()) {
    throw Error(ErrorKind::kUsage, "the status page's certificate or key cannot be used",
                "both must be PEM, belong together, and have no password");
  }
  return server;
}

// The files hold no data, so they need no token: the page asks for it.
void ServeFile(httplib::Server& server, const char* path, std::span<const unsigned char> bytes,
               const char* type) {
  server.Get(path, [bytes, type](const httplib::Request&, httplib::Response& response) {
    response.set_content(reinterpret_cast<const char*>(bytes.data()), bytes.size(), type);
  });
}

void ServeData(httplib::Server& server, const char* path, const std::string& token, const char* type,
               const Board& board, const std::function<std::string(const Board::View&)>& make) {
  server.Get(path, [expected = "Bearer " + token, type, &board, make](const httplib::Request& request,
                                                                      httplib::Response& response) {
    const std::string offered = request.get_header_value("Authorization");
    if (offered.size() == expected.size() &&
        CRYPTO_memcmp(offered.data(), expected.data(), expected.size()) == 0) {
      if (const auto view = board.ReadFresh()) return response.set_content(make(*view), type);
      response.status = httplib::ServiceUnavailable_503;
      return response.set_content("stuck\n", "text/plain");
    }
    response.status = httplib::Unauthorized_401;
    response.set_header("WWW-Authenticate", "Bearer");
    response.set_content("This needs the token in page.token, as a bearer token.\n", "text/plain");
  });
}

std::string PageData(const Board::View& view) {
  const auto rows = [](const Series& series) {
    auto points = Json::array();
    for (const Series::Point& point : series.points()) {
      points.push_back({point.time_ms, point.pairs_per_second, point.workers});
    }
    return points;
  };
  return JsonText(
      {{"cluster", JsonOf(view.status)}, {"minutes", rows(view.minutes)}, {"hours", rows(view.hours)}});
}

}  // namespace

PageServer::PageServer(const PageOptions& options, const Pulse& pulse, const Board& board)
    : address_(options.listen), server_(MakeServer(options)) {
  httplib::Server& server = *server_;
  server.set_default_headers({{"Content-Security-Policy",
                               "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
                               "img-src data:; form-action 'none'; frame-ancestors 'none'"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
  ServeFile(server, "/", kHtml, "text/html; charset=utf-8");
  ServeFile(server, "/style.css", kStyle, "text/css; charset=utf-8");
  ServeFile(server, "/script.js", kScript, "text/javascript; charset=utf-8");
  ServeData(server, "/status.json", options.token, "application/json", board, PageData);
  ServeData(server, "/metrics", options.token, "text/plain; version=0.0.4; charset=utf-8", board,
            [](const Board::View& view) { return FormatMetrics(view.status); });
  if (!Listen(pulse)) {
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot serve the status page on {}", address_.ToString()),
                "give --page a free port on one of this machine's addresses");
  }
}

PageServer::PageServer(HostPort listen, const Pulse& pulse)
    : address_(std::move(listen)), server_(std::make_unique<httplib::Server>()) {
  if (!Listen(pulse)) {
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot serve the health check on {}", address_.ToString()),
                "give --health a free port on one of this machine's addresses");
  }
}

bool PageServer::Listen(const Pulse& pulse) {
  httplib::Server& server = *server_;
  server.new_task_queue = [] {
    return new httplib::ThreadPool(kIdleThreads, kMaxThreads, kMaxWaitingConnections);
  };
  // The library's default, SO_REUSEPORT, would let two coordinators share a port unnoticed.
  server.set_socket_options([](socket_t socket) {
    httplib::set_socket_opt(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    httplib::set_socket_opt(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kIdleConnectionSeconds);
  });
  server.set_keep_alive_max_count(1);
  server.set_payload_max_length(1024);
  server.Get("/healthz", [&pulse](const httplib::Request&, httplib::Response& response) {
    const bool is_alive = pulse.IsAlive();
    response.status = is_alive ? httplib::OK_200 : httplib::ServiceUnavailable_503;
    response.set_content(is_alive ? "ok\n" : "stuck\n", "text/plain");
  });

  const int port = address_.port == 0 ? server.bind_to_any_port(address_.host)
                   : server.bind_to_port(address_.host, address_.port) ? address_.port
                                                                       : -1;
  if (port < 0) return false;
  address_.port = port;
  listener_ = std::jthread([&server] { server.listen_after_bind(); });
  server.wait_until_ready();
  return true;
}

PageServer::~PageServer() { server_->stop(); }

std::string PageServer::Url(const std::string& own_host) const {
  const HostPort reachable{address_.IsWildcard() ? own_host : address_.host, address_.port};
  return std::format("{}://{}/", address_.IsLoopback() ? "http" : "https", reachable.ToString());
}

}  // namespace nearjoin
