#include "cluster/coordinator/pass_placement.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/count_up.h"
#include "plan/steps.h"

namespace nearjoin {

PassPlacement::PassPlacement(const Job& job) : job_(job) {
  for (const auto& [worker, member] : job.roster.members()) {
    if (member.alive && job.is_given(worker) && member.latest.stripes_name() == job.plan.stripes_name() &&
        !member.latest.ready_stripes().empty())
      warm_workers_.insert(worker);
  }
}

bool PassPlacement::IsWarm() const {
  std::set<uint32_t> held;
  for (const Address& worker : warm_workers_)
    held.insert(LatestOf(worker).ready_stripes().begin(), LatestOf(worker).ready_stripes().end());
  return !held.empty() && held.size() == uint64_t{job_.plan.layout().stripes()} * job_.plan.layout().passes();
}

void PassPlacement::Add(const Address& worker) {
  if (!copies_) return;
  const Heartbeat& latest = LatestOf(worker);
  copies_->Add(worker,
               latest.stripes_name() == job_.plan.stripes_name() ? latest : Heartbeat::default_instance(),
               job_.runtime.Now());
  if (job_.crew.GivesUpStripes(worker)) copies_->Retire(worker);
}

void PassPlacement::Remove(const Address& worker) {
  if (copies_) copies_->Remove(worker);
}

void PassPlacement::Hear(const Address& worker) {
  if (!copies_) return;
  const Heartbeat& heartbeat = job_.crew.HeartbeatOf(worker);
  const bool is_draining = LatestOf(worker).draining();
  if (is_draining || job_.crew.GivesUpStripes(worker)) copies_->Retire(worker);
  if (is_draining || heartbeat.stripes_name() != job_.plan.stripes_name()) return;
  for (const uint32_t stripe : heartbeat.ready_stripes())
    copies_->NoteReady(worker, stripe, job_.runtime.Now());
}

bool PassPlacement::CanLoad(const TaskBoard& board) const {
  const std::optional<uint32_t> broadcast = BroadcastToLoad(job_.plan);
  return !broadcast || board.IsFinished(*broadcast);
}

bool PassPlacement::Place(const TaskBoard& board) {
  if (!board.pass()) return false;
  const double now = job_.runtime.Now();
  const bool begins_pass = !copies_ || copies_->pass() != board.pass();
  if (begins_pass) {
    if (copies_) earlier_reloads_ += copies_->reloads();
    copies_.emplace(job_.plan.layout(), *board.pass(), job_.runtime.Random());
    next_to_weigh_ = 0;
    for (const Address& worker : job_.crew.members()) Add(worker);
  }
  for (uint32_t step = next_to_weigh_; std::cmp_less(step, job_.plan.steps_size()); ++step) {
    const auto receipt = board.receipts().find({step, 0});
    if (receipt == board.receipts().end()) continue;
    const Receipt& found = receipt->second;
    if (found.stripe_loads().empty() && found.home_stripes().empty() && found.stripe_order().empty())
      continue;
    if (!found.stripe_loads().empty()) copies_->Weigh(found.stripe_loads());
    if (const auto& order = found.stripe_order(); !order.empty())
      job_.plan.has_approx() ? copies_->Group(order) : copies_->Scatter(order);
    if (!found.home_stripes().empty())
      home_stripes_.assign(found.home_stripes().begin(), found.home_stripes().end());
    next_to_weigh_ = step + 1;
  }
  if (!copies_->is_loading() && CanLoad(board)) copies_->StartLoading(now);
  copies_->Repair(now, job_.churn.is_high());
  return begins_pass;
}

void PassPlacement::Relieve(const TaskBoard& board, bool is_store_busy) {
  const double now = job_.runtime.Now();
  if (!copies_ || now < relieved_at_ + job_.roster.HeartbeatSeconds()) return;
  relieved_at_ = now;
  const std::optional<uint32_t> reading = FindStep(job_.plan, Step::READ_BASE);
  StripeCopies::Outlook outlook{
      .awaits_store = is_store_busy,
      .readers_lack_rows = reading && StripesAreGathered(job_.plan) && board.LacksProducts(*reading)};
  std::optional<uint32_t> last_old_block;
  for (const uint32_t step : board.active()) {
    outlook.awaits_store |= StepAt(job_.plan, step).kind() == Step::READ_BASE;
    if (!StepAt(job_.plan, step).has_pass() || last_old_block) continue;
    last_old_block = board.LeasesOf(step).LastOfOldest(job_.crew.members().size());
    outlook.most_blocks_are_to_come = board.LeasesOf(step).FreshPerLeased() >= 1;
  }
  // While a stripe is missing or a holder is silent, the job waits for that.
  bool is_excused = !last_old_block || !copies_->Ready();
  std::map<Address, const Heartbeat*> holders;
  for (const Address& worker : job_.crew.members()) {
    is_excused |= job_.roster.IsSuspected(worker);
    if (job_.crew.GivesUpStripes(worker) || LatestOf(worker).draining()) continue;
    const Slowness& cores = (holders[worker] = &job_.crew.HeartbeatOf(worker))->cores();
    outlook.workers[worker] = {hold_ups_.IdleShareOf(worker), std::max(cores.measure(), 1.0),
                               !cores.complaint().empty()};
    if (copies_->AwaitsHelp(worker, now)) hold_ups_.Excuse(worker);
  }
  if (const auto standstill = hold_ups_.NameStandstill(holders, now)) job_.note(*standstill);
  if (is_excused) hold_ups_.ExcuseAll(now);
  // One that loads quickly still costs the others' time.
  const double copy_seconds = std::max(copies_->relief_seconds(), job_.plan.layout().stripe_seconds());
  if (!is_excused) outlook.cases = hold_ups_.Look(holders, *last_old_block, copy_seconds, now);
  for (const uint32_t stripe : copies_->Relieve(outlook, now))
    job_.note(std::format("the workers wait for stripe {}, which gets another copy", stripe));
}

// No worker gets more than its share. The blocks that are left over go to whoever has room.
Step PassPlacement::WithPreferences(Step step) const {
  if (!copies_ || home_stripes_.empty() || job_.plan.layout().passes() > 1) return step;
  const std::span all(home_stripes_);
  const auto homes = step.kind() == Step::SCORE ? all.first(step.tasks()) : all.last(step.tasks());
  const size_t share = DivideUp(step.tasks(), std::max<size_t>(job_.crew.members().size(), 1));
  const auto holders = copies_->Holders();
  // Those with the least choice go first.
  std::vector<uint32_t> blocks = CountUpTo(step.tasks());
  std::ranges::stable_sort(blocks, {}, [&](uint32_t block) { return holders.at(homes[block]).size(); });
  std::map<Address, std::vector<uint32_t>> blocks_of;
  for (const uint32_t block : blocks) {
    const std::vector<Address>& own = holders.at(homes[block]);
    const auto best =
        std::ranges::min_element(own, {}, [&](const Address& holder) { return blocks_of[holder].size(); });
    blocks_of[best != own.end() && blocks_of[*best].size() < share ? *best : ""].push_back(block);
  }
  for (const auto& [worker, own] : blocks_of) {
    Step::Preference& home = *step.add_homes();
    home.set_worker(worker);
    home.mutable_tasks()->Assign(own.begin(), own.end());
  }
  return step;
}

void PassPlacement::FillOrders(const Address& worker, Orders& orders) const {
  if (copies_) copies_->FillOrders(worker, orders);
}

void PassPlacement::ClearRoutes(RouteChange& change) {
  if (!copies_ || std::exchange(routed_pass_, copies_->pass()) == copies_->pass()) return;
  change.set_begins_pass(true);
  routed_version_ = routed_readiness_ = std::nullopt;
}

void PassPlacement::AddRoutes(const RouteTable& table, RouteChange& change) {
  if (!copies_) return;
  if (std::exchange(routed_version_, copies_->version()) != copies_->version()) {
    for (const auto& [stripe, workers] : copies_->Holders()) {
      if (workers == table.HoldersOf(stripe)) continue;
      RouteChange::Holders& holders = *change.add_holders();
      holders.set_stripe(stripe);
      for (const Address& worker : workers) holders.add_workers(table.NumberOf(worker));
    }
  }
  if (std::exchange(routed_readiness_, copies_->readiness()) == copies_->readiness()) return;
  std::vector<uint32_t> turned;
  std::ranges::set_symmetric_difference(table.unready(), copies_->Unready(), std::back_inserter(turned));
  change.mutable_turned()->Assign(turned.begin(), turned.end());
}

void PassPlacement::AddTo(Counters& counters) const {
  if (copies_)
    counters.set_stripes_reloaded(counters.stripes_reloaded() + earlier_reloads_ + copies_->reloads());
}

}  // namespace nearjoin
