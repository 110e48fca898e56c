// The commands that check a result. Each can run in parts, whose outputs `combine` puts together.
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "base/hash.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "delta/provenance.h"
#include "plan/records.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "tools/digest.h"
#include "tools/recorded_inputs.h"
#include "tools/verify.h"
#include "tools/verify_steps.h"

namespace nearjoin {
namespace {

struct VerifySettings {
  JobSpec spec;
  uint64_t sample = 200;
  std::string step;
  std::string findings;
  Share share;
  MachineSettings machine;
};

// For the commands that only read results.
struct ResultSettings {
  JobSpec spec;  // Its output, and for `digest` its queries and k.
  std::string exact;
  Share share;
  MachineSettings machine;
};

struct CombineSettings {
  std::vector<std::string> urls;
};

// What `digest` or `recall` has added up, modulo 2^64.
using Sums = std::map<std::string, uint64_t>;

Sums SumsOf(const tools::Digest& digest) {
  return {{"rows", digest.rows},
          {"ranks", digest.of_ranks},
          {"without_scores", digest.without_scores},
          {"with_scores", digest.with_scores}};
}

void SayRanksAreFull(uint64_t queries, Console& console) {
  console.Say("Each of the {} queries has each rank from 1 to k once.", FormatCount(queries));
}

bool HasWrongRanks(const Sums& sums) {
  return sums.contains("queries") &&
         (sums.at("full_rows") != sums.at("rows") || sums.at("full_ranks") != sums.at("ranks"));
}

void ReportDigest(const Sums& sums, Console& console) {
  const uint64_t rows = sums.at("rows");
  const std::string whole = std::format("{:016x}", sums.at("with_scores"));
  const std::string without_scores = std::format("{:016x}", sums.at("without_scores"));
  console.Record({{"result_rows", rows}, {"digest", whole}, {"digest_without_scores", without_scores}});
  console.Say("The {} rows have the digest {}, or {} without their scores.", FormatCount(rows), whole,
              without_scores);
  if (!sums.contains("queries")) return;
  const bool ok = !HasWrongRanks(sums);
  console.Record({{"ok", ok}, {"queries", sums.at("queries")}});
  if (ok) return SayRanksAreFull(sums.at("queries"), console);
  console.Fail(ExitCode::kWrongResult, tools::DescribeWrongRanks(rows, sums.at("full_rows")),
               "give the join's queries and k; `nearjoin verify` names the queries that are wrong");
}

void ReportRecall(const Sums& sums, Console& console) {
  const uint64_t exact_rows = sums.at("exact_rows");
  const uint64_t found = sums.at("found_rows");
  const double recall = exact_rows == 0 ? 1 : static_cast<double>(found) / static_cast<double>(exact_rows);
  console.Record({{"recall", recall}, {"exact_rows", exact_rows}, {"found_rows", found}});
  console.Say("The recall is {:.4f}: the result has {} of the {} exact rows.", recall, found, exact_rows);
}

void ReportVerdict(const tools::Verdict& verdict, bool is_whole, Console& console) {
  console.Record({{"ok", verdict.ok()},
                  {"queries", verdict.queries ? Json(*verdict.queries) : Json()},
                  {"base_rows", verdict.base_rows},
                  {"result_rows", verdict.result_rows},
                  {"sampled_queries", verdict.sampled_queries},
                  {"recall", verdict.recall ? Json(*verdict.recall) : Json()},
                  {"fault_count", verdict.fault_count},
                  {"faults", verdict.faults}});
  if (!verdict.ok()) {
    for (const std::string& fault : verdict.faults) console.Say("{}", fault);
    return console.Fail(
        ExitCode::kWrongResult,
        std::format("the result is wrong; faults found: {}", FormatCount(verdict.fault_count)),
        "give verify the same options as the join, and use the version of nearjoin that ran it");
  }
  if (is_whole) {
    console.Say(
        "Verified: the {} rows of all {} queries are well formed, and {} queries agree with brute force.",
        FormatCount(verdict.result_rows), FormatCount(*verdict.queries),
        FormatCount(verdict.sampled_queries));
  } else {
    console.Say("Verified: {} queries agree with brute force on {} base rows.",
                FormatCount(verdict.sampled_queries), FormatCount(verdict.base_rows));
    if (verdict.queries) SayRanksAreFull(*verdict.queries, console);
  }
  if (verdict.recall) console.Say("Their recall is {:.3f}.", *verdict.recall);
  if (verdict.too_few_with_neighbours && verdict.sampled_queries != verdict.queries) {
    spdlog::warn("{} sampled queries have a neighbour, too few to judge the recall; give a larger --sample",
                 *verdict.too_few_with_neighbours);
  }
}

bool WantsPart(const Share& share) { return share.is_named || !share.is_whole(); }

// A scheduler that passes a part's JSON on may lay it out anew, which is harmless, or round its numbers.
std::string ChecksumOf(const nlohmann::json& findings) {
  return std::format("{:016x}",
                     Hash(findings.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)));
}

// `subject` stands for all that the parts must have seen alike.
void PrintPart(const char* command, const JobSpec& spec, uint64_t subject, Share share, const Json& findings,
               Console& console) {
  console.json = true;
  console.Record({{"check",
                   {{"format_version", tools::kFindingsVersion},
                    {"command", command},
                    {"options", ToJson(spec)},
                    {"subject", std::format("{:016x}", subject)},
                    {"parts", share.parts}}},
                  {"part", share.part},
                  {"findings", findings},
                  {"checksum", ChecksumOf(findings)}});
}

void RunStep(const VerifySettings& settings, const tools::VerifySteps& steps, Console& console) {
  const auto& [spec, sample, step, findings, share, machine] = settings;
  share.Validate();
  if ((step == "sample" || step == "gather") && share.part > 0) {
    throw Error(ErrorKind::kUsage, std::format("the step {} is done once, for all parts", step),
                "give it only --parts");
  }
  if (step == "sample") steps.Sample(spec, sample, share.parts);
  if (step == "result") steps.ReadResult(spec, share);
  if (step == "gather") ReportDigest(SumsOf(steps.Gather(spec, share.parts)), console);
  if (step == "base") steps.ReadBase(spec, share);
  console.Record({{"step", step}});
  console.Say(
      "Stored what the step {} found in {}. `nearjoin combine` gives the verdict after the last step.", step,
      findings);
}

void RunVerify(VerifySettings& settings, Console& console) {
  SettleDedup(settings.spec);
  ValidateSpec(settings.spec);
  Pool pool(ClaimMachine(settings.machine).threads);
  const auto store = OpenStore();
  if (!settings.step.empty()) return RunStep(settings, {*store, settings.findings, pool}, console);
  if (!WantsPart(settings.share))
    return ReportVerdict(Verify(*store, settings.spec, settings.sample, pool), /*is_whole=*/true, console);
  const auto [findings, subject] = VerifyPart(*store, settings.spec, settings.sample, settings.share, pool);
  PrintPart("verify", settings.spec, subject, settings.share,
            tools::FindingsToJson(findings, settings.share.part == 0), console);
}

// Sums over no rows prove nothing, unless a job has left none.
tools::PinnedResult PinWritten(Store& store, const std::string& url, const OutputPartition& partition) {
  tools::PinnedResult result = tools::PinResult(store, url, partition);
  if (!result.files().empty()) return result;
  // It may have no rows only if its job left none, as far as the log still tells.
  auto job = delta::FindProvenance(store, url, partition.value());
  if (job ? ParseReport(job->notes["nearjoinReport"]).value_or(Report()).result_rows() == 0
          : partition.key().empty())
    return result;
  if (partition.key().empty())
    throw Error(ErrorKind::kInput, std::format("the rows of {} have been deleted", url),
                "run its join again");
  throw Error(ErrorKind::kInput,
              std::format("there is no result for {}={} at {}", partition.key(), partition.value(), url),
              "give the --partition of a finished join");
}

void RunDigest(ResultSettings& settings, Console& console) {
  const JobSpec& spec = settings.spec;
  Pool pool(ClaimMachine(settings.machine).threads);
  const auto store = OpenStore();
  const tools::ResultReader result(*store, PinWritten(*store, spec.out(), spec.partition()), settings.share);
  Sums sums = SumsOf(tools::DigestResult(result, pool));
  if (!spec.queries().url().empty()) {
    if (tools::IsOfDedup(result)) {
      throw Error(ErrorKind::kUsage, "--queries checks ranks, and a deduplication has none",
                  "`nearjoin verify --table` checks that each row is there once");
    }
    const tools::Digest full = tools::DigestOfFullResult(*store, spec, settings.share, pool);
    sums.insert({{"queries", full.rows / spec.k()}, {"full_rows", full.rows}, {"full_ranks", full.of_ranks}});
  }
  if (WantsPart(settings.share))
    return PrintPart("digest", spec, result.identity(), settings.share, sums, console);
  if (HasWrongRanks(sums)) tools::RecordedInputs(*store, spec).RequireUnchangedQueries(pool);
  ReportDigest(sums, console);
}

// Pairs of several partitions would stand in for each other.
tools::PinnedResult PinOnePartition(Store& store, const std::string& url, const OutputPartition& partition,
                                    bool may_be_alone) {
  const auto table = store.Stat(url) ? std::nullopt : delta::ReadTable(store, url);
  if (table && partition.key().empty() &&
      std::ranges::adjacent_find(table->files, std::ranges::not_equal_to(), &delta::File::partition_values) !=
          table->files.end()) {
    throw Error(ErrorKind::kUsage, std::format("{} has several partitions, and a recall is that of one", url),
                std::format("give --partition {}=VALUE", table->partition_columns.front()));
  }
  const bool is_alone = may_be_alone && (!table || table->partition_columns.empty());
  return PinWritten(store, url, is_alone ? OutputPartition() : partition);
}

void RunRecall(ResultSettings& settings, Console& console) {
  const JobSpec& spec = settings.spec;
  Pool pool(ClaimMachine(settings.machine).threads);
  const auto store = OpenStore();
  const tools::ResultReader result(
      *store, PinOnePartition(*store, spec.out(), spec.partition(), /*may_be_alone=*/false), settings.share);
  const tools::ResultReader exact(
      *store, PinOnePartition(*store, settings.exact, spec.partition(), /*may_be_alone=*/true));
  const tools::Overlap overlap = tools::CountOverlap(result, exact, pool);
  const Sums sums{{"exact_rows", settings.share.part == 0 ? overlap.exact_rows : 0},
                  {"found_rows", overlap.found_rows}};
  if (!WantsPart(settings.share)) return ReportRecall(sums, console);
  PrintPart("recall", spec, Hash(result.identity(), exact.identity()), settings.share, sums, console);
}

class Combiner {
 public:
  void Add(const std::string& url, const nlohmann::json& output) {
    if (output.contains("error")) Refuse(std::format("{} is from a part that failed", url));
    if (output.at("check").value("format_version", 1U) != tools::kFindingsVersion) {
      throw Error(ErrorKind::kInput, std::format("{} is from another version of nearjoin", url),
                  "run all parts and `combine` with one version");
    }
    if (check_.is_null()) {
      check_ = output.at("check");
      if (!google::protobuf::util::JsonStringToMessage(check_.at("options").get<std::string>(), &spec_).ok())
        Refuse(std::format("{} has options that this version of nearjoin lacks", url));
      jury_.emplace(spec_);
    }
    if (output.at("check") != check_)
      Refuse(std::format("{} is a part of another check, or of another result", url));
    if (!parts_.insert(output.at("part").get<uint32_t>()).second)
      Refuse(std::format("{} repeats a part", url));
    if (output.at("checksum") != ChecksumOf(output.at("findings")))
      Refuse(std::format("{} has been changed, as by a tool that rounds long numbers", url));
    if (check_.at("command") == "verify") return jury_->Hear(output.at("findings"));
    for (const auto& [name, sum] : output.at("findings").get<Sums>()) sums_[name] += sum;
  }

