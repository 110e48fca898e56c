// Three real workers on one tiny job. The test plays the leader and the network: "owner" has the queries,
// and "a" and "b" hold all the stripes. Several stripes are made of lists.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <format>
#include <ranges>

#include "cluster/nodes.h"
#include "cluster/scripted_runtime.h"
#include "cluster/task_id.h"
#include "job/admission.h"
#include "job/ledger.h"
#include "plan/build.h"
#include "plan/folders.h"
#include "plan/steps.h"
#include "sim/tables.h"
#include "support/memory_store.h"

namespace nearjoin {

class Trio : public testing::Test {
 protected:
  struct Letter {
    Address from;
    Address to;
    Message message;
  };

  explicit Trio(uint32_t block_rows = 4, uint32_t stripes = 1, JobSpec options = {})
      : plan(AdmitJob(store, block_rows, stripes, std::move(options))) {
    spdlog::set_level(spdlog::level::off);
    for (const char* name : {"owner", "a", "b"}) Start(name);
    if (stripes == 1) Make({*FindStep(plan, Step::READ_QUERIES), 0});
  }

  void Start(const Address& name) {
    actors_.erase(name);
    Actor& actor = actors_.try_emplace(name, name, store).first->second;
    actor.node = MakeWorker(actor.runtime, {{"leader"}, 1, kMemoryBytes});
    actor.node->Start();
  }

  // Stores `plan` as the next revision, whose stripes have the same name. "owner" begins it with nothing.
  void Revise() {
    BeginRevision(plan);
    Ledger(store, plan.state_url()).StoreOpened(plan);
    products_.clear();
    mail.clear();
    Start("owner");
  }

  TaskId Block(uint32_t index) const { return {*FindStep(plan, Step::SCORE), index}; }

  // "owner" runs the task, and keeps its product.
  void Make(TaskId task) {
    products_.push_back(task);
    Order("owner", {task});
  }

  void Order(const Address& worker, const std::vector<TaskId>& tasks = {}) {
    Message message;
    Orders& orders = *message.mutable_orders();
    orders.set_build_generation(kBuildGeneration);
    orders.set_sequence(++sequence_);
    orders.set_heartbeat_seconds(kTickSeconds);
    orders.set_plan_id(plan.run_id());
    orders.set_job_id(plan.job_id());
    orders.set_state_url(plan.state_url());
    orders.set_store_permits(store_permits);
    orders.set_loses_blocks(loses_blocks);
    for (const TaskId task : tasks) *orders.add_tasks() = task.ToProto();
    for (uint32_t stripe = 0; std::ranges::count(holders, worker) > 0 && stripe < plan.layout().stripes();
         ++stripe) {
      Holding& holding = *orders.add_holdings();
      holding.set_stripe(stripe);
      holding.mutable_sources()->Assign(sources.begin(), sources.end());
    }
    orders.set_routes_name(Hash(holders.size(), products_.size()) + plan.revision());

    Message routes;
    routes.mutable_routes()->set_name(orders.routes_name());
    RouteChange& change = *routes.mutable_routes()->add_changes();
    change.add_joined("owner");
    for (const TaskId product : products_) {
      RouteChange::Keepers& keepers = *change.add_keepers();
      keepers.set_step(product.step);
      keepers.add_tasks(product.index);
      keepers.add_workers(0);
      if (StepAt(plan, product.step).keeping() == Step::FINDING && std::ranges::count(tasks, product) == 0)
        orders.add_broadcasts(product.step);
    }
    for (uint32_t stripe = 0; stripe < plan.layout().stripes(); ++stripe)
      change.add_holders()->set_stripe(stripe);
    for (const Address& holder : holders) {
      for (auto& of_stripe : *change.mutable_holders()) of_stripe.add_workers(change.joined_size());
      change.add_joined(holder);
    }
    for (const Address& bystander : bystanders) change.add_joined(bystander);
    Deliver({"leader", worker, std::move(routes)});
    Deliver({"leader", worker, std::move(message)});
  }

  void LoadStripe() {
    for (const Address& holder : holders) Order(holder);
    while (!mail.empty()) DeliverAll();
  }

