// A tiny job that stands for a large one: it has as many chunks, stripes and blocks, and they take the time
// and the bandwidth of the real ones.
#pragma once

#include <unordered_map>

#include "sim/scale.h"
#include "sim/thread_chooser.h"
#include "sim/workload.h"

namespace nearjoin::sim {

class StandIn final : ThreadChooser {
 public:
  static constexpr uint32_t kK = 20;

  // Takes the layout that the planner picks for the large job.
  StandIn(Dice& dice, const Scale& scale);

  const Job& job() const { return job_; }
  const Layout& real_layout() const { return real_; }
  // Of all tiles, on one worker.
  double ScoringSeconds() const;

  // Turns the plan of the tiny job into one with the steps and the costs of the large one.
  void GiveRealCosts(Plan& plan);

  // The size of an answer depends on what was asked.
  void NoteQuestion(const Question& question);
  // See RealSizes.
  double PayloadBytes(const PeerMessage& message, double tiny_bytes) const;
  double ObjectBytes(const std::string& url, double tiny_bytes) const;

 private:
  uint64_t Size(std::string_view name, uint64_t least, uint64_t usual) override;
  // Gives inboxes and codes the room that holds as many tiny rows as theirs holds real ones.
  void ShrinkRoom(Layout& layout);
  double AnswerBytes(const Question& question, double tiny_rows, double tiny_bytes) const;
  uint64_t RealLists() const;
  double BroadcastBytes(Step::Kind kind) const;

  const Scale scale_;
  const double row_bytes_ = 8 + 4 * scale_.dims;
  Layout real_;
  uint64_t blocks_;
  Job job_;
  // How many real rows a tiny one stands for.
  double query_ratio_;
  double base_ratio_;
  double sample_ratio_ = 0;
  double list_ratio_ = 0;
  uint64_t segment_bytes_ = UINT64_MAX;  // Of an inbox.
  std::vector<Step::Kind> kinds_;        // By step.
  std::unordered_map<uint64_t, Question> questions_;
};

}  // namespace nearjoin::sim