  void Report(Store& store, Console& console) {
    for (uint32_t part = 0; part < check_.at("parts"); ++part) {
      if (!parts_.contains(part))
        Refuse(std::format("part {} of {} is missing", part, check_.at("parts").dump()));
    }
    if (check_.at("command") == "verify") {
      const tools::Verdict verdict = jury_->Decide();
      if (!verdict.ok()) {
        Pool pool(ClaimMachine({}).threads);
        tools::RecordedInputs(store, spec_).RequireUnchanged(pool);
      }
      return ReportVerdict(verdict, /*is_whole=*/false, console);
    }
    if (HasWrongRanks(sums_)) {
      Pool pool(ClaimMachine({}).threads);
      tools::RecordedInputs(store, spec_).RequireUnchangedQueries(pool);
    }
    check_.at("command") == "digest" ? ReportDigest(sums_, console) : ReportRecall(sums_, console);
  }

  [[noreturn]] static void Refuse(const std::string& cause) {
    throw Error(ErrorKind::kInput, cause, "give the standard output of each part of one command, once");
  }

 private:
  nlohmann::json check_;
  JobSpec spec_;
  std::set<uint32_t> parts_;
  Sums sums_;
  std::optional<tools::Jury> jury_;
};

void RunCombine(CombineSettings& settings, Console& console) {
  const auto store = OpenStore();
  if (settings.urls.size() == 1 && !store->Stat(settings.urls[0])) {
    constexpr size_t kRequests = 16;
    Pool pool(std::max<size_t>(ClaimMachine({}).threads, kRequests));
    return ReportVerdict(tools::VerifySteps(*store, settings.urls[0], pool).Decide(), /*is_whole=*/false,
                         console);
  }
  Combiner combiner;
  for (const std::string& url : settings.urls) {
    try {
      combiner.Add(url, nlohmann::json::parse(store->Get(url).value_or("")));
    } catch (const nlohmann::json::exception&) {
      Combiner::Refuse(std::format("{} is not the output of a part", url));
    }
  }
  combiner.Report(*store, console);
}

void AddResultOptions(const Subcommand<ResultSettings>& command) {
  command.app.add_option("out,--out", *command.settings.spec.mutable_out(), "The --out of a finished join")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
  AddPartitionChoice(command.app, *command.settings.spec.mutable_partition());
  AddShareOptions(command.app, command.settings.share);
  AddThreadsOption(command.app, command.settings.machine, "to use");
}

void AddQueryOptions(CLI::App& digest, JobSpec& spec) {
  TableSpec& table = *spec.mutable_queries();
  CLI::Option* queries =
      digest
          .add_option("--queries", *table.mutable_url(), "Check that each of these has the ranks from 1 to k")
          ->transform(Url())
          ->type_name("PATH");
  CLI::Option* k =
      digest.add_option_function<uint32_t>(
                "-k", [&spec](uint32_t k) { spec.set_k(k); }, "The join's k")
          ->transform(WholeNumber(1, kMaxK))
          ->type_name("N")
          ->needs(queries);
  queries->needs(k);
  digest.add_option("--query-id-column", *table.mutable_id_column(), "The column of their ids (default: id)")
      ->type_name("COLUMN")
      ->needs(queries);
  digest.add_option("--query-where", *table.mutable_where(), "The join's condition on them")
      ->transform(Condition())
      ->type_name("CONDITION")
      ->needs(queries);
}

}  // namespace

