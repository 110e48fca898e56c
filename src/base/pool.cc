#include "base/pool.h"

#include <sys/resource.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <exception>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "base/arithmetic.h"
#include "base/error.h"

namespace nearjoin {
namespace {

// Shared with helpers that may start after the loop is over; those find no index left.
class Loop {
 public:
  Loop(size_t count, const std::function<void(size_t)>& body, const std::atomic<bool>* is_wanted)
      : count_(count),
        body_(body),
        is_wanted_(is_wanted),
        unfinished_(static_cast<ptrdiff_t>(count)),
        failed_index_(count) {}

  void Help() {
    for (size_t index = next_++; index < count_; index = next_++) {
      try {
        if (index < failed_index_) Run(index);
      } catch (...) {
        Fail(index);
      }
      unfinished_.count_down();
    }
  }

  void Fail(size_t index) {
    const std::lock_guard lock(mutex_);
    if (index >= failed_index_) return;
    failed_index_ = index;
    failure_ = std::current_exception();
  }

  void Finish() {
    unfinished_.wait();
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

 private:
  void Run(size_t index) const {
    if (is_wanted_ != nullptr && !*is_wanted_) throw Error(ErrorKind::kUnavailable, "the work was given up");
    body_(index);
  }

  const size_t count_;
  const std::function<void(size_t)>& body_;
  const std::atomic<bool>* is_wanted_;
  std::latch unfinished_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> failed_index_;
  std::mutex mutex_;
  std::exception_ptr failure_;
};

}  // namespace

// Later threads start only when all others are busy, since a small job would spend longer starting than using
// them.
struct Pool::Threads {
  asio::io_context queue;
  asio::executor_work_guard<asio::io_context::executor_type> keep_waiting{queue.get_executor()};
  std::atomic<size_t> unfinished = 0;
  std::mutex mutex;
  std::vector<std::thread> started;
  int niceness = 0;

  void StartOne() {
    started.emplace_back([this] {
      setpriority(PRIO_PROCESS, 0, niceness);  // On Linux each thread has its own.
      queue.run();
    });
  }

  // False if the system refuses one.
  bool StartUpTo(size_t wanted) try {
    const std::lock_guard lock(mutex);
    while (started.size() < wanted && !queue.stopped()) StartOne();
    return true;
  } catch (const std::exception&) {
    return false;
  }
};

Pool::Pool(size_t threads, int niceness)
    : width_(std::max<size_t>(threads, 1)), threads_(threads > 0 ? std::make_unique<Threads>() : nullptr) {
  if (!threads_) return;
  threads_->niceness = getpriority(PRIO_PROCESS, 0) + niceness;
  threads_->StartOne();
}

Pool::Pool(Pool& whole, const std::atomic<bool>& is_wanted)
    : width_(whole.width_), threads_(whole.threads_), is_wanted_(&is_wanted) {}

Pool::~Pool() {
  if (!threads_ || is_wanted_ != nullptr) return;
  // Running tasks may still post, but they start no more threads.
  std::unique_lock lock(threads_->mutex);
  threads_->queue.stop();
  lock.unlock();
  for (std::thread& thread : threads_->started) thread.join();
}

size_t Pool::busy() const { return threads_ ? std::min(threads_->unfinished.load(), width_) : 0; }

void Pool::Post(std::function<void()> task) {
  if (!threads_) return task();
  Threads& threads = *threads_;
  const size_t wanted = std::min(++threads.unfinished, width_);
  asio::post(threads.queue, [&threads, task = std::move(task)] {
    task();
    --threads.unfinished;
  });
  threads.StartUpTo(wanted);
}

void Pool::ParallelFor(size_t count, const std::function<void(size_t)>& body) {
  const auto loop = std::make_shared<Loop>(count, body, is_wanted_);
  try {
    for (size_t helper = 1; helper < std::min(count, width_); ++helper) Post([loop] { loop->Help(); });
  } catch (...) {
    loop->Fail(0);  // Helpers may be in `body` already.
  }
  loop->Help();
  loop->Finish();
}

void Pool::ParallelRanges(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) {
  ParallelFor(DivideUp(count, grain),
              [&](size_t piece) { body(piece * grain, std::min(count, (piece + 1) * grain)); });
}

}  // namespace nearjoin
