#include "cluster/coordinator/crews.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <tuple>

#include "plan/folders.h"

namespace nearjoin {
namespace {

using enum QueuedJob::Stage;

constexpr int64_t kLastOfAll = int64_t{std::numeric_limits<int32_t>::min()} - 1;

// Names the rows that a job would replace.
std::pair<std::string_view, std::string_view> RowsOf(const QueuedJob& job) {
  return {job.real_out, job.plan->spec().partition().value()};
}

int Suitability(const Plan& plan, const Heartbeat& worker) {
  if (!HasMemoryFor(plan, worker.memory_bytes()) || worker.draining()) return 0;
  if (worker.ready_stripes().empty()) return 2;
  return worker.stripes_name() == plan.stripes_name() ? 3 : 1;
}

}  // namespace

const std::string& Crews::JobOf(const Address& worker) const {
  static const std::string none;
  const auto placing = placings_.find(worker);
  return placing == placings_.end() ? none : placing->second.job_id;
}

const Scheduler* Crews::SchedulerOf(const QueuedJob& job) const {
  const auto runner = runners_.find(job.id());
  return runner == runners_.end() ? nullptr : runner->second.scheduler();
}

std::string Crews::HolderOf(const Address& worker, const Heartbeat& latest) const {
  const auto inherited = queue_.jobs().find(JobOfJobRun(JobRunOf(latest.plan_id())));
  if (inherited != queue_.jobs().end() && inherited->second.stage == kQueued && !inherited->second.finished)
    return inherited->first;
  return runners_.contains(JobOf(worker)) ? JobOf(worker) : "";
}

int64_t Crews::PriorityOf(const QueuedJob& job) const {
  if (job.has_crew()) return seats_.at(job.id()).priority;
  if (job.has_dead_table) return kLastOfAll;
  const bool lacks_workers = job.shortage && !CanRunOn(*job.plan, roster_.Machines());
  if (job.stage == kResting && (job.rest.goes_last() || lacks_workers)) return kLastOfAll;
  return job.plan->schedule().priority();
}

Claim Crews::ClaimOf(const QueuedJob& job) const {
  const Layout& layout = job.plan->layout();
  const Scheduler* scheduler = SchedulerOf(job);
  Claim claim{.priority = PriorityOf(job),
              .fewest = std::max(layout.fewest_workers(), 1U),
              .wanted = layout.most_workers() > 0 ? layout.most_workers() : roster_.alive(),
              .useless = scheduler != nullptr ? scheduler->crew().CountOut() : job.useless_workers};
  if (job.waits_for_store()) return claim;
  claim.work = job.planned_work;
  if (!job.planned_work || job.plan->has_opening()) return claim;
  claim.work = scheduler != nullptr
                   ? scheduler->SecondsLeft() * std::max<double>(scheduler->crew().members().size(), 1)
                   : job.figures.seconds_left() * PlannedCrew(*job.plan);
  return claim;
}

std::vector<Crews::Candidate> Crews::Rank(double now) const {
  std::map<std::string, size_t> held;
  for (const auto& [worker, member] : roster_.members()) {
    if (member.alive) ++held[HolderOf(worker, member.latest)];
  }
  std::vector<Candidate> line;
  for (const auto& [job_id, job] : queue_.jobs()) {
    if (job.is_ending() || (job.stage == kResting && now - job.rest.began() < kStuckRetrySeconds)) continue;
    if (!job.has_crew() && queue_.AwaitsWorkers(job)) continue;
    Claim& claim = line.emplace_back(&job, ClaimOf(job)).claim;
    if (job.has_crew() || held.contains(job_id)) claim.held = held[job_id];
  }
  std::ranges::stable_sort(line, {}, [&](const Candidate& each) {
    const auto& [job, claim] = each;
    // An earlier leader may have passed a job's workers on because all its work was done.
    const bool may_be_done = job->was_running && !claim.held;
    return std::tuple(-claim.priority, job->has_crew() ? seats_.at(job->id()).number : seats_taken_,
                      !may_be_done, -static_cast<int64_t>(claim.held.value_or(0)),
                      claim.priority == kLastOfAll ? job->rest.began() : 0, job->place());
  });
  return line;
}

// A job that is stuck, or that lacks workers, may never end. So it keeps no other from its rows.
void Crews::Thin(std::vector<Candidate>& line) const {
  std::set<std::pair<std::string_view, std::string_view>> taken;
  std::vector<const QueuedJob*> held_up;
  for (const QueuedJob& job : queue_.jobs() | std::views::values) {
    if (job.is_ending() && !job.waits_for_store()) taken.insert(RowsOf(job));
    if ((job.stage == kResting && job.is_held_up) || job.has_dead_table) held_up.push_back(&job);
  }
  std::vector<Candidate> kept;
  bool may_start = true;
  for (const Candidate& each : line) {
    const QueuedJob& job = *each.job;
    const auto goes_before = [&](const QueuedJob* other) {
      return RowsOf(*other) == RowsOf(job) && other->place() < job.place();
    };
    if (!job.has_crew()) {
      // Just after a restart, starting without the workers not yet heard would throw their work away.
      may_start &= roster_.complete() ||
                   (!job.plan->steps().empty() && roster_.alive() >= job.plan->fleet().workers());
      if (!may_start || taken.contains(RowsOf(job)) || std::ranges::any_of(held_up, goes_before)) continue;
    } else if (std::ranges::any_of(
                   kept, [&](const Candidate& other) { return RowsOf(*other.job) == RowsOf(job); })) {
      continue;
    }
    taken.insert(RowsOf(job));
    kept.push_back(each);
  }
  line = std::move(kept);
}

Crews::Changes Crews::Divide(double now) {
  std::erase_if(seats_, [&](const auto& seat) { return !runners_.contains(seat.first); });
  std::vector<Candidate> line = Rank(now);
  wanting_.clear();
  Thin(line);
  std::vector<Claim> claims(line.size());
  std::ranges::transform(line, claims.begin(), &Candidate::claim);
  const std::vector<size_t> shares = CountShares(claims, roster_.alive());

  Changes changes;
  std::map<std::string, Seat> seats;
  int64_t priority = std::numeric_limits<int64_t>::max();
  for (size_t rank = 0; rank < line.size(); ++rank) {
    const auto& [job, claim] = line[rank];
    if (shares[rank] < std::min<size_t>(claim.wanted, roster_.alive())) wanting_.insert(job->id());
    // With no worker up, the first job is the one that waits for them.
    if (rank > 0 && shares[rank] == 0) continue;
    // One that starts during its rest gets its try, but never ranks above a job that it came after.
    priority = std::min<int64_t>(
        priority, claim.priority == kLastOfAll ? job->plan->schedule().priority() : claim.priority);
    seats[job->id()] = job->has_crew() ? seats_.at(job->id()) : Seat{priority, seats_taken_++};
    if (!job->has_crew()) changes.started.push_back(job->id());
  }
  // A job that runs alone has nobody to spare.
  if (seats.size() == 1) seats.begin()->second.priority = line.front().job->plan->schedule().priority();
  for (const std::string& job_id : runners_ | std::views::keys) {
    if (!seats.contains(job_id)) changes.stopped.push_back(job_id);
  }
  seats_ = std::move(seats);
  Place(line, shares, now, changes);
  return changes;
}

// A worker that has served a job for longer holds more of its rows. One that sits out is the proof of its
// verdict.
double Crews::StakeOf(const Address& worker, const Heartbeat& latest, const QueuedJob& job,
                      double now) const {
  const Scheduler* scheduler = SchedulerOf(job);
  if (scheduler != nullptr && scheduler->crew().IsOut(worker)) return std::numeric_limits<double>::infinity();
  if (scheduler != nullptr ? !scheduler->crew().members().contains(worker)
                           : JobRunOf(latest.plan_id()) != JobRunOf(*job.plan))
    return 0;
  const double served = JobOf(worker) == job.id() ? now - placings_.at(worker).since : 0;
  return 1 + served + latest.products_size() + latest.running_size();
}

void Crews::Place(std::span<const Candidate> line, std::span<const size_t> shares, double now,
                  Changes& changes) {
  std::erase_if(placings_, [&](const auto& each) {
    return !seats_.contains(each.second.job_id) || !roster_.members().contains(each.first);
  });
  if (line.empty()) return;
  std::map<std::string, size_t> ranks;
  for (const Candidate& each : line) ranks.emplace(each.job->id(), ranks.size());
  std::vector<Worker> workers;
  std::vector<Post> posts;
  for (const auto& [worker, member] : roster_.members()) {
    if (!member.alive) continue;
    workers.emplace_back(&worker, &member.latest);
    Post& post = posts.emplace_back();
    if (seats_.size() == 1) {
      post.claim = 0;
    } else if (const auto rank = ranks.find(HolderOf(worker, member.latest)); rank != ranks.end()) {
      post = {rank->second, StakeOf(worker, member.latest, *line[rank->second].job, now)};
    }
  }
  FillShares(shares, posts, [&](size_t rank, size_t worker) {
    return Suitability(*line[rank].job->plan, *workers[worker].second);
  });
  for (size_t rank = 0; rank < line.size(); ++rank) Exchange(line, rank, workers, posts);
  for (size_t worker = 0; worker < workers.size(); ++worker) {
    const std::string& job_id = line[*posts[worker].claim].job->id();
    Placing& placing = placings_[*workers[worker].first];
    if (placing.job_id == job_id) continue;
    changes.resized.insert({placing.job_id, job_id});
    placing = {job_id, now};
  }
}

// A job that can get no more workers, and has too few sound ones, gives a bad one for a sound one.
void Crews::Exchange(std::span<const Candidate> line, size_t rank, std::span<const Worker> workers,
                     std::span<Post> posts) const {
  const auto& [job, claim] = line[rank];
  if (claim.useless == 0 || SchedulerOf(*job) == nullptr) return;
  const Crew& crew = SchedulerOf(*job)->crew();
  const auto cost = [&](size_t worker) {
    return std::pair(crew.HasSatOut(*workers[worker].first), posts[worker].stake);
  };
  std::optional<size_t> bad, sound;
  size_t usable = 0;
  size_t tried = 0;
  for (size_t worker = 0; worker < workers.size(); ++worker) {
    const auto& [address, latest] = workers[worker];
    tried += crew.HasSatOut(*address) ? 1 : 0;
    if (posts[worker].claim == rank) {
      crew.IsOut(*address) ? void(bad = worker) : void(++usable);
    } else if (line[*posts[worker].claim].claim.priority <= claim.priority && !crew.IsOut(*address) &&
               Suitability(*job->plan, *latest) > 0 && (!sound || cost(worker) < cost(*sound))) {
      sound = worker;
    }
  }
  if (bad && sound && usable < claim.fewest && tried <= kMostUselessLoans)
    std::swap(posts[*bad].claim, posts[*sound].claim);
}

bool Crews::IsInTheWay(const QueuedJob& job, double now) const {
  return std::ranges::any_of(queue_.jobs() | std::views::values, [&](const QueuedJob& other) {
    const bool has_just_tried = other.stage == kResting && other.rest.HasJustTried(now);
    const bool is_stuck_too = other.has_crew() && other.faulty_since;
    if (&other == &job || other.shortage || has_just_tried || is_stuck_too) return false;
    return wanting_.contains(other.id()) || (!job.is_held_up && other.stage == kQueued &&
                                             !queue_.AwaitsWorkers(other) && RowsOf(other) == RowsOf(job));
  });
}

}  // namespace nearjoin
