#include "sim/slow_holders.h"

namespace nearjoin::sim {

void SlowHolders::Note(const Machine& to, const Message& message) {
  for (const uint32_t stripe : message.heartbeat().ready_stripes())
    stripes_[stripe].ready.insert(message.heartbeat().incarnation());
  for (const Holding& holding : message.orders().holdings()) {
    Stripe& stripe = stripes_[holding.stripe()];
    if (!stripe.holders.insert(&to).second) continue;
    if (stripe.holders.size() <= planned_copies_) {
      stripe.first_speeds += to.speed;
    } else if (stripe.ready.size() >= planned_copies_ &&
               stripe.first_speeds < planned_copies_ * mean_speed_) {
      ++copies_;
    }
  }

  for (const TileKey& key : message.peer().decline().keys()) slow_holder_of_.erase(key.visit());
  for (const TileKey& key : message.peer().tile_batch().tiles().keys()) {
    const auto earlier = slow_holder_of_.extract(key.visit());
    if (earlier && earlier.mapped()->process != nullptr) ++tiles_;
    if (to.speed < mean_speed_) slow_holder_of_[key.visit()] = &to;
  }
}

}  // namespace nearjoin::sim
