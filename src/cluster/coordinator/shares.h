// Divides a cluster's workers among its jobs. Crews are disjoint, so a job may use all of a worker's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

namespace nearjoin {

// A job that is itself at fault fails on a third of the fleet, which no lender should pay for.
inline constexpr size_t kMostUselessLoans = 2;

// What one job asks for.
struct Claim {
  int64_t priority = 0;
  size_t fewest = 1;           // That can run it.
  size_t wanted = 1;           // More would not speed it up.
  std::optional<double> work;  // The seconds that it has left on one worker, if that can be told.
  std::optional<size_t> held;  // Set if it is running.
  size_t useless = 0;          // Workers that have failed it, and that it needs on top.
};

// How many workers each job gets. The claims come by priority; within one, running jobs are first.
//
// Each gets what it wants of those that are left, or waits. With the two exceptions below, no job passes one
// that waits.
// - A job that is short beside a running one of its priority borrows a few of its workers, up to a quarter in
// all.
// - An urgent job that a few workers can do nearly as quickly takes only those from the running ones.
std::vector<size_t> CountShares(std::span<const Claim> claims, size_t workers);

struct Post {
  std::optional<size_t> claim;  // That the worker serves.
  double stake = 0;             // What that job would lose with it, only for comparing.
};

// Moves as few workers as it can, and those with the least at stake. A job takes those that suit it best. Any
// that are left over are the first job's spares.
void FillShares(std::span<const size_t> shares, std::span<Post> posts,
                const std::function<int(size_t claim, size_t worker)>& suits);

}  // namespace nearjoin
