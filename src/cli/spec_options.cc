#include "cli/spec_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <map>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "cli/options.h"
#include "plan/spec.h"
#include "table/listing.pb.h"
#include "table/packed_files.h"

namespace nearjoin {
namespace {

constexpr uint32_t kDefaultK = 20;
constexpr double kDefaultRecall = 0.95;

using Names = std::vector<std::string>;

// Adds options under one heading of the help. They take effect in the order in which they were added.
class Group {
 public:
  Group(CLI::App& command, std::string heading) : command_(command), heading_(std::move(heading)) {}

  template <typename Value>
  CLI::Option* Option(const std::string& name, const std::string& placeholder, const std::string& help,
                      const std::function<void(const Value&)>& apply) {
    return command_.add_option_function<Value>(name, apply, help)->type_name(placeholder)->group(heading_);
  }

  template <typename Message, typename Value>
  void Number(const std::string& name, const std::string& help, Message& message, void (Message::*set)(Value),
              int64_t least = 1, uint64_t most = UINT64_MAX) {
    Option<Value>(name, "N", help, std::bind_front(set, &message))->transform(WholeNumber(least, most));
  }

  // CLI11 rounds twice, by way of long double, and a threshold must equal a printed score to the last bit.
  CLI::Option* Real(const std::string& name, const std::string& help, JobSpec& spec,
                    void (JobSpec::*set)(double)) {
    return Option<std::string>(name, "X", help, [name, set, &spec](const std::string& text) {
      double value = 0;
      if (!absl::SimpleAtod(text, &value))
        throw CLI::ValidationError(name, std::format("'{}' is not a number", text));
      (spec.*set)(value);
    });
  }

  CLI::Option* Text(const std::string& name, const std::string& placeholder, const std::string& help,
                    std::string& field) {
    return command_.add_option(name, field, help)->type_name(placeholder)->group(heading_);
  }

  CLI::Option* Paths(const std::string& name, const std::string& help, TableSpec& table) {
    return Option<Names>(name, "PATH", help,
                         [&table](const Names& urls) {
                           table.set_url(urls.front());
                           table.mutable_more_urls()->Assign(urls.begin() + 1, urls.end());
                         })
        ->transform(InputUrl());
  }

  void Columns(const std::string& name, const std::string& help,
               google::protobuf::RepeatedPtrField<std::string>& field) {
    Option<Names>(name, "COLUMN,...", help, [name, &field](const Names& lists) {
      for (const std::string& list : lists) {
        for (const std::string_view column : absl::StrSplit(list, ',')) {
          if (column.empty()) throw CLI::ValidationError(name, std::format("'{}' has an empty name", list));
          field.Add(std::string(column));
        }
      }
    })->allow_extra_args(false);
  }

  CLI::Option* Flag(const std::string& name, const std::string& help, std::function<void()> apply) {
    return command_.add_flag_callback(name, std::move(apply), help)->group(heading_);
  }

