#include "delta/attempts.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "delta/layout.h"
#include "delta/ownership.h"
#include "delta/protocol.h"
#include "delta/replay.h"
#include "delta/strays.h"

namespace nearjoin::delta {
namespace {

struct Attempt {
  int64_t version = -1;
  State log;
};

Attempt ReadAttempt(Store& store, const std::string& url, const std::string& job_id) {
  const int64_t version = LatestAttempt(store.List(std::format("{}/{}", url, CompanionFolder(job_id))));
  if (version < 0) return {};
  return {version, Parsing(url, [&] { return Replay(store, url, Detail::kMetadata).value_or(State()); })};
}

// Whoever has the version's name keeps the job's entry out, even a stray.
bool IsOpen(const Attempt& attempt) {
  return attempt.version > attempt.log.version && attempt.version != attempt.log.stray_version;
}

bool IsRefusal(const Error& error) {
  return error.kind() == ErrorKind::kInput || error.kind() == ErrorKind::kUsage ||
         dynamic_cast<const RefusedUpload*>(&error) != nullptr;
}

}  // namespace

std::string NoteOfAttempt(const std::string& url, const std::string& job_id, int64_t version) {
  return std::format("{}/{}/{}{}", url, CompanionFolder(job_id), kAttemptPrefix, version);
}

void MakeAttempt(Store& store, const std::string& note, int64_t now_us, const std::function<void()>& write) {
  std::string own_note;
  for (auto number = static_cast<uint64_t>(now_us); own_note.empty() || !store.PutIfAbsent(own_note, "");)
    own_note = std::format("{}-{}", note, number++);
  try {
    write();
  } catch (const Error& error) {
    try {
      // Those that may land share one note, or a long outage would leave thousands.
      if (!IsRefusal(error)) store.Put(note, "");
      store.Delete(own_note);
    } catch (const Error& other) {
      spdlog::debug("the note {} stays: {}", own_note, other.what());
    }
    throw;
  }
}

int64_t LatestAttempt(std::span<const ObjectInfo> files) {
  int64_t latest = -1;
  for (const ObjectInfo& file : files) {
    const std::string name = file.url.substr(file.url.rfind('/') + 1);
    int64_t version = 0;
    if (name.starts_with(kAttemptPrefix) &&
        absl::SimpleAtoi(name.substr(0, name.find('-')).substr(kAttemptPrefix.size()), &version))
      latest = std::max(latest, version);
  }
  return latest;
}

bool HasOpenAttempt(Store& store, const std::string& url, const std::string& job_id) {
  return IsOpen(ReadAttempt(store, url, job_id));
}

void ForestallAttempt(Store& store, const std::string& url, const std::string& job_id, int64_t now_ms) {
  const Attempt attempt = ReadAttempt(store, url, job_id);
  if (attempt.version != attempt.log.version + 1) return;
  const Json info = {{"timestamp", now_ms},
                     {"operation", "WITHDRAW"},
                     {"operationParameters", {{"job", job_id}}},
                     {"engineInfo", "nearjoin"}};
  std::string entry = Parsing(url, [&] { return FormatCommitInfo(attempt.log, info); });
  if (attempt.version == 0)
    entry += FormatAction("protocol", PlainProtocol()) +
             FormatAction("metaData", FirstMetadata(url, job_id, now_ms));
  store.PutIfAbsent(LogFileUrl(url, attempt.version), SealEntry(entry));
}

}  // namespace nearjoin::delta
