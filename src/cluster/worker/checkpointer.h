// Saves how far a long search has come, and finds what an earlier try at it has saved.
//
// A waypoint has the span's best rows, and names the visits whose answers are all among them.
//
// - Its name is a hash of the queries and of all stripes' fingerprints, so only the same search finds it.
// - It has each visit's meetings, so the block's sums hold whether a visit is made or skipped.
// - None is saved in a round that the floors have chosen, since the next try would choose other visits.
//
// It only saves time, so its errors are ignored. A search of a few seconds calls the store only while the
// fleet loses blocks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/worker/job_context.h"
#include "join/span.h"
#include "work/steps/blocks.h"

namespace nearjoin {

class Checkpointer {
 public:
  explicit Checkpointer(JobContext& context) : context_(context) {}

  // For a waypoint, under the final partition. It waits for the answer only if one `is_likely`.
  Future<> Look(const Step& step, const Span& span, std::shared_ptr<const Partition> partition,
                bool is_likely);
  // The answers of an earlier try, if its waypoint has just come.
  std::optional<VisitResult> CatchUp();
  // Whether those have the visit's. It then counts as answered, and the caller must leave it out.
  bool Skips(const Visit& visit);
  void Count(const Visit& visit, const TileResult& tile, uint64_t meetings);
  // Those of the tiles, and of the visits that were taken out.
  const MeetingsByStripe& meetings() const { return meetings_; }
  uint64_t skipped_pairs() const { return skipped_pairs_; }

  bool IsDue(const Span& span) const;
  // Notes that the visits that were counted are answered in full, but for those with these names.
  void NoteAllBut(const std::set<uint64_t>& open);
  // `span` has merged the answers of all visits that were noted.
  void Save(std::shared_ptr<const Span> span);
  // Empty unless the store may have a waypoint.
  std::string stored_url() const { return is_stored_ ? url_ : ""; }

 private:
  void Read(const Step& step, const Rows& queries, const std::function<void()>& on_read);

  JobContext& context_;
  std::shared_ptr<const Partition> partition_;
  std::string url_;             // Empty until it has been looked for.
  bool is_idle_ = false;        // Not before that, nor while it is written.
  double unsaved_seconds_ = 0;  // Of holders.
  bool is_stored_ = false;
  std::optional<Waypoint> found_;
  double saved_at_ = 0;                     // When it was last saved or looked for.
  std::map<uint64_t, VisitSums> answered_;  // The next waypoint names these visits.
  std::map<uint64_t, VisitSums> counted_;   // These have answers that may be unmerged or partial.
  MeetingsByStripe meetings_;
  uint64_t skipped_pairs_ = 0;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
