#include "cluster/worker/trail.h"

#include <algorithm>
#include <utility>

namespace nearjoin {
namespace {

constexpr double kLeastGapSeconds = 2;
// What one search may write in a second, for each of its worker's threads.
constexpr double kBytesPerSecond = 64 << 10;

}  // namespace

Trail::Trail(RunContext& context, const Step& step, const Span& span) : context_(context) {
  // The timer must not hold on to the queries.
  scope_.After(kLeastGapSeconds, [this, &step, queries = std::weak_ptr(span.queries().batch)] {
    if (const Batch rows = queries.lock()) Read(step, {rows});
  });
}

void Trail::Read(const Step& step, const Rows& queries) {
  url_ = context_.work->WaypointUrl(step, queries);
  const double begun_at = context_.runtime.Now() - kLeastGapSeconds;
  scope_.Try(
      Scope::Lane::kStore, 0, [work = context_.work, url = url_] { return work->ReadWaypoint(url); },
      [=, this](std::optional<Waypoint> found) {
        is_stored_ = found.has_value();
        found_ = std::move(found);
        idle_since_ = begun_at;
      },
      [=, this](const Error& /*error*/) { idle_since_ = begun_at; });
}

void Trail::Begin(Round& round) {
  NoteAllBut({});
  DropAnswered(round);
  for (const Visit& visit : round.visits) under_way_.emplace(visit.stripe, visit.name);
}

std::optional<VisitResult> Trail::CatchUp(Round& round) {
  std::optional<Waypoint> found = std::exchange(found_, {});
  if (!found) return std::nullopt;
  answered_.merge(found->pairs_of_visit);
  DropAnswered(round);
  return VisitResult{std::make_shared<const Party>(Party{.all_but = true}), std::move(found->best)};
}

void Trail::DropAnswered(Round& round) {
  std::erase_if(round.visits, [&](const Visit& visit) {
    const auto known = answered_.find(visit.name);
    if (known != answered_.end()) skipped_pairs_ += known->second;
    return known != answered_.end();
  });
}

bool Trail::IsDue(const Span& span) const {
  if (!idle_since_) return false;
  const double bytes = span.found().size() > 0 ? static_cast<double>(BytesOf(span.found().rows)) : 0;
  return context_.runtime.Now() - *idle_since_ >=
         std::max(kLeastGapSeconds, bytes / kBytesPerSecond / context_.plan().fleet().threads());
}

void Trail::NoteAllBut(const std::set<uint32_t>& stripes) {
  std::erase_if(under_way_, [&](const auto& visit) {
    const auto [stripe, name] = visit;
    if (!stripes.contains(stripe)) answered_.try_emplace(name, std::exchange(pairs_at_[stripe], 0));
    return !stripes.contains(stripe);
  });
}

void Trail::Save(std::shared_ptr<const Span> span) {
  idle_since_.reset();
  is_stored_ = true;
  const auto write = [work = context_.work, url = url_, answered = answered_, span = std::move(span)] {
    work->SaveWaypoint(url, {answered, span->found()});
  };
  const auto rest = [this](const auto& /*result*/) { idle_since_ = context_.runtime.Now(); };
  scope_.Try(Scope::Lane::kStore, 0, WithValue(write), rest, rest);
}

}  // namespace nearjoin
