// Timers and background work whose callbacks and coroutines stop when their owner is destroyed.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "cluster/future.h"
#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

// Work that returns nothing returns true.
template <typename Work>
auto WithValue(Work work) {
  if constexpr (std::is_void_v<decltype(work())>) {
    return [work = std::move(work)] { return work(), true; };
  } else {
    return work;
  }
}

class Scope {
 public:
  using Lane = Runtime::Lane;
  using OnError = std::function<void(const Error&)>;

  explicit Scope(Runtime& runtime) : runtime_(runtime) {}
  ~Scope() { *open_ = false; }
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;

  Life life() const { return open_; }

  std::function<void()> WhileOpen(std::function<void()> callback) const {
    return [open = open_, callback = std::move(callback)] { *open ? callback() : void(); };
  }
  void After(double seconds, std::function<void()> callback) {
    runtime_.After(seconds, WhileOpen(std::move(callback)));
  }

  // Calls `done` with what `work` returns, or `failed` with what it throws. The work may outlive the
  // scope, so it must own what it uses.
  template <typename Work, typename Done>
  void Try(Lane lane, double cost, Work work, Done done, OnError failed) {
    const auto result = std::make_shared<std::optional<decltype(work())>>();
    runtime_.Spawn(
        lane, cost,
        [open = open_, result, work = std::move(work)]() mutable {
          if (*open) result->emplace(work());
        },
        [open = open_, result, done = std::move(done),
         failed = std::move(failed)](const std::optional<Error>& error) mutable {
          if (!*open) return;
          if (error) return failed(*error);
          done(std::move(**result));
        });
  }

  // Like Try, but a kUnavailable error is reported to `failed` and the work is then tried again, without end.
  template <typename Work, typename Done>
  void Persist(double cost, const Work& work, const Done& done, const OnError& failed,
               Lane lane = Lane::kStore) {
    Retry([=, this](const OnError& on_error) { Try(lane, cost, work, done, on_error); }, failed);
  }

  // Repeats in that way any attempt that reports its error to the function that it is given.
  void Retry(const std::function<void(const OnError&)>& attempt, const OnError& failed,
             double pause = kPollSoonSeconds) {
    attempt([=, this](const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable)
        After(Jittered(pause),
              [=, this] { Retry(attempt, failed, std::min(2 * pause, kLongestRetrySeconds)); });
      failed(error);
    });
  }

  // The rest is for coroutines. `begin` gets the callback that ends the wait.
  template <typename T = std::monostate>
  Future<T> Expect(const std::function<void(const typename Future<T>::Promise&)>& begin) {
    const Future<T> future;
    begin(typename Future<T>::Promise(future));
    return future.Within(open_);
  }

  Future<> Sleep(double seconds) {
    return Expect([&](const auto& wake) { After(seconds, wake); });
  }

  // Throws what `work` throws.
  template <typename Work>
  auto Try(Work work, Lane lane = Lane::kStore) {
    return Expect<decltype(work())>([&](const auto& done) {
      Try(lane, 0, std::move(work), done,
          [done](const Error& error) { done.Fail(std::make_exception_ptr(error)); });
    });
  }

  Future<bool> Succeeds(std::function<void()> work) {
    return Expect<bool>([&](const auto& done) {
      Try(Lane::kStore, 0, WithValue(std::move(work)), done, [done](const Error& /*error*/) { done(false); });
    });
  }

  // After an error that trying again cannot mend, the coroutine goes no further, and `failed` must see to
  // that.
  template <typename Work>
  auto Persist(Work work, const OnError& failed) {
    const auto valued = WithValue(std::move(work));
    return Expect<decltype(valued())>([&](const auto& done) { Persist(0, valued, done, failed); });
  }

  // Tries again whatever the error, since someone may mend even a lasting one.
  template <typename Work>
  auto Insist(Work work, const OnError& failed = [](const Error& /*error*/) {}) {
    const auto attempt = [work = std::move(work)] {
      try {
        return work();
      } catch (const std::exception& exception) {
        throw Error(ErrorKind::kUnavailable, exception.what(), Error::From(exception).hint());
      }
    };
    return Persist(attempt, failed);
  }

  // Jitter keeps a fleet that failed together from trying again together.
  double Jittered(double pause) {
    return pause * (0.5 + static_cast<double>(runtime_.Random() % 1024) / 1024);
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<std::atomic<bool>> open_ = std::make_shared<std::atomic<bool>>(true);
};

}  // namespace nearjoin
