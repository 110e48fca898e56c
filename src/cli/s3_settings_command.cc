#include <fstream>

#include "cli/commands.h"
#include "cli/options.h"
#include "store/s3_settings.h"

namespace nearjoin {
namespace {

struct S3Question {
  std::string bucket;
  std::string keys_pipe;
};

void PrintS3Settings(S3Question& question, Console& console) {
  const auto& [bucket, keys_pipe] = question;
  const S3Settings settings = FindS3Settings();
  if (!keys_pipe.empty()) std::ofstream(keys_pipe) << nlohmann::json(FindNamedKeys(settings));
  console.Record({{"endpoint", settings.endpoint},
                  {"ca_bundle", settings.ca_bundle},
                  {"uses_proxy", settings.uses_proxy},
                  {"region", bucket.empty() ? "" : FindS3Region(bucket)}});
}

struct S3Fault {
  int status = -1;
  std::string code;
  std::string message;
};

void JudgeS3Fault(S3Fault& fault, Console& console) {
  console.Record({{"is_passing", IsPassingS3Fault(fault.status, fault.code, fault.message)}});
}

}  // namespace

void AddS3SettingsCommand(CLI::App& app, Console& console) {
  // An empty group hides it from the help.
  const auto [command, question] =
      AddCommand(app, "s3-settings", "Tell the Python client how to reach S3", console, PrintS3Settings);
  command.group("");
  command.add_option("--bucket", question.bucket, "Ask the store for this bucket's region");
  command.add_option("--keys-pipe", question.keys_pipe, "Write there the keys that the settings name");

  const auto [judge, fault] =
      AddCommand(app, "s3-fault", "Tell the Python client whether to try again", console, JudgeS3Fault);
  judge.group("");
  judge.add_option("--status", fault.status, "The reply's HTTP status");
  judge.add_option("--code", fault.code, "The error's code");
  judge.add_option("--message", fault.message, "The error's message");
}

}  // namespace nearjoin
