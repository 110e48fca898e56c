#include "delta/ownership.h"

#include <arrow/type.h>

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "delta/layout.h"
#include "delta/protocol.h"
#include "delta/schema.h"

namespace nearjoin::delta {
namespace {

constexpr std::string_view kTagPrefix = "nearjoin:";
// A table's retention for transactions counts from this time, in the year 3000. A tag that expired would let
// an earlier job replace this one, or this one commit twice.
constexpr int64_t kNeverExpiresMs = 32'503'680'000'000;

}  // namespace

bool IsBlank(const State& state) {
  return state.version < 0 || state.Properties()[kLayoutProperty] == kBlankLayout;
}

Json FirstMetadata(const std::string& url, const std::string& job_id, int64_t now_ms) {
  // A version 4 UUID in form, but drawn from the first job so that publishing stays deterministic.
  const uint64_t high = Hash(job_id, Hash(url));
  const uint64_t low = Hash(high);
  return {{"id", std::format("{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", high >> 32, (high >> 16) & 0xffff,
                             high & 0xfff, low >> 52, low & 0xffff'ffff'ffff)},
          {"format", {{"provider", "parquet"}, {"options", Json::object()}}},
          {"createdTime", now_ms},
          // With none of a result's columns, no reader can take it for an empty result.
          {"schemaString", FormatSchema(arrow::Schema({arrow::field("no_result_yet", arrow::boolean())}))},
          {"partitionColumns", Json::array()},
          {"configuration", {{kLayoutProperty, kBlankLayout}}}};
}

void RequireOurs(const State& state, const std::string& url) {
  const auto properties = state.Properties();
  const auto layout = properties.find(kLayoutProperty);
  if (layout == properties.end()) {
    throw Error(ErrorKind::kUsage, std::format("{} is a Delta table that nearjoin did not create", url),
                "a job replaces its output's rows, so name a new or empty folder");
  }
  if (!IsBlank(state) && !IsPlainLayout(layout->second) && !IsPartitionedLayout(layout->second)) {
    throw Error(ErrorKind::kUsage,
                std::format("{} has layout {}, which this nearjoin does not know", url, layout->second),
                "upgrade nearjoin, or choose another output");
  }
  RequireWritable(state, url);
}

Json FormatTag(const JobTag& tag) {
  std::string application = std::format("{}{}:{}", kTagPrefix, tag.submitted_us, tag.job_id);
  if (!tag.partition_value.empty()) application += "/" + tag.partition_value;
  return LastingTransaction(application, tag.version);
}

Json LastingTransaction(const std::string& application, int64_t version) {
  return {{"appId", application}, {"version", version}, {"lastUpdated", kNeverExpiresMs}};
}

std::string UndoingOf(const std::string& job_id) { return "nearjoin-undone:" + job_id; }

std::vector<JobTag> JobTags(const State& state) {
  std::vector<JobTag> tags;
  for (const auto& [application, transaction] : state.transactions) {
    if (!application.starts_with(kTagPrefix)) continue;
    JobTag tag{.version = static_cast<int64_t>(Count(transaction.at("version")))};
    const char* end = application.data() + application.size();
    const auto [colon, error] =
        std::from_chars(application.data() + kTagPrefix.size(), end, tag.submitted_us);
    if (error != std::errc() || *colon != ':') continue;
    const char* slash = std::find(colon, end, '/');
    tag.job_id.assign(colon + 1, slash);
    if (slash != end) tag.partition_value.assign(slash + 1, end);
    if (!state.transactions.contains(UndoingOf(tag.job_id))) tags.push_back(std::move(tag));
  }
  std::ranges::stable_sort(tags, {}, &JobTag::version);
  return tags;
}

bool HasMarker(Store& store, const std::string& url, const std::string& job_id) {
  return std::ranges::any_of(store.List(std::format("{}/{}", url, CompanionFolder(job_id))),
                             [](const ObjectInfo& file) { return file.url.ends_with(kJobMarkerName); });
}

}  // namespace nearjoin::delta
