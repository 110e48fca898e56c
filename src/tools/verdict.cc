#include "tools/verdict.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <format>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "plan/spec.h"

namespace nearjoin::tools {
namespace {

using nlohmann::json;

constexpr uint64_t kMatchesThatCount = 1000;  // For the recall of one query.
constexpr uint64_t kTellingQueries = 200;     // A sample of so many with a neighbour is large enough.

std::string Describe(const Match& match) {
  return std::format("base id {} with score {}{}{}", match.id.ToString(), match.score,
                     match.carried.empty() ? "" : " and values ", match.carried);
}

void JudgeExact(const Answer& answer, Verdict& verdict) {
  int32_t rank = 0;
  for (const Match& expected : answer.truth) {
    const auto given = answer.matches.find(++rank);
    if (given != answer.matches.end() && IsSame(given->second, expected)) continue;
    return verdict.AddFault(
        answer.query, std::format("has {} at rank {}, where brute force has {}",
                                  given == answer.matches.end() ? "nothing" : Describe(given->second), rank,
                                  Describe(expected)));
  }
  if (answer.matches.size() > answer.truth.size()) {
    verdict.AddFault(answer.query, std::format("has {} matches, where brute force has {} that are as good",
                                               answer.matches.size(), answer.truth.size()));
  }
}

// Returns how many of the matches are among the true neighbours.
uint64_t JudgeApproximate(const JobSpec& job, const Answer& answer, Verdict& verdict) {
  const Before before{IsDistance(job.metric())};
  if (answer.matches.size() < answer.truth.size() && !HasThreshold(job)) {
    verdict.AddFault(answer.query,
                     std::format("has {} matches, not {}", answer.matches.size(), answer.truth.size()));
  }
  std::set<uint64_t> groups_given;
  for (const auto& [rank, groups] : answer.groups) {
    if (groups.size() == 1 && *groups.begin() != kNullKey && !groups_given.insert(*groups.begin()).second)
      verdict.AddFault(answer.query, std::format("has at rank {} a second row of one group", rank));
  }
  uint64_t found = 0;
  std::map<std::tuple<double, Id, std::string>, uint64_t> copies;
  for (const auto& [rank, match] : answer.matches) {
    const auto confirmed = answer.confirmed.find(rank);
    if (confirmed == answer.confirmed.end() ||
        ++copies[{match.score, match.id, match.carried}] > confirmed->second) {
      verdict.AddFault(answer.query, std::format("has {}, which is no match of it", Describe(match)));
    } else if (job.has_dedup() ||
               (!answer.truth.empty() && !before.IsBetter(answer.truth.back().score, match.score))) {
      ++found;  // A tie with the k-th neighbour is as good as it, and any match drops a row.
    }
  }
  return found;
}

// A query's recall is between 0 and 1, so Hoeffding's bound holds for the mean of a sample.
bool IsFarBelow(double mean, double asked, uint64_t queries) {
  constexpr double kSlack = 0.03;  // The job's own estimate has an error too.
  constexpr double kFalseAlarms = 1e-6;
  const double least = asked - kSlack;
  if (mean >= least) return false;
  const auto term = [](double seen, double due) { return seen == 0 ? 0 : seen * std::log(seen / due); };
  return static_cast<double>(queries) * (term(mean, least) + term(1 - mean, 1 - least)) >
         -std::log(kFalseAlarms);
}

// Ids and values may be any bytes, and scores must keep their bits.
std::string FromBase64(const json& text) {
  std::string bytes;
  if (absl::Base64Unescape(text.get<std::string>(), &bytes)) return bytes;
  throw Error(ErrorKind::kInput, "the findings of a part are damaged");
}

json IdToJson(const Id& id) {
  if (id.text) return {absl::Base64Escape(*id.text), id.is_binary};
  return {static_cast<int64_t>(id.number >> 64), static_cast<uint64_t>(id.number), id.scale};
}

Id ToId(const json& id) {
  if (id.at(0).is_string()) return {.text = FromBase64(id.at(0)), .is_binary = id.at(1)};
  return {.number = __int128{id.at(0).get<int64_t>()} << 64 | id.at(1).get<uint64_t>(), .scale = id.at(2)};
}

json MatchToJson(const Match& match) {
  return {std::bit_cast<uint64_t>(match.score), IdToJson(match.id), match.position,
          absl::Base64Escape(match.carried),    match.file,         match.group};
}

Match ToMatch(const json& match) {
  return {std::bit_cast<double>(match.at(0).get<uint64_t>()),
          ToId(match.at(1)),
          match.at(2),
          FromBase64(match.at(3)),
          match.at(4),
          match.at(5)};
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Digest, rows, of_ranks, without_scores, with_scores)

void Verdict::AddFault(const Id& query, const std::string& what) {
  AddFault(std::format("query {} {}", query.ToString(), what));
}

void Verdict::AddFault(std::string sentence) {
  if (++fault_count <= kFaultsShown) faults.push_back(std::move(sentence));
}

bool IsSame(const Match& a, const Match& b) {
  return std::bit_cast<uint64_t>(a.score) == std::bit_cast<uint64_t>(b.score) && a.id == b.id &&
         a.carried == b.carried;
}

void Judge(const JobSpec& job, std::span<const Answer> answers, Verdict& verdict) {
  verdict.sampled_queries = answers.size();
  uint64_t wanted = 0;
  uint64_t found = 0;
  // The job's promise is about the mean of the queries that have a neighbour.
  uint64_t counted = 0;
  double recalls = 0;
  for (const Answer& answer : answers) {
    if (!job.approx()) {
      JudgeExact(answer, verdict);
      continue;
    }
    const uint64_t own = JudgeApproximate(job, answer, verdict);
    wanted += answer.truth.size();
    found += own;
    if (answer.truth.empty()) continue;
    ++counted;
    const uint64_t due = std::min<uint64_t>(answer.truth.size(), kMatchesThatCount);
    recalls += static_cast<double>(std::min(own, due)) / static_cast<double>(due);
  }
  if (job.approx()) verdict.recall = wanted == 0 ? 1 : static_cast<double>(found) / wanted;
  const double mean = counted == 0 ? 1 : recalls / static_cast<double>(counted);
  if (!job.approx() || job.nprobe() > 0) return;
  verdict.doubts_recall = IsFarBelow(mean, job.recall(), kTellingQueries);
  if (!IsFarBelow(0, job.recall(), counted)) verdict.too_few_with_neighbours = counted;
  if (IsFarBelow(mean, job.recall(), counted)) {
    verdict.AddFault(
        std::format("the recall of {} sampled queries is {:.3f}, far below {}", counted, mean, job.recall()));
  }
}

json FindingsToJson(const Findings& findings, bool names_all) {
  json answers = json::array();
  for (const Answer& answer : findings.answers) {
    if (!names_all && answer.rows == 0 && answer.confirmed.empty() && answer.truth.empty()) {
      answers.push_back(nullptr);
      continue;
    }
    json matches = json::array();
    for (const auto& [rank, match] : answer.matches) matches.push_back({rank, MatchToJson(match)});
    json truth = json::array();
    for (const Match& match : answer.truth) truth.push_back(MatchToJson(match));
    answers.push_back({{"query", IdToJson(answer.query)},
                       {"rows", answer.rows},
                       {"matches", matches},
                       {"confirmed", answer.confirmed},
                       {"groups", answer.groups},
                       {"truth", truth}});
  }
  const Verdict& verdict = findings.verdict;
  return {{"base_rows", verdict.base_rows},
          {"result_rows", verdict.result_rows},
          {"fault_count", verdict.fault_count},
          {"faults", verdict.faults},
          {"digest", findings.digest},
          {"full", findings.full ? json(*findings.full) : json()},
          {"answers", answers}};
}

void Jury::Hear(const json& findings) {
  Verdict& verdict = all_.verdict;
  verdict.base_rows += findings.at("base_rows").get<uint64_t>();
  verdict.result_rows += findings.at("result_rows").get<uint64_t>();
  verdict.fault_count += findings.at("fault_count").get<uint64_t>();
  for (const json& fault : findings.at("faults")) {
    if (verdict.faults.size() < Verdict::kFaultsShown) verdict.faults.push_back(fault);
  }
  all_.digest.Add(findings.at("digest"));
  if (const json& full = findings.at("full"); !full.is_null())
    (all_.full ? *all_.full : all_.full.emplace()).Add(full);
  all_.answers.resize(findings.at("answers").size());
  for (size_t query = 0; query < all_.answers.size(); ++query) {
    const json& heard = findings.at("answers").at(query);
    if (heard.is_null()) continue;
    Answer& answer = all_.answers[query];
    answer.query = ToId(heard.at("query"));
    answer.rows += heard.at("rows").get<uint64_t>();
    for (const json& row : heard.at("matches")) answer.matches[row.at(0)] = ToMatch(row.at(1));
    for (const json& row : heard.at("confirmed")) answer.confirmed[row.at(0)] += row.at(1).get<uint64_t>();
    for (const json& row : heard.at("groups"))
      answer.groups[row.at(0)].merge(row.at(1).get<std::set<uint64_t>>());
    for (const json& row : heard.at("truth"))
      AddToBest(ToMatch(row), Before{IsDistance(job_.metric())}, job_.k(), answer.truth);
  }
}

Verdict Jury::Decide() {
  if (const auto& full = all_.full; full && all_.verdict.base_rows >= job_.k()) {
    all_.verdict.queries = full->rows / job_.k();
    if (full->rows != all_.digest.rows || full->of_ranks != all_.digest.of_ranks)
      all_.verdict.AddFault(DescribeWrongRanks(all_.digest.rows, full->rows));
  }
  for (const Answer& answer : all_.answers) {
    const auto& matches = answer.matches;
    const uint64_t rows = std::max<uint64_t>(matches.size(), job_.keep_unmatched() ? 1 : 0);
    const bool is_ranked = matches.empty() || (matches.begin()->first == 1 &&
                                               std::cmp_equal(matches.rbegin()->first, matches.size()));
    if (answer.rows != rows || !is_ranked || matches.size() > job_.k())
      all_.verdict.AddFault(answer.query, std::format("has {} rows, whose ranks are wrong", answer.rows));
    const auto is_misordered = [&](const auto& earlier, const auto& later) {
      return Before{IsDistance(job_.metric())}(later.second, earlier.second);
    };
    if (std::ranges::adjacent_find(matches, is_misordered) != matches.end())
      all_.verdict.AddFault(answer.query, "has ranks out of order");
  }
  Judge(job_, all_.answers, all_.verdict);
  return all_.verdict;
}

}  // namespace nearjoin::tools
