// Three passes, each in pieces: the queries, the result, the base. Between them a query costs 48 bytes.
// Under options that forbid pairs, or to name a wrong id, a fourth reads the result again.
#include "tools/verify.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <set>
#include <unordered_map>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "partition/columns.h"
#include "table/file/columns.h"
#include "tools/audit.h"
#include "tools/brute_force.h"
#include "tools/pin.h"
#include "tools/recorded_inputs.h"
#include "tools/result_columns.h"
#include "tools/result_reader.h"
#include "tools/seams.h"
#include "tools/table_scan.h"

namespace nearjoin {
namespace tools {
namespace {

// What is known of each query. The counts are added to by many threads.
struct Tally {
  uint64_t tag = 0;
  uint64_t position = UINT64_MAX;  // Stays so for an invalid row.
  uint64_t key = kNullKey;
  uint64_t rank_hashes = 0;  // Their sum tells which ranks there are, in whatever order they come.
  uint32_t matches = 0;
  uint32_t null_rows = 0;
  uint64_t selves = 0;  // Base rows with its id and key.
};

class Verifier {
 public:
  // Without a share it checks every query, and with one only the sample. The arguments outlive this.
  Verifier(Store& store, const JobSpec& job, const Pinned& pinned, OpenedTables tables,
           std::optional<Share> share, Pool& pool)
      : store_(store),
        job_(job),
        pinned_(pinned),
        share_(share),
        pool_(pool),
        before_{IsDistance(job.metric())},
        result_(store, pinned.result(), share.value_or(Share())),
        queries_(std::move(tables.queries)),
        base_(std::move(tables.base)),
        columns_(job, result_.schema(), queries_, base_),
        condition_(job, queries_, base_),
        audit_(job, condition_, share ? 0 : queries_.rows(), base_.rows(), queries_.dims()) {
    if (!share_ && (SkipsRows() || !job_.match_on().empty())) rules_.emplace(condition_);
    ReadQueries();
  }

  Verdict CheckWhole() {
    ReadResult();
    ReadBase();
    CheckCounts();
    verdict_.queries = tallies_.size();
    Findings findings = TakeFindings();
    Judge(job_, findings.answers, findings.verdict);
    return std::move(findings.verdict);
  }

  Digest ReadResult() {
    Digest digest;
    result_.ForEachBatch(columns_.names(), pool_, [&](const arrow::RecordBatch& batch) {
      const ResultRows rows = columns_.Decode(batch);
      CheckRows(rows);
      if (!share_) audit_.AddResult(rows);
      if (share_) digest.Add(DigestBatch(batch));
    });
    return digest;
  }

  std::optional<Digest> FullDigest() const {
    if (MayHaveFewer() || !job_.match_on().empty() || job_.exclude_self()) return std::nullopt;
    if (queries_.has_ids() && !job_.queries().skip_invalid())
      return DigestOfFullResult(store_, ListedShare(pinned_.queries(), *share_), job_.k(), pool_);
    Digest digest;
    const auto add = [&](const Rows& rows) { digest.Add(DigestOfFullResult(rows, job_.k())); };
    if (queries_.has_ids()) {
      ForEachRange(store_, OpenQueries(store_, job_, pinned_, *share_, pool_), pool_, add);
    } else {
      // Positions count through all files, so each part has the whole table, and takes its share of the rows.
      const auto ranges = CutRanges(queries_, 1 + kRangeBytes / RowBytes(queries_));
      pool_.ParallelFor(ranges.size(), [&](size_t range) {
        if (share_->Has(range)) add(ReadRows(store_, queries_, ranges[range]));
      });
    }
    return digest;
  }

  // The base row behind a match may be in any part's share, so each part needs all the matches. If a query's
  // k are real, as the jury will see, no row that is worse than all of them is among its true neighbours.
  void TakeMatches(std::span<const Answer> given) {
    auto answer = given.begin();
    for (size_t query = 0; query < sample_.size(); ++query) {
      if (sample_[query].vector.empty()) continue;
      Require(answer != given.end() && answer->query == sample_[query].id, "the answers of this sample");
      const auto& matches = answer++->matches;
      for (const auto& [rank, match] : matches) {
        Claim(query, rank, match.id.Tag(), match);
        audit_.AddMatch(sample_[query].id, match.score);
      }
      if (matches.size() == job_.k()) sample_[query].worst_wanted = matches.rbegin()->second.score;
    }
  }

