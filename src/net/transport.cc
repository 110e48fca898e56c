#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <asio/strand.hpp>
#include <format>
#include <limits>
#include <utility>

#include "base/process_limits.h"
#include "net/listen.h"

namespace nearjoin {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr std::string_view kClientPrefix = "client/";
constexpr auto kFirstBackoff = 10ms;
constexpr auto kLongestBackoff = 1000ms;
// The rest are for nodes and the store.
constexpr uint64_t kFilesForEachGuest = 4;
constexpr auto kTick = 100ms;
// A longer gap between two ticks is a pause, in which bytes may have come unseen.
constexpr auto kLongestTick = 250ms;

tcp::acceptor ListenIfAsked(asio::io_context& loop, const std::optional<HostPort>& address) {
  if (!address) return tcp::acceptor(loop);
  try {
    return Listen(loop, *address);
  } catch (const asio::system_error& error) {
    throw Error(ErrorKind::kUnavailable,
                std::format("cannot listen on {}: {}", address->ToString(), error.code().message()),
                "give --listen a free port on one of this machine's addresses");
  }
}

Address OwnAddress(const TransportOptions& options, const tcp::acceptor& acceptor) {
  if (!options.listen) return {};
  HostPort own = options.advertise.value_or(HostPort{options.listen->host});
  if (own.IsWildcard()) own.host = asio::ip::host_name();
  if (own.port == 0) own.port = acceptor.local_endpoint().port();
  return own.ToString();
}

}  // namespace

bool IsClient(const Address& address) { return address.starts_with(kClientPrefix); }

Transport::Transport(asio::io_context& loop, const TransportOptions& options, Receiver receiver,
                     LossHandler on_loss)
    : loop_(loop),
      acceptor_(ListenIfAsked(loop, options.listen)),
      accept_pause_(loop),
      metronome_(loop),
      address_(OwnAddress(options, acceptor_)),
      shared_{.tls = {options.keys, address_}, .observer = *this},
      queue_bytes_(options.queue_bytes),
      receiver_(std::move(receiver)),
      on_loss_(std::move(on_loss)) {
  if (options.listen) AcceptNext();
  KeepTime();
}

Transport::Clock::duration Transport::Listened() const {
  return listened_ + std::min<Clock::duration>(Clock::now() - ticked_at_, kLongestTick);
}

void Transport::KeepTime() {
  receiving_.lock();
  receiving_.unlock();
  const std::lock_guard lock(mutex_);
  metronome_.expires_after(kTick);
  metronome_.async_wait([this](const asio::error_code& cancelled) {
    if (!cancelled) KeepTime();
  });
  listened_ = Listened();
  ticked_at_ = Clock::now();
  // NOLINTNEXTLINE(bugprone-nondeterministic-pointer-iteration-order): their order does not matter.
  for (const auto& connection : heard_before_) {
    if (!heard_now_.contains(connection)) connection->DelayAcks();
  }
  heard_before_ = std::exchange(heard_now_, {});
}

void Transport::AcceptNext() {
  const asio::any_io_executor strand = asio::make_strand(loop_);
  acceptor_.async_accept(strand, [this](const asio::error_code& error, tcp::socket socket) {
    if (!error) {
      Admit(std::make_shared<Connection>(std::move(socket), shared_));
      return AcceptNext();
    }
    // Most likely there are no file descriptors left, and trying again at once would spin.
    spdlog::warn("cannot accept a connection: {}", error.message());
    accept_pause_.expires_after(kLongestBackoff);
    accept_pause_.async_wait([this](const asio::error_code&) { AcceptNext(); });
  });
}

// A client calls again when it loses its connection, and most questions take a moment, so the oldest goes.
void Transport::Admit(const std::shared_ptr<Connection>& guest) {
  std::unique_lock lock(mutex_);
  guests_.push_back(guest);
  guest->Accept();
  if (guests_.size() <= OpenFileLimit() / kFilesForEachGuest) return;
  const auto oldest = guests_.front();
  guests_.erase(guests_.begin());
  Warn("callers take turns, since they would use up the open files; raise `ulimit -n`");
  lock.unlock();
  oldest->Close(Error(ErrorKind::kUnavailable, "too many others call"));
}

