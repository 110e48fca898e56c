// Serves the status page and the metrics over HTTP, on threads of its own. It is read-only.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "monitor/board.h"
#include "net/address.h"
#include "node/certificate.h"

namespace httplib {
class Server;
}

namespace nearjoin {

struct PageOptions {
  HostPort listen;  // Port 0 takes any free one.
  std::string token;
  Certificate certificate;  // Used off loopback, where only HTTPS is served.
};

class PageServer {
 public:
  PageServer(const PageOptions& options, const Board& board);
  ~PageServer();

  // `own_host` is how others reach this machine, in case the page listens on all its addresses.
  std::string Url(const std::string& own_host) const;

 private:
  HostPort address_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread listener_;
};

}  // namespace nearjoin
