#include "plan/spec.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <format>
#include <limits>
#include <regex>

#include "ivf/sizing.h"
#include "plan/folders.h"
#include "store/s3_settings.h"
#include "table/filter/pair_clauses.h"

namespace nearjoin {
namespace {

constexpr size_t kLongestOrder = 2000;  // The matcher recurses for each byte.

void Refuse(bool wrong, const std::string& message, std::string hint = {}) {
  if (wrong) throw Error(ErrorKind::kUsage, message, std::move(hint));
}

std::vector<std::string> KeysOf(const JobSpec& spec) {
  std::vector<std::string> keys(spec.differ_on().begin(), spec.differ_on().end());
  keys.insert(keys.end(), spec.match_on().begin(), spec.match_on().end());
  return keys;
}

std::vector<std::string> ConditionColumns(const JobSpec& spec, table::Term::Side side) {
  if (!spec.where().empty()) return table::ParsePairFilter(spec.where())->columns[side];
  std::vector<std::string> columns;
  for (const Dedup::Preference& each : spec.dedup().prefer()) columns.push_back(each.column());
  return columns;
}

void ValidateKey(std::string_view option, const std::string& key) {
  Refuse(key.starts_with('=') || key.ends_with('=') || std::ranges::count(key, '=') > 1,
         std::format("{} takes COLUMN or QUERY_COLUMN=BASE_COLUMN, not '{}'", option, key));
}

void ValidateVectorType(const TableSpec& table, JobSpec::Metric metric) {
  Refuse(!TableSpec::VectorType_IsValid(table.vector_type()), "the job's vector type is unknown",
         "use a client of the cluster's version");
  const bool has_bits = table.vector_type() == TableSpec::BITS;
  Refuse(has_bits && metric != JobSpec::HAMMING, "bits are compared only by hamming",
         "pass --metric hamming");
  Refuse(!has_bits && metric == JobSpec::HAMMING, "hamming compares only bits",
         "pass --vector-type bits if the vectors are bytes of eight bits each");
}

void ValidateDedup(const JobSpec& spec) {
  Refuse(spec.out() == spec.base().url(), "--out is the table", "write the result somewhere else");
  Refuse(!spec.has_min_score() && !spec.has_max_distance(), "dedup needs a threshold",
         MetricOf(spec) == Metric::kL2 ? "give --max-distance" : "give --min-score, such as 0.95");
  Refuse(AsDedup(spec).SerializeAsString() != spec.SerializeAsString(),
         "the job has options that dedup does not take", "use a client of the cluster's version");
}

void ValidateJoin(const JobSpec& spec) {
  Refuse(spec.queries().url().empty(), "a join needs --queries");
  if (spec.k() != kEveryMatch) ValidateK(spec.k());
  Refuse(spec.out() == spec.queries().url(), "--out is the query table", "write the result somewhere else");
  Refuse(spec.out() == spec.exclude(), "--out is the table of --exclude", "write the result somewhere else");
  Refuse(spec.out() == spec.index(), "--out is the index", "write the result somewhere else");

  ValidateVectorType(spec.queries(), spec.metric());
  const bool by_distance = MetricOf(spec) == Metric::kL2;
  Refuse(by_distance && spec.has_min_score(), "--min-score does not apply to l2 or hamming",
         "use --max-distance");
  Refuse(!by_distance && spec.has_max_distance(), "--max-distance applies only to l2 and hamming",
         "use --min-score");
  Refuse(std::isnan(spec.min_score()), "--min-score is not a number");
  Refuse(spec.metric() == JobSpec::COSINE && spec.min_score() > 1,
         std::format("no cosine reaches --min-score {}", spec.min_score()),
         "a cosine is from -1 to 1, so 90% is written 0.9");
  Refuse(spec.min_score() == std::numeric_limits<double>::infinity(), "no score reaches --min-score inf");
  Refuse(!(spec.max_distance() >= 0), "--max-distance must be 0 or more");

  for (const std::string& key : spec.match_on()) ValidateKey("--match-on", key);
  for (const std::string& key : spec.differ_on()) {
    ValidateKey("--differ-on", key);
    Refuse(std::ranges::count(spec.match_on(), key) > 0,
           std::format("no row can both match and differ on '{}'", key));
  }
  if (!spec.where().empty()) table::ClausesOf(*table::ParsePairFilter(spec.where()));
  Refuse(spec.k() == kEveryMatch && !HasThreshold(spec), "-k all needs a threshold",
         "give --min-score, --max-distance, or a bound on the score in --where");

  Refuse(!spec.approx() && spec.nprobe() > 0, "--nprobe needs --approx");
  Refuse(spec.approx() && spec.nprobe() == 0 && !(spec.recall() > 0 && spec.recall() <= 1),
         std::format("--recall must be above 0 and at most 1, not {}", spec.recall()));
}

// Both become part of a path, where readers disagree on how other characters are escaped.
void ValidatePartition(const OutputPartition& partition) {
  const auto is_plain = [](const std::string& text, std::string_view signs) {
    constexpr size_t kMaxLength = 100;
    const auto is_alnum = [](unsigned char c) { return std::isalnum(c) != 0; };
    return !text.empty() && text.size() <= kMaxLength && is_alnum(text[0]) &&
           std::ranges::all_of(text, [&](char c) { return is_alnum(c) || signs.find(c) != signs.npos; });
  };
  Refuse(
      !is_plain(partition.key(), "_") || !is_plain(partition.value(), "_-."),
      "--partition takes KEY=VALUE, each of up to 100 letters, digits or '_', and the value also '-' or '.'",
      "start both with a letter or a digit, as in --partition day=2027-01-05");
}

}  // namespace

void ValidateSpec(const JobSpec& spec) {
  if (spec.has_dedup()) ValidateDedup(spec);
  Refuse(spec.lists() > ivf::kMostLists,
         std::format("--lists must be at most {}, not {}", ivf::kMostLists, spec.lists()));
  Refuse(!JobSpec::Kind_IsValid(spec.kind()) || !JobSpec::Metric_IsValid(spec.metric()),
         "the job's kind or metric is unknown", "use a client of the cluster's version");
  Refuse(spec.base().url().empty() || spec.out().empty(), "a job needs --base and --out");
  ValidateVectorType(spec.base(), spec.metric());
  Refuse(spec.out() == spec.base().url(), "--out is the base table", "write the result somewhere else");
  Refuse(spec.kind() == JobSpec::INDEX && spec.single_file(), "an index is a Delta table, not one file",
         "name a folder as --out");
  Refuse(IsIcebergFolder(spec.out()) != spec.has_iceberg(),
         "only an Iceberg table's folder has a name that ends in .nearjoin-iceberg",
         "in Python, pass the PyIceberg table as `out`");
  if (spec.has_partition()) {
    ValidatePartition(spec.partition());
    Refuse(spec.kind() != JobSpec::JOIN, "an index has no partitions");
    Refuse(spec.single_file(), "--partition needs a Delta table, not one file", "name a folder as --out");
  }
  for (const std::string& where : {spec.queries().where(), spec.base().where()}) {
    if (!where.empty()) table::ParseFilter(where);
  }
  if (spec.kind() == JobSpec::JOIN) ValidateJoin(spec);
}

void ValidateK(uint64_t k) {
  Refuse(k < 1 || k > kMaxK, std::format("-k must be from 1 to {}, not {}", kMaxK, k),
         "under a threshold, -k all gives every match");
}

void RequireEncryption(const IcebergTable& table) {
  if (table.encryption().empty()) return;
  const S3Settings own = FindS3Settings();
  const std::string& key = table.kms_key();
  Refuse(
      own.encryption != table.encryption() || (!key.empty() && own.kms_key != key),
      std::format("the catalog of {} asks for an encryption that a node does not write with", table.name()),
      std::format("set NEARJOIN_S3_ENCRYPTION={}{}{} on every node", table.encryption(),
                  key.empty() ? "" : " and NEARJOIN_S3_KMS_KEY=", key));
}

void ValidateJobId(const std::string& job_id) {
  constexpr size_t kMaxLength = 128;
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
  };
  Refuse(job_id.empty() || job_id.size() > kMaxLength || job_id[0] == '.' ||
             !std::ranges::all_of(job_id, allowed),
         std::format("a job id has 1 to {} letters, digits, '-', '_' or '.', and no '.' first", kMaxLength));
}

