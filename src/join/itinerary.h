// Says which queries must meet which stripes, in rounds. Each round begins with the floors of all before it.
// Only APPROX's further probing depends on them; any other order of visits would find the same rows.
#pragma once

#include <memory>
#include <vector>

#include "base/ragged.h"
#include "join/tile.pb.h"
#include "partition/findings.h"
#include "partition/partition.h"
#include "table/rows.h"

namespace nearjoin {

// The queries that make a visit.
struct Party {
  std::vector<uint32_t> queries;  // Ascending.
  bool all_but = false;           // It is the others that go.
  Ragged<uint32_t> probes;        // The lists of each that goes. Empty: it meets every row.

  bool is_everyone() const { return all_but && queries.empty(); }
  size_t SizeAmong(size_t all) const { return all_but ? all - queries.size() : queries.size(); }
  std::vector<uint32_t> Members(size_t all) const;
};

struct Visit {
  uint32_t stripe = 0;
  std::shared_ptr<const Party> party;
};

struct Round {
  std::vector<Visit> visits;
  // Each visit may raise the floors for all others, so it pays to start with few.
  bool widens = false;
  uint32_t first_width = 1;
};

class Itinerary {
 public:
  virtual ~Itinerary() = default;

  virtual uint32_t rounds() const = 0;
  virtual Round RoundAt(uint32_t round, const Floors& floors, Pool& pool) const = 0;
};

struct Journey {
  const Plan& plan;
  const Step& step;
  const Findings& findings;
  std::shared_ptr<const Partition> partition;
  Rows queries;                      // With their keys.
  std::vector<double> first_floors;  // For PROBE_FURTHER: as they were once the first probes had answered.
};

// Whether APPROX's first probes may hold fewer than k rows that a query is allowed.
bool MayRunShort(const JobSpec& spec);

// The plan outlives it.
std::shared_ptr<const Itinerary> MakeItinerary(Journey journey, Pool& pool);

}  // namespace nearjoin