  void ReadBase() {
    ForEachExclusion([&](const auto& query_ids, const auto& base_ids) { Exclude(query_ids, base_ids); });
    // A part of an exact check has not seen all matches, and brute force finds any copy for it.
    if (!share_ || job_.approx()) audit_.ExpectCopies();
    BruteForce brute_force(job_, condition_, sample_, std::max(queries_.dims(), base_.dims()));
    ScanBase(brute_force);
    if (audit_.has_lost_copies())
      ForEachExclusion(
          [&](const auto& query_ids, const auto& base_ids) { audit_.Exclude(query_ids, base_ids); });
    if (rules_ || audit_.has_unknown_ids()) CheckPairs();
    std::unordered_map<std::string_view, uint64_t> numbers;
    for (const auto& file : pinned_.base().listing().files()) numbers.emplace(file.url(), numbers.size());
    for (size_t query = 0; query < sample_.size(); ++query) {
      for (const Match& match : brute_force.Neighbours(query)) {
        Match& kept = answers_[query].truth.emplace_back(match);
        if (share_) kept.file = numbers.at(FileAt(base_, match.position).url());
      }
    }
  }

  // With the answers of the sampled queries that are valid.
  Findings TakeFindings() {
    if (verdict_.ok()) audit_.Report(verdict_);  // It would name most other faults a second time.
    Findings findings{std::move(verdict_)};
    for (size_t query = 0; query < sample_.size(); ++query) {
      if (!sample_[query].vector.empty())
        findings.answers.emplace_back(std::move(answers_[query])).query = sample_[query].id;
    }
    return findings;
  }

 private:
  void Fault(const Id& query, const std::string& what) {
    const std::lock_guard lock(mutex_);
    verdict_.AddFault(query, what);
  }

  // Ids are not kept, so this one is read again if it is to be shown.
  void Fault(const Tally& query, const std::string& what) {
    const bool shown = verdict_.fault_count < Verdict::kFaultsShown;
    Fault(shown ? Id::At(*ReadRows(store_, queries_, RangeOf(query.position, 1)).batch->column(Rows::kId), 0)
                : Id{},
          what);
  }

  RowKeys AllKeysOf(table::Term::Side side, const Rows& rows) const {
    RowKeys keys{KeysOf(rows, job_.match_on_size())};
    for (int later = job_.differ_on_size() - 1; later >= 0; --later)
      keys.differ.push_back(KeysOf(rows, 1, later + job_.match_on_size()));
    keys.of_condition = condition_.ColumnsOf(side, rows);
    if (side == table::Term::kBase && !job_.distinct_on().empty())
      keys.groups = KeysOf({Columns::OfBase(job_).group_keys.Of(rows.batch)}, job_.distinct_on_size());
    return keys;
  }

  // Only for sampled queries is it then known how many rows they may have.
  bool SkipsRows() const {
    return !job_.differ_on().empty() || !job_.exclude().empty() || !job_.where().empty() ||
           !job_.distinct_on().empty() || job_.has_dedup();
  }
  bool MayHaveFewer() const { return std::isfinite(WorstScore(job_)) || SkipsRows(); }

