// Supplies stripes of lists from the readers, chunk by chunk as they are read.
//
// Stripes that begin together form a cohort. One answer brings a chunk's rows for all of them, while its
// reader still has those in memory. A slot is a stripe's rows of whichever chunks came next, so a late reader
// holds up only its own. The cohort asks for no more chunks than its turns have room for.
//
// The holder asks and the readers keep their rows. So this one act serves the first filling, a lost holder
// and a further copy. A stripe is complete once it has the rows of every chunk, each of which the Inflow
// brings once.
#pragma once

#include <memory>

#include "cluster/worker/loading/supply.h"

namespace nearjoin {

class Intake {
 public:
  explicit Intake(Loading& loading) : loading_(loading) {}

  // Supplies the stripe as the latest deal cuts it.
  std::unique_ptr<Supply> Begin(uint32_t stripe, const Supply::OnComplete& on_complete);

 private:
  class Cohort;
  class Member;

  Loading& loading_;
  std::weak_ptr<Cohort> latest_;
};

}  // namespace nearjoin
