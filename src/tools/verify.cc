// Three passes, each in pieces: the queries, the result, the base. Between them a query costs 48 bytes.
// Under options that forbid pairs, a fourth reads the result's ids again.
#include "tools/verify.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "plan/spec.h"
#include "table/file/columns.h"
#include "table/joined_tables.h"
#include "table/listing.h"
#include "tools/brute_force.h"
#include "tools/recorded_inputs.h"
#include "tools/result_columns.h"
#include "tools/result_reader.h"
#include "tools/seams.h"
#include "tools/table_scan.h"

namespace nearjoin {
namespace tools {
namespace {

constexpr size_t kSampledFiles = 16;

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
  Verifier(Store& store, const JobSpec& job, Share share, Pool& pool)
      : store_(store),
        job_(job),
        share_(share),
        pool_(pool),
        before_{job.metric() == JobSpec::L2},
        result_(store, job.out(), job.partition(), share),
        recorded_(store, job) {}

  Verdict CheckWhole(uint64_t sample_size) {
    if (SkipsRows() || !job_.match_on().empty()) rules_.emplace();
    const std::vector<Answer> answers = Gather(sample_size);
    CheckCounts();
    if (rules_) CheckPairs();
    Judge(job_, answers, verdict_);
    if (!verdict_.ok()) recorded_.RequireUnchanged(pool_);
    return std::move(verdict_);
  }

  std::pair<Findings, uint64_t> CheckPart(uint64_t sample_size) {
    std::vector<Answer> answers = Gather(sample_size);
    uint64_t subject = Hash(result_.identity(), base_.delta_version());
    for (Answer& answer : answers) {
      subject = Hash(answer.query.ToString(), subject);
      for (Match& match : answer.truth) match.file = FileAt(base_, match.position).url();
    }
    return {{std::move(verdict_), std::move(answers)}, subject};
  }

 private:
  std::vector<Answer> Gather(uint64_t sample_size) {
    const TableSpec base = recorded_.AsJoined("base", job_.base());
    base_ = OpenWithKeys(store_, ShareOf(base, share_), "base", BaseKeyColumns(job_), pool_);
    if (const auto dims = DimsOfWhole(base)) base_.set_dims(*dims);
    OpenQueries(sample_size);
    SettlePartitionKeys(queries_, base_, job_.differ_on_size() + job_.match_on_size());
    if (queries_.dims() != base_.dims() && queries_.dims() > 0 && base_.dims() > 0) {
      throw Error(ErrorKind::kInput, std::format("the queries have {} dims, and the base has {}",
                                                 queries_.dims(), base_.dims()));
    }
    columns_.emplace(job_, result_.schema(), queries_, base_);
    ReadQueries();
    if (!job_.exclude().empty()) ReadExclusions();
    result_.ForEachBatch(columns_->names(), pool_,
                         [&](const arrow::RecordBatch& batch) { CheckRows(columns_->Decode(batch)); });
    if (job_.approx() && !share_.is_whole()) ReadOtherShares();
    BruteForce brute_force(job_, sample_, std::max(queries_.dims(), base_.dims()));
    ReadBase(brute_force);
    return TakeAnswers(brute_force);
  }

  // Which rows the join skipped depends on the length of the whole table's vectors.
  std::optional<uint32_t> DimsOfWhole(const TableSpec& table) const {
    if (share_.is_whole() || !table.skip_invalid()) return std::nullopt;
    return OpenSnapshot(store_, table, pool_).dims();
  }

  // A part draws its sample from a few files spread over the table, or from more if those have too few
  // queries.
  void OpenQueries(uint64_t sample_size) {
    const TableSpec spec = recorded_.AsJoined("queries", job_.queries());
    uint32_t stride =
        share_.is_whole() ? 1 : table::ListTable(store_, spec, pool_).files.size() / kSampledFiles;
    const auto dims = DimsOfWhole(spec);
    do {
      stride = std::max(stride, 1U);
      queries_ = OpenWithKeys(store_, ShareOf(spec, {static_cast<uint32_t>(job_.seed() % stride), stride}),
                              "query", QueryKeyColumns(job_), pool_);
      if (dims) queries_.set_dims(*dims);
      ChooseSample(sample_size);
    } while (sample_positions_.size() < sample_size && (stride /= 2) > 0);
  }

  Rows Read(const Snapshot& table, uint64_t first, uint64_t count) const {
    return ReadRange(store_, table, RangeOf(first, count));
  }

  void Fault(const Id& query, const std::string& what) {
    const std::lock_guard lock(mutex_);
    verdict_.AddFault(query, what);
  }

  // Ids are not kept, so this one is read again if it is to be shown.
  void Fault(const Tally& query, const std::string& what) {
    const bool shown = verdict_.fault_count < Verdict::kFaultsShown;
    Fault(shown ? Id::At(*Read(queries_, query.position, 1).batch->column(Rows::kId), 0) : Id{}, what);
  }

