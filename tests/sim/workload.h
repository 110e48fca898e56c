// Random jobs on tiny tables that are full of ties.
#pragma once

#include <string>
#include <vector>

#include "plan/job.pb.h"
#include "sim/dice.h"
#include "sim/tables.h"

namespace nearjoin::sim {

struct Job {
  std::string id;
  JobSpec spec;
  Table queries;
  Table base;
};

Job DrawJob(Dice& dice, const std::string& id, const std::string& out);

// Builds the index that the join names.
Job IndexJobFor(const Job& join, const std::string& id);

// The same table with other vectors in one file, which is returned.
size_t Revise(Dice& dice, Table& table);

}  // namespace nearjoin::sim
