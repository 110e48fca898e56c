#include "join/approx/approx_engine.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arrow_status.h"
#include "join/approx/method.h"
#include "join/approx/training.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

constexpr const char* kRoutingFile = "routing";
// Beyond the probes that were planned for, a block may have one for so many bytes of a worker's memory.
constexpr double kBytesPerUnplannedProbe = 1024;

}  // namespace

ApproxEngine::ApproxEngine(Plan job, const Resources& resources)
    : Engine(std::move(job), resources),
      sample_(plan(), scratch(), identity(), resources),
      lists_([this] { return ReadLists(this->resources().store, ListsUrl()); }),
      tree_([this] { return CentroidTree(lists_->lists().tree(), this->resources().pool); }),
      routing_([this] {
        Routing routing;
        Require(routing.ParseFromString(scratch().Read(kRoutingFile)), "a routing file");
        return routing;
      }),
      router_([this] {
        return ivf::Router(lists_->lists(), MetricOf(plan().spec()), routing_->rule().spread_weight());
      }) {
  if (plan().approx().has_index()) index_.emplace(plan());
}

Step::Kind ApproxEngine::KindOf(const Task& task) const { return plan().steps(task.step()).kind(); }

std::string ApproxEngine::ListsUrl() const {
  return index_ ? plan().approx().index().lists_url() : ScratchFolder(plan()) + "/lists";
}

Receipt ApproxEngine::RunTask(const Task& task, uint64_t attempt) const {
  Receipt receipt;
  const Step::Kind kind = KindOf(task);
  if (kind == Step::TRAIN) {
    WriteLists(resources().store, ListsUrl(),
               BaseSample(plan(), plan().approx().lists(), resources()).Train());
  } else if (kind == Step::CHECK_BASE && index_) {
    ReadAndList(plan().base(), plan().approx().index().base_ranges(task.index()), task, receipt);
  } else if (kind == Step::STAGE_QUERIES) {
    const Rows queries = ReadAndList(plan().queries(), plan().query_ranges(task.index()), task, receipt);
    staging().Write(task.index(), queries);
    sample_.Stage(task.index(), queries);
  } else if (kind == Step::CALIBRATE) {
    scratch().Write(kRoutingFile,
                    {sample_.Calibrate(*lists_, *receipt.mutable_recall()).SerializeAsString()});
  } else {
    return Engine::RunTask(task, attempt);
  }
  return receipt;
}

Rows ApproxEngine::ReadChunk(uint32_t chunk) const {
  if (index_) return index_->Read(resources().store, plan().chunks(chunk));
  const Rows rows = Engine::ReadChunk(chunk);
  std::vector<uint32_t> lists(rows.size());
  tree_->Assign(rows.vectors(), lists, resources().pool);
  return {Unwrap(rows.batch->AddColumn(rows.batch->num_columns(), "list", ToArray(std::move(lists))))};
}

Listing ApproxEngine::listing() const {
  const uint32_t lists = plan().approx().lists();
  return {lists, ExpectedProbes(plan().spec(), lists) / lists};
}

Rows ApproxEngine::ReadBlock(const Task& task) const {
  return KindOf(task) == Step::SAMPLE ? sample_.ReadBlock(task.index()) : Engine::ReadBlock(task);
}

size_t ApproxEngine::QueriesProbedAtOnce() const {
  const double probes =
      ExpectedProbes(plan().spec(), plan().approx().lists()) * plan().layout().block_rows() +
      plan().fleet().memory_bytes() / kBytesPerUnplannedProbe;
  return std::ceil(probes / std::max(1.0, routing_->mean_probes()));
}

Scored ApproxEngine::ScoreTile(const Stripe& stripe, const Rows& block, const Queries& queries,
                               const Floors& floors) const {
  if (!queries.holder_probes()) return Engine::ScoreTile(stripe, block, queries, floors);
  Scored all{Candidates::None(0)};
  std::vector<Batch> found;
  const auto step = static_cast<int64_t>(QueriesProbedAtOnce());
  for (int64_t first = 0; first < block.batch->num_rows(); first += step) {
    const Rows rows{block.batch->Slice(first, step)};
    Floors own;
    own.mutable_merits()->Assign(floors.merits().begin() + first,
                                 floors.merits().begin() + first + rows.size());
    own.mutable_id_keys()->Assign(floors.id_keys().begin() + first,
                                  floors.id_keys().begin() + first + rows.size());
    const Ragged<uint32_t> probes = router_->Probe(rows.vectors(), routing_->rule(), resources().pool).lists;
    const auto [candidates, pairs] =
        stripe.Score(rows, {probes.offsets, probes.values}, own, resources().pool);
    const uint32_t before = all.candidates.size();
    for (const uint32_t end : std::span(candidates.offsets).subspan(1))
      all.candidates.offsets.push_back(before + end);
    if (candidates.size() > 0) found.push_back(candidates.rows);
    all.pairs += pairs;
  }
  if (!found.empty()) all.candidates.rows = Concatenate(found);
  return all;
}

void ApproxEngine::AddProbes(const Task& task, const Rows& rows, Queries& queries) const {
  if (KindOf(task) == Step::SAMPLE || !routing_->has_rule()) return;
  if (rows.size() > QueriesProbedAtOnce()) return queries.set_holder_probes(true);
  const Ragged<uint32_t> probes = router_->Probe(rows.vectors(), routing_->rule(), resources().pool).lists;
  queries.mutable_probe_offsets()->Assign(probes.offsets.begin(), probes.offsets.end());
  queries.mutable_probe_lists()->Assign(probes.values.begin(), probes.values.end());
}

Receipt ApproxEngine::FinishBlock(const Task& task, const Rows& rows, const Candidates& best,
                                  uint64_t attempt) const {
  if (KindOf(task) != Step::SAMPLE) return Engine::FinishBlock(task, rows, best, attempt);
  sample_.SaveAnswers(task.index(), rows, best);
  return {};
}

}  // namespace nearjoin
