// A bounded set of threads. Any thread may call any method, also from inside a task.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>

namespace nearjoin {

class Pool {
 public:
  // With no threads, all work runs at once on the caller's. It throws if its first thread cannot start, and
  // does without any later one that the system refuses. Its threads are nicer than the caller by `niceness`.
  explicit Pool(size_t threads = 0, int niceness = 0);
  // The threads of `whole`, for work that may be given up. Its loops throw once `is_wanted` is false.
  Pool(Pool& whole, const std::atomic<bool>& is_wanted);
  // Waits for running tasks, and drops those not yet started.
  ~Pool();

  // How many calls of a ParallelFor body can run at once; at least 1.
  size_t width() const { return width_; }

  // How many threads have a task just now.
  size_t busy() const;

  void Post(std::function<void()> task);

  // Runs body(0) .. body(count - 1), started in that order, with the caller taking part.
  // If some throw, the rest are skipped and the exception of the lowest index is rethrown.
  void ParallelFor(size_t count, const std::function<void(size_t)>& body);

  // Like ParallelFor, but cuts [0, count) into pieces of `grain` and calls body(begin, end) for each.
  void ParallelRanges(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body);

 private:
  struct Threads;
  size_t width_;
  std::shared_ptr<Threads> threads_;
  const std::atomic<bool>* is_wanted_ = nullptr;
};

}  // namespace nearjoin
