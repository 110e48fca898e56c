// Coroutines for a node's loop, so that a story with several waits reads from top to bottom.
//
// A coroutine runs at once, up to its first wait. It then belongs to the callbacks that can resume it. If
// those are all dropped, it is destroyed where it waits, and so is any that waits for it.
#pragma once

#include <atomic>
#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>
#include <variant>

namespace nearjoin {

// Turns false when its owner is destroyed. Any thread may read it.
using Life = std::shared_ptr<const std::atomic<bool>>;

// What a coroutine returns if nobody waits for it. An exception that leaves it ends the loop.
struct Detached {
  using promise_type = Detached;
  Detached get_return_object() { return {}; }
  std::suspend_never initial_suspend() { return {}; }
  std::suspend_never final_suspend() noexcept { return {}; }
  void return_void() {}
  void unhandled_exception() { throw; }
};

template <typename T = std::monostate>
class [[nodiscard]] Future {
  struct State {
    std::optional<T> value;
    std::exception_ptr error;
    std::coroutine_handle<> waiter;
    Life life;
    bool is_abandoned = false;

    std::coroutine_handle<> TakeWaiter() {
      return waiter && (!life || *life) ? std::exchange(waiter, {}) : std::noop_coroutine();
    }
  };

 public:
  // The callback that brings the value. Only its first call counts.
  class Promise {
   public:
    explicit Promise(const Future& future = {})
        : future_(future), state_(future.state_.get(), [future](State* state) {
            state->is_abandoned = true;
            if (state->waiter) std::exchange(state->waiter, {}).destroy();
          }) {}

    bool is_kept() const { return state_->value.has_value(); }
    void operator()(T value = {}) const {
      if (!is_kept()) state_->value = std::move(value);
      state_->TakeWaiter().resume();
    }
    void Fail(std::exception_ptr error) const {
      state_->error = std::move(error);
      state_->TakeWaiter().resume();
    }

   protected:
    Future future_;
    std::shared_ptr<State> state_;
  };

  struct promise_type : Promise {  // NOLINT(readability-identifier-naming): the language names it.
    struct HandOver : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        const std::coroutine_handle<> waiter = self.promise().state_->TakeWaiter();
        self.destroy();
        return waiter;
      }
    };
    promise_type() = default;
    Future get_return_object() { return this->future_; }
    std::suspend_never initial_suspend() { return {}; }
    HandOver final_suspend() noexcept { return {}; }
    void return_value(T value) { this->state_->value = std::move(value); }
    void unhandled_exception() { this->state_->error = std::current_exception(); }
  };

  // Whoever waits for it is not resumed once `life` has ended.
  Future Within(Life life) const {
    state_->life = std::move(life);
    return *this;
  }

  bool await_ready() const { return state_->value || state_->error; }
  void await_suspend(std::coroutine_handle<> waiter) const {
    state_->is_abandoned ? waiter.destroy() : void(state_->waiter = waiter);
  }
  T await_resume() const {
    if (state_->error) std::rethrow_exception(state_->error);
    return std::move(*state_->value);
  }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace nearjoin
