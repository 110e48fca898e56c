#include "tools/audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <format>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "plan/spec.h"
#include "tools/table_scan.h"

namespace nearjoin::tools {
namespace {

constexpr uint64_t kQueryBytes = 64 * kMiB;
constexpr uint64_t kPairs = 2 << 20;  // That the chosen queries should have. Twice as many are kept.
// No cost may grow with the square of the rows that have one vector or one id. So many are always tried.
constexpr uint32_t kRepeats = 16;
// Further rows of all ids share this much work, counted in the dims of a score: a few core-seconds.
constexpr uint64_t kWorkOnRepeats = uint64_t{1} << 32;
constexpr uint64_t kWorkOfRow = 256;
constexpr uint64_t kWorkOfPair = 32;

uint64_t HashOf(std::vector<double> vector, uint64_t key) {
  for (double& value : vector) value += 0.0;  // Both zeros are one value.
  return Hash(std::string_view(reinterpret_cast<const char*>(vector.data()), vector.size() * sizeof(double)),
              key);
}

}  // namespace

Audit::Audit(const JobSpec& job, const PlainCondition& condition, uint64_t queries, uint64_t base_rows,
             size_t dims)
    : job_(job),
      condition_(condition),
      stride_(1 +
              std::max(queries * (sizeof(Query) + dims * sizeof(double)) / kQueryBytes,
                       HasThreshold(job) ? 0 : queries * std::min<uint64_t>(job.k(), base_rows) / kPairs)) {}

size_t Audit::ShardOf(uint64_t tag) { return Hash(tag) % kShards; }

void Audit::AddQueries(const Rows& rows, const RowKeys& keys, const arrow::ArrayVector& carried) {
  std::vector<uint64_t> chosen;
  std::vector<Query> queries;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (Hash(rows.positions()[row], job_.seed()) % stride_ != 0) continue;
    chosen.push_back(row);
    Query& query = queries.emplace_back(QueryAt(rows, keys, row), Hash(ValuesAt(carried, row)));
    query.own_score = PlainScore(job_.metric(), query.vector, query.vector);
  }
  if (chosen.empty()) return;
  const std::lock_guard lock(mutex_);
  if (keys.of_condition) pieces_.push_back(Take(keys.of_condition, ToArray(chosen)));
  for (Query& query : queries) {
    numbers_.emplace(query.id.Tag(), queries_.size());
    queries_.push_back(std::move(query));
  }
}

// Any match drops a row.
void Audit::NoteScore(Query& query, double score) const {
  if (job_.has_dedup() || !Before{IsDistance(job_.metric())}.IsBetter(query.own_score, score))
    Increase(query.matches_as_good);
}

void Audit::AddMatch(const Id& query, double score) {
  if (const auto found = numbers_.find(query.Tag()); found != numbers_.end())
    NoteScore(queries_[found->second], score);
}

void Audit::AddResult(const ResultRows& rows) {
  for (int64_t row = 0; row < rows.size(); ++row) {
    const auto found = numbers_.find(Id::TagAt(*rows.query_ids, row));
    const uint32_t query = found == numbers_.end() ? kNone : found->second;
    const bool is_match = rows.NullsAt(row) == 0;
    const auto has_value = [&](const auto& column) { return column->IsValid(row); };
    if (query != kNone && (Hash(ValuesAt(rows.query_values, row)) != queries_[query].carried ||
                           (!is_match && std::ranges::any_of(rows.base_values, has_value)))) {
      const std::lock_guard lock(mutex_);
      faults_[query] = "carries values that are not its own";
    }
    if (!is_match) continue;
    const uint64_t carried =
        query == kNone || pairs_ >= 2 * kPairs ? 0 : Hash(ValuesAt(rows.base_values, row));
    const uint64_t tag = Id::TagAt(*rows.base_ids, row);
    Shard& shard = shards_[ShardOf(tag)];
    const std::lock_guard lock(shard.mutex);
    Named& named = shard.named[tag];
    if (query == kNone) continue;
    const double score = rows.scores->Value(row);
    NoteScore(queries_[query], score);
    if (pairs_ >= 2 * kPairs) continue;
    ++pairs_;
    const uint32_t next = std::exchange(named.first_pair, shard.pairs.size());
    shard.pairs.emplace_back(score, carried, query, rows.ranks->Value(row), next);
  }
}

void Audit::ExpectCopies() {
  if (!pieces_.empty()) of_condition_ = Concatenate(std::exchange(pieces_, {}));
  const Before before{IsDistance(job_.metric())};
  for (uint32_t number = 0; number < queries_.size(); ++number) {
    const Query& query = queries_[number];
    if (query.matches_as_good > 0 || before.IsBetter(WorstScore(job_), query.own_score)) continue;
    auto& alike = without_copy_[HashOf(query.vector, query.key)];
    if (alike.size() < kRepeats) alike.push_back(number);
  }
}

