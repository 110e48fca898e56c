#include "cluster/worker/turnstile.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

TEST(Turnstile, UrgentWorkPassesTheRestAndKeepsItsOwnOrder) {
  MemoryStore store;
  ScriptedRuntime runtime("worker", store);
  const Scope scope(runtime);
  Turnstile turnstile(runtime, 1);
  std::string order;
  const auto enter = [&](char name, bool is_urgent) {
    turnstile.Enter(scope, [&order, name](const Turnstile::Permit& /*permit*/) { order += name; }, is_urgent);
  };
  Turnstile::Permit first;
  turnstile.Enter(scope, [&](Turnstile::Permit permit) { first = std::move(permit); });
  enter('a', false);
  enter('X', true);
  enter('b', false);
  enter('Y', true);
  first.reset();
  runtime.Advance(0);
  EXPECT_EQ(order, "XYab");
}

}  // namespace
}  // namespace nearjoin
