// Runs `nearjoin clean` again and again, whatever the jobs are doing.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cluster/runtime.h"
#include "job/clean.h"

namespace nearjoin::sim {

class Janitor : public Node {
 public:
  struct Chores {
    std::string state_url;
    std::vector<std::string> outputs;
    int64_t retention_ms = 0;
    double pause_seconds = 0;
    bool may_be_refused = false;  // The output may vanish under it.
  };

  Janitor(Runtime& runtime, Chores chores) : runtime_(runtime), chores_(std::move(chores)) {}

  void Start() override {
    const auto clean = [&store = runtime_.store(), chores = chores_, now_ms = runtime_.WallMicros() / 1000,
                        out = chores_.outputs[runtime_.Random() % chores_.outputs.size()]] {
      Pool one_call_at_a_time;
      Clean(store, {out, chores.state_url, chores.retention_ms, now_ms, /*dry_run=*/false},
            one_call_at_a_time);
    };
    runtime_.Spawn(Runtime::Lane::kStore, 0, clean, [this](const std::optional<Error>& error) {
      const bool is_passing = !error || (chores_.may_be_refused && error->kind() != ErrorKind::kInternal) ||
                              error->kind() == ErrorKind::kUnavailable ||
                              std::string_view(error->what()).ends_with("Read-only file system");
      if (!is_passing) throw Error(*error);
      runtime_.After(chores_.pause_seconds, [this] { Start(); });
    });
  }

  void Receive(const Address& /*from*/, Message /*message*/) override {}

 private:
  Runtime& runtime_;
  Chores chores_;
};

}  // namespace nearjoin::sim
