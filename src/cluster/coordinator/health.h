// Finds the workers of one job that run, but hold the others up. It changes who works, and never an answer.
//
// Every symptom is judged alike. A worker whose measure is past bearing, and far worse than the usual one,
// gets a strike and sits out. It returns once its time is up and its own tests pass.
//
// - Each strike doubles that time, so a worker that keeps failing costs ever less. Strikes fade, and a
//   restart does not clear them.
// - What ails many is not their fault, so at most FewOf the fleet are out at once.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

// A quarter may be bad while another quarter is away.
inline size_t FewOf(size_t workers) { return workers < 2 ? 0 : std::max<size_t>(1, workers / 3); }

class Health {
 public:
  struct Patient {
    const Address& address;
    uint64_t incarnation;
    const Heartbeat& says;  // About this job.
    bool takes_part;
    bool is_heard;     // Otherwise it is about to be lost, and says nothing about those that wait for it.
    bool is_left_out;  // It is too small for the plan.
  };

  // Takes the job's living workers in order, and returns those that are to sit out now, with the causes.
  // `fleet` also counts those of other jobs.
  // `store_works`: some worker has just had an answer from the store, which is not overloaded.
  std::map<Address, std::string> Review(const std::vector<Patient>& patients, size_t fleet, double now,
                                        bool store_works);

  // Of a worker that sits out.
  bool LacksOnlyTheStore(const Address& worker) const { return records_.at(worker).lacks_only_the_store; }
  // It is one end of a broken link, so it should find out whom else it reaches.
  bool HasBrokenLink(const Address& worker) const { return link_ends_.contains(worker); }

 private:
  struct Record {
    uint64_t incarnation = 0;
    double restarts = 0;
    double strikes = 0;
    double struck_at = 0;
    double out_until = 0;
    std::string cause;
    bool lacks_only_the_store = false;
    uint32_t broken_links = 0;  // So far.
    double cut_off_until = 0;   // Until then, any broken link is laid to it at once.
  };

  struct Symptom {
    double measure = 0;
    bool is_unbearable = false;
    std::string_view complaint;
    bool is_of_store = false;
  };
  using Symptoms = std::vector<Symptom>;  // By patient, and then for any others to compare with.

  // The measure is the sum of the ages of the broken links that are laid to each, or under congestion the
  // largest.
  Symptoms BrokenLinks(const std::vector<Patient>& patients, double now);
  void Judge(const std::vector<Patient>& patients, const Symptoms& symptoms, double first_seconds,
             double now);

  std::unordered_map<Address, Record> records_;
  std::map<std::pair<Address, Address>, double> broken_since_;
  std::set<Address> link_ends_;
  double reviewed_at_ = 0;
};

}  // namespace nearjoin
