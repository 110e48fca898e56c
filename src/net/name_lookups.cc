#include "net/name_lookups.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace nearjoin {

using asio::ip::tcp;

struct NameLookups::Waiters {
  std::mutex mutex;
  std::map<std::string, std::vector<std::pair<asio::any_io_executor, Done>>> by_target;

  void Tell(const HostPort& target, const asio::error_code& error, const tcp::resolver::results_type& found) {
    const std::lock_guard lock(mutex);
    auto entry = by_target.extract(target.ToString());
    if (!entry) return;
    for (auto& [loop, done] : entry.mapped())
      asio::post(loop, std::bind_front(std::move(done), error, found));
  }
};

NameLookups::NameLookups() : waiters_(std::make_shared<Waiters>()) {}

NameLookups::~NameLookups() {
  const std::lock_guard lock(waiters_->mutex);
  waiters_->by_target.clear();
}

void NameLookups::Resolve(const asio::any_io_executor& loop, const HostPort& target, Done done) {
  {
    const std::lock_guard lock(waiters_->mutex);
    auto& waiting = waiters_->by_target[target.ToString()];
    waiting.emplace_back(loop, std::move(done));
    if (waiting.size() > 1) return;
  }
  const auto look_up = [waiters = waiters_, target] {
    asio::io_context unused;
    asio::error_code error;
    const auto found = tcp::resolver(unused).resolve(target.host, std::to_string(target.port),
                                                     tcp::resolver::numeric_service, error);
    waiters->Tell(target, error, found);
  };
  try {
    std::thread(look_up).detach();
  } catch (const std::system_error& refusal) {
    waiters_->Tell(target, refusal.code(), {});
  }
}

}  // namespace nearjoin
