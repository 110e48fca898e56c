#include "partition/training_steps.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "exchange/message_rows.h"
#include "ivf/lists.h"
#include "kmeans/branches.h"
#include "partition/base_sample.h"
#include "partition/training.pb.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/rows.h"

namespace nearjoin {
namespace {

// Up to these, one task is quicker on one machine, and costs a fleet a few seconds at most.
constexpr uint64_t kLargestWholeSampleBytes = 128 * kMiB;
constexpr uint32_t kMostWholeLists = 4096;
constexpr uint32_t kListsPerBranch = 640;  // At most, so that more lists take more workers and no longer.
// One worker gathers the rows for the top.
constexpr uint64_t kTopBytes = 4 * kMiB;
constexpr uint64_t kFewestTopRowsPerBranch = 128;
constexpr uint64_t kMostTopRows = 16'384;

Product NoMessages() { return MessagesProduct<Branch>({}, {}); }

// The sample as SORT_SAMPLE leaves it has the key of a branch, after that of its position.
constexpr int kSamplePosition = kSampleIdHash + 1;
uint64_t KeyOf(uint32_t branch, uint32_t within = 0) { return uint64_t{branch} << 32 | within; }
constexpr uint32_t kNotForTraining = UINT32_MAX;

bool IsUnseen(uint64_t position) { return Hash(position, 1) % ivf::kRowsPerUnseenRow == 0; }

// Rows arrive in any order, so they are used in that of their positions.
class Sample {
 public:
  Sample(const Plan& plan, const Batch& rows)
      : vectors_(VectorsOfSample(plan, rows)),
        positions_(ValuesOf<uint64_t>(*rows, kSamplePosition)),
        order_(OrderOf(positions_)),
        normalize_(MetricOf(plan.spec()) == Metric::kCosine) {}

  static Sample ToTrainBranch(const Plan& plan, const Batch& rows) {
    Sample sample(plan, rows);
    const auto keys = KeysOf(*rows);
    std::erase_if(sample.order_,
                  [&](uint32_t row) { return static_cast<uint32_t>(keys[row]) == kNotForTraining; });
    return sample;
  }

  kmeans::PickedRows rows() const { return {vectors_, order_, normalize_}; }

  // Earlier lists have seen none of the rows.
  Tally TallyBy(const CentroidTree& tree, bool is_earlier, Pool& pool) {
    const auto unseen = std::ranges::stable_partition(
        order_, [&](uint32_t row) { return !is_earlier && !IsUnseen(positions_[row]); });
    return ivf::TallyRows(tree, vectors_, order_, order_.size() - unseen.size(), pool);
  }

