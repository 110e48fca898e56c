#include "cluster/worker/checkpointer.h"

#include <utility>

namespace nearjoin {
namespace {

// What may be written for each core-second of scoring.
constexpr double kBytesPerSecond = 128 << 10;
constexpr double kBytesPerSecondAtRisk = 16 << 20;
// A worker whose blocks stay open so long has much to lose.
constexpr double kLongSeconds = 30;
constexpr double kBytesPerSecondOnceLong = 2 << 20;

}  // namespace

Future<> Checkpointer::Look(const Step& step, const Span& span, std::shared_ptr<const Partition> partition,
                            bool is_likely) {
  partition_ = std::move(partition);
  saved_at_ = context_.runtime.Now();
  return scope_.Expect([&](const auto& go_on) {
    if (is_likely) return Read(step, span.queries(), go_on);
    // The timer must not hold on to the queries.
    scope_.After(kLateTaskSeconds, [this, &step, queries = std::weak_ptr(span.queries().batch)] {
      if (const Batch rows = queries.lock()) Read(step, {rows}, [] {});
    });
    go_on();
  });
}

void Checkpointer::Read(const Step& step, const Rows& queries, const std::function<void()>& on_read) {
  url_ = WaypointUrl(context_.plan(), step, *partition_, queries);
  const auto done = [this, on_read](std::optional<Waypoint> found) {
    is_stored_ = found.has_value();
    found_ = std::move(found);
    is_idle_ = true;
    on_read();
  };
  scope_.Try(
      Scope::Lane::kStore, 0, [work = context_.work, url = url_] { return ReadWaypoint(*work, url); }, done,
      [done](const Error& /*error*/) { done(std::nullopt); });
}

std::optional<VisitResult> Checkpointer::CatchUp() {
  std::optional<Waypoint> found = std::exchange(found_, {});
  if (!found) return std::nullopt;
  answered_.merge(found->visits);
  return VisitResult{std::make_shared<const QuerySubset>(QuerySubset{.all_but = true}),
                     std::move(found->best)};
}

bool Checkpointer::Skips(const Visit& visit) {
  const auto known = answered_.find(visit.name);
  if (known == answered_.end()) return false;
  skipped_pairs_ += known->second.pairs;
  meetings_[visit.stripe] += known->second.meetings;
  return true;
}

void Checkpointer::Count(const Visit& visit, const TileResult& tile, uint64_t meetings) {
  meetings_[visit.stripe] += meetings;
  counted_[visit.name].meetings += meetings;
  counted_[visit.name].pairs += tile.pairs();
  unsaved_seconds_ += tile.seconds();
}

bool Checkpointer::IsDue(const Span& span) const {
  if (!is_idle_ || !context_.store_gate.is_open()) return false;
  const double bytes = span.found().size() > 0 ? static_cast<double>(BytesOf(span.found().rows)) : 0;
  const bool is_long = context_.runtime.Now() - saved_at_ >= kLongSeconds;
  const auto [least, rate] = context_.loses_blocks ? std::pair(kTickSeconds, kBytesPerSecondAtRisk)
                             : is_long             ? std::pair(kQuietSeconds, kBytesPerSecondOnceLong)
                                                   : std::pair(kLateTaskSeconds, kBytesPerSecond);
  return unsaved_seconds_ >= least && context_.Cost(unsaved_seconds_) * rate >= bytes;
}

void Checkpointer::NoteAllBut(const std::set<uint64_t>& open) {
  std::erase_if(counted_, [&](const auto& visit) {
    if (!open.contains(visit.first)) answered_.insert(visit);
    return !open.contains(visit.first);
  });
}

void Checkpointer::Save(std::shared_ptr<const Span> span) {
  is_idle_ = false;
  unsaved_seconds_ = 0;
  saved_at_ = context_.runtime.Now();
  is_stored_ = true;
  const auto write = [work = context_.work, url = url_, answered = answered_, span = std::move(span)] {
    SaveWaypoint(*work, url, {answered, span->found()});
  };
  const auto rest = [this](const auto& /*result*/) { is_idle_ = true; };
  scope_.Try(Scope::Lane::kStore, 0, WithValue(write), rest, rest);
}

}  // namespace nearjoin