JobSpec AsDedup(JobSpec spec) {
  auto carried = spec.queries().columns();
  *spec.mutable_queries() = spec.base();
  *spec.mutable_queries()->mutable_columns() = std::move(carried);
  spec.mutable_dedup();
  spec.set_k(1);
  spec.set_keep_unmatched(true);
  for (const char* name :
       {"kind", "k_is_default", "index", "exclude", "exclude_self", "where", "distinct_on"})
    JobSpec::GetReflection()->ClearField(&spec, JobSpec::descriptor()->FindFieldByName(name));
  return spec;
}

void AddPreferences(const std::string& text, Dedup& dedup) {
  static const std::regex kTerm(R"(\s*((?:"[^"]*"|`[^`]*`|[^,])*?)(?:\s+(ASC|DESC))?\s*(,|$))",
                                std::regex::icase);
  static const std::regex kQuoted(R"re("([^"]*)"|`([^`]*)`)re");
  Refuse(text.size() > kLongestOrder, std::format("--prefer takes at most {} bytes at once", kLongestOrder));
  for (std::sregex_iterator term(text.begin(), text.end(), kTerm);; ++term) {
    Dedup::Preference& preference = *dedup.add_prefer();
    preference.set_column(std::regex_replace(term->str(1), kQuoted, "$1$2"));
    preference.set_descending(absl::EqualsIgnoreCase(term->str(2), "DESC"));
    Refuse(preference.column().empty(), std::format("--prefer '{}' has an empty name", text),
           "it takes COLUMN [DESC],..., as in \"quality DESC, day\"");
    if (term->str(3).empty()) return;
  }
}

void RequireLikePartitions(const JobSpec& spec, const std::vector<std::string>& stored) {
  const FixedColumns other = spec.has_dedup() ? FixedColumns() : FixedColumns::OfDedup();
  const auto has = [&](const char* column) { return std::ranges::count(stored, column) > 0; };
  Refuse(
      spec.has_partition() && has(other.verdict) && has(other.score) && !has(FixedColumns::Of(spec).verdict),
      std::format("the partitions of --out hold {}", spec.has_dedup() ? "joins" : "deduplications"),
      "write joins and deduplications to different tables");
}

std::vector<std::string> QueryKeyColumns(const JobSpec& spec) {
  std::vector<std::string> columns = ConditionColumns(spec, table::Term::kQuery);
  for (const std::string& key : KeysOf(spec)) columns.push_back(key.substr(0, key.find('=')));
  return columns;
}

std::vector<std::string> BaseKeyColumns(const JobSpec& spec) {
  std::vector<std::string> columns = ConditionColumns(spec, table::Term::kBase);
  columns.insert(columns.begin(), spec.distinct_on().begin(), spec.distinct_on().end());
  for (const std::string& key : KeysOf(spec)) {
    const size_t equals = key.find('=');
    columns.push_back(equals == std::string::npos ? key : key.substr(equals + 1));
  }
  return columns;
}

TableSpec ExclusionsSpec(const JobSpec& spec) {
  TableSpec table;
  table.set_url(spec.exclude());
  if (spec.has_exclude_scan()) *table.mutable_scan() = spec.exclude_scan();
  table.set_where(spec.exclude_where());
  table.set_id_column("query_id");
  table.add_columns("base_id");
  table.set_skip_invalid(true);  // A pair with a null names no rows, and so excludes none.
  return table;
}

JobSpec WithoutListings(JobSpec spec) {
  if (spec.queries().has_scan()) spec.mutable_queries()->mutable_scan()->clear_listing();
  if (spec.base().has_scan()) spec.mutable_base()->mutable_scan()->clear_listing();
  if (spec.has_exclude_scan()) spec.mutable_exclude_scan()->clear_listing();
  return spec;
}

OutputPartition ParsePartition(const std::string& text) {
  const size_t sign = text.find('=');
  OutputPartition partition;
  partition.set_key(text.substr(0, sign));
  if (sign != std::string::npos) partition.set_value(text.substr(sign + 1));
  ValidatePartition(partition);
  return partition;
}

Metric MetricOf(const JobSpec& spec) {
  if (spec.metric() == JobSpec::L2 || spec.metric() == JobSpec::HAMMING) return Metric::kL2;
  return spec.metric() == JobSpec::DOT ? Metric::kDot : Metric::kCosine;
}

double ReportedScore(const JobSpec& spec, double merit) {
  return spec.metric() == JobSpec::HAMMING ? std::round(merit * merit) : ScoreOf(MetricOf(spec), merit);
}

double ThresholdOf(const JobSpec& spec) {
  if (spec.has_max_distance() && spec.metric() == JobSpec::HAMMING)
    return MeritOf(Metric::kL2, std::sqrt(std::floor(spec.max_distance())));
  if (spec.has_max_distance()) return MeritOf(Metric::kL2, spec.max_distance());
  return spec.has_min_score() ? spec.min_score() : -std::numeric_limits<double>::infinity();
}

bool HasThreshold(const JobSpec& spec) {
  if (spec.has_min_score() || spec.has_max_distance()) return true;
  if (spec.where().empty()) return false;
  const table::Outcome worse = MetricOf(spec) == Metric::kL2 ? table::kGreater : table::kLess;
  return std::ranges::any_of(table::ClausesOf(*table::ParsePairFilter(spec.where())).of_score,
                             [&](const table::PairComparison& term) { return !term.outcomes[worse]; });
}

bool CountsCutOffs(const JobSpec& spec) { return HasThreshold(spec) && !spec.has_dedup(); }

double ExpectedProbes(const JobSpec& spec, uint32_t lists, double likely_probes) {
  const double among_clusters = std::sqrt(lists) / 4 + 4;
  return std::min<double>(lists, spec.nprobe() > 0 ? spec.nprobe() : std::max(among_clusters, likely_probes));
}

uint32_t NeighboursSought(const JobSpec& spec) { return spec.k() + (CountsCutOffs(spec) ? 1 : 0); }

uint32_t KOfMethod(const JobSpec& spec) { return spec.k() == kEveryMatch ? 20 : spec.k(); }
uint32_t KOfSample(const JobSpec& spec) { return spec.k() == kEveryMatch ? 1000 : spec.k(); }
uint32_t NeighboursOfMethod(const JobSpec& spec) { return KOfMethod(spec) + (CountsCutOffs(spec) ? 1 : 0); }
uint32_t NeighboursOfSample(const JobSpec& spec) { return KOfSample(spec) + (CountsCutOffs(spec) ? 1 : 0); }

}  // namespace nearjoin
