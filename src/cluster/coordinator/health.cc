#include "cluster/coordinator/health.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/timeouts.h"

namespace nearjoin {
namespace {

constexpr double kFarWorse = 4;
constexpr size_t kPeersPerStalledLink = 32;
constexpr double kBearableRestarts = 1.5;
constexpr const char* kRestarts = "it restarts again and again";
constexpr const char* kGarbles = "the rows that it sends arrive damaged: check its memory";
constexpr const char* kIsCutOff = "it and other workers cannot exchange rows: check the network between them";

}  // namespace

std::map<Address, std::string> Health::Review(const std::vector<Patient>& patients, size_t fleet, double now,
                                              bool store_works) {
  const double elapsed = now - reviewed_at_;
  const bool some_have_begun =
      std::ranges::any_of(patients, [](const Patient& each) { return each.says.has_store(); });
  Symptoms restarts, store, scratch, cores;
  for (const auto& [worker, incarnation, says, takes_part, is_heard, is_left_out] : patients) {
    Record& record = records_.try_emplace(worker, incarnation).first->second;
    record.strikes *= std::exp2(-elapsed / kStrikeHalfLifeSeconds);
    record.restarts *= std::exp2(-elapsed / kHalfLifeSeconds);
    record.restarts += record.incarnation == incarnation ? 0 : 1;
    record.incarnation = incarnation;
    restarts.emplace_back(record.restarts, record.restarts > kBearableRestarts, kRestarts);
    // Others that get no answers may be making no calls only because they wait for this one.
    const bool is_alone = store_works || (some_have_begun && !says.has_store());
    store.emplace_back(std::max<double>(says.trouble_seconds(), says.late_store_seconds()),
                       says.trouble_seconds() > (is_alone ? kTroubleSeconds : kLongTroubleSeconds),
                       says.trouble(), says.has_store() && !says.fails_to_serve());
    scratch.emplace_back(says.scratch().measure(), !says.scratch().complaint().empty(),
                         says.scratch().complaint());
    // One that has yet to compute may be just as slow. One that is left out would never get to show it.
    cores.emplace_back(says.has_cores() ? says.cores().measure()
                       : is_left_out    ? 1
                                        : INFINITY,
                       !says.cores().complaint().empty(), says.cores().complaint());
  }
  // The workers of other jobs are like this one's spares, which have yet to try it.
  for (Symptoms symptoms : {restarts, store, scratch, BrokenLinks(patients, now)}) {
    symptoms.resize(fleet);
    Judge(patients, symptoms, kSitOutSeconds, now);
  }
  // No test of its own tells when its cores are free again.
  Judge(patients, cores, 15 * kSitOutSeconds, now);
  reviewed_at_ = now;

  std::vector<std::pair<double, Address>> latest_first;
  for (const Patient& patient : patients) {
    const Record& record = records_.at(patient.address);
    if (record.out_until > now) latest_first.emplace_back(-record.struck_at, patient.address);
  }
  std::ranges::sort(latest_first);
  std::map<Address, std::string> out;
  for (const auto& [time, worker] : latest_first | std::views::take(FewOf(fleet)))
    out[worker] = records_.at(worker).cause;
  return out;
}

void Health::Judge(const std::vector<Patient>& patients, const Symptoms& symptoms, double first_seconds,
                   double now) {
  if (std::ranges::none_of(symptoms, &Symptom::is_unbearable)) return;
  Symptoms worst_first = symptoms;
  const auto usual = worst_first.begin() + static_cast<ptrdiff_t>(FewOf(symptoms.size()));
  std::ranges::nth_element(worst_first, usual, std::greater(), &Symptom::measure);
  for (size_t index = 0; index < patients.size(); ++index) {
    const auto& [measure, is_unbearable, complaint, is_of_store] = symptoms[index];
    if (!is_unbearable || measure <= kFarWorse * usual->measure) continue;
    Record& record = records_.at(patients[index].address);
    record.cause = complaint;
    if (record.out_until <= reviewed_at_) {
      record.out_until = now + first_seconds * std::exp2(record.strikes++);
      record.struck_at = now;
      record.lacks_only_the_store = true;
    }
    record.lacks_only_the_store &= is_of_store;
    record.out_until = std::max(record.out_until, now + kPingSeconds);
  }
}

// Who complains says little, since a sound worker that waits for many has many broken links. So links are
// laid to the end that has the most, then those that are left to the next, and so on.
Health::Symptoms Health::BrokenLinks(const std::vector<Patient>& patients, double now) {
  const auto before = std::exchange(broken_since_, {});
  link_ends_.clear();
  std::map<size_t, std::map<size_t, double>> ages;  // By both ends, in both orders.
  std::vector<const char*> accusations(patients.size());
  std::set<size_t> confirmed;  // The ends of links that both have found silent.
  const auto note = [&](size_t accuser, const Address& peer, const char* accusation) {
    const Patient& one = patients[accuser];
    const auto other = std::ranges::lower_bound(
        patients, peer, {}, [](const Patient& each) -> const Address& { return each.address; });
    if (other == patients.end() || other->address != peer || !other->takes_part || !other->is_heard ||
        !one.is_heard)
      return;
    const std::pair<Address, Address> link = std::minmax(one.address, peer);
    const auto known = before.find(link);
    const double since = broken_since_[link] = known == before.end() ? now : known->second;
    for (const Address& end : {one.address, peer}) {
      if (one.takes_part) link_ends_.insert(end);
      if (known == before.end()) ++records_.at(end).broken_links;
    }
    const size_t accused = other - patients.begin();
    accusations[accused] = accusation;
    if (std::ranges::count(other->says.unreachable(), one.address) > 0) confirmed.insert({accuser, accused});
    // Silence may be congestion, but damage is not.
    ages[accuser][accused] = ages[accused][accuser] =
        now - since + (accusation == kGarbles ? kBrokenLinkSeconds : 0);
  };
  for (size_t index = 0; index < patients.size(); ++index) {
    for (const Address& peer : patients[index].says.unreachable()) note(index, peer, kIsCutOff);
    for (const Address& peer : patients[index].says.garbled()) note(index, peer, kGarbles);
  }

  // In a congested network any worker has some stalled links at any time, and only one that stays broken
  // tells.
  const auto hears_late = [](const Patient& each) { return each.says.late_peer_seconds() >= kPingSeconds; };
  const bool is_congested =
      std::cmp_greater(std::ranges::count_if(patients, hears_late), FewOf(patients.size()));
  Symptoms symptoms(patients.size());
  const auto guilt = [&](const auto& links) {
    const Patient& end = patients[links.first];
    const Record& record = records_.at(end.address);
    return std::tuple(now < record.cut_off_until, links.second.size(), !end.takes_part, record.broken_links,
                      accusations[links.first] != nullptr);
  };
  while (!ages.empty()) {
    const auto worst = ages.extract(std::ranges::max_element(ages, {}, guilt));
    Symptom& symptom = symptoms[worst.key()];
    for (const auto& [peer, age] : worst.mapped()) {
      symptom.measure = is_congested ? std::max(symptom.measure, age) : symptom.measure + age;
      ages[peer].erase(worst.key());
      if (ages[peer].empty()) ages.erase(peer);
    }
    // Congestion explains neither several dead links among prompt ones, nor a relapse.
    const Patient& end = patients[worst.key()];
    Record& record = records_.at(end.address);
    if (!is_congested && confirmed.contains(worst.key()) &&
        worst.mapped().size() > 1 + patients.size() / kPeersPerStalledLink &&
        end.says.late_peer_seconds() < kQuietSeconds)
      record.cut_off_until = now + kHalfLifeSeconds;
    if (now < record.cut_off_until) symptom.measure = INFINITY;
    symptom.is_unbearable = symptom.measure >= kBrokenLinkSeconds;
    symptom.complaint = accusations[worst.key()] == kGarbles ? kGarbles : kIsCutOff;
  }
  return symptoms;
}

}  // namespace nearjoin
