#include "sim/scale.h"

#include <numeric>

#include "base/arithmetic.h"
#include "cluster/nodes.h"
#include "job/ledger.h"
#include "planner/cost_model.h"
#include "planner/step_list.h"
#include "sim/edited_plan.h"
#include "sim/oracle.h"
#include "sim/process.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kK = 20;
constexpr double kSubmitSeconds = 10;  // When all workers have joined.
constexpr uint32_t kDims = 64;
constexpr double kRowBytes = 8 + 4 * kDims;
constexpr double kCandidateBytes = 24;
constexpr double kSlowStoreFactor = 10;
// Each chunk holds k rows, so that in a sorted base any one of them can replace a query's whole list.
constexpr int kChunkRows = kK;
constexpr int kClusters = 100;

Table ClusteredTable(Dice& dice, const std::string& url, int rows, int file_rows, bool sorted) {
  constexpr int kTinyDims = 4;
  Table table{.url = url};
  table.files.resize(DivideUp(rows, file_rows));
  for (int number = 0; number < rows; ++number) {
    Dice centre(sorted ? int64_t{number} * kClusters / rows : dice.Int(0, kClusters - 1));
    Row& row = table.files[number / file_rows].emplace_back(Row{.id = int64_t{number}});
    for (int dim = 0; dim < kTinyDims; ++dim) {
      row.vector.push_back(static_cast<float>(centre.Real(-1, 1) + dice.Real(-0.05, 0.05)));
    }
  }
  return table;
}

// One query stands for each block of the real job, and one file for each chunk or range of queries.
Job StandIn(Dice& dice, const Scale& scale, const Layout& real) {
  const uint64_t stripes = uint64_t{real.stripes()} * real.passes();
  const uint64_t chunks = stripes * std::max<uint64_t>(4, scale.base_rows / stripes / real.chunk_rows());
  const int range_blocks = std::max<int>(1, real.range_rows() / real.block_rows());
  Job job{.id = "job",
          .queries = ClusteredTable(dice, "/in/queries", DivideUp(scale.queries, real.block_rows()),
                                    range_blocks, false),
          .base = ClusteredTable(dice, "/in/base", chunks * kChunkRows, kChunkRows, scale.sorted)};
  job.spec.mutable_queries()->set_url(job.queries.url);
  job.spec.mutable_base()->set_url(job.base.url);
  job.spec.set_out("/out");
  job.spec.set_k(kK);
  job.spec.set_metric(JobSpec::L2);
  Tuning& tuning = *job.spec.mutable_tuning() = scale.tuning;
  tuning.set_stripes(real.stripes());
  tuning.set_copies(real.copies());
  tuning.set_passes(real.passes());
  tuning.set_block_rows(1);
  tuning.set_stripe_by(Tuning::CHUNKS);
  return job;
}

void GiveRealCosts(const Layout& real, Plan& plan) {
  const Layout tiny = std::exchange(*plan.mutable_layout(), real);
  plan.mutable_layout()->set_block_rows(tiny.block_rows());
  plan.mutable_layout()->set_id_partitions(tiny.id_partitions());
  plan.mutable_layout()->set_groups_queries(false);
  plan.mutable_layout()->set_arranging_lists(0);
  plan.mutable_layout()->set_chunk_rows(kChunkRows);
  plan.mutable_layout()->set_range_rows(plan.queries().files(0).rows());
  plan.clear_steps();
  ListJoinSteps(plan);
}

RealSizes RealSizesOf(const Scale& scale, const Layout& real, const Job& job) {
  const double range_bytes =
      kRowBytes * static_cast<double>(scale.queries) / static_cast<double>(job.queries.files.size());
  const double chunk_bytes =
      kRowBytes * static_cast<double>(scale.base_rows) / static_cast<double>(job.base.files.size());
  const double block_bytes = kRowBytes * real.block_rows();
  const double list_bytes = kCandidateBytes * kK * real.block_rows();
  const auto of_payloads = [=](const PeerMessage& message, double bytes) {
    if (message.has_answer()) return chunk_bytes;
    if (message.has_tile()) return block_bytes;
    if (!message.has_result()) return bytes;
    const auto& counts = message.result().candidates().counts();
    return list_bytes * std::reduce(counts.begin(), counts.end()) / kK;
  };
  const auto of_object = [=, &job](const std::string& url, double bytes) {
    if (url.starts_with(job.base.url)) return chunk_bytes;
    if (url.starts_with(job.queries.url) || url.find("/scratch/") != std::string::npos) return range_bytes;
    return url.ends_with(".pq") ? list_bytes : bytes;
  };
  return {of_payloads, of_object};
}