  void ReadQueries() {
    sample_.resize(pinned_.sample_positions_size());
    answers_.resize(sample_.size());
    carried_.resize(sample_.size());
    tallies_.resize(share_ ? sample_.size() : queries_.rows());
    const auto take = [&](const Rows& rows) {
      const auto ids = rows.batch->column(Rows::kId);
      const RowKeys keys = AllKeysOf(table::Term::kQuery, rows);
      if (rules_) rules_->AddQueries(*ids, keys);
      const arrow::ArrayVector carried = columns_.CarriedByQueries(rows);
      audit_.AddQueries(rows, keys, carried);
      for (size_t row = 0; row < rows.size(); ++row) {
        const uint64_t position = rows.positions()[row];
        const auto sampled = SampleAt(position);
        tallies_[share_ ? *sampled : position] = {Id::TagAt(*ids, row), position, keys.match[row]};
        if (sampled) {
          sample_[*sampled] = QueryAt(rows, keys, row);
          if (keys.of_condition)
            sample_[*sampled].of_condition = Take(keys.of_condition, ToArray(std::vector{row}));
          carried_[*sampled] = ValuesAt(carried, row);
        }
      }
    };
    if (!share_) {
      ForEachRange(store_, queries_, pool_, take);
    } else {
      ForEachSampleRow(store_, pinned_, queries_, pool_,
                       [&](size_t /*place*/, const Rows& row) { take(row); });
    }
    std::erase_if(tallies_, [](const Tally& query) { return query.position == UINT64_MAX; });
    std::ranges::sort(tallies_, {}, &Tally::tag);
    for (const Tally& query : tallies_) {
      if (query.key != kNullKey) group_rows_.try_emplace(query.key);
    }
  }

  void ForEachExclusion(const std::function<void(const arrow::Array&, const arrow::Array&)>& visit) {
    if (job_.exclude().empty()) return;
    if (!exclusions_) exclusions_ = OpenSnapshotWithoutVectors(store_, pinned_.exclusions(), pool_);
    ForEachRange(store_, *exclusions_, pool_, [&](const Rows& rows) {
      const auto type = table::HeldIdType(*AttributeSchema(*exclusions_)->field(1), job_.exclude());
      visit(*rows.batch->column(Rows::kId), *Unwrap(CastValues(*rows.batch->column(Rows::kOthers), type)));
    });
  }

  void Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids) {
    if (rules_) rules_->Exclude(query_ids, base_ids);
    for (int64_t row = 0; row < base_ids.length(); ++row) {
      const Tally* query = Find(Id::TagAt(query_ids, row));
      const auto sampled = query != nullptr ? SampleAt(query->position) : std::nullopt;
      if (!sampled || base_ids.IsNull(row) || sample_[*sampled].id != Id::At(query_ids, row)) continue;
      const std::lock_guard lock(mutex_);
      sample_[*sampled].excluded.insert(Id::At(base_ids, row));
    }
  }

  std::optional<size_t> SampleAt(uint64_t position) const {
    const auto& positions = pinned_.sample_positions();
    const auto found = std::ranges::lower_bound(positions, position);
    if (found == positions.end() || *found != position) return std::nullopt;
    return found - positions.begin();
  }

  Tally* Find(uint64_t tag) {
    const auto found = std::ranges::lower_bound(tallies_, tag, {}, &Tally::tag);
    return found != tallies_.end() && found->tag == tag ? &*found : nullptr;
  }

  void Claim(size_t sampled, int32_t rank, uint64_t base_tag, Match match) {
    const std::lock_guard lock(mutex_);
    claims_[base_tag].ranks.emplace(sampled, rank);
    answers_[sampled].matches[rank] = std::move(match);
  }