 private:
  Matrix vectors_;
  std::span<const uint64_t> positions_;
  std::vector<uint32_t> order_;
  bool normalize_;
};

uint32_t BranchesOf(const Plan& plan) { return StepAt(plan, *FindStep(plan, Step::GROW_BRANCHES)).tasks(); }

Product TallyProduct(const Plan& plan, const Task& task, const Batch& rows, StoredTree stored, Pool& pool) {
  // The rows of one branch meet only a few of the nodes.
  const bool is_earlier = StepAt(plan, task.step()).kind() == Step::CHECK_LISTS;
  const CentroidTree tree(std::make_shared<StoredTree>(std::move(stored)),
                          is_earlier ? MostPackedBytes(plan.fleet()) : 0, pool);
  SampleTally tally;
  *tally.mutable_tally() = Sample(plan, rows).TallyBy(tree, is_earlier, pool);
  if (MayExcludeSelf(plan)) {
    const auto hashes = ValuesOf<uint64_t>(*rows, kSampleIdHash);
    tally.mutable_id_hashes()->Assign(hashes.begin(), hashes.end());
  }
  return MessageProduct(tally, task.index());
}

std::vector<Tally> TalliesIn(const Batch& rows, StoredLists& stored) {
  std::vector<Tally> tallies;
  std::vector<uint64_t> id_hashes;
  for (SampleTally& each : MessagesIn<SampleTally>(rows)) {
    tallies.push_back(std::move(*each.mutable_tally()));
    id_hashes.insert(id_hashes.end(), each.id_hashes().begin(), each.id_hashes().end());
  }
  stored.set_most_repeats(MostRepeats(std::move(id_hashes)));
  return tallies;
}

bool Resample(StoredLists& earlier, const Batch& tallies) {
  return ivf::Resample(*earlier.mutable_lists(), TalliesIn(tallies, earlier));
}

// The surplus rows of a heavy branch only help to describe the lists, and all branches share that work.
Product SortSample(const Plan& plan, const TreeTop& top, const Batch& rows, Pool& pool) {
  std::vector<uint32_t> branch_of_row(rows->num_rows());
  CentroidTree(top.tree(), pool).Assign(Rows{rows}.vectors(), branch_of_row, pool);
  const uint32_t branches = BranchesOf(plan);
  const double heaviest = kHeaviestBranch / branches;
  std::vector<uint64_t> keys;
  for (const uint64_t position : KeysOf(*rows)) {
    const uint32_t branch = branch_of_row[keys.size()];
    const bool is_surplus = static_cast<double>(Hash(position, 2)) * 0x1p-64 * top.weights(branch) > heaviest;
    keys.push_back(KeyOf(is_surplus ? Hash(position) % branches : branch,
                         is_surplus || IsUnseen(position) ? kNotForTraining : 0));
  }
  return {{Selection::ROWS, KeyedRows(WithKeys(rows, std::move(keys)))}};
}

Product Grow(const Plan& plan, TreeTop top, uint32_t branch, const Batch& rows, Pool& pool) {
  const Sample sample = Sample::ToTrainBranch(plan, rows);
  top.set_leaves(branch, std::min<uint64_t>(top.leaves(branch),
                                            DivideUp(sample.rows().size(), ivf::kFewestRowsPerList)));
  return MessageProduct(
      kmeans::GrowBranch(top, branch, sample.rows(), TrainingEffort(plan).choices, plan.spec().seed(), pool),
      branch);
}

Product Link(const Plan& plan, const Batch& grown, uint32_t branch, const Batch& rows, Pool& pool) {
  const std::vector<Pull> pulls =
      kmeans::LinkBranch(MessagesIn<Branch>(grown), branch, Sample::ToTrainBranch(plan, rows).rows(),
                         TrainingEffort(plan).choices, pool);
  std::vector<uint64_t> keys(pulls.size());
  for (uint32_t other = 0; other < keys.size(); ++other) keys[other] = KeyOf(other, branch);
  return MessagesProduct<Pull>(pulls, std::move(keys));
}

}  // namespace

uint32_t BranchesFor(uint32_t lists, uint64_t sample_bytes) {
  const bool is_large = sample_bytes > kLargestWholeSampleBytes || lists > kMostWholeLists;
  return is_large && lists > CentroidTree::kMostChildren
             ? std::max(ChildrenFor(lists), lists / kListsPerBranch)
             : 0;
}

uint64_t MostPackedBytes(const Fleet& fleet) { return fleet.memory_bytes() / 48; }

Selection SelectBranch(uint32_t branch, Selection::Table table) {
  return SelectRange(table, KeyOf(branch), KeyOf(branch, UINT32_MAX));
}

Product SampleProduct(const Plan& plan, const Batch& sample) {
  Product product{{Selection::ROWS, KeyedRows(sample)}};
  if (!FindStep(plan, Step::TRAIN_TOP)) return product;
  const uint64_t wanted = std::max(kFewestTopRowsPerBranch * BranchesOf(plan),
                                   std::min(kTopBytes / SampledRowBytes(plan.base()), kMostTopRows));
  std::vector<uint32_t> for_top;
  for (uint32_t row = 0; const uint64_t position : KeysOf(*sample)) {
    if (Hash(position, 3) % SampledRows(plan) < wanted) for_top.push_back(row);
    ++row;
  }
  product.emplace(Selection::SAMPLE, Take(sample, ToArray(std::move(for_top))));
  return product;
}

Product RunBranchStep(const Plan& plan, const Task& task, std::span<const Batch> inputs,
                      const std::function<StoredLists()>& read_earlier, Pool& pool) {
  const Step::Kind kind = StepAt(plan, task.step()).kind();
  if (kind == Step::CHECK_LISTS)
    return TallyProduct(plan, task, inputs[0], ivf::TreeOf(std::move(*read_earlier().mutable_lists())), pool);
  if (kind == Step::TRAIN_TOP) {
    TrainingTop found;
    StoredLists earlier = inputs.size() > 1 ? read_earlier() : StoredLists();
    if (!earlier.has_lists() || !Resample(earlier, inputs[1]))
      *found.mutable_top() =
          TrainTop(Sample(plan, inputs[0]).rows(), ListsOf(plan), BranchesOf(plan), plan.spec().seed(), pool);
    return MessageProduct(found, 0);
  }
  const TreeTop top = MessagesIn<TrainingTop>(inputs[0])[0].top();
  // The rows may have been too few, or too alike, for every branch.
  const bool has_branch = task.index() < top.tree().leaves();
  if (kind == Step::GROW_BRANCHES) {
    Product grown = has_branch ? Grow(plan, top, task.index(), inputs[1], pool) : NoMessages();
    if (StepAt(plan, *FindStep(plan, Step::LINK_BRANCHES)).has_beside())
      grown.emplace(Selection::SAMPLE, inputs[1]);
    return grown;
  }
  if (!top.has_tree()) return NoMessages();
  if (kind == Step::SORT_SAMPLE) return SortSample(plan, top, inputs[1], pool);
  if (kind == Step::DESCRIBE_LISTS)
    return TallyProduct(plan, task, inputs[2], kmeans::Graft(MessagesIn<Branch>(inputs[1])), pool);
  if (!has_branch) return NoMessages();
  if (kind == Step::LINK_BRANCHES) return Link(plan, inputs[1], task.index(), inputs[2], pool);
  return MessageProduct(kmeans::SettleBranch(MessagesIn<Pull>(inputs[1])), task.index());
}

TrainedLists JoinBranches(std::span<const Batch> inputs, std::optional<StoredLists> earlier) {
  TrainedLists trained;
  StoredLists& stored = *trained.mutable_stored();
  trained.set_kept(!MessagesIn<TrainingTop>(inputs[0])[0].has_top());
  if (trained.kept()) {
    stored = std::move(earlier).value_or(StoredLists());
    Resample(stored, inputs[3]);
    return trained;
  }
  Lists& lists = *stored.mutable_lists();
  *lists.mutable_branches() = MessagesIn<Branch>(inputs[1]);
  *lists.mutable_trained_fit() = ivf::Describe(TalliesIn(inputs[2], stored), lists);
  return trained;
}

uint32_t MostRepeats(std::vector<uint64_t> id_hashes) {
  std::ranges::sort(id_hashes);
  uint32_t most = 1;
  for (size_t end = 1; end < id_hashes.size(); ++end) {
    if (id_hashes[end] == id_hashes[end - most]) ++most;
  }
  return most;
}

}  // namespace nearjoin