  RowKeys AllKeysOf(const Rows& rows) const {
    RowKeys keys{KeysOf(rows, job_.match_on_size())};
    for (int later = job_.differ_on_size() - 1; later >= 0; --later)
      keys.differ.push_back(KeysOf(rows, 1, later + job_.match_on_size()));
    return keys;
  }

  // Only for sampled queries is it then known how many rows they may have.
  bool SkipsRows() const { return !job_.differ_on().empty() || !job_.exclude().empty(); }

  // Under a filter, the sample is drawn from the queries that pass it.
  void ChooseSample(uint64_t wanted) {
    const bool is_filtered = !job_.queries().where().empty();
    std::vector<uint64_t> passing;
    sample_positions_.clear();
    if (is_filtered) {
      std::mutex mutex;
      ForEachRange(store_, queries_, pool_, [&](const Rows& rows) {
        const std::lock_guard lock(mutex);
        std::ranges::copy(rows.positions(), std::back_inserter(passing));
      });
      std::ranges::sort(passing);
    }
    const uint64_t queries = is_filtered ? passing.size() : queries_.rows();
    const uint64_t size = std::min(wanted, queries);
    for (uint64_t i = 0; i < size; ++i) {
      const uint64_t first = i * queries / size;
      const uint64_t chosen = first + Hash(i, job_.seed()) % ((i + 1) * queries / size - first);
      sample_positions_.push_back(is_filtered ? passing[chosen] : chosen);
    }
  }

  void ReadQueries() {
    sample_.resize(sample_positions_.size());
    answers_.resize(sample_positions_.size());
    carried_.resize(sample_positions_.size());
    tallies_.resize(share_.is_whole() ? queries_.rows() : sample_positions_.size());
    const auto take = [&](const Rows& rows) {
      const auto ids = rows.batch->column(Rows::kId);
      const RowKeys keys = AllKeysOf(rows);
      if (rules_) rules_->AddQueries(*ids, keys);
      const arrow::ArrayVector carried = columns_->CarriedByQueries(rows);
      for (size_t row = 0; row < rows.size(); ++row) {
        const uint64_t position = rows.positions()[row];
        const auto sampled = SampleAt(position);
        tallies_[share_.is_whole() ? position : *sampled] = {Id::TagAt(*ids, row), position, keys.match[row]};
        if (sampled) {
          sample_[*sampled] = {Id::At(*ids, row), keys.match[row], Widened(rows.vectors().Slice(row, 1))};
          for (const auto& column : keys.differ) sample_[*sampled].differ_keys.push_back(column[row]);
          carried_[*sampled] = ValuesAt(carried, row);
        }
      }
    };
    if (share_.is_whole()) {
      ForEachRange(store_, queries_, pool_, take);
    } else {
      pool_.ParallelFor(sample_.size(), [&](size_t i) { take(Read(queries_, sample_positions_[i], 1)); });
    }
    std::erase_if(tallies_, [](const Tally& query) { return query.position == UINT64_MAX; });
    std::ranges::sort(tallies_, {}, &Tally::tag);
    verdict_.queries = tallies_.size();
    for (const Tally& query : tallies_) {
      if (query.key != kNullKey) group_rows_.try_emplace(query.key);
    }
  }

  void ReadExclusions() {
    exclusions_ =
        OpenSnapshotWithoutVectors(store_, recorded_.AsJoined("exclude", ExclusionsSpec(job_)), pool_);
    ForEachRange(store_, exclusions_, pool_, [&](const Rows& rows) {
      const auto query_ids = rows.batch->column(Rows::kId);
      const auto base_ids =
          Unwrap(CastValues(*rows.batch->column(Rows::kOthers),
                            table::HeldIdType(*AttributeSchema(exclusions_)->field(1), job_.exclude())));
      if (rules_) rules_->Exclude(*query_ids, *base_ids);
      for (int64_t row = 0; row < base_ids->length(); ++row) {
        const Tally* query = Find(Id::TagAt(*query_ids, row));
        const auto sampled = query != nullptr ? SampleAt(query->position) : std::nullopt;
        if (!sampled || base_ids->IsNull(row) || sample_[*sampled].id != Id::At(*query_ids, row)) continue;
        const std::lock_guard lock(mutex_);
        sample_[*sampled].excluded.insert(Id::At(*base_ids, row));
      }
    });
  }

