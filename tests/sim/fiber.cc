#include "sim/fiber.h"

#include <cxxabi.h>
#include <sanitizer/common_interface_defs.h>

#include <utility>
#include <vector>

// They exist only under AddressSanitizer, which must be told of each change of stack.
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

namespace nearjoin::sim {
namespace {

constexpr size_t kStackBytes = 1 << 20;

thread_local std::vector<std::unique_ptr<char[]>> spare_stacks;
thread_local Fiber* entering = nullptr;

void Leaving(void** saved, const void* next_stack, size_t bytes) {
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(saved, next_stack, bytes);
}

void Arrived(void* saved, const void** last_stack, size_t* bytes) {
  if (__sanitizer_finish_switch_fiber != nullptr) __sanitizer_finish_switch_fiber(saved, last_stack, bytes);
}

}  // namespace

Fiber::Fiber(std::function<void()> body) : body_(std::move(body)) {
  if (spare_stacks.empty()) spare_stacks.push_back(std::make_unique_for_overwrite<char[]>(kStackBytes));
  stack_ = std::move(spare_stacks.back());
  spare_stacks.pop_back();
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  makecontext(&context_, Enter, 0);
}

Fiber::~Fiber() { spare_stacks.push_back(std::move(stack_)); }

void Fiber::Enter() {
  Fiber& fiber = *entering;
  Arrived(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  fiber.body_();
  fiber.finished_ = true;
  Leaving(nullptr, fiber.caller_stack_, fiber.caller_stack_bytes_);
  setcontext(&fiber.caller_);
}

void Fiber::SwapThreadState() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
  reading_ = Reading::Exchange(reading_);
}

void Fiber::Resume() {
  entering = this;
  SwapThreadState();
  void* saved = nullptr;
  Leaving(&saved, stack_.get(), kStackBytes);
  swapcontext(&caller_, &context_);
  Arrived(saved, nullptr, nullptr);
  SwapThreadState();
}

void Fiber::Yield() {
  void* saved = nullptr;
  Leaving(&saved, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_);
  Arrived(saved, &caller_stack_, &caller_stack_bytes_);
}

}  // namespace nearjoin::sim