void Transport::Send(const Address& to, Frame frame) {
  const std::lock_guard lock(mutex_);
  if (IsClient(to) && !peers_.contains(to)) return;
  if (!MakeRoom(LaneOf(frame))) return Warn("dropping messages: too many wait to be sent");
  Peer& peer = peers_[to];
  if (peer.route == nullptr) {
    HostPort target;
    try {
      target = HostPort::Parse(to);
    } catch (const Error& error) {
      return Warn(std::format("dropped a message: {}", error.what()));
    }
    peer.dialled = std::make_shared<Connection>(tcp::socket(asio::make_strand(loop_)), shared_);
    peer.dialled->peer = to;
    peer.dialled->Dial(target, peer.backoff);
    peer.route = peer.dialled.get();
  }
  peer.route->Send(std::move(frame));
}

// What waits for a peer that may be dead must not crowd out the frames for the others.
bool Transport::MakeRoom(Lane lane) {
  const auto has_room = [&] { return shared_.backlog[lane] <= queue_bytes_; };
  for (auto peer = peers_.begin(); peer != peers_.end() && !has_room(); ++peer) {
    for (Connection* connection : {peer->second.dialled.get(), peer->second.accepted.get()}) {
      if (connection != nullptr) connection->DropIfStalled(lane);
    }
  }
  return has_room();
}

// Neither strangers nor a flood of messages must be able to fill the log.
void Transport::Warn(const std::string& text) {
  if (Clock::now() < next_warning_) return;
  next_warning_ = Clock::now() + 10s;
  spdlog::warn("{}", text);
}

bool Transport::IsSending() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(peers_, [](const auto& peer) {
    return peer.second.route != nullptr && peer.second.route->is_sending();
  });
}

double Transport::SilentFor(const Address& node) const {
  const std::lock_guard lock(mutex_);
  const auto heard = last_heard_.find(node);
  if (heard == last_heard_.end()) return std::numeric_limits<double>::infinity();
  return std::chrono::duration<double>(Listened() - heard->second).count();
}

void Transport::OnOpen(Connection& connection) {
  std::unique_lock lock(mutex_);
  const bool was_accepted = connection.peer.empty();
  if (was_accepted) {
    connection.peer =
        connection.from_client() ? std::format("{}{}", kClientPrefix, ++clients_seen_) : *connection.caller();
  }
  Peer& peer = peers_[connection.peer];
  peer.route = &connection;
  peer.backoff = 0ms;
  if (!was_accepted) return;
  if (!connection.from_client()) std::erase(guests_, connection.shared_from_this());
  if (const auto older = std::exchange(peer.accepted, connection.shared_from_this())) {
    lock.unlock();
    older->Close(Error(ErrorKind::kUnavailable, "it connected anew"));
  }
}

void Transport::OnBytes(Connection& connection) {
  if (connection.from_client()) return;
  const std::lock_guard lock(mutex_);
  if (connection.is_open()) last_heard_[connection.peer] = Listened();
  heard_now_.insert(connection.shared_from_this());
}

void Transport::OnFrame(Connection& connection, Frame frame) {
  try {
    const std::shared_lock lock(receiving_);
    receiver_(connection.peer, std::move(frame));
  } catch (const Error& error) {
    connection.Close(error);
  }
}

void Transport::OnClose(Connection& connection, const Error& cause) {
  std::unique_lock lock(mutex_);
  if (connection.peer.empty() || IsClient(connection.peer)) {
    peers_.erase(connection.peer);
    std::erase(guests_, connection.shared_from_this());
    if (cause.kind() != ErrorKind::kUnavailable) Warn(std::format("dropped a caller: {}", cause.what()));
    return;
  }
  Peer& peer = peers_[connection.peer];
  if (peer.dialled.get() == &connection) {
    peer.dialled.reset();
    peer.backoff = std::clamp(peer.backoff * 2, kFirstBackoff, kLongestBackoff);
  }
  if (peer.accepted.get() == &connection) peer.accepted.reset();
  if (peer.route != &connection) return;
  peer.route = peer.dialled ? peer.dialled.get() : peer.accepted.get();
  if (peer.route == nullptr || !peer.route->is_open()) last_heard_.erase(connection.peer);
  lock.unlock();
  on_loss_(connection.peer, cause);
}

}  // namespace nearjoin
