// Saves how far a long search has come, and finds what an earlier try at it has saved.
//
// A waypoint has the span's best rows, and names the visits whose answers are among them. It only saves time,
// so its errors are ignored. A search of a few seconds calls the store only while the fleet loses blocks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/worker/job_context.h"
#include "join/span.h"
#include "work/steps/blocks.h"

namespace nearjoin {

class Trail {
 public:
  Trail(JobContext& context, std::shared_ptr<const Partition> partition)
      : context_(context), partition_(std::move(partition)) {}

  // For a waypoint. It waits for the answer only while one is likely.
  Future<> Look(const Step& step, const Span& span);
  // Takes the visits that were answered before out of a new round.
  void Begin(Round& round);
  // If an earlier try's waypoint has just come, it does the same, and returns the answers.
  std::optional<VisitResult> CatchUp(Round& round);
  // `settled` is the tile's Span::SumOfSettled.
  void Count(uint32_t stripe, const TileResult& tile, uint64_t settled);
  // Those of the tiles, and of the visits that were taken out.
  const MeetingsByStripe& meetings() const { return meetings_; }
  uint64_t skipped_pairs() const { return skipped_pairs_; }

  bool IsDue(const Span& span) const;
  // Notes that the round's visits to all other stripes are answered.
  void NoteAllBut(const std::set<uint32_t>& stripes);
  // `span` has merged the answers of all visits that were noted.
  void Save(std::shared_ptr<const Span> span);
  // Empty unless the store may have a waypoint.
  std::string stored_url() const { return is_stored_ ? url_ : ""; }

 private:
  void Read(const Step& step, const Rows& queries, const std::function<void()>& on_read);
  void DropAnswered(Round& round);

  JobContext& context_;
  std::shared_ptr<const Partition> partition_;
  std::string url_;             // Empty until it has been looked for.
  bool is_idle_ = false;        // Not before that, nor while it is written.
  double unsaved_seconds_ = 0;  // Of holders.
  bool is_stored_ = false;
  std::optional<Waypoint> found_;
  std::map<uint64_t, VisitSums> answered_;       // As in Waypoint.
  std::multimap<uint32_t, uint64_t> under_way_;  // The names of the round's visits, by stripe.
  std::map<uint32_t, VisitSums> sums_at_;        // Likewise.
  MeetingsByStripe meetings_;
  uint64_t skipped_pairs_ = 0;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