void Audit::AddBase(const BaseRows& base) {
  for (size_t row = 0; row < base.rows.size(); ++row) ConfirmPairs(base, row);
  if (!without_copy_.empty()) FindLostCopies(base);
}

void Audit::ConfirmPairs(const BaseRows& base, size_t row) {
  const uint64_t tag = Id::TagAt(*base.rows.batch->column(Rows::kId), row);
  Shard& shard = shards_[ShardOf(tag)];
  const auto found = shard.named.find(tag);
  if (found == shard.named.end()) return;
  const std::lock_guard lock(shard.mutex);
  Named& named = found->second;
  named.base_rows = std::min(named.base_rows, kRepeats) + 1;
  if (named.first_pair == kNone) return;
  const bool is_repeat = named.base_rows > kRepeats;
  if (is_repeat && work_on_repeats_ > kWorkOnRepeats) {
    named.first_pair = kNone;
    ++unchecked_ids_;
    return;
  }
  const std::vector<double> vector = Widened(base.rows.vectors().Slice(row, 1));
  const uint64_t carried = Hash(ValuesAt(base.carried, row));
  uint64_t work = kWorkOfRow + vector.size();
  const auto confirms = [&](const Pair& pair) {
    if (pair.carried != carried) return false;
    work += vector.size();
    const double score = PlainScore(job_.metric(), queries_[pair.query].vector, vector);
    return std::bit_cast<uint64_t>(score) == std::bit_cast<uint64_t>(pair.score);
  };
  for (uint32_t* link = &named.first_pair; *link != kNone; work += kWorkOfPair) {
    Pair& pair = shard.pairs[*link];
    if (confirms(pair)) {
      *link = pair.next;
    } else {
      link = &pair.next;
    }
  }
  if (is_repeat) work_on_repeats_ += work;
}

void Audit::FindLostCopies(const BaseRows& base) {
  ScoredPairs pairs;
  for (size_t row = 0; row < base.rows.size(); ++row) {
    const std::vector<double> vector = Widened(base.rows.vectors().Slice(row, 1));
    const auto alike = without_copy_.find(HashOf(vector, base.keys.match[row]));
    if (alike == without_copy_.end()) continue;
    for (const uint32_t query : alike->second) {
      if (queries_[query].vector == vector && MayMatch(job_, queries_[query], base, row))
        pairs.Add(query, row, queries_[query].own_score);
    }
  }
  const std::vector<bool> passes = condition_.Passes(of_condition_, base.keys.of_condition, pairs);
  const std::lock_guard lock(mutex_);
  for (size_t pair = 0; pair < pairs.size(); ++pair) {
    if (!passes[pair]) continue;
    std::set<Id>& lost = lost_copies_[pairs.queries[pair]];
    if (lost.size() < kRepeats) lost.insert(Id::At(*base.rows.batch->column(Rows::kId), pairs.rows[pair]));
  }
}

void Audit::Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids) {
  const std::lock_guard lock(mutex_);
  for (int64_t row = 0; row < query_ids.length(); ++row) {
    const auto found = numbers_.find(Id::TagAt(query_ids, row));
    const auto lost = found == numbers_.end() ? lost_copies_.end() : lost_copies_.find(found->second);
    if (lost != lost_copies_.end() && query_ids.IsValid(row) && base_ids.IsValid(row))
      lost->second.erase(Id::At(base_ids, row));
  }
}

bool Audit::has_unknown_ids() const {
  return std::ranges::any_of(shards_, [](const Shard& shard) {
    return std::ranges::any_of(shard.named, [](const auto& entry) { return entry.second.base_rows == 0; });
  });
}

bool Audit::IsUnknown(uint64_t base_tag) const {
  const auto& named = shards_[ShardOf(base_tag)].named;
  const auto found = named.find(base_tag);
  return found != named.end() && found->second.base_rows == 0;
}

void Audit::Report(Verdict& verdict) const {
  if (unchecked_ids_ > 0) {
    spdlog::warn(
        "so many base rows share their ids that the matches of {} ids were checked only in the sample",
        unchecked_ids_.load());
  }
  for (const auto& [query, what] : faults_) verdict.AddFault(queries_[query].id, what);
  for (const auto& [query, ids] : lost_copies_) {
    if (!ids.empty())
      verdict.AddFault(queries_[query].id,
                       std::format("lacks its copy, base id {}", ids.begin()->ToString()));
  }
  for (const Shard& shard : shards_) {
    for (const auto& [tag, named] : shard.named) {
      for (uint32_t next = named.first_pair; next != kNone; next = shard.pairs[next].next) {
        const Pair& pair = shard.pairs[next];
        verdict.AddFault(
            queries_[pair.query].id,
            std::format("has at rank {} a score or values that are not its base row's", pair.rank));
      }
    }
  }
}

}  // namespace nearjoin::tools
