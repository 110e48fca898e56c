// The transport's cost in CPU and memory, between two processes on loopback.
//
// Usage: transport_bench PEERS MESSAGE_BYTES MESSAGES_PER_SECOND [THREADS [ANSWER_BYTES]]
// The peers live in one process and take turns to send. The other is a node, whose loop answers each message.
// With a rate of 0, four messages for each thread are always under way. Times include filling the messages.

#include <sys/wait.h>
#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <atomic>
#include <ctime>
#include <deque>
#include <format>
#include <iostream>

#include "base/free_memory.h"
#include "node/machine.h"
#include "node/message_frames.h"
#include "node/network.h"

namespace nearjoin {
namespace {

using Clock = std::chrono::steady_clock;

const Keys kKeys{.client = std::string(64, 'c'), .node = std::string(64, 'n')};
constexpr std::chrono::seconds kDuration{3};
constexpr int kWindow = 4;

struct Load {
  size_t peers;
  size_t message_bytes;
  double rate;
  size_t threads;
  size_t answer_bytes;
};

Message MessageOf(size_t bytes) {
  Message message;
  message.mutable_peer()->mutable_answer()->mutable_rows()->assign(bytes, 'x');
  return message;
}

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Counts a side's messages. The first from each peer only opens its connection.
class Meter {
 public:
  Meter(size_t peers, size_t message_bytes) : peers_(peers), message_bytes_(message_bytes) {}

  bool connected() const { return messages_ >= peers_; }
  bool finished() const { return connected() && Clock::now() > start_ + kDuration; }

  void Count() {
    if (++messages_ != peers_) return;
    connect_cpu_ = CpuSeconds();
    start_ = Clock::now();
  }

  void Print(const char* side) const {
    const double cpu = CpuSeconds() - connect_cpu_;
    const double seconds = std::chrono::duration<double>(Clock::now() - start_).count();
    const auto messages = static_cast<double>(messages_ - peers_);
    std::cout << std::format(
                     "{}: {:.0f} messages/s, {:.2f} GB/s, {:.1f}% of a core, {:.1f} CPU-us/message, {:.2f} "
                     "CPU-s/GB; "
                     "for each peer {:.0f} CPU-us to connect and {:.1f} kB",
                     side, messages / seconds, messages * message_bytes_ / seconds / 1e9, 100 * cpu / seconds,
                     1e6 * cpu / messages, 1e9 * cpu / messages / message_bytes_, 1e6 * connect_cpu_ / peers_,
                     (ResidentBytes() - idle_bytes_) / 1e3 / peers_)
              << std::endl;  // NOLINT(performance-avoid-endl): the process forks.
  }

 private:
  const size_t peers_;
  const size_t message_bytes_;
  const double idle_bytes_ = ResidentBytes();
  std::atomic<size_t> messages_ = 0;
  double connect_cpu_ = 0;
  Clock::time_point start_;
};

void RunPeers(const Address& node, const Load& load) {
  asio::io_context loop(static_cast<int>(load.threads));
  std::deque<Transport> peers;
  Meter meter(load.peers, load.message_bytes + load.answer_bytes);
  std::atomic<size_t> sent = 0;
  bool keeps_window = false;
  const auto send = [&](size_t bytes) { peers[sent++ % load.peers].Send(node, ToFrame(MessageOf(bytes))); };
  for (size_t peer = 0; peer < load.peers; ++peer) {
    peers.emplace_back(
        loop, TransportOptions{.keys = kKeys, .listen = HostPort{"127.0.0.1", 0}},
        [&](const Address&, Frame frame) {
          ToMessage(std::move(frame));
          meter.Count();
          if (keeps_window) send(load.message_bytes);
        },
        [](const Address&, const Error&) {});
  }
  while (sent < load.peers) send(0);
  while (!meter.connected()) loop.run_one();

  for (auto next = Clock::now(); load.rate > 0 && !meter.finished();) {
    send(load.message_bytes);
    loop.run_until(next += std::chrono::nanoseconds(static_cast<int64_t>(1e9 / load.rate)));
  }
  if (load.rate == 0) {
    keeps_window = true;
    while (sent < load.peers + kWindow * load.threads) send(load.message_bytes);
    std::deque<std::jthread> threads;
    while (threads.size() < load.threads) threads.emplace_back([&] { loop.run_for(kDuration); });
  }
  meter.Print("peers");
}

void Run(const Load& load) {
  RaiseOpenFileLimit();
  TuneAllocators(load.threads * 3072 * kMiB, load.threads);
  asio::io_context loop(1);
  const auto keep_waiting = asio::make_work_guard(loop);
  std::optional<Meter> meter;
  Network node(
      loop, {.keys = kKeys, .listen = HostPort{"127.0.0.1", 0}},
      [&](const Address& from, const Message&) {
        meter->Count();
        node.Send(from, MessageOf(meter->connected() ? load.answer_bytes : 0));
      },
      [](const Address&, const Error&) {}, load.threads);
  if (fork() == 0) {
    RunPeers(node.address(), load);
    _exit(0);
  }
  meter.emplace(load.peers, load.message_bytes + load.answer_bytes);
  while (waitpid(-1, nullptr, WNOHANG) == 0) loop.run_for(std::chrono::milliseconds(50));
  meter->Print("node ");
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  if (argc < 4 || argc > 6) {
    std::cerr << "usage: transport_bench PEERS MESSAGE_BYTES MESSAGES_PER_SECOND [THREADS [ANSWER_BYTES]]\n";
    return 2;
  }
  nearjoin::Run({std::stoul(argv[1]), std::stoul(argv[2]), std::stod(argv[3]),
                 argc > 4 ? std::stoul(argv[4]) : 1, argc > 5 ? std::stoul(argv[5]) : 0});
}
