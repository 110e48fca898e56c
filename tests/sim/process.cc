#include "sim/process.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "support/memory_disk.h"

namespace nearjoin::sim {
namespace {

constexpr double kHandOverSeconds = 50e-6;  // From one thread to another.
constexpr uint64_t kDiskBytes = uint64_t{64} << 30;

std::unique_ptr<Disk> DiskOf(Process& process, const Defects& defects) {
  auto disk = std::make_unique<MemoryDisk>();
  disk->on_write = [&](size_t /*bytes*/) { defects.on_scratch(process, {}); };
  disk->on_read = [&](std::span<char> bytes) { defects.on_scratch(process, bytes); };
  return disk;
}

}  // namespace

Process::Process(World& world, Machine& machine)
    : world_(world),
      machine_(machine),
      boot_clock_(world.dice.LogReal(1, 1e6)),
      store_(world, machine, *this),
      scratch_(DiskOf(*this, machine.defects), kDiskBytes) {
  Post(0, [this] {
    node_ = machine_.make_node(*this);
    node_->Start();
  });
}

int64_t Process::WallMicros() {
  return static_cast<int64_t>((world_.epoch_seconds + machine_.clock_skew + world_.timeline.now()) * 1e6);
}

Runtime::CpuSeconds Process::Cpu() {
  const double ahead = std::max(0.0, computing_until_ - world_.timeline.now());
  return {.computing = (computed_seconds_ - ahead * machine_.cpu_share) * machine_.threads,
          .busy_threads = ahead > 0 ? static_cast<double>(machine_.threads) : 0};
}

LinkView Process::ViewLinks() const {
  return {world_.links, [this](const std::string& url) { return store_.TypeOf(url); }};
}

void Process::Post(double seconds, std::function<void()> action) {
  world_.timeline.After(seconds,
                        [this, action = std::move(action)]() mutable { Perform(std::move(action)); });
}

void Process::Perform(std::function<void()> action) {
  if (dead_) return;
  if (pauses_ > 0) return backlog_.push_back(std::move(action));
  const LinkView links = ViewLinks();
  const absl::Cleanup restore = [this, before = std::exchange(world_.acting, &machine_)] {
    world_.acting = before;
  };
  try {
    action();
  } catch (const std::exception& exception) {
    world_.Fail(std::format("{} threw on its loop: {}", address(), exception.what()));
  }
}

void Process::Deliver(const Address& from, Message message, double seconds) {
  auto receive = [this, &from, message = std::move(message)]() mutable {
    if (message.has_ping()) Send(from, Pong());
    if (message.has_orders()) plan_id_ = message.orders().plan_id();
    if (node_) node_->Receive(from, std::move(message));
  };
  seconds > 0 ? Post(seconds, std::move(receive)) : Perform(std::move(receive));
}

void Process::After(double seconds, std::function<void()> callback) {
  Post(seconds / machine_.clock_rate, std::move(callback));
}

void Process::Resume() {
  if (--pauses_ > 0) return;
  // Timers, sockets and threads all wake at once, in no set order.
  if (world_.dice.Chance(0.5)) world_.dice.Shuffle(backlog_);
  for (auto& action : std::exchange(backlog_, {})) Post(0, std::move(action));
}

void Process::Drain(std::function<void()> done) {
  draining_ = true;
  Post(0, [this, done = std::move(done)] { node_ ? node_->Drain(done) : done(); });
}

void Process::Crash() {
  dead_ = true;
  // Every store call now throws, which unwinds each stack.
  while (!fibers_.empty()) SwitchTo(fibers_.front());
  backlog_.clear();
  compute_queue_.clear();
  node_.reset();
}

void Process::Spawn(Lane lane, double cost, std::function<void()> work,
                    std::function<void(const std::optional<Error>&)> done) {
  ++unreported_;
  Work spawned{lane, cost, std::move(work), std::move(done)};
  if (lane == Lane::kCompute && std::exchange(computing_, true)) {
    compute_queue_.push_back(std::move(spawned));
  } else {
    Launch(std::move(spawned));
  }
}

void Process::Launch(Work work) {
  Post(kHandOverSeconds * world_.dice.Real(0, 1), [this, work = std::move(work)]() mutable {
    SwitchTo(fibers_.emplace_back([this, work = std::move(work)]() mutable { Execute(work); }));
  });
}

double Process::Predictions::SizeOf(double cost) {
  seconds += cost;
  return cost > 0 ? std::clamp(cost * ++count / seconds, 1.0 / 16, 8.0) : 1;
}

void Process::Execute(Work& work) {
  std::optional<Error> error;
  try {
    if (world_.dice.Chance(world_.weather.out_of_memory))
      throw Error(ErrorKind::kUnavailable, "out of memory");
    if (work.lane == Lane::kCompute && machine_.defects.compute_error) {
      world_.on_defect(machine_);
      throw Error(*machine_.defects.compute_error);
    }
    std::exchange(work.run, nullptr)();
  } catch (const std::exception& exception) {
    error = Error::From(exception);
    if (!dead_) world_.timeline.Trace("{} work failed: {}", address(), exception.what());
  }
  const double seconds = work.cost / machine_.speed;
  const double hand_over = kHandOverSeconds * world_.dice.Real(0, 1);
  auto report = [this, done = std::move(work.done), error] {
    done(error);
    --unreported_;
  };
  // A read that fails has no rows to decode.
  if (work.lane != Lane::kCompute) return Post((error ? 0 : seconds) + hand_over, std::move(report));
  // The planner's predictions give only the proportions, since it learns them from the job before.
  const double usual_seconds =
      std::min(of_all_runs_.SizeOf(work.cost) * world_.weather.compute_seconds,
               of_run_[plan_id_].SizeOf(work.cost) * world_.weather.most_compute_seconds);
  const double fixed_seconds = usual_seconds * world_.dice.Real(0.5, 1.5) / machine_.speed;
  const double busy = fixed_seconds > 0 ? fixed_seconds : seconds / machine_.threads;
  computed_seconds_ += busy * machine_.cpu_share;
  computing_until_ = world_.timeline.now() + busy;
  Compute(busy, [=, this] {
    machine_.busy_seconds += busy;
    Post(hand_over, report);
    computing_ = !compute_queue_.empty();
    if (!computing_) return;
    Launch(std::move(compute_queue_.front()));
    compute_queue_.pop_front();
  });
}

void Process::Compute(double seconds, std::function<void()> done) {
  Post(seconds, [this, before = machine_.message_core_seconds, done = std::move(done)] {
    const double taken = machine_.message_core_seconds - before;
    taken > 0 ? Compute(taken / machine_.threads, done) : done();
  });
}

void Process::SwitchTo(Fiber& fiber) {
  const LinkView links = ViewLinks();
  running_ = &fiber;
  fiber.Resume();
  running_ = nullptr;
  if (!fiber.finished()) return;
  bytes_read_.erase(&fiber);
  fibers_.remove_if([](const Fiber& each) { return each.finished(); });
}

void Process::Sleep(double seconds) {
  Await([&](std::function<void()> wake) { world_.timeline.After(seconds, std::move(wake)); });
}

bool Process::EndsWithin(double seconds, const std::function<void()>& step, std::function<void()> on_late) {
  deadlines_[running_] = {seconds, std::move(on_late)};
  const absl::Cleanup forget = [this] { deadlines_.erase(running_); };
  try {
    step();
    return true;
  } catch (const GivenUp&) {
    return false;
  }
}

void Process::Await(const std::function<void(std::function<void()>)>& begin) {
  Require(running_ != nullptr, "only spawned work to wait for the store or the disk");
  if (const auto deadline = deadlines_.find(running_); deadline != deadlines_.end() && !dead_) {
    const auto is_answered = std::make_shared<std::optional<bool>>();
    const auto end = [this, is_answered, fiber = running_, on_late = deadline->second.on_late](bool answers) {
      if (*is_answered) return answers ? on_late() : void();
      *is_answered = answers;
      Perform([this, fiber] { SwitchTo(*fiber); });
    };
    world_.timeline.After(deadline->second.seconds, std::bind_front(end, false));
    begin(std::bind_front(end, true));
    running_->Yield();
    if (!dead_ && *is_answered == false) throw GivenUp();
  } else if (!dead_) {
    begin([this, fiber = running_] { Perform([this, fiber] { SwitchTo(*fiber); }); });
    running_->Yield();
  }
  if (dead_) throw Error(ErrorKind::kUnavailable, "the process is dead");
}

}  // namespace nearjoin::sim
