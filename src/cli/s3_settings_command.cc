#include "cli/commands.h"
#include "cli/options.h"
#include "store/s3_settings.h"

namespace nearjoin {
namespace {

void PrintS3Settings(std::string& bucket, Console& console) {
  const S3Settings settings = FindS3Settings();
  console.Record({{"endpoint", settings.endpoint},
                  {"ca_bundle", settings.ca_bundle},
                  {"uses_proxy", settings.uses_proxy},
                  {"region", bucket.empty() ? "" : FindS3Region(bucket)}});
}

}  // namespace

void AddS3SettingsCommand(CLI::App& app, Console& console) {
  // An empty group hides it from the help.
  const auto [command, bucket] =
      AddCommand(app, "s3-settings", "Tell the Python client how to reach S3", console, PrintS3Settings);
  command.group("");
  command.add_option("--bucket", bucket, "Ask the store for this bucket's region");
}

}  // namespace nearjoin
