// The names in a table that nearjoin writes, relative to it. docs/formats.md gives the layout.
#pragma once

#include <cstdint>
#include <format>
#include <string>

namespace nearjoin::delta {

inline constexpr const char* kLogFolder = "_delta_log";
// Other tools' vacuums must see the data files, or rows that they delete would stay on disk.
inline constexpr const char* kDataRoot = "data";
// Files that the log does not list, and that a vacuum must therefore not see. In layouts 1 and 2, the data
// files are here too.
inline constexpr const char* kCompanionRoot = "_data";
// Where a job without a cluster keeps its records.
inline constexpr const char* kStateFolder = "_nearjoin";
// Lists of the files that a clean-up is about to delete.
inline constexpr const char* kDoomedFolder = "_data/.doomed";
// The verdicts of all runs, which stay for good. See job/ending_rules.h.
inline constexpr const char* kVerdictFolder = "_data/.verdicts";
// How the notes of job/readers.h begin.
inline constexpr const char* kReadingNoteStem = "_data/.version-";
// Makes plain Parquet readers fail on the folder, where they would silently mix its versions.
inline constexpr const char* kNoticeName = "READ_AS_DELTA_TABLE.txt";
// An operator puts it there for the time of a restore. Nothing else tells the start of a log from a whole
// one.
inline constexpr const char* kRestoreMark = "_RESTORING";

// Among a job's companions: it wrote parts while its marker was gone, and perhaps its records too.
inline constexpr const char* kOrphanMarker = "_lost_its_marker";

// Among a job's companions, until it has its marker: it tests the store's clock and its put-if-absent.
inline constexpr const char* kProbeName = "_clock.probe";

// Among a job's companions, during its commit: it holds the room that the last writes need.
inline constexpr const char* kReserveName = "_reserve";

// A table property: the CompanionFolder whose files with a leading underscore belong to this version.
inline constexpr const char* kCompanionsProperty = "nearjoin.companions";

// Where a job's data files go.
inline std::string DataFolder(const std::string& job_id) { return std::format("{}/{}", kDataRoot, job_id); }
inline std::string CompanionFolder(const std::string& job_id) {
  return std::format("{}/{}", kCompanionRoot, job_id);
}

inline bool IsReadingNote(const std::string& url) {
  return url.find(std::format("/{}", kReadingNoteStem)) != std::string::npos;
}

inline std::string LogFileUrl(const std::string& table_url, int64_t version, const char* suffix = "json") {
  return std::format("{}/{}/{:020}.{}", table_url, kLogFolder, version, suffix);
}

}  // namespace nearjoin::delta