  void Deliver(Letter letter) {
    actors_.at(letter.to).runtime.Hear(letter.from);
    actors_.at(letter.to).node->Receive(letter.from, std::move(letter.message));
    Collect();
  }

  void DeliverAll() {
    for (Letter& letter : std::exchange(mail, {})) Deliver(std::move(letter));
  }

  // Takes a letter off the network, by the words that Mail gives for it.
  Letter Take(const std::string& words) {
    const auto found = std::ranges::find(mail, words, WordsFor);
    Require(found != mail.end(), words);
    Letter letter = std::move(*found);
    mail.erase(found);
    return letter;
  }

  Scratch& ScratchOf(const Address& worker) { return actors_.at(worker).runtime.scratch(); }

  void Wait(double seconds) {
    for (int tick = 0; tick < seconds / kTickSeconds; ++tick) {
      for (Actor& actor : actors_ | std::views::values) actor.runtime.Advance(kTickSeconds);
      Collect();
    }
  }

  // What is on its way between workers, as in "offer from owner to a".
  std::vector<std::string> Mail() const {
    const auto words = mail | std::views::transform(WordsFor);
    return {words.begin(), words.end()};
  }

  const Heartbeat& NextHeartbeatOf(const Address& worker) {
    Wait(2 * kTickSeconds);
    return actors_.at(worker).latest;
  }

  MemoryStore store;
  Plan plan;
  std::vector<Address> holders{"a", "b"};
  std::vector<Address> bystanders;  // They take part, and hold nothing.
  std::vector<Address> sources;     // Of the holdings in the next orders.
  uint32_t store_permits = 1;
  bool loses_blocks = false;
  bool answers_pings = true;
  std::vector<Letter> mail;

 private:
  static constexpr uint64_t kMemoryBytes = uint64_t{1} << 30;
  static constexpr double kTickSeconds = 0.1;

  struct Actor {
    Actor(const Address& address, Store& store) : runtime(address, store) {}

    ScriptedRuntime runtime;
    std::unique_ptr<Node> node;
    Heartbeat latest;
  };

  // Eight queries, each of which has one neighbour. An early deal needs more, in chunks that are alike.
  static Plan AdmitJob(Store& store, uint32_t block_rows, uint32_t stripes, JobSpec spec) {
    sim::Table table{.url = "/in/rows", .files = {{}}};
    for (int64_t id = 0; id < (stripes == 1 ? 8 : 4096); ++id)
      table.files[0].push_back({id, {1, static_cast<double>(id % 8)}});
    table.Write(store);
    spec.mutable_queries()->set_url(table.url);
    spec.mutable_base()->set_url(table.url);
    spec.set_out("/out");
    spec.set_k(1);
    spec.mutable_tuning()->set_stripes(stripes);
    if (stripes > 1) spec.mutable_tuning()->set_stripe_by(Tuning::LISTS);
    if (stripes > 1) spec.mutable_tuning()->set_copies(3);
    spec.mutable_tuning()->set_block_rows(block_rows);
    Pool pool;
    return Admit(store, {"job", spec, "/state", std::vector(3, Machine{1, kMemoryBytes})}, pool)->plan;
  }

  static std::string WordsFor(const Letter& letter) {
    const auto* kind = PeerMessage::descriptor()->FindFieldByNumber(letter.message.peer().body_case());
    return std::format("{} from {} to {}", kind->name(), letter.from, letter.to);
  }

  // Lets every worker do all that it can. Only messages between two workers wait for the test.
  void Collect() {
    std::vector<Letter> at_once;
    for (auto& [from, actor] : actors_) {
      actor.runtime.Settle();
      for (auto& [to, message] : actor.runtime.TakeSent()) {
        if (message.has_heartbeat()) {
          actor.latest = message.heartbeat();
        } else if (message.has_ping()) {
          if (answers_pings) actor.runtime.Hear(to);
        } else {
          (message.has_peer() && to != from ? mail : at_once).push_back({from, to, std::move(message)});
        }
      }
    }
    for (Letter& letter : at_once) Deliver(std::move(letter));
  }

  std::map<Address, Actor> actors_;
  std::vector<TaskId> products_;
  uint64_t sequence_ = 0;
};

}  // namespace nearjoin
