#include "cluster/worker/elevator.h"

#include <utility>

#include "base/choices.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

// For each neighbour that a tile seeks, single fetches cost about as much as loading so many rows in order.
constexpr uint64_t kRowsPerNeighbour = 4;
// What a stop costs, with and without codes, against fetching the stripe from a peer.
constexpr double kShareOfLoad = 0.05;
constexpr double kShareOfCoding = 0.15;

}  // namespace

bool Elevator::IsWorthALoad(const Queue& queue) const {
  const uint64_t neighbours = queue.queries * NeighboursSought(context_.plan().spec());
  return !queue.stripe->is_coded() || Pays("loads", neighbours * kRowsPerNeighbour >= queue.stripe->rows());
}

std::optional<uint32_t> Elevator::Steer(const std::map<uint32_t, Queue>& queues) {
  if (queues.empty() || is_loading()) return std::nullopt;
  // Tiles that no other worker could score go first.
  std::map<std::tuple<bool, bool, double, uint32_t>, const Queue*> order;
  for (const auto& [number, queue] : queues)
    order[{queue.is_shared, !IsAt(queue), queue.since, number}] = &queue;
  const uint32_t number = std::get<uint32_t>(order.begin()->first);
  const Queue& first = queues.at(number);
  if (IsAt(first) && order.size() > 1) LookAhead(*std::next(order.begin())->second);
  if (IsAt(first) || !IsWorthALoad(first)) return number;
  if (!stop_ || !hooks_.has_tiles(stop_->number)) GoTo(number, first.stripe);
  return std::nullopt;
}

void Elevator::GoTo(uint32_t number, const std::shared_ptr<const StripeLog>& stripe) {
  stop_ = {number, stripe};
  scope_.Try(
      Scope::Lane::kCompute,
      context_.Cost((stripe->is_coded() ? kShareOfLoad : kShareOfCoding) *
                    context_.layout().stripe_seconds()),
      WithValue([work = context_.work, findings = relay_.findings(), stripe] {
        work->OpenStripe(*stripe, findings);
      }),
      [this, began = context_.runtime.Now()](const auto& /*result*/) {
        stop_->is_open = true;
        hooks_.on_loaded(context_.runtime.Now() - began);
      },
      [this](const Error& error) {
        stop_.reset();
        hooks_.on_error(error);
      });
}

void Elevator::LookAhead(const Queue& next) {
  if (stop_->has_looked_ahead || !IsWorthALoad(next)) return;
  stop_->has_looked_ahead = true;
  const auto ignore = [](const auto& /*result*/) {};
  scope_.Try(Scope::Lane::kStore, 0,
             WithValue([work = context_.work, stripe = next.stripe] { stripe->Prefetch(); }), ignore, ignore);
}

}  // namespace nearjoin
