#include "cluster/worker/elevator.h"

#include <utility>

#include "base/choices.h"
#include "join/many_matches.h"

namespace nearjoin {
namespace {

// For each neighbour that a tile seeks, single fetches cost about as much as loading so many rows in order.
constexpr uint64_t kRowsPerNeighbour = 32;
// A line with so few for each is worth leaving other work, and coming back to it.
constexpr uint64_t kRowsPerNeighbourToLeave = 4;
// What a stop costs, with and without codes, against fetching the stripe from a peer.
constexpr double kShareOfLoad = 0.05;
constexpr double kShareOfCoding = 0.15;
// A search without floors takes about half as long again.
constexpr double kFloorPatienceSeconds = 2;
// One wave of blocks takes a sweep for its homes, and less than another for its visits to lone stripes.
constexpr uint64_t kPatienceSweeps = 2;

// A few tiles that would need a stop of their own wait for more to gather, or for other work to end.
enum Rank { kHome, kLone, kShared, kFew, kSpare, kFloorless };

}  // namespace

const Ticket* Elevator::Find(const Ticket& ticket) const {
  for (auto line = lines_.lower_bound({ticket.stripe, {}});
       line != lines_.end() && line->first.first == ticket.stripe; ++line) {
    if (const auto found = line->second.tickets.find(ticket); found != line->second.tickets.end())
      return &*found;
  }
  return nullptr;
}

void Elevator::Add(const Ticket& ticket) {
  Remove(ticket);
  Line& line = lines_[{ticket.stripe, ticket.standing}];
  line.tickets.insert(ticket);
  line.queries += ticket.queries;
}

void Elevator::Remove(const Ticket& ticket) {
  const Ticket* waiting = Find(ticket);
  if (waiting == nullptr) return;
  const auto line = lines_.find({waiting->stripe, waiting->standing});
  line->second.queries -= waiting->queries;
  line->second.tickets.erase(line->second.tickets.find(ticket));
  if (line->second.tickets.empty()) lines_.erase(line);
}

Elevator::Choice Elevator::Weigh(const Line& line, std::shared_ptr<const StripeLog> stripe) const {
  const Ticket& first = *line.tickets.begin();
  const bool is_here = !context_.layout().has_elevator() || (stop_ && stop_->stripe.lock() == stripe);
  const bool is_coded = stripe->is_coded();
  const uint64_t neighbours = line.queries * PlannedNeighbours(context_.plan());
  const bool needs_stop =
      !is_here && (!is_coded || Pays("loads", neighbours * kRowsPerNeighbour >= stripe->rows()));
  const auto rank = [&] {
    if (first.standing == TileKey::SPARE) return kSpare;
    if (first.standing == TileKey::FLOORLESS) return kFloorless;
    // Where blocks come in waves, each new one must not call the elevator away from its stop.
    if (first.standing == TileKey::HOME && !(needs_stop && visited_.contains(first.stripe))) return kHome;
    if (line.is_overdue) return kLone;
    if (needs_stop && neighbours * kRowsPerNeighbourToLeave < stripe->rows()) return kFew;
    const bool is_shared = context_.routes().HoldersOf(first.stripe).size() > 1;
    return is_shared && first.standing != TileKey::HOME ? kShared : kLone;
  }();
  const double order = rank >= kSpare ? -static_cast<double>(line.queries) : first.offered_at;
  return {{rank, !is_here, !line.is_overdue, first.standing != TileKey::HOME, !is_coded, order},
          &line,
          std::move(stripe),
          needs_stop};
}

const Elevator::Line* Elevator::Steer(std::optional<double> idle_seconds) {
  if (is_opening()) return nullptr;
  std::vector<Choice> choices;
  for (const auto& [key, line] : lines_) {
    if (auto stripe = hooks_.stripe_at(key.first)) choices.push_back(Weigh(line, std::move(stripe)));
  }
  if (choices.empty()) return nullptr;
  std::ranges::stable_sort(choices, {}, &Choice::place);
  const Choice& best = choices.front();
  if (best.needs_stop) {
    if (idle_seconds) GoTo(best);
    return nullptr;
  }
  if (const auto next = std::ranges::find_if(choices, &Choice::needs_stop); next != choices.end())
    LookAhead(next->stripe);
  const Ticket& first = *best.line->tickets.begin();
  if (first.standing != TileKey::FLOORLESS) {
    goes_without_floors_ = false;
    return best.line;
  }
  const double waited = std::min(idle_seconds.value_or(0), context_.runtime.Now() - first.offered_at);
  goes_without_floors_ |= !PaysInPlan("waiting for floors", true) || waited >= kFloorPatienceSeconds;
  NoteShortcut("no floors", goes_without_floors_);
  return goes_without_floors_ ? best.line : nullptr;
}

void Elevator::GoTo(const Choice& choice) {
  NoteShortcut("stop");
  stop_ = {choice.stripe};
  visited_.insert(choice.line->tickets.begin()->stripe);
  // A block needs all its tiles, and new ones may never cease to come for the lone stripes.
  for (auto& [key, line] : lines_) {
    if (key.second == TileKey::HOME || key.second == TileKey::VISITOR)
      line.is_overdue |= ++line.stops_waited > kPatienceSweeps * visited_.size();
  }
  const double share = choice.stripe->is_coded() ? kShareOfLoad : kShareOfCoding;
  scope_.Try(
      Scope::Lane::kCompute, context_.Cost(share * context_.layout().stripe_seconds()),
      WithValue([work = context_.work, broadcasts = relay_.broadcasts(), stripe = choice.stripe] {
        work->OpenStripe(*stripe, broadcasts);
      }),
      [this, began = context_.runtime.Now()](const auto& /*result*/) {
        stop_->is_open = true;
        hooks_.on_opened(context_.runtime.Now() - began);
      },
      [this](const Error& error) {
        stop_.reset();
        hooks_.on_error(error);
      });
}

void Elevator::LookAhead(const std::shared_ptr<const StripeLog>& next) {
  if (!stop_ || std::exchange(stop_->has_looked_ahead, true)) return;
  const auto ignore = [](const auto& /*result*/) {};
  scope_.Try(Scope::Lane::kStore, 0, WithValue([work = context_.work, next] { next->Prefetch(); }), ignore,
             ignore);
}

}  // namespace nearjoin
