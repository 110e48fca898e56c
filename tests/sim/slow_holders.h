// Counts the work that is rightly done twice because its holders are slower than the mean. It goes by the
// machines' true speeds, so among equal workers it counts nothing.
#pragma once

#include <map>
#include <set>

#include "sim/world.h"

namespace nearjoin::sim {

class SlowHolders {
 public:
  SlowHolders(double mean_speed, uint32_t planned_copies)
      : mean_speed_(mean_speed), planned_copies_(planned_copies) {}

  void Note(const Machine& to, const Message& message);

  // Of stripes that their first holders had all loaded, and for which those together are slow.
  uint64_t copies() const { return copies_; }
  // That were sent again while a slow holder was alive, and had not declined them.
  uint64_t tiles() const { return tiles_; }
  // That were sent again once their holder, of any speed, had gone with them.
  uint64_t lost_tiles() const { return lost_tiles_; }

 private:
  struct Stripe {
    std::set<const Machine*> holders;
    std::set<uint64_t> ready;  // Incarnations.
    double first_speeds = 0;   // In sum.
  };

  double mean_speed_;
  uint32_t planned_copies_;
  std::map<uint32_t, Stripe> stripes_;
  std::map<uint64_t, const Machine*> holder_of_;  // By visit.
  uint64_t copies_ = 0;
  uint64_t tiles_ = 0;
  uint64_t lost_tiles_ = 0;
};

}  // namespace nearjoin::sim
