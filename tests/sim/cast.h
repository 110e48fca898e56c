// Who takes part in a run.
#pragma once

#include <map>
#include <vector>

#include "cluster/runtime.h"
#include "sim/hazard.h"

namespace nearjoin::sim {

inline constexpr const char* kJanitor = "janitor";  // The address of the machine that runs `clean`, if any.

struct Cast {
  std::vector<Address> coordinators;
  std::vector<Address> workers;
  std::vector<Address> clients;
  std::map<Address, Hazard> bad;  // Those that are bad for the whole run.

  std::vector<Address> Nodes() const {
    std::vector<Address> nodes = coordinators;
    nodes.insert(nodes.end(), workers.begin(), workers.end());
    return nodes;
  }

  std::vector<Address> Sound(std::vector<Address> nodes) const {
    std::erase_if(nodes, [&](const Address& node) { return bad.contains(node); });
    return nodes;
  }
};

}  // namespace nearjoin::sim
