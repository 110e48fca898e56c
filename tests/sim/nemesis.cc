#include "sim/nemesis.h"

#include <ranges>

#include "sim/process.h"

namespace nearjoin::sim {
namespace {

constexpr double kLongestFaultSeconds = 20;

std::string Join(const std::set<Address>& addresses) {
  std::string text;
  for (const Address& address : addresses) text += " " + address;
  return text;
}

}  // namespace

Nemesis::Nemesis(World& world, CrashCounter& judge, Cast cast)
    : world_(world),
      dice_(world.dice),
      judge_(judge),
      cast_(std::move(cast)),
      nodes_(cast_.workers),
      fair_weather_(world.weather),
      gap_seconds_(dice_.LogReal(0.3, 6)),
      ambush_chance_(dice_.Pick({0.0, 0.02, 0.1, 0.25})) {
  nodes_.insert(nodes_.end(), cast_.coordinators.begin(), cast_.coordinators.end());
  DrawWeather();
  DrawFaults();
  if (!faults_.empty()) StrikeLater();
  world.around_write = std::bind_front(&Nemesis::Ambush, this);
}

void Nemesis::DrawWeather() {
  const auto rate = [&](double highest) {
    return dice_.Chance(0.5) ? dice_.LogReal(highest / 50, highest) : 0;
  };
  Weather& weather = world_.weather;
  weather.link_bytes_per_second /= dice_.Pick({1, 10});
  weather.store_bytes_per_second /= dice_.Pick({1, 10});
  weather.reorders = true;
  weather.loss = rate(0.3);
  weather.repeat = rate(0.5);
  weather.delay = rate(0.5);
  weather.store_error = rate(0.15);
  weather.store_stall = rate(0.05);
  weather.out_of_memory = dice_.Chance(0.3) ? rate(0.2) : 0;
  world_.timeline.Trace("chances: loss {:.3f}, repeat {:.3f}, delay {:.3f}, store error {:.3f}, stall {:.3f}",
                        weather.loss, weather.repeat, weather.delay, weather.store_error,
                        weather.store_stall);
}

void Nemesis::DrawFaults() {
  const std::vector<Fault> all = {
      [this] { return Crash(AnyNode()); },
      [this] { return Pause(AnyNode()); },
      [this] { return Slow(dice_.Pick(cast_.workers)); },
      [this] { return CutStore(AnyNode()); },
      [this] { return Split(); },
      [this] { return Sever({AnyNode()}, {AnyNode()}, false); },
      [this] { return dice_.Chance(0.3) ? OnAllNodes(&Nemesis::Crash) : Crash(AnyNode()); },
      [this] { return dice_.Chance(0.3) ? OnAllNodes(&Nemesis::CutStore) : CutStore(AnyNode()); },
      [this] {
        world_.at(AnyNode()).clock_skew += dice_.Real(-3600, 3600);
        return [] {};
      }};
  for (const Fault& fault : all) {
    if (dice_.Chance(0.5)) faults_.push_back(fault);
  }
}

void Nemesis::StrikeLater() {
  world_.timeline.After(gap_seconds_ * dice_.Real(0, 2), [this] {
    if (healed_) return;
    Inflict(dice_.Pick(faults_), dice_.LogReal(0.05, kLongestFaultSeconds));
    StrikeLater();
  });
}

void Nemesis::Inflict(const Fault& fault, double seconds) {
  if (healed_) return;
  active_[++inflicted_] = fault();
  world_.timeline.After(seconds, [this, number = inflicted_] {
    if (const auto undo = active_.extract(number)) undo.mapped()();
  });
}

// Random moments seldom fall between two writes of a commit, so this aims at them.
void Nemesis::Ambush(const Address& writer, const std::string& url) {
  if (healed_) return;
  const bool decisive = std::ranges::count(cast_.coordinators, writer) > 0 &&
                        !url.ends_with("/leader.json") && url.find("/progress/") == std::string::npos &&
                        url.find("/scratch/") == std::string::npos;
  // An output of one file has just one write that matters.
  const double weight = !decisive ? 1.0 / 30 : url.ends_with(".parquet") ? 4 : 1;
  if (std::ranges::count(nodes_, writer) == 0 || !dice_.Chance(ambush_chance_ * weight)) return;
  world_.timeline.After(0, [this, writer] {
    // A pause lasts long enough for a standby to take over.
    if (dice_.Chance(0.6)) return Inflict([&] { return Pause(writer); }, dice_.Real(3, 12));
    Inflict([&] { return Crash(writer); }, dice_.LogReal(0.05, 5));
  });
}

Address Nemesis::AnyNode() { return dice_.Pick(dice_.Chance(0.35) ? cast_.coordinators : cast_.workers); }

std::set<Address> Nemesis::Everyone() const {
  std::set<Address> everyone(nodes_.begin(), nodes_.end());
  everyone.insert(cast_.clients.begin(), cast_.clients.end());
  return everyone;
}

Nemesis::Undo Nemesis::Crash(const Address& node) {
  if (world_.at(node).process != nullptr && std::ranges::count(cast_.workers, node) > 0) {
    judge_.NoteWorkerCrash();
  }
  world_.Crash(node, dice_.Chance(0.5) ? World::Death::kKilled : World::Death::kSilent);
  return [this, node] { world_.Start(node); };
}

Nemesis::Undo Nemesis::Pause(const Address& node) {
  Process* process = world_.at(node).process;
  if (process == nullptr) return [] {};
  world_.timeline.Trace("{} is paused", node);
  process->Pause();
  return [this, node, process] {
    world_.timeline.Trace("{} is resumed", node);
    process->Resume();
  };
}

Nemesis::Undo Nemesis::Slow(const Address& node) {
  Machine& machine = world_.at(node);
  const double factor = machine.speed < 0.2 ? 1 : dice_.Pick({4, 16, 64});
  world_.timeline.Trace("{} slows down {} times", node, factor);
  machine.speed /= factor;
  return [&machine, factor] { machine.speed *= factor; };
}

Nemesis::Undo Nemesis::CutStore(const Address& node) {
  world_.timeline.Trace("{} loses the store", node);
  ++world_.at(node).store_cuts;
  return [this, node] {
    world_.timeline.Trace("{} regains the store", node);
    --world_.at(node).store_cuts;
  };
}

Nemesis::Undo Nemesis::Sever(std::set<Address> from, std::set<Address> to, bool both_ways) {
  const std::string text = std::format("{} {}{}", Join(from), both_ways ? "and" : "to", Join(to));
  world_.timeline.Trace("cut:{}", text);
  std::vector cuts{world_.cuts.insert(world_.cuts.end(), {from, to})};
  if (both_ways) cuts.push_back(world_.cuts.insert(world_.cuts.end(), {std::move(to), std::move(from)}));
  return [this, cuts, text] {
    world_.timeline.Trace("mended:{}", text);
    for (const auto cut : cuts) world_.cuts.erase(cut);
  };
}

Nemesis::Undo Nemesis::Split() {
  std::set<Address> sides[2];
  const Address loner = AnyNode();
  const bool isolate = dice_.Chance(0.5);
  for (const Address& node : Everyone()) sides[isolate ? node == loner : dice_.Chance(0.5)].insert(node);
  if (dice_.Chance(0.5)) sides[0].swap(sides[1]);
  return Sever(sides[0], sides[1], dice_.Chance(0.5));
}

Nemesis::Undo Nemesis::OnAllNodes(Undo (Nemesis::*fault)(const Address&)) {
  std::vector<Undo> undos;
  undos.reserve(nodes_.size());
  for (const Address& node : nodes_) undos.push_back((this->*fault)(node));
  return [undos] {
    for (const Undo& undo : undos) undo();
  };
}

void Nemesis::BreakForGood(const Address& node, bool is_worker) {
  const std::set<Address> workers(cast_.workers.begin(), cast_.workers.end());
  // Cut off from the workers alone, a node still looks healthy to the coordinators and clients.
  const std::set<Address> others = dice_.Chance(0.5) ? Everyone() : workers;
  switch (dice_.Int(0, is_worker ? 6 : 5)) {
    case 0:
      Crash(node);
      break;
    case 1:
      Pause(node);
      break;
    case 2:
      CutStore(node);
      break;
    case 3:
      Sever({node}, others, true);
      break;
    case 4:
      Sever({node}, others, false);
      break;
    case 5:
      Sever(others, {node}, false);
      break;
    default:
      Slow(node);
  }
}

void Nemesis::HealCore() {
  world_.timeline.Trace("healing");
  healed_ = true;
  world_.weather = fair_weather_;
  for (const auto& [number, undo] : std::exchange(active_, {})) undo();
  for (const Address& node : nodes_) world_.Start(node);

  const auto break_some = [&](const std::vector<Address>& all, size_t most, bool are_workers) {
    std::vector<Address> nodes = cast_.Sound(all);
    most -= all.size() - nodes.size();
    dice_.Shuffle(nodes);
    nodes.resize(dice_.Chance(0.6) ? most : dice_.Int(0, static_cast<int>(most)));
    for (const Address& node : nodes) BreakForGood(node, are_workers);
  };
  break_some(cast_.workers, cast_.workers.size() / 4, true);
  break_some(cast_.coordinators, cast_.coordinators.size() - 1, false);
}

}  // namespace nearjoin::sim