  void CheckRows(const ResultRows& rows) {
    Increase<uint64_t>(verdict_.result_rows, rows.size());
    const auto& [query_ids, ranks, base_ids, scores, query_values, base_values] = rows;
    // Whether the row has the match that comes after the row before it.
    const auto follows = [&](int64_t row) {
      return row > 0 && row < rows.size() && ranks->IsValid(row - 1) && ranks->IsValid(row) &&
             ranks->Value(row - 1) + int64_t{1} == ranks->Value(row) &&
             Id::TagAt(*query_ids, row - 1) == Id::TagAt(*query_ids, row);
    };

    Tally* query = nullptr;
    std::optional<size_t> sampled;
    std::optional<Match> previous;
    uint64_t copies = 0;
    for (int64_t row = 0; row < rows.size(); ++row) {
      const auto fault = [&](const std::string& what) { Fault(Id::At(*query_ids, row), what); };
      if (const uint64_t tag = Id::TagAt(*query_ids, row); query == nullptr || query->tag != tag) {
        query = Find(tag);
        sampled = query != nullptr ? SampleAt(query->position) : std::nullopt;
        previous.reset();
      }
      if (query == nullptr || query_ids->IsNull(row)) {
        if (!share_) fault("is in the result, but not among the queries");
        continue;
      }
      if (sampled) Increase(answers_[*sampled].rows);
      if (sampled && ValuesAt(query_values, row) != carried_[*sampled]) {
        fault(std::format("carries {}, not {}", ValuesAt(query_values, row), carried_[*sampled]));
      }
      if (const int nulls = rows.NullsAt(row); nulls > 0) {
        Increase(query->null_rows);
        if (nulls < 3) fault("has a row that is partly null");
        previous.reset();
        continue;
      }
      const int32_t rank = ranks->Value(row);
      Increase(query->matches);
      Increase(query->rank_hashes, Hash(rank));
      Match match{scores->Value(row), Id::At(*base_ids, row)};
      if (!std::isfinite(match.score) || before_.IsBetter(WorstScore(job_), match.score)) {
        fault(std::format("has the score {}, which the job does not admit", match.score));
      }
      if (job_.exclude_self() && match.id == Id::At(*query_ids, row)) fault("is matched with itself");
      const uint64_t base_tag = Id::TagAt(*base_ids, row);
      const auto compare = [&](const Match& earlier, const Match& later, int64_t later_rank,
                               uint64_t copies_so_far) {
        if (before_(later, earlier)) fault(std::format("has rank {} out of order", later_rank));
        if (before_(earlier, later) || before_(later, earlier)) return uint64_t{1};
        const std::lock_guard lock(mutex_);
        Claims& claims = claims_[base_tag];
        if (copies_so_far >= claims.copies)
          std::tie(claims.copies, claims.query) = std::pair(copies_so_far + 1, query);
        return copies_so_far + 1;
      };
      const auto meet = [&](int64_t seam, bool is_after) {
        if (seam < 1 || std::cmp_greater_equal(seam, job_.k())) return;
        if (const auto both = seams_.Meet(query->tag, seam, match, is_after))
          compare(both->first, both->second, seam + 1, 1);
      };
      copies = previous && follows(row) ? compare(*previous, match, rank, copies) : 1;
      if (!follows(row)) meet(rank - int64_t{1}, /*is_after=*/true);
      if (!follows(row + 1)) meet(rank, /*is_after=*/false);
      previous = match;
      if (!sampled) continue;
      match.carried = ValuesAt(base_values, row);
      Claim(*sampled, rank, base_tag, std::move(match));
    }
  }

  void ScanBase(BruteForce& brute_force) {
    ForEachRange(store_, base_, pool_, [&](const Rows& rows) {
      Increase<uint64_t>(verdict_.base_rows, rows.size());
      const BaseRows base{rows, AllKeysOf(table::Term::kBase, rows), columns_.CarriedByBase(rows)};
      brute_force.Add(base);
      audit_.AddBase(base);
      const auto ids = rows.batch->column(Rows::kId);
      if (rules_) rules_->AddBase(*ids, base.keys);
      std::unordered_map<uint64_t, uint64_t> groups;
      for (size_t row = 0; row < rows.size(); ++row) {
        ++groups[base.keys.match[row]];
        const uint64_t tag = Id::TagAt(*ids, row);
        Tally* self = job_.exclude_self() ? Find(tag) : nullptr;
        if (self != nullptr && self->key == base.keys.match[row] && self->key != kNullKey)
          Increase(self->selves);
        const auto claims = claims_.find(tag);
        if (claims == claims_.end()) continue;
        Increase(claims->second.base_rows);
        for (const auto& [query, rank] : claims->second.ranks) {
          const auto score = job_.approx() ? brute_force.Score(query, base, row) : std::nullopt;
          if (!score) continue;
          const Match match{*score, Id::At(*ids, row), 0, ValuesAt(base.carried, row)};
          const std::lock_guard lock(mutex_);
          if (!IsSame(match, answers_[query].matches[rank])) continue;
          ++answers_[query].confirmed[rank];
          if (!base.keys.groups.empty()) answers_[query].groups[rank].insert(base.keys.groups[row]);
        }
      }
      for (const auto& [key, count] : groups) {
        if (const auto group = group_rows_.find(key); group != group_rows_.end())
          Increase(group->second, count);
      }
    });
  }

