#include "node/host.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <chrono>
#include <csignal>
#include <ctime>
#include <limits>
#include <random>
#include <utility>

#include "store/cache.h"

namespace nearjoin {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint32_t kMinStoreThreads = 48;
// A network thread moves about 2 GB/s.
constexpr uint32_t kThreadsPerNetworkThread = 5;
constexpr size_t kMostNetworkThreads = 8;
constexpr int kWorkNiceness = 5;
constexpr std::chrono::seconds kTimeToFlush{1};

double SecondsOn(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::optional<Error> Attempt(const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const std::exception& exception) {
    return Error::From(exception);
  }
}

}  // namespace

// One node's view of the host.
class Host::NodeRuntime : public Runtime {
 public:
  NodeRuntime(Host& host, Address address) : host_(host), address_(std::move(address)) {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    random_.seed(seed);
  }

  const Address& address() const override { return address_; }
  double Now() override { return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }
  int64_t WallMicros() override {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }
  uint64_t Random() override { return random_(); }
  CpuSeconds Cpu() override {
    double network = 0;
    for (std::jthread& thread : host_.network_ ? host_.network_->threads() : std::span<std::jthread>()) {
      if (clockid_t clock = 0; pthread_getcpuclockid(thread.native_handle(), &clock) == 0)
        network += SecondsOn(clock);
    }
    return {.computing = SecondsOn(CLOCK_PROCESS_CPUTIME_ID) - network,
            .network = network,
            .busy_threads = static_cast<double>(pool().busy())};
  }

  void Send(const Address& to, Message message) override {
    if (host_.runtimes_.contains(to)) {
      asio::post(host_.loop_, [this, to, message = std::move(message)]() mutable {
        if (message.has_ping()) host_.Deliver(to, address_, Pong());
        host_.Deliver(address_, to, std::move(message));
      });
    } else if (host_.network_) {
      host_.network_->Send(to, std::move(message));
    }
  }

  double SilentFor(const Address& peer) override {
    if (host_.runtimes_.contains(peer)) return 0;
    return host_.network_ ? host_.network_->SilentFor(peer) : std::numeric_limits<double>::infinity();
  }

  void After(double seconds, std::function<void()> callback) override {
    const auto delay = std::chrono::ceil<std::chrono::nanoseconds>(Seconds(seconds));
    auto timer = std::make_unique<asio::steady_timer>(host_.loop_, delay);
    asio::steady_timer& alarm = *timer;
    alarm.async_wait(
        [timer = std::move(timer), callback = std::move(callback)](const asio::error_code&) { callback(); });
  }

  void Spawn(Lane lane, double /*cost*/, std::function<void()> work,
             std::function<void(const std::optional<Error>&)> done) override {
    Pool& threads = lane == Lane::kCompute ? pool() : lane == Lane::kStore ? store_pool() : host_.lease_pool_;
    threads.Post([this, work = std::move(work), done = std::move(done)]() mutable {
      // What `work` holds is freed here, off the loop, and before `done` can count it as freed.
      std::optional<Error> error = Attempt(std::exchange(work, nullptr));
      asio::post(host_.loop_, [done = std::move(done), error = std::move(error)] { done(error); });
    });
  }

  Store& store() override { return *host_.store_; }
  Scratch& scratch() override { return host_.scratch_; }
  Cache* cache() override { return host_.cache_.get(); }
  Pool& pool() override { return host_.compute_pool_; }
  Pool& store_pool() override { return host_.store_pool_; }

  std::unique_ptr<Node> node;

 private:
  Host& host_;
  const Address address_;
  std::mt19937_64 random_;
};

struct Host::CtrlC {
  explicit CtrlC(asio::io_context& loop) : signals(loop, SIGINT) { Await(); }

  asio::signal_set signals;

  void Await() {
    signals.async_wait([this](const asio::error_code&, int) {
      // A second one would leave without cancelling the job. A parent that wants that kills this process.
      if (!FollowsParent()) Await();
      throw Interrupted();
    });
  }
};

struct Host::Draining {
  Draining(Host& host, std::chrono::milliseconds patience)
      : signals(host.loop_, SIGTERM), deadline(host.loop_) {
    signals.async_wait([this, &host, patience](const asio::error_code&, int) { Begin(host, patience); });
  }

  asio::signal_set signals;
  asio::steady_timer deadline;
  size_t busy_nodes = 0;
  bool is_over = false;

  void Begin(Host& host, std::chrono::milliseconds patience) {
    spdlog::info("told to stop: handing over the work");
    signals.async_wait([this](const asio::error_code&, int) { is_over = true; });
    deadline.expires_after(patience);
    deadline.async_wait([this](const asio::error_code&) { is_over = true; });
    busy_nodes = host.runtimes_.size();
    for (const auto& [address, runtime] : host.runtimes_)
      runtime->node->Drain([this] { is_over |= --busy_nodes == 0; });
  }
};

Host::Host(const HostOptions& options)
    : freeing_pool_(options.network && options.scratch.most_bytes > 0 ? 1 : 0),
      scratch_(OpenDisk(options.scratch.folder, std::bind_front(&Pool::Post, &freeing_pool_)),
               options.scratch.most_bytes.value_or(0)),
      store_(options.held.empty() ? OpenStore(options.served) : OpenStoreHolding(options.held)),
      compute_pool_(options.threads, options.work_gives_way ? kWorkNiceness : 0),
      store_pool_(options.threads == 0 ? 0 : std::max(kMinStoreThreads, 2 * options.threads),
                  options.work_gives_way ? kWorkNiceness : 0),
      lease_pool_(options.threads > 0 && options.network ? 1 : 0) {
  if (options.cache.most_bytes > 0)
    cache_ = std::make_unique<Cache>(options.cache.folder, options.cache.most_bytes);
  if (!options.network) return;
  network_ = std::make_unique<Network>(
      loop_, *options.network,
      [this](const Address& from, Message message) { Deliver(from, address(), std::move(message)); },
      [this](const Address& peer, const Error& cause) {
        if (on_loss_) on_loss_(peer, cause);
      },
      std::clamp<size_t>(DivideUp(options.threads, kThreadsPerNetworkThread), 1, kMostNetworkThreads));
}

Host::~Host() = default;

void Host::Add(const Address& address, const NodeFactory& make) {
  const auto [entry, is_new] = runtimes_.emplace(address, std::make_unique<NodeRuntime>(*this, address));
  Require(is_new, "one node to an address");
  NodeRuntime& runtime = *entry->second;
  runtime.node = make(runtime);
  runtime.node->Start();
}

void Host::InterruptOnCtrlC() { ctrl_c_ = std::make_unique<CtrlC>(loop_); }

void Host::RunUntil(const std::function<bool()>& done) {
  const auto keep_waiting = asio::make_work_guard(loop_);
  loop_.restart();
  while (!done()) loop_.run_one();
}

void Host::DrainOnSigterm(std::chrono::milliseconds time_to_drain) {
  draining_ = std::make_unique<Draining>(*this, time_to_drain);
}

void Host::RunUntilDrained() {
  RunUntil([&] { return draining_->is_over; });
  if (network_) network_->Flush(kTimeToFlush);
}

void Host::Deliver(const Address& from, const Address& to, Message message) {
  runtimes_.at(to)->node->Receive(from, std::move(message));
}

}  // namespace nearjoin
