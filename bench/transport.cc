// The transport's cost in CPU and memory, between two processes on loopback.
//
// Usage: transport_bench PEERS MESSAGE_BYTES MESSAGES_PER_SECOND
// The peers live in one process and take turns to send. The other process gives each message a short answer.
// With a rate of 0, four messages are always under way. The sender's time includes filling each message.

#include "net/transport.h"

#include <sys/wait.h>
#include <unistd.h>
#include <uv.h>

#include <ctime>
#include <deque>
#include <format>
#include <iostream>

#include "node/machine.h"
#include "node/message_frames.h"

namespace nearjoin {
namespace {

using Clock = std::chrono::steady_clock;

const Keys kKeys{.client = std::string(64, 'c'), .node = std::string(64, 'n')};
constexpr std::chrono::seconds kDuration{3};
constexpr int kWindow = 4;

double CpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double ResidentBytes() {
  size_t bytes = 0;
  uv_resident_set_memory(&bytes);
  return static_cast<double>(bytes);
}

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
                     "{}: {:.0f} messages/s, {:.1f}% of a core, {:.1f} CPU-us/message, {:.2f} CPU-s/GB; "
                     "for each peer {:.0f} CPU-us to connect and {:.1f} kB",
                     side, messages / seconds, 100 * cpu / seconds, 1e6 * cpu / messages,
                     1e9 * cpu / messages / message_bytes_, 1e6 * connect_cpu_ / peers_,
                     (ResidentBytes() - idle_bytes_) / 1e3 / peers_)
              << std::endl;  // NOLINT(performance-avoid-endl): the process forks.
  }

 private:
  const size_t peers_;
  const size_t message_bytes_;
  const double idle_bytes_ = ResidentBytes();
  size_t messages_ = 0;
  double connect_cpu_ = 0;
  Clock::time_point start_;
};

void RunSenders(const Address& receiver, size_t peer_count, size_t message_bytes, double rate) {
  asio::io_context loop(1);
  std::deque<Transport> peers;
  Meter meter(peer_count, message_bytes);
  Message message;
  std::string& payload = *message.mutable_peer()->mutable_answer()->mutable_rows();
  size_t sent = 0;
  size_t answered = 0;
  const auto send = [&] { peers[sent++ % peer_count].Send(receiver, ToFrame(message)); };
  for (size_t peer = 0; peer < peer_count; ++peer) {
    peers.emplace_back(
        loop, TransportOptions{.keys = kKeys, .listen = HostPort{"127.0.0.1", 0}},
        [&](const Address&, Frame frame) {
          ToMessage(std::move(frame));
          meter.Count();
          ++answered;
        },
        [](const Address&, const Error&) {});
  }
  while (sent < peer_count) send();
  while (!meter.connected()) loop.run_one();

  payload.assign(message_bytes, 'x');
  for (auto next = Clock::now(); !meter.finished();) {
    if (rate > 0) {
      send();
      loop.run_until(next += std::chrono::nanoseconds(static_cast<int64_t>(1e9 / rate)));
    } else {
      while (sent < answered + kWindow) send();
      loop.run_one();
    }
  }
  meter.Print("sender  ");
}

void Run(size_t peers, size_t message_bytes, double rate) {
  RaiseOpenFileLimit();
  TuneAllocators(3072 * kMiB, 1);
  asio::io_context loop(1);
  std::optional<Meter> meter;
  Message answer;
  answer.mutable_response()->set_number(1);
  Transport receiver(
      loop, {.keys = kKeys, .listen = HostPort{"127.0.0.1", 0}},
      [&](const Address& from, Frame frame) {
        ToMessage(std::move(frame));
        meter->Count();
        receiver.Send(from, ToFrame(answer));
      },
      [](const Address&, const Error&) {});
  if (fork() == 0) {
    RunSenders(receiver.address(), peers, message_bytes, rate);
    _exit(0);
  }
  meter.emplace(peers, message_bytes);
  while (waitpid(-1, nullptr, WNOHANG) == 0) loop.run_for(std::chrono::milliseconds(50));
  meter->Print("receiver");
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: transport_bench PEERS MESSAGE_BYTES MESSAGES_PER_SECOND\n";
    return 2;
  }
  nearjoin::Run(std::stoul(argv[1]), std::stoul(argv[2]), std::stod(argv[3]));
}