  void CheckPairs() {
    if (rules_) rules_->Seal();
    result_.ForEachBatch(columns_.names(), pool_, [&](const arrow::RecordBatch& batch) {
      const ResultRows rows = columns_.Decode(batch);
      const std::vector<bool> allowed = rules_ ? rules_->Allowed(rows) : std::vector(rows.size(), true);
      for (int64_t row = 0; row < rows.size(); ++row) {
        if (rows.query_ids->IsNull(row) || rows.base_ids->IsNull(row)) continue;
        const Id query = Id::At(*rows.query_ids, row);
        const Id base = Id::At(*rows.base_ids, row);
        if (audit_.IsUnknown(base.Tag())) {
          Fault(query, std::format("has base id {}, which is not among the base's rows", base.ToString()));
        } else if (!allowed[row]) {
          Fault(query, std::format("has base id {}, which the options do not allow", base.ToString()));
        }
      }
      if (!job_.distinct_on().empty()) CheckGroups(rows);
    });
  }

  // A query's rows may lie anywhere in the result, so its groups are kept until all have come.
  void CheckGroups(const ResultRows& rows) {
    std::vector<std::tuple<int64_t, const Tally*, uint64_t>> matches;
    for (int64_t row = 0; row < rows.size(); ++row) {
      if (rows.query_ids->IsNull(row) || rows.NullsAt(row) > 0) continue;
      if (const Tally* query = Find(Id::TagAt(*rows.query_ids, row)))
        matches.emplace_back(row, query, rules_->GroupOf(Id::At(*rows.base_ids, row)));
    }
    const std::lock_guard lock(mutex_);
    for (const auto& [row, query, group] : matches) {
      GroupsGiven& given = groups_given_[query];
      if (group != kNullKey && !given.groups.insert(group).second) {
        verdict_.AddFault(Id::At(*rows.query_ids, row),
                          std::format("has base id {}, and another row of its group",
                                      Id::At(*rows.base_ids, row).ToString()));
      }
      if (++given.matches == query->matches) groups_given_.erase(query);
    }
  }

  void CheckCounts() {
    std::vector<uint64_t> rank_hashes{0};  // Of the ranks from 1 to each count.
    while (rank_hashes.size() <= job_.k())
      rank_hashes.push_back(rank_hashes.back() + Hash(rank_hashes.size()));
    for (const Tally& query : tallies_) {
      const uint64_t candidates = query.key == kNullKey ? 0 : group_rows_.at(query.key) - query.selves;
      const uint64_t expected = std::min<uint64_t>(job_.k(), candidates);
      const uint32_t null_rows = job_.keep_unmatched() && query.matches == 0 ? 1 : 0;
      if (query.matches > expected || (query.matches < expected && !MayHaveFewer())) {
        Fault(query, std::format("has {} matches, not {}", query.matches, expected));
      } else if (query.rank_hashes != rank_hashes[query.matches]) {
        Fault(query, std::format("has ranks other than 1 to {}", query.matches));
      } else if (query.null_rows != null_rows) {
        Fault(query, std::format("has {} null rows, not {}", query.null_rows, null_rows));
      }
    }
    for (const auto& [tag, claims] : claims_) {
      if (claims.copies > 1 && claims.copies > claims.base_rows)
        Fault(*claims.query, "has one base row twice");
    }
  }

  // What the result says of one base id, to be checked when the base is read.
  struct Claims {
    std::set<std::pair<size_t, int32_t>> ranks;  // In the sample's answers.
    uint64_t copies = 0;                         // The most that one query has of it, all with one score.
    const Tally* query = nullptr;
    uint64_t base_rows = 0;
  };

  struct GroupsGiven {
    absl::flat_hash_set<uint64_t> groups;
    uint32_t matches = 0;
  };

