// Tells, from the table alone, whether a job's log entry may still be written.
//
// A job may write an entry only while its marker is there. It notes the version in its folder first, and
// looks for the marker next. Whoever gives the job up deletes the marker first, and looks for notes next. So
// in any race one sees the other. A write may land however late, but not once the log has that version.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "store/store.h"

namespace nearjoin::delta {

// The version follows, and perhaps a dash and the attempt's own number.
inline constexpr std::string_view kAttemptPrefix = "_writes_version_";

std::string NoteOfAttempt(const std::string& url, const std::string& job_id, int64_t version);
// Notes the attempt, and takes that back if the store turns `write` down, since it can then never land.
void MakeAttempt(Store& store, const std::string& note, int64_t now_us, const std::function<void()>& write);

// The latest version that is noted among a job's files, or -1.
int64_t LatestAttempt(std::span<const ObjectInfo> files);

// Whether the job has noted a version that the log does not have yet.
bool HasOpenAttempt(Store& store, const std::string& url, const std::string& job_id);

// Takes that version, if it is the table's next, with an entry that changes no rows.
void ForestallAttempt(Store& store, const std::string& url, const std::string& job_id, int64_t now_ms);

}  // namespace nearjoin::delta
