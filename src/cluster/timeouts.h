// How long nodes wait for each other and for the store, in heartbeats. No right answer depends on any of
// these.
#pragma once

#include <algorithm>
#include <cmath>

namespace nearjoin {

inline constexpr double kBeatSeconds = 0.25;
inline constexpr double kTickSeconds = kBeatSeconds / 2.5;    // Between two looks at all that may be due.
inline constexpr double kPollSoonSeconds = kBeatSeconds / 5;  // Looks are this close while a client waits.
inline constexpr double kLongestRetrySeconds = 8 * kBeatSeconds;
inline constexpr double kReportedSeconds = 12 * kBeatSeconds;  // For how long a passing fault is shown.

// Liveness. Workers of a large cluster report less often, so that a coordinator hears about 1,000 a second.
inline double HeartbeatSecondsAmong(double workers) {
  return kBeatSeconds * std::max(1.0, std::ceil(workers / 256));
}
inline double SilenceLimitAt(double heartbeat_seconds) { return 3 * heartbeat_seconds + 5 * kBeatSeconds; }
inline constexpr double kHalfLifeSeconds = 80 * kBeatSeconds;  // Of what a node has lately seen.
inline constexpr double kForgetOutsiderSeconds = 120 * kBeatSeconds;
inline constexpr double kForgetSeconds = 120 * kForgetOutsiderSeconds;

// The election.
inline constexpr double kRenewSeconds = 2 * kBeatSeconds;
inline constexpr double kTakeOverSeconds = 6 * kRenewSeconds;
// From a leader that still answers. It may be cut off from the store, or the store may only be busy.
inline constexpr double kBusyTakeOverSeconds = 10 * kTakeOverSeconds;
// Two coordinators that are each stuck on some job must not pass the lead to and fro.
inline constexpr double kReliefPauseSeconds = 20 * kTakeOverSeconds;
// A standby finds a new leader within this time, and then pings it several times in it.
inline constexpr double kStandbySilenceSeconds = 3 * kRenewSeconds;
inline constexpr double kWorkerOpinionSeconds = 32 * kBeatSeconds;  // Enough for workers that all restarted.

// The queue of jobs.
inline constexpr double kQueuePollSeconds = 8 * kBeatSeconds;
inline constexpr double kWaitingAnswerSeconds = 4 * kBeatSeconds;  // Until a client hears why it waits.
inline constexpr double kStuckRetrySeconds = 4 * kBeatSeconds;
inline constexpr double kTakeOverStuckSeconds = 40 * kBeatSeconds;  // For a standby to take over a stuck job.
inline constexpr double kUnknownRetrySeconds =
    6 * kTakeOverStuckSeconds;  // While no client asks how a job ends.
// For workers to come back, before a job that lacks them gives way or is planned again.
inline constexpr double kShortageSeconds = 20 * kBeatSeconds;
// For the next worker to start, before a job that has never had a plan fails for not fitting.
inline constexpr double kGatheringSeconds = 9 * kShortageSeconds;
// For writes that workers still have under way. The short time applies while a client is waiting.
inline constexpr double kShortDrainSeconds = 20 * kBeatSeconds;
inline constexpr double kLongDrainSeconds = 6 * kShortDrainSeconds;

// Between workers. A quiet peer that is awaited gets a ping after this long, and as long to answer it.
inline constexpr double kQuietSeconds = 2 * kBeatSeconds;
inline constexpr double kPingSeconds = 2 * kQuietSeconds;
// Longer than the silence limit, so that the leader loses a dead peer before anyone blames the link.
inline double UnreachableSecondsAmong(double workers) { return 10 * HeartbeatSecondsAmong(workers); }
// For the ages of a worker's broken links, in sum. One may only be congested, so TCP first gets the time to
// give up on its connection and to make another.
inline constexpr double kBrokenLinkSeconds = 80 * kBeatSeconds;
// A peer may get its orders a little later than its caller, who asks again at once when it is refused.
inline constexpr double kRefusalSeconds = 2.5 * kTickSeconds;
inline constexpr double kLongQueueSeconds = 6 * kBeatSeconds;  // For a question to wait at its keeper.
inline constexpr double kWantLastsSeconds = 6 * kBeatSeconds;

// Late work. Each is besides what the like has taken, or is predicted to.
inline constexpr double kLateTaskSeconds = 8 * kBeatSeconds;
inline constexpr double kFirstTaskSeconds = 4 * kLateTaskSeconds;
inline constexpr double kLoadPatienceSeconds = 12 * kBeatSeconds;
inline constexpr double kSpeedWindowSeconds = 16 * kBeatSeconds;  // Of scoring, for one measure of a speed.

// The store. Errors that follow closer than kTroubleSeconds are one trouble, which counts once it is as long.
inline constexpr double kTroubleSeconds = 2.5 * kLongestRetrySeconds;
// After this long, a few workers in trouble sit out even if nobody else is seen to reach the store. The
// others may be making no calls only because they wait for these few.
inline constexpr double kLongTroubleSeconds = 3 * kTroubleSeconds;
// Until the store counts as a running job's fault. With kTakeOverStuckSeconds, it outlasts the wait for a bad
// worker.
inline constexpr double kStalledSeconds = 2 * kLongTroubleSeconds;
// Of other jobs' sound work, until one that has given way is tried in its own place again.
inline constexpr double kBehindSeconds = 2 * kStalledSeconds;
inline constexpr double kBudgetPeriodSeconds = 2 * kBeatSeconds;
inline constexpr double kLongestUnsavedSeconds = 16 * kBeatSeconds;

// Bad workers.
inline constexpr double kSitOutSeconds = 16 * kBeatSeconds;  // After a first strike.
inline constexpr double kStrikeHalfLifeSeconds = 15 * kHalfLifeSeconds;

}  // namespace nearjoin
