#include "cluster/worker/elevator.h"

#include <utility>

#include "base/choices.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

// For each neighbour that a tile seeks, single fetches cost about as much as loading so many rows in order.
constexpr uint64_t kRowsPerNeighbour = 4;
constexpr double kShareOfBuild = 0.05;  // What a load costs.

}  // namespace

bool Elevator::IsWorthALoad(const Queue& queue) const {
  const uint64_t neighbours = queue.queries * NeighboursSought(context_.plan().spec());
  return queue.stripe->rows() > 0 && Pays("loads", neighbours * kRowsPerNeighbour >= queue.stripe->rows());
}

std::optional<uint32_t> Elevator::Steer(const std::map<uint32_t, Queue>& queues) {
  if (queues.empty() || is_loading() || (stop_ && BuildWaits())) return std::nullopt;
  // Tiles that no other worker could score go first.
  std::map<std::tuple<bool, bool, double, uint32_t>, const Queue*> order;
  for (const auto& [number, queue] : queues)
    order[{queue.is_shared, !IsAt(queue), queue.since, number}] = &queue;
  const uint32_t number = std::get<uint32_t>(order.begin()->first);
  const Queue& first = queues.at(number);
  if (IsAt(first) && order.size() > 1) LookAhead(*std::next(order.begin())->second);
  if (IsAt(first) || BuildWaits() || !IsWorthALoad(first)) return number;
  if (!stop_) {
    builds_.Enter(scope_, std::bind_front(&Elevator::GoTo, this, number, first.stripe));
  } else if (!hooks_.has_tiles(stop_->number)) {
    GoTo(number, first.stripe, stop_->turn);
  }
  return std::nullopt;
}

void Elevator::GiveWay() {
  if (stop_ && !is_loading() && BuildWaits() && !hooks_.has_tiles(stop_->number)) stop_.reset();
}

void Elevator::GoTo(uint32_t number, const std::shared_ptr<const Stripe>& stripe, Turnstile::Turn turn) {
  const auto left = std::make_shared<std::shared_ptr<const Stripe::Values>>(stop_ ? stop_->values : nullptr);
  stop_ = {number, stripe, std::move(turn)};
  scope_.Try(
      Scope::Lane::kCompute, context_.Cost(kShareOfBuild * context_.layout().stripe_seconds()),
      [work = context_.work, stripe, left] { return stripe->LoadValues(std::move(*left), work->pool()); },
      [this, began = context_.runtime.Now()](std::shared_ptr<const Stripe::Values> values) {
        stop_->values = std::move(values);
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
             WithValue([work = context_.work, stripe = next.stripe] { stripe->PrefetchValues(); }), ignore,
             ignore);
}

}  // namespace nearjoin
