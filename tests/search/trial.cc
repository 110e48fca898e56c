#include "search/trial.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include "kernel/target.h"
#include "search/cluster.h"
#include "search/pairs.h"
#include "search/seeded_chooser.h"

namespace nearjoin::search {
namespace {

constexpr size_t kJoins = 5;
constexpr int kClusters = 2;

class Trial {
 public:
  explicit Trial(uint64_t seed)
      : seed_(seed), dice_(seed), inputs_(DrawInputs(dice_)), rankings_(RankAll(inputs_)) {
    for (Row& query : inputs_.queries) {
      if (!rankings_[query.tag].empty() && dice_.Chance(0.95))
        query.bound = DrawScore(dice_, rankings_[query.tag]);
    }
    queries_ = Encode(dice_, inputs_, inputs_.queries, /*is_widened=*/seed % 3 == 1);
    bases_ = {EncodeBase(inputs_.base)};
    inputs_.spec.set_lists(dice_.Pick({4, 12, 12, 30, 30, 100, 300}));
    inputs_.spec.set_seed(dice_.Next());
    inputs_.spec.mutable_tuning()->set_branches(dice_.Chance(0.25) ? 3 : 0);
    if (dice_.Chance(0.5)) DrawIndex();
    joins_ = DrawJoins(dice_, inputs_, rankings_, kJoins);
    DrawDedupOfQueries();
  }

  Verdict Run() {
    for (int number = 0; number < kClusters; ++number) {
      const std::string target = dice_.Pick(SupportedTargets());
      ForceTarget(target);
      SeededChooser chooser(seed_, dice_.Next(), inputs_.base.front().vector.size());
      Cluster cluster(dice_.Next());
      try {
        RunOn(cluster, chooser);
      } catch (const std::exception& error) {
        return {std::format("{}\n  in cluster {} with {}, by {}\n  {}", error.what(), number, target,
                            absl::StrJoin(chooser.TakeShortcuts(), ", "), cluster.Describe())};
      }
    }
    return {.pairs = {pairs_.begin(), pairs_.end()}};
  }

 private:
  Files EncodeBase(const std::vector<Row>& rows) {
    return Encode(dice_, inputs_, rows, /*is_widened=*/seed_ % 3 == 2);
  }

  void DrawDedupOfQueries() {
    dedup_.inputs = {inputs_.spec, inputs_.options, inputs_.queries, inputs_.queries};
    *dedup_.inputs.spec.mutable_base() = inputs_.spec.queries();
    dedup_.inputs.spec.set_lists(std::min(inputs_.spec.lists(), 12U));
    dedup_.rankings = RankAll(dedup_.inputs);
    dedup_.join = DrawDedup(Dice(~seed_), dedup_.inputs, dedup_.rankings);
  }

  void DrawIndex() {
    index_ = inputs_.spec;
    index_->set_kind(JobSpec::INDEX);
    index_->clear_queries();
    index_->set_out("/index");
    for (const char* column : {"tag", "key", "family", "inner.friends"})
      index_->mutable_base()->add_columns(column);
    index_->set_deletion_vectors(dice_.Chance(0.5));
    index_->mutable_tuning()->set_stripes(dice_.Pick({1, 6, 24}));
    inputs_.spec.set_index(index_->out());
    for (int nights = dice_.Pick({0, 0, 1, 2}); nights > 0; --nights) {
      Files earlier = EncodeBase(DrawEarlierBase(dice_, inputs_.base));
      // Or else every file has changed.
      if (dice_.Chance(0.4)) {
        earlier.resize(1);
        earlier.insert(earlier.end(), bases_.front().begin() + 1, bases_.front().end());
      }
      bases_.push_front(std::move(earlier));
    }
  }

  void RunOn(Cluster& cluster, SeededChooser& chooser) {
    cluster.Write(inputs_.spec.queries().url(), queries_);
    for (const Files& base : bases_) {
      cluster.Write(inputs_.spec.base().url(), base);
      if (index_) cluster.Commit(*index_);
      if (dice_.Chance(0.3)) cluster.ChangeFleet();
    }
    for (size_t join = 0; join < joins_.size(); ++join) {
      if (dice_.Chance(0.6)) cluster.DrawTuning();
      RunJoin(join, cluster, chooser);
      if (!dice_.Chance(0.3)) continue;
      // What the workers have kept may then differ from what the next job would make.
      cluster.ChangeFleet();
      chooser.Redraw();
      if (dice_.Chance(0.4)) RunJoin(join, cluster, chooser);
    }
    if (joins_.back().drops_worse_scores) RunWithDefaultK(cluster);
    chooser.TakeShortcuts();
    const Result result = cluster.Run(dedup_.join);
    Judge(dedup_.inputs, dedup_.rankings, dedup_.join, result);
    if (!dedup_.first_result) dedup_.first_result = result;
    RequireSame(result, *dedup_.first_result);
    NotePairs(dedup_.join, result, chooser);
  }

  void RunWithDefaultK(Cluster& cluster) {
    Join join = joins_.back();
    join.spec.set_k_is_default(true);
    const Result& with_k = first_results_.back();
    if (with_k.report.queries_cut_off() == 0) return RequireSame(cluster.Run(join), with_k);
    try {
      cluster.Run(join);
    } catch (const std::runtime_error& error) {
      if (absl::StrContains(error.what(), "-k was not given")) return;
      throw;
    }
    throw std::runtime_error("a k that nobody chose has cut queries off");
  }

  void RunJoin(size_t number, Cluster& cluster, SeededChooser& chooser) {
    const Join& join = joins_[number];
    const Result result = cluster.Run(join);
    Judge(inputs_, rankings_, join, result);
    if (number == first_results_.size()) first_results_.push_back(result);
    RequireSame(result, first_results_[number]);
    NotePairs(join, result, chooser);
  }

  void NotePairs(const Join& join, const Result& result, SeededChooser& chooser) {
    for (const std::string& shortcut : chooser.TakeShortcuts()) {
      for (const std::string& option : join.options)
        pairs_.insert(NameOfPair(result.report.method() == "exact", shortcut, option));
    }
  }

  uint64_t seed_;
  Dice dice_;
  Inputs inputs_;
  Rankings rankings_;
  Files queries_;
  std::deque<Files> bases_;  // Night by night. The joins read the last.
  std::optional<JobSpec> index_;
  std::vector<Join> joins_;
  std::vector<Result> first_results_;
  struct {
    Inputs inputs;
    Rankings rankings;
    Join join;
    std::optional<Result> first_result;
  } dedup_;
  Names pairs_;
};

}  // namespace

Verdict TrySeed(uint64_t seed) { return Trial(seed).Run(); }

}  // namespace nearjoin::search
