// A function with a stack of its own, so that blocking code can wait in virtual time.
#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

#include "base/reading_room.h"

namespace nearjoin::sim {

class Fiber {
 public:
  // `body` must not throw. A fiber that has started must finish before it is destroyed.
  explicit Fiber(std::function<void()> body);
  ~Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // From outside: runs it until it yields or finishes.
  void Resume();
  // From inside.
  void Yield();
  bool finished() const { return finished_; }

 private:
  // The C++ runtime's record of the exceptions in flight, as the Itanium ABI lays it out. There is one
  // for each thread, but a fiber may yield inside a handler.
  struct Exceptions {
    void* caught = nullptr;
    unsigned int uncaught = 0;
  };

  static void Enter();
  void SwapThreadState();

  std::function<void()> body_;
  std::unique_ptr<char[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_{};
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
  Exceptions exceptions_;
  Reading* reading_ = nullptr;
  bool finished_ = false;
};

}  // namespace nearjoin::sim