void AddCheckCommands(CLI::App& app, Console& console) {
  const auto verify = AddCommand(
      app, "verify", "Check a result against brute force; takes the options of its join", console, RunVerify);
  AddJoinOptions(verify.app, verify.settings.spec);
  AddDedupInPlaceOfJoin(verify.app, verify.settings.spec);
  verify.app.get_option("--out")->required();
  verify.app.add_option("--sample", verify.settings.sample, "How many queries to answer again")
      ->transform(Count())
      ->type_name("N")
      ->capture_default_str()
      ->group("Job");
  AddShareOptions(verify.app, verify.settings.share);
  CLI::Option* findings =
      verify.app.add_option("--findings", verify.settings.findings, "The folder that the steps share")
          ->transform(Url())
          ->type_name("PATH");
  findings->needs(
      verify.app.add_option("--step", verify.settings.step, "One step of a check on many machines")
          ->check(CLI::IsMember({"sample", "result", "gather", "base"}))
          ->type_name("STEP")
          ->needs(findings));
  AddThreadsOption(verify.app, verify.settings.machine, "to use");

  const auto digest =
      AddCommand(app, "digest", "Print a hash of a result's rows, in any order", console, RunDigest);
  AddResultOptions(digest);
  AddQueryOptions(digest.app, digest.settings.spec);

  const auto recall = AddCommand(app, "recall", "Print the share of an exact result's rows that another has",
                                 console, RunRecall);
  AddResultOptions(recall);
  recall.app.add_option("--exact", recall.settings.exact, "An exact result for some of the same queries")
      ->transform(Url())
      ->type_name("PATH")
      ->required();

  const auto combine =
      AddCommand(app, "combine", "Put together the parts of a verify, digest or recall", console, RunCombine);
  combine.app
      .add_option("files", combine.settings.urls,
                  "What each part printed, or the --findings of verify's steps")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
}

}  // namespace nearjoin
