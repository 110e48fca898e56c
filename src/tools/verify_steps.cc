#include "tools/verify_steps.h"

#include <absl/strings/str_join.h>

#include <format>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "exchange/batches.h"
#include "plan/records.h"
#include "store/url.h"
#include "table/snapshot.h"
#include "tools/pin.h"
#include "tools/recorded_inputs.h"
#include "tools/verify.h"

namespace nearjoin::tools {
namespace {

using nlohmann::json;

// What every part reads is stored several times, since one object may lie on a few disks.
constexpr uint32_t kPartsPerCopy = 64;
constexpr uint64_t kSampleSeal = 2;

[[noreturn]] void Refuse(const std::string& cause) {
  throw Error(
      ErrorKind::kInput, cause,
      "run the steps sample, result, gather and base in that order, with the same options and --parts");
}

std::string CopyUrl(const std::string& name, uint32_t part) {
  return std::format("{}-{}", name, part / kPartsPerCopy);
}

void PutCopies(Store& store, const std::string& name, uint32_t parts, const std::string& bytes, Pool& pool) {
  pool.ParallelFor(DivideUp(parts, kPartsPerCopy),
                   [&](size_t copy) { store.Put(CopyUrl(name, copy * kPartsPerCopy), bytes); });
}

// A fault may quote any bytes.
std::string TextOf(const Findings& findings, bool names_all) {
  return SealJson(FindingsToJson(findings, names_all).dump(-1, ' ', false, json::error_handler_t::replace));
}

// The check that was last begun in a folder.
class CheckFolder {
 public:
  CheckFolder(Store& store, const std::string& folder, uint32_t part) : store_(store), folder_(folder) {
    const std::string url = CopyUrl(folder + "/sample", part);
    auto bytes = store.Get(url);
    if (!bytes)
      Refuse(std::format("{} is not the output of a part, nor a folder with the step sample", folder));
    try {
      Require(check_.ParseFromString(Unseal(std::move(*bytes), kSampleSeal)), "a check");
    } catch (const Error&) {
      Refuse(std::format("{} is damaged", url));
    }
    if (check_.format_version() != kFindingsVersion)
      Refuse(std::format("{} has format version {}, not {}", url, check_.format_version(), kFindingsVersion));
  }

  CheckFolder(Store& store, const std::string& folder, const JobSpec& job, Share share)
      : CheckFolder(store, folder, share.part) {
    if (ToJson(job) != ToJson(check_.job()) || share.parts != check_.parts())
      Refuse(std::format("{} has a check with other options, or of another number of parts", folder));
  }

  const BegunCheck& check() const { return check_; }
  std::string Url(std::string_view step) const { return std::format("{}/{}/{}", folder_, check_.id(), step); }

  void Tell(std::string_view step, uint32_t part, const Findings& findings) const {
    store_.Put(std::format("{}-{}", Url(step), part), TextOf(findings, part == 0));
  }

  void HearGathered(uint32_t part, Jury& jury) const {
    const std::string url = CopyUrl(Url("gather"), part);
    const auto text = store_.Get(url);
    if (!text) Refuse(std::format("{} lacks the step gather", folder_));
    Hear(url, *text, jury);
  }

  void HearParts(std::string_view step, Jury& jury, Pool& pool) const {
    std::mutex mutex;
    std::set<size_t> missing;
    pool.ParallelFor(check_.parts(), [&](size_t part) {
      const std::string url = std::format("{}-{}", Url(step), part);
      const auto text = store_.Get(url);
      const std::lock_guard lock(mutex);
      if (text) return Hear(url, *text, jury);
      missing.insert(part);
    });
    if (!missing.empty())
      Refuse(std::format("the step {} lacks these parts: {}", step, absl::StrJoin(missing, " ")));
  }

 private:
  static void Hear(const std::string& url, const std::string& text, Jury& jury) {
    if (IsDamagedJson(text)) Refuse(std::format("{} is damaged", url));
    try {
      jury.Hear(json::parse(text));
    } catch (const json::exception&) {
      Refuse(std::format("{} is damaged", url));
    }
  }

  Store& store_;
  std::string folder_;
  BegunCheck check_;
};

}  // namespace

void VerifySteps::Sample(const JobSpec& job, uint64_t sample_size, uint32_t parts) const {
  std::vector<std::string> tables{job.out(), job.exclude()};
  for (const TableSpec* input : {&job.queries(), &job.base()})
    std::ranges::copy(UrlsOf(*input), std::back_inserter(tables));
  for (const std::string& table : tables) {
    if (table.empty() || !SpellThrough(table, folder_)) continue;
    throw Error(ErrorKind::kUsage, std::format("the findings would lie in {}", table),
                "give --findings a folder of its own");
  }
  BegunCheck check;
  check.set_format_version(kFindingsVersion);
  std::random_device random;
  check.set_id(std::format("{:08x}{:08x}", random(), random()));
  *check.mutable_job() = job;
  check.set_parts(parts);
  Pinned& pinned = *check.mutable_pinned() = Pin(store_, job, sample_size, parts, pool_);
  KeepSampleRows(store_, pinned, OpenTables(store_, job, pinned, {0, parts}, pool_).queries, pool_);
  PutCopies(store_, folder_ + "/sample", parts, Seal(check.SerializeAsString(), kSampleSeal), pool_);
}

void VerifySteps::ReadResult(const JobSpec& job, Share share) const {
  const CheckFolder folder(store_, folder_, job, share);
  folder.Tell("result", share.part, VerifyResultShare(store_, job, folder.check().pinned(), share, pool_));
}

Digest VerifySteps::Gather(const JobSpec& job, uint32_t parts) const {
  const CheckFolder folder(store_, folder_, job, {0, parts});
  Jury jury(job);
  folder.HearParts("result", jury, pool_);
  PutCopies(store_, folder.Url("gather"), parts, TextOf(jury.heard(), /*names_all=*/true), pool_);
  return jury.heard().digest;
}

void VerifySteps::ReadBase(const JobSpec& job, Share share) const {
  const CheckFolder folder(store_, folder_, job, share);
  Jury jury(job);
  folder.HearGathered(share.part, jury);
  folder.Tell("base", share.part,
              VerifyBaseShare(store_, job, folder.check().pinned(), jury.heard().answers, share, pool_));
}

Verdict VerifySteps::Decide() const {
  const CheckFolder folder(store_, folder_, 0);
  Jury jury(folder.check().job());
  folder.HearGathered(0, jury);
  folder.HearParts("base", jury, pool_);
  Verdict verdict = jury.Decide();
  if (!verdict.ok()) RecordedInputs(store_, folder.check().job()).RequireUnchanged(pool_);
  return verdict;
}

}  // namespace nearjoin::tools