  std::optional<size_t> SampleAt(uint64_t position) const {
    const auto found = std::ranges::lower_bound(sample_positions_, position);
    if (found == sample_positions_.end() || *found != position) return std::nullopt;
    return found - sample_positions_.begin();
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

  // The base row behind an approximate match may be in any part's share, so each part needs all the matches.
  void ReadOtherShares() {
    const auto has_sampled_query = [&](const arrow::Array& stored) {
      const auto ids = columns_->QueryIds(stored);
      return std::ranges::any_of(std::views::iota(int64_t{0}, ids->length()),
                                 [&](int64_t row) { return Find(Id::TagAt(*ids, row)) != nullptr; });
    };
    result_.ForEachWantedBatch(columns_->names(), pool_, has_sampled_query, [&](const auto& batch) {
      const ResultRows rows = columns_->Decode(batch);
      for (int64_t row = 0; row < rows.size(); ++row) {
        const Tally* query = Find(Id::TagAt(*rows.query_ids, row));
        if (query == nullptr || rows.NullsAt(row) > 0) continue;
        Claim(SampleAt(query->position).value(), rows.ranks->Value(row), Id::TagAt(*rows.base_ids, row),
              {rows.scores->Value(row), Id::At(*rows.base_ids, row), 0, ValuesAt(rows.base_values, row)});
      }
    });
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
        if (share_.is_whole()) fault("is in the result, but not among the queries");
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

  void ReadBase(BruteForce& brute_force) {
    ForEachRange(store_, base_, pool_, [&](const Rows& rows) {
      Increase<uint64_t>(verdict_.base_rows, rows.size());
      const BaseRows base{rows, AllKeysOf(rows), columns_->CarriedByBase(rows)};
      brute_force.Add(base);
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
          if (IsSame(match, answers_[query].matches[rank])) ++answers_[query].confirmed[rank];
        }
      }
      for (const auto& [key, count] : groups) {
        if (const auto group = group_rows_.find(key); group != group_rows_.end())
          Increase(group->second, count);
      }
    });
  }

  void CheckPairs() {
    rules_->Seal();
    result_.ForEachBatch({"query_id", "base_id"}, pool_, [&](const arrow::RecordBatch& batch) {
      const auto query_ids = columns_->QueryIds(*batch.column(0));
      const auto base_ids = columns_->BaseIds(*batch.column(1));
      for (int64_t row = 0; row < batch.num_rows(); ++row) {
        if (query_ids->IsNull(row) || base_ids->IsNull(row)) continue;
        const Id query = Id::At(*query_ids, row);
        const Id base = Id::At(*base_ids, row);
        if (!rules_->Allows(query, base))
          Fault(query, std::format("has base id {}, which the options do not allow", base.ToString()));
      }
    });
  }

  void CheckCounts() {
    std::vector<uint64_t> rank_hashes{0};  // Of the ranks from 1 to each count.
    while (rank_hashes.size() <= job_.k())
      rank_hashes.push_back(rank_hashes.back() + Hash(rank_hashes.size()));
    const bool may_have_fewer = std::isfinite(WorstScore(job_)) || SkipsRows();
    for (const Tally& query : tallies_) {
      const uint64_t candidates = query.key == kNullKey ? 0 : group_rows_.at(query.key) - query.selves;
      const uint64_t expected = std::min<uint64_t>(job_.k(), candidates);
      const uint32_t null_rows = job_.keep_unmatched() && query.matches == 0 ? 1 : 0;
      if (query.matches > expected || (query.matches < expected && !may_have_fewer)) {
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

  // Those of the sampled queries that are valid.
  std::vector<Answer> TakeAnswers(const BruteForce& brute_force) {
    std::vector<Answer> answers;
    for (size_t query = 0; query < sample_.size(); ++query) {
      if (sample_[query].vector.empty()) continue;
      Answer& answer = answers.emplace_back(std::move(answers_[query]));
      answer.query = sample_[query].id;
      answer.truth.assign(brute_force.Neighbours(query).begin(), brute_force.Neighbours(query).end());
    }
    return answers;
  }

  // What the result says of one base id, to be checked when the base is read.
  struct Claims {
    std::set<std::pair<size_t, int32_t>> ranks;  // In the sample's answers.
    uint64_t copies = 0;                         // The most that one query has of it, all with one score.
    const Tally* query = nullptr;
    uint64_t base_rows = 0;
  };

  Store& store_;
  const JobSpec& job_;
  Share share_;
  Pool& pool_;
  Before before_;
  ResultReader result_;
  RecordedInputs recorded_;
  Snapshot queries_;
  Snapshot base_;
  Snapshot exclusions_;
  std::optional<ResultColumns> columns_;

  std::vector<Tally> tallies_;                         // In order of tag.
  std::unordered_map<uint64_t, uint64_t> group_rows_;  // The base rows for each key that a query has.
  std::vector<uint64_t> sample_positions_;
  std::vector<SampledQuery> sample_;
  std::vector<std::string> carried_;  // Of each sampled query, as ValuesAt gives them.

  std::optional<PairRules> rules_;  // Only for the whole result.
  Seams seams_;

  std::mutex mutex_;  // Guards what follows.
  std::vector<Answer> answers_;
  std::unordered_map<uint64_t, Claims> claims_;
  Verdict verdict_;
};

}  // namespace
}  // namespace tools

tools::Verdict Verify(Store& store, const JobSpec& job, uint64_t sample_size, Pool& pool) {
  return tools::Verifier(store, job, {}, pool).CheckWhole(sample_size);
}

std::pair<tools::Findings, uint64_t> VerifyPart(Store& store, const JobSpec& job, uint64_t sample_size,
                                                Share share, Pool& pool) {
  return tools::Verifier(store, job, share, pool).CheckPart(sample_size);
}

}  // namespace nearjoin
