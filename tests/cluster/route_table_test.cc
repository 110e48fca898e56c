#include "cluster/route_table.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

TEST(RouteTable, ANewCopyReroutesOnlyItsStripeAndALostWorkerAll) {
  RouteTable routes;
  RouteChange first;
  first.add_joined("a");
  first.add_joined("b");
  routes.Apply(first);
  const uint64_t before = routes.holders_version();

  RouteChange copy;
  copy.add_holders()->set_stripe(1);
  copy.mutable_holders(0)->add_workers(1);
  routes.Apply(copy);
  EXPECT_FALSE(routes.IsRerouted(0, before));
  EXPECT_TRUE(routes.IsRerouted(1, before));
  const uint64_t copied = routes.holders_version();
  EXPECT_FALSE(routes.IsRerouted(1, copied));

  RouteChange loss;
  loss.add_left(0);
  routes.Apply(loss);
  EXPECT_TRUE(routes.IsRerouted(0, copied));
  const uint64_t lost = routes.holders_version();
  routes.Clear();
  EXPECT_TRUE(routes.IsRerouted(0, lost));
}

}  // namespace
}  // namespace nearjoin
