#include <chrono>

#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "plan/spec.h"
#include "tools/digest.h"
#include "tools/generate.h"
#include "tools/verify.h"

namespace nearjoin {
namespace {

struct GenerateSettings {
  GenerateOptions data;
  MachineSettings machine;
};

struct VerifySettings {
  JobSpec spec;
  uint64_t sample = 200;
  MachineSettings machine;
};

struct DigestSettings {
  std::string url;
  OutputPartition partition;
  MachineSettings machine;
};

void RunDigest(DigestSettings& settings, Console& console) {
  Pool pool(ClaimMachine(settings.machine).threads);
  const tools::Digest digest = tools::DigestResult(*OpenStore(), settings.url, settings.partition, pool);
  const std::string whole = std::format("{:016x}", digest.with_scores);
  const std::string without_scores = std::format("{:016x}", digest.without_scores);
  console.Record(
      {{"result_rows", digest.rows}, {"digest", whole}, {"digest_without_scores", without_scores}});
  console.Say("The {} rows have the digest {}, or {} without their scores.", FormatCount(digest.rows), whole,
              without_scores);
}

void RunGenerate(GenerateSettings& settings, Console& console) {
  const GenerateOptions& data = settings.data;
  const auto start = std::chrono::steady_clock::now();
  Pool pool(ClaimMachine(settings.machine).threads);
  Generate(*OpenStore(), data, pool);
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  console.Record({{"out", data.folder},
                  {"base_rows", data.base_rows},
                  {"queries", data.query_rows},
                  {"dims", data.dims},
                  {"seconds", seconds}});
  const std::string share = data.parts > 1 ? std::format("part {} of ", data.part) : "";
  console.Say("Wrote {}{} base rows and {} queries of {} dims to {} in {}.", share,
              FormatCount(data.base_rows), FormatCount(data.query_rows), data.dims, data.folder,
              FormatSeconds(seconds));
}

void RunVerify(VerifySettings& settings, Console& console) {
  ValidateSpec(settings.spec);
  Pool pool(ClaimMachine(settings.machine).threads);
  const Verdict verdict = Verify(*OpenStore(), settings.spec, settings.sample, pool);
  console.Record({{"ok", verdict.ok()},
                  {"queries", verdict.queries},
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
  console.Say(
      "Verified: the {} rows of all {} queries are well formed, and {} queries agree with brute force.",
      FormatCount(verdict.result_rows), FormatCount(verdict.queries), FormatCount(verdict.sampled_queries));
  if (verdict.recall) console.Say("Their recall is {:.3f}.", *verdict.recall);
}

void AddGenerateOptions(CLI::App& command, GenerateOptions& data) {
  command.add_option("--out", data.folder, "The folder that gets base/ and queries/")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
  const auto add = [&](const char* name, auto& field, const char* help) {
    return command.add_option(name, field, help)->type_name("N")->capture_default_str();
  };
  add("--base-rows", data.base_rows, "Such as 50M")->transform(Count());
  add("--query-rows", data.query_rows, "Such as 320k")->transform(Count());
  add("--dims", data.dims, "Of the float32 vectors")->transform(AtLeastOne());
  add("--seed", data.seed, "The same seed gives the same rows");
  add("--rows-per-file", data.rows_per_file, "The most rows in one file")
      ->transform(Count())
      ->check(AtLeastOne());
  add("--parts", data.parts, "How many machines share the work")->transform(AtLeastOne());
  add("--part", data.part, "Which of them this is, from 0");
  command.add_flag("--no-skew{false}", data.skew, "Make all clusters equally likely, and none tight");
  command.add_flag("--sorted", data.sorted, "Write each table in order of cluster");
}

}  // namespace

void AddDataCommands(CLI::App& app, Console& console) {
  const auto verify = AddCommand(
      app, "verify", "Check a result against brute force; takes the options of its join", console, RunVerify);
  AddJoinOptions(verify.app, verify.settings.spec);
  for (const char* name : {"--queries", "--base", "--out"}) verify.app.get_option(name)->required();
  verify.app.add_option("--sample", verify.settings.sample, "How many queries to answer again")
      ->transform(Count())
      ->type_name("N")
      ->capture_default_str()
      ->group("Job");
  AddThreadsOption(verify.app, verify.settings.machine, "to use");

  const auto digest =
      AddCommand(app, "digest", "Print a hash of a result's rows, in any order", console, RunDigest);
  digest.app.add_option("out,--out", digest.settings.url, "The --out of a finished join")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
  AddPartitionChoice(digest.app, digest.settings.partition);
  AddThreadsOption(digest.app, digest.settings.machine, "to use");

  const auto generate =
      AddCommand(app, "generate", "Write clustered, skewed vectors to try a join on", console, RunGenerate);
  AddGenerateOptions(generate.app, generate.settings.data);
  AddThreadsOption(generate.app, generate.settings.machine, "to use");
}

}  // namespace nearjoin
