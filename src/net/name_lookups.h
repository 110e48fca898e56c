// Looks up host names off the loop. A look-up can take many seconds and cannot be cancelled, so each name
// gets a thread of its own, which all that ask for it meanwhile share.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "net/address.h"

namespace nearjoin {

class NameLookups {
 public:
  using Done = std::function<void(const asio::error_code&, const asio::ip::tcp::resolver::results_type&)>;

  NameLookups();
  // It does not wait for the threads, which then call nothing.
  ~NameLookups();
  NameLookups(const NameLookups&) = delete;

  // `done` runs later, on `loop`, which must outlive this object.
  void Resolve(const asio::any_io_executor& loop, const HostPort& target, Done done);

 private:
  struct Waiters;

  std::shared_ptr<Waiters> waiters_;
};

}  // namespace nearjoin