 private:
  CLI::App& command_;
  const std::string heading_;
};

constexpr const char* kBaseHelp = "The rows to search: files, folders and globs, or a Delta table";

void AddOutputAndMetric(Group& job, JobSpec& spec, const std::string& output_help) {
  static const std::map<std::string, JobSpec::Metric> kMetrics = {
      {"cosine", JobSpec::COSINE}, {"dot", JobSpec::DOT}, {"l2", JobSpec::L2}, {"hamming", JobSpec::HAMMING}};
  job.Text("--out", "PATH", output_help, *spec.mutable_out())->transform(RecordedUrl());
  job.Flag("--allow-empty", "Replace the output's rows even if an input has none",
           [&spec] { spec.set_allow_empty(true); });
  job.Option<std::string>("--metric", "cosine|l2|dot|hamming", "How vectors are compared (default: cosine)",
                          [&spec](const std::string& name) { spec.set_metric(kMetrics.at(name)); })
      ->transform(CLI::IsMember(kMetrics, CLI::ignore_case).description(""));
}

// Python plans the scans of Iceberg tables. The help leaves these options out.
void AddScanOptions(CLI::App& command, const std::string& side, const std::function<PlannedScan*()>& scan) {
  Group for_python(command, "");
  for_python.Option<std::string>("--" + side + "-scan", "TEXT", "",
                                 [scan](const std::string& choice) { scan()->set_choice(choice); });
  const std::string name = "--" + side + "-listing";
  for_python
      .Option<std::string>(
          name, "JSON", "",
          [name, scan](const std::string& json) {
            StoredListing listing;
            if (const auto status = google::protobuf::util::JsonStringToMessage(json, &listing); !status.ok())
              throw CLI::ValidationError(name, std::string(status.message()));
            *scan()->mutable_listing() = Pack(listing);
          })
      ->transform(Condition());
}

// The options for one table come after those for all, and so override them.
void AddInputOptions(CLI::App& command, const std::vector<std::pair<std::string, TableSpec*>>& tables) {
  Group inputs(command, "Inputs");
  const auto each = [tables](auto apply) {
    return [tables, apply](const auto&... value) {
      for (const auto& [side, table] : tables) apply(*table, value...);
    };
  };
  CLI::Option* id_column =
      inputs.Option<std::string>("--id-column", "COLUMN", "The column of ids (default: id)",
                                 each([](TableSpec& table, const auto& name) { table.set_id_column(name); }));
  inputs.Option<std::string>("--vector-column", "COLUMN",
                             "The column of vectors (default: vector, or the only one)",
                             each([](TableSpec& table, const auto& name) { table.set_vector_column(name); }));
  static const std::map<std::string, TableSpec::VectorType> kVectorTypes = {
      {"bfloat16", TableSpec::BFLOAT16}, {"float16", TableSpec::FLOAT16}, {"float32", TableSpec::FLOAT32},
      {"int8", TableSpec::INT8},         {"int16", TableSpec::INT16},     {"bits", TableSpec::BITS}};
  inputs
      .Option<std::string>(
          "--vector-type", "TYPE",
          "What packed vectors hold: bfloat16, float16, float32, int8, int16 or bits",
          each([](TableSpec& table, const auto& name) { table.set_vector_type(kVectorTypes.at(name)); }))
      ->check(CLI::IsMember(kVectorTypes).description(""));
  inputs
      .Option<uint32_t>("--use-dims", "N", "Use only the first N values, or bits, of each vector",
                        each([](TableSpec& table, uint32_t dims) { table.set_use_dims(dims); }))
      ->transform(WholeNumber(1, kMaxDims));
  inputs
      .Flag("--row-ids", "Use each row's position as its id",
            each([](TableSpec& table) { table.set_row_ids(true); }))
      ->excludes(id_column);
  inputs
      .Option<std::string>(
          "--invalid", "fail|skip", "What to do about a null, NaN or misshapen row (default: fail)",
          each([](TableSpec& table, const auto& rule) { table.set_skip_invalid(rule == "skip"); }))
      ->check(CLI::IsMember({"fail", "skip"}).description(""));
  for (const auto& [side, table] : tables) {
    const auto only = [&side](const char* option) {
      return std::format("{} for the {} table only", option, side);
    };
    CLI::Option* own_id_column = inputs.Option<std::string>(
        "--" + side + "-id-column", "COLUMN", only("--id-column"), [table](const std::string& name) {
          table->set_id_column(name);
          table->set_row_ids(false);
        });
    inputs.Text("--" + side + "-vector-column", "COLUMN", only("--vector-column"),
                *table->mutable_vector_column());
    inputs.Flag("--" + side + "-row-ids", only("--row-ids"), [table] { table->set_row_ids(true); })
        ->excludes(own_id_column);
    inputs.Number("--" + side + "-version", "Read this version of a Delta table (default: the latest)",
                  *table, &TableSpec::set_version, 0);
    inputs
        .Text("--" + side + "-where", "CONDITION",
              "Read only rows that meet this SQL condition, such as \"lang = 'en' AND dt >= '2027-01-01'\"",
              *table->mutable_where())
        ->transform(Condition());
    inputs.Columns("--" + side + "-columns", "Carry these columns into the output",
                   *table->mutable_columns());
    AddScanOptions(command, side, [table] { return table->mutable_scan(); });
  }
}

void AddListOptions(Group& group, JobSpec& spec) {
  group.Number("--lists", "How many lists the base is clustered in (default: sized to the job)", spec,
               &JobSpec::set_lists);
  group.Number("--seed", "Seeds the clustering and its samples (default: 0)", spec, &JobSpec::set_seed, 0);
}

void AddTuningOptions(CLI::App& command, Tuning& tuning) {
  Group group(command, "Advanced (these change the speed, never the result)");
  group.Number("--stripes", "Cut the base in this many stripes", tuning, &Tuning::set_stripes);
  group.Number("--copies", "Hold each stripe on this many workers", tuning, &Tuning::set_copies);
  group.Number("--block-rows", "Queries in a block", tuning, &Tuning::set_block_rows);
  group.Number("--passes", "Go through the base in at least this many passes", tuning, &Tuning::set_passes);
  static const std::map<std::string, Tuning::StripeBy> kStripeBy = {{"chunks", Tuning::CHUNKS},
                                                                    {"lists", Tuning::LISTS}};
  group
      .Option<std::string>("--stripe-by", "chunks|lists",
                           "Make stripes of chunks as they are read, or of whole lists",
                           [&tuning](const std::string& name) { tuning.set_stripe_by(kStripeBy.at(name)); })
      ->transform(CLI::IsMember(kStripeBy).description(""));
  static const std::map<std::string, Streamed> kStreamed = {{"queries", QUERY_TABLE}, {"base", BASE_TABLE}};
  group
      .Option<std::string>("--stream", "queries|base", "Stream this table past the other, if that one fits",
                           [&tuning](const std::string& name) { tuning.set_stream(kStreamed.at(name)); })
      ->transform(CLI::IsMember(kStreamed).description(""));
  group.Flag("--force-scratch", "Keep rows on scratch even if they fit in memory",
             [&tuning] { tuning.set_force_scratch(true); });
  group.Flag("--no-prune", "Rule out no pair before all its dimensions are multiplied as small integers",
             [&tuning] { tuning.set_no_prune(true); });
}

void AddResultOptions(Group& job, JobSpec& spec) {
  AddOutputAndMetric(job, spec, "The result: a Delta table, or one file if it ends in .parquet");
  job.Option<std::string>(
      "--partition", "KEY=VALUE", "The result is this partition of --out; the others stay as they are",
      [&spec](const std::string& text) { *spec.mutable_partition() = ParsePartition(text); });
}

void AddKeysAndThreshold(Group& matching, JobSpec& spec) {
  matching.Columns("--match-on",
                   "Look only among rows with equal values in these columns; QUERY=BASE names two",
                   *spec.mutable_match_on());
  matching.Columns("--differ-on",
                   "Skip rows with the query's value in any of these columns; QUERY=BASE names two",
                   *spec.mutable_differ_on());
  matching.Real("--min-score", "Rows that score below this do not match (cosine, dot)", spec,
                &JobSpec::set_min_score);
  matching.Real("--max-distance", "Rows further apart than this do not match (l2, hamming)", spec,
                &JobSpec::set_max_distance);
}

// Returns --approx.
CLI::Option* AddApproxOptions(Group& approximate, JobSpec& spec, const char* sought) {
  CLI::Option* approx = approximate.Flag("--approx", "Search only the lists nearest to each query", [&spec] {
    spec.set_approx(true);
    spec.set_recall(kDefaultRecall);
  });
  CLI::Option* recall =
      approximate
          .Real("--recall", std::format("The share of {} to find (default: {})", sought, kDefaultRecall),
                spec, &JobSpec::set_recall)
          ->needs(approx);
  approximate
      .Option<uint32_t>("--nprobe", "N", "Search this many lists, whatever the recall",
                        [&spec](uint32_t lists) {
                          spec.set_nprobe(lists);
                          spec.clear_recall();
                        })
      ->transform(AtLeastOne())
      ->needs(approx)
      ->excludes(recall);
  return approx;
}

CLI::Option* AddPrefer(Group& job, JobSpec& spec) {
  return job
      .Option<Names>("--prefer", "\"COLUMN [DESC],...\"",
                     "Of rows that match, keep the first in this order, nulls last (default: the lowest id)",
                     [&spec](const Names& lists) {
                       for (const std::string& list : lists) AddPreferences(list, *spec.mutable_dedup());
                     })
      ->allow_extra_args(false);
}

void AddHandOverOptions(Group& for_python, JobSpec& spec) {
  for_python.Text("--copies-folder", "PATH", "", *spec.mutable_copies_folder())
      ->transform(RecordedUrl())
      ->needs(for_python.Text("--copies-digest", "TEXT", "", *spec.mutable_copies_digest()));
  for_python.Option<std::string>("--out-table", "JSON", "", [&spec](const std::string& json) {
    if (!google::protobuf::util::JsonStringToMessage(json, spec.mutable_iceberg()).ok())
      throw CLI::ValidationError("--out-table", "it does not describe an Iceberg table");
  });
}

}  // namespace

void AddJoinOptions(CLI::App& command, JobSpec& spec) {
  spec.set_k(kDefaultK);
  spec.set_k_is_default(true);
  Group job(command, "Job");
  job.Paths("--queries", "The rows to find neighbours for, in any form that --base takes",
            *spec.mutable_queries());
  job.Paths("--base", kBaseHelp, *spec.mutable_base());
  AddResultOptions(job, spec);
  job.Option<std::string>(
         "-k", "N|all",
         std::format("Neighbours for each query (default: {}, and fail if a threshold passes more)",
                     kDefaultK),
         [&spec](const std::string& k) {
           if (k != "all") ValidateK(std::stoull(k));
           spec.set_k(k == "all" ? kEveryMatch : std::stoul(k));
           spec.clear_k_is_default();
         })
      ->transform([](std::string k) {
        if (const std::string fault = k == "all" ? "" : AtLeastOne().operator()(k); !fault.empty())
          throw CLI::ValidationError(fault + ", or 'all'");
        return k;
      });
  AddInputOptions(command, {{"query", spec.mutable_queries()}, {"base", spec.mutable_base()}});

  Group matching(command, "Matching");
  matching
      .Text("--where", "CONDITION",
            "Match only pairs that meet this SQL condition, such as \"base.ts <= query.ts AND score < 0.99\"",
            *spec.mutable_where())
      ->transform(Condition());
  matching.Columns("--distinct-on",
                   "Of the base rows that are equal in these columns, give a query only the best",
                   *spec.mutable_distinct_on());
  AddKeysAndThreshold(matching, spec);
  matching
      .Text("--exclude", "TABLE", "Skip the pairs that this table has as query_id and base_id",
            *spec.mutable_exclude())
      ->transform(InputUrl());
  AddScanOptions(command, "exclude", [&spec] { return spec.mutable_exclude_scan(); });
  matching.Flag("--exclude-self", "Skip base rows whose id equals the query's",
                [&spec] { spec.set_exclude_self(true); });
  matching.Flag("--keep-unmatched", "Write one null row for a query with no neighbour",
                [&spec] { spec.set_keep_unmatched(true); });

  Group approximate(command, "Approximate joins");
  CLI::Option* approx = AddApproxOptions(approximate, spec, "true neighbours");
  static const std::map<std::string, JobSpec::CalibrateOn> kShares{{"quarter", JobSpec::QUARTER},
                                                                   {"all", JobSpec::ALL}};
  approximate
      .Option<std::string>("--calibrate-on", "quarter|all",
                           "The part of the base that tells how far to probe (default: by its size)",
                           [&spec](const std::string& name) { spec.set_calibrate_on(kShares.at(name)); })
      ->transform(CLI::IsMember(kShares).description(""))
      ->needs(approx);
  approximate.Text("--index", "INDEX", "An index of the base, from `nearjoin index`", *spec.mutable_index())
      ->transform(RecordedUrl());
  AddListOptions(approximate, spec);
  AddTuningOptions(command, *spec.mutable_tuning());

  Group for_python(command, "");  // The help leaves these out.
  for_python.Text("--exclude-where", "CONDITION", "", *spec.mutable_exclude_where())->transform(Condition());
  AddHandOverOptions(for_python, spec);
}

void AddDedupInPlaceOfJoin(CLI::App& command, JobSpec& spec) {
  Group job(command, "Job");
  CLI::Option* table = job.Paths("--table", "In place of --queries and --base: the table of `nearjoin dedup`",
                                 *spec.mutable_base());
  table->each([&spec](const std::string& /*path*/) { spec.mutable_dedup(); });
  for (const char* name :
       {"--queries", "--base", "-k", "--index", "--exclude", "--exclude-self", "--distinct-on",
        "--query-id-column", "--query-vector-column", "--query-row-ids", "--query-version"})
    table->excludes(name);
  AddPrefer(job, spec)->needs(table);
}

void SettleDedup(JobSpec& spec) {
  if (!spec.has_dedup()) return;
  Names filters{spec.where(), spec.queries().where(), spec.base().where()};
  std::erase(filters, "");
  if (filters.size() > 1) {
    throw Error(ErrorKind::kUsage,
                "--where and --base-where and --query-where are one filter in a deduplication",
                "give only one of them");
  }
  if (!filters.empty()) spec.mutable_base()->set_where(filters.front());
  spec = AsDedup(spec);
}

void AddDedupOptions(CLI::App& command, JobSpec& spec) {
  spec.mutable_dedup();
  Group job(command, "Job");
  job.Paths("--table", "The rows to deduplicate: files, folders and globs, or a Delta table",
            *spec.mutable_base());
  AddResultOptions(job, spec);
  AddPrefer(job, spec);
  AddInputOptions(command, {{"base", spec.mutable_base()}});
  Group inputs(command, "Inputs");
  inputs.Text("--where", "CONDITION", "The same as --base-where", *spec.mutable_where())
      ->transform(Condition());
  inputs.Text("--query-where", "CONDITION", "Likewise", *spec.mutable_queries()->mutable_where())
      ->transform(Condition());
  command.get_option("--base-columns")->description("Carry these columns of `duplicate_of` into the output");
  inputs.Columns("--query-columns", "Carry these columns of the row itself",
                 *spec.mutable_queries()->mutable_columns());
  Group matching(command, "Matching");
  AddKeysAndThreshold(matching, spec);
  Group approximate(command, "Approximating");
  AddApproxOptions(approximate, spec, "the exact drops");
  AddListOptions(approximate, spec);
  AddTuningOptions(command, *spec.mutable_tuning());
  Group for_python(command, "");
  AddHandOverOptions(for_python, spec);
}

void AddIndexOptions(CLI::App& command, JobSpec& spec) {
  spec.set_kind(JobSpec::INDEX);
  Group job(command, "Job");
  job.Paths("--base", kBaseHelp, *spec.mutable_base());
  AddOutputAndMetric(job, spec, "The index, a Delta table; an existing one is refreshed");
  AddListOptions(job, spec);
  job.Number("--runs", "Store the index as this many runs of lists (default: one for each 32 to 128 MiB)",
             *spec.mutable_tuning(), &Tuning::set_stripes, 1, 1 << 16);
  job.Flag("--compact", "Write every file afresh, leaving no removed row behind",
           [&spec] { spec.set_compact(true); });
  job.Flag("--deletion-vectors", "From now on, hide removed rows instead of rewriting their files",
           [&spec] { spec.set_deletion_vectors(true); });
  AddInputOptions(command, {{"base", spec.mutable_base()}});
}

void AddPartitionChoice(CLI::App& command, OutputPartition& partition) {
  command
      .add_option_function<std::string>(
          "--partition", [&partition](const std::string& text) { partition = ParsePartition(text); },
          "Only this partition of the result")
      ->type_name("KEY=VALUE");
}

void AddShareOptions(CLI::App& command, Share& share) {
  command.add_option("--parts", share.parts, "How many machines share the work (default: 1)")
      ->transform(AtLeastOne())
      ->type_name("N");
  command
      .add_option_function<std::string>(
          "--part",
          [&share](const std::string& text) {
            const Names numbers = absl::StrSplit(text, absl::MaxSplits('/', 1));
            if (!absl::SimpleAtoi(numbers[0], &share.part) ||
                (numbers.size() > 1 && !absl::SimpleAtoi(numbers[1], &share.parts)))
              throw CLI::ValidationError("--part", std::format("'{}' is not a number I, or I/N", text));
            share.is_named = true;
            share.Validate();
          },
          "Which of them this is, from 0; I/N gives both numbers")
      ->type_name("I[/N]");
}

}  // namespace nearjoin