  Store& store_;
  const JobSpec& job_;
  const Pinned& pinned_;
  std::optional<Share> share_;
  Pool& pool_;
  Before before_;
  ResultReader result_;
  Snapshot queries_;
  Snapshot base_;
  std::optional<Snapshot> exclusions_;
  ResultColumns columns_;
  PlainCondition condition_;
  Audit audit_;

  std::vector<Tally> tallies_;                         // In order of tag.
  std::unordered_map<uint64_t, uint64_t> group_rows_;  // The base rows for each key that a query has.
  std::vector<SampledQuery> sample_;
  std::vector<std::string> carried_;  // Of each sampled query, as ValuesAt gives them.

  std::optional<PairRules> rules_;  // Only for the whole result.
  Seams seams_;

  std::mutex mutex_;  // Guards what follows.
  std::vector<Answer> answers_;
  std::unordered_map<uint64_t, Claims> claims_;
  std::unordered_map<const Tally*, GroupsGiven> groups_given_;
  Verdict verdict_;
};

}  // namespace
}  // namespace tools

tools::Verdict Verify(Store& store, const JobSpec& job, uint64_t sample_size, Pool& pool) {
  const auto check = [&] {
    const tools::Pinned pinned = tools::Pin(store, job, sample_size, 1, pool);
    return tools::Verifier(store, job, pinned, OpenTables(store, job, pinned, {}, pool), std::nullopt, pool)
        .CheckWhole();
  };
  tools::Verdict verdict = check();
  // Under a threshold few queries may have a neighbour. Only a result that looks wrong pays for more.
  constexpr int kLargerSamples = 2;
  constexpr uint64_t kGrowth = 8;
  for (int drawn = 0; drawn < kLargerSamples; ++drawn) {
    if (!verdict.ok() || !verdict.doubts_recall || sample_size >= verdict.queries) break;
    sample_size *= kGrowth;
    verdict = check();
  }
  if (!verdict.ok()) tools::RecordedInputs(store, job).RequireUnchanged(pool);
  return verdict;
}

std::pair<tools::Findings, uint64_t> VerifyPart(Store& store, const JobSpec& job, uint64_t sample_size,
                                                Share share, Pool& pool) {
  share.Validate();
  const tools::Pinned pinned = tools::Pin(store, job, sample_size, share.parts, pool);
  const tools::OpenedTables tables = OpenTables(store, job, pinned, share, pool);
  tools::Verifier verifier(store, job, pinned, tables, share.is_whole() ? std::nullopt : std::optional(share),
                           pool);
  verifier.ReadResult();
  if (job.approx() && !share.is_whole()) {
    tools::Verifier of_all(store, job, pinned, tables, Share(), pool);
    of_all.ReadResult();
    verifier.TakeMatches(of_all.TakeFindings().answers);
  }
  verifier.ReadBase();
  tools::Findings findings = verifier.TakeFindings();
  uint64_t subject = Hash(pinned.result().identity(), tables.base.table_version());
  for (const tools::Answer& answer : findings.answers) subject = Hash(answer.query.ToString(), subject);
  return {std::move(findings), subject};
}

tools::Findings VerifyResultShare(Store& store, const JobSpec& job, const tools::Pinned& pinned, Share share,
                                  Pool& pool) {
  tools::Verifier verifier(store, job, pinned, OpenTables(store, job, pinned, share, pool), share, pool);
  const tools::Digest digest = verifier.ReadResult();
  tools::Findings findings = verifier.TakeFindings();
  findings.digest = digest;
  findings.full = verifier.FullDigest();
  return findings;
}

tools::Findings VerifyBaseShare(Store& store, const JobSpec& job, const tools::Pinned& pinned,
                                std::span<const tools::Answer> given, Share share, Pool& pool) {
  tools::Verifier verifier(store, job, pinned, OpenTables(store, job, pinned, share, pool), share, pool);
  verifier.TakeMatches(given);
  verifier.ReadBase();
  tools::Findings findings = verifier.TakeFindings();
  for (tools::Answer& answer : findings.answers) answer.matches.clear();
  return findings;
}

}  // namespace nearjoin
