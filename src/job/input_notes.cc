#include "job/input_notes.h"

#include <format>

#include "base/hash.h"
#include "plan/records.h"
#include "plan/steps.h"
#include "store/url.h"
#include "table/listing/table_format.h"

namespace nearjoin {

using nlohmann::json;

// A table may have many thousands of files, so one number stands for their names and versions.
json DescribeInput(const Snapshot& input) {
  uint64_t fingerprint = 0;
  for (const DataFile& file : input.files())
    fingerprint = Hash(file.deletion_vector(), Hash(file.version(), Hash(file.url(), fingerprint)));
  json described = {{"url", input.spec().url()},
                    {"rows", input.rows()},
                    {"files", input.files_size()},
                    {"fingerprint", std::format("{:016x}", fingerprint)}};
  if (input.has_table_version()) described["version"] = input.table_version();
  if (input.table_format() != DELTA) described["format"] = table::FormatName(input.table_format());
  return described;
}

std::map<std::string, std::string> NotesOf(const Plan& plan) {
  json inputs = {{"base", DescribeInput(plan.base())}};
  if (plan.has_queries()) inputs["queries"] = DescribeInput(plan.queries());
  if (const IndexInput* index = IndexWithLists(plan)) inputs["index"] = DescribeInput(index->table());
  if (plan.has_exclusions()) inputs["exclude"] = DescribeInput(plan.exclusions());
  JobSpec options = plan.spec();
  options.clear_iceberg();
  return {{kInputsNote, inputs.dump()}, {kOptionsNote, ToJson(options)}};
}

std::optional<std::string> FindChangedInput(const std::string& note, const Plan& plan) {
  const json then = json::parse(note, nullptr, /*allow_exceptions=*/false);
  const json now = json::parse(NotesOf(plan).at(kInputsNote));
  for (const char* input : {"queries", "base", "exclude"}) {
    const json::json_pointer fingerprint(std::format("/{}/fingerprint", input));
    if (!then.contains(fingerprint) || !now.contains(fingerprint) || then[fingerprint] == now[fingerprint])
      continue;
    // Each call copies its tables in memory anew, and the options have the digest of their rows.
    auto url = now[input]["url"].get<std::string>();
    if (plan.spec().copies_folder().empty() || !IsWithin(url, plan.spec().copies_folder())) return url;
  }
  return std::nullopt;
}

}  // namespace nearjoin