void Strike(World& world, Blow blow, std::vector<Address> workers) {
  world.dice.Shuffle(workers);
  switch (blow) {
    case Blow::kNone:
      break;
    case Blow::kKillQuarter:
      for (size_t victim = 0; victim < workers.size() / 4; ++victim) world.Crash(workers[victim]);
      break;
    case Blow::kRestartWorkers:
      for (const Address& worker : workers) {
        world.Crash(worker);
        world.timeline.After(world.dice.Real(10, 12), [&world, worker] { world.Start(worker); });
      }
      break;
    case Blow::kKillLeader:
      world.Crash("leader");
      break;
    case Blow::kPauseWorker:
      world.at(workers.front()).process->Pause();
      break;
    case Blow::kSlowWorker:
      world.at(workers.front()).speed /= 10;
      break;
    case Blow::kSlowStore:
      world.weather.store_bytes_per_second /= kSlowStoreFactor;
      world.weather.store_seconds *= kSlowStoreFactor;
      break;
  }
}

}  // namespace

Figures RunAtScale(const Scale& scale, Blow blow, double share) {
  const JobShape shape{.queries = scale.queries, .base_rows = scale.base_rows, .dims = kDims, .k = kK};
  Tuning tuning = scale.tuning;
  tuning.set_stripe_by(Tuning::CHUNKS);
  Figures figures{.layout = Predict(shape, FleetOf(scale.workers), tuning).layout};
  const Layout& layout = figures.layout;

  World world(scale.seed, nullptr);
  world.weather = {.message_seconds = 0.001,
                   .store_seconds = 0.02,
                   .link_bytes_per_second = scale.link_bytes_per_second,
                   .store_bytes_per_second = scale.store_bytes_per_second,
                   .store_requests = scale.store_requests};
  Auditor auditor(world);
  const Job job = StandIn(world.dice, scale, layout);
  world.real_sizes = RealSizesOf(scale, layout, job);
  job.queries.Write(world.store);
  job.base.Write(world.store);
  auditor.Expect(job, Solve(job.spec, job.queries, job.base));

  const std::vector<Address> coordinators{"leader", "standby"};
  for (const Address& address : coordinators) {
    world.Add({address, [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
              address == "leader" ? 0 : 2);
  }
  std::vector<Address> workers;
  double total_speed = 0;
  for (uint32_t number = 0; number < scale.workers; ++number) {
    const double speed = world.dice.Real(2.0 / 3, 4.0 / 3) / (world.dice.Chance(0.02) ? 2 : 1);
    total_speed += speed;
    world.Add(
        {.address = workers.emplace_back(std::format("w{}", number)),
         .make_node = [&](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, kWorkerBytes}); },
         .speed = speed},
        world.dice.Real(2, 4));
  }
  world.timeline.RunFor(kSubmitSeconds);

  AcceptEdited(world, job, scale.workers, std::bind_front(GiveRealCosts, layout));
  world.Add({"user",
             [&](Runtime& runtime) {
               return std::make_unique<User>(runtime, auditor, job, coordinators, User::Habits());
             }},
            0);
  const auto blocks = static_cast<double>(job.queries.Rows().size());
  figures.ideal_seconds = blocks * layout.stripes() * layout.passes() * layout.tile_seconds() / total_speed;
  world.timeline.After(share * figures.ideal_seconds, [&] { Strike(world, blow, workers); });
  world.at("leader").messages = 0;
  world.timeline.RunUntil(kSubmitSeconds + scale.longest_seconds,
                          [&] { return !world.failure().empty() || auditor.Unfinished().empty(); });
  const JobStatus ending = Ledger(world.store, kStateUrl).ReadEnding(job.id).value_or(JobStatus());
  if (ending.state() != JobStatus::COMMITTED) world.Fail("no commit: " + ending.failure().message());
  world.CrashAll();

  figures.failure = world.failure();
  figures.seconds = world.timeline.now() - kSubmitSeconds;
  figures.scoring_seconds = ending.report().scoring_seconds();
  for (const Address& worker : workers) {
    figures.busy_share += world.at(worker).busy_seconds / figures.seconds / scale.workers;
  }
  figures.shipped_bytes = world.shipped_bytes;
  figures.store_bytes = world.store_bytes;
  figures.slow_downs = world.slow_downs;
  figures.counters = ending.report().counters();
  figures.shuffled_per_k = static_cast<double>(figures.counters.shuffled_candidates()) / blocks / kK;
  figures.leader_messages_per_second = static_cast<double>(world.at("leader").messages) / figures.seconds;
  return figures;
}

std::string CheckSlowStore(const Figures& calm, const Figures& slow) {
  if (!slow.failure.empty()) return slow.failure;
  if (slow.seconds > kSlowStoreFactor * calm.seconds) return "a slow store costs more than its share";
  if (slow.counters.tasks_redone() > 0) return "a slow store causes tasks to be redone";
  return slow.counters.stripes_reloaded() > 0 ? "a slow store causes extra copies" : "";
}

}  // namespace nearjoin::sim
