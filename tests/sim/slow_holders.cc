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

  for (const TileKey& key : message.peer().decline().keys()) holder_of_.erase(key.visit());
  for (const TileKey& key : message.peer().tile_batch().tiles().keys()) {
    const Machine* earlier = std::exchange(holder_of_[key.visit()], &to);
    if (earlier == nullptr) continue;
    if (earlier->process == nullptr) ++lost_tiles_;
    if (earlier->process != nullptr && earlier->speed < mean_speed_) ++tiles_;
  }
}

}  // namespace nearjoin::sim
