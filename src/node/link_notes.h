// A job is known by its output, so its retry would pass for a new job once a link on that path leads
// elsewhere. An accepted job with an id therefore leaves its turn beside each such link, for good. A note
// counts only if the path has led to another place since. Otherwise the output decides, so dropping that
// frees the id.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "plan/job.pb.h"

namespace nearjoin {

// It is the same for each command with this id and these options.
std::string NameOfLinkNote(const std::string& job_id, const JobSpec& spec);
// One for each link on the output's path, but those in `/`, which are the machine's own.
std::vector<std::filesystem::path> NotesBesideLinks(const std::string& job_id, JobSpec spec);

// `end` is where the path leads, or empty if it has led to several places. A note that is refused is left
// out.
void WriteLinkNote(const std::filesystem::path& note, int64_t turn, const std::string& end);
// How long ago the turn was, by the clock of the note's folder. 0 unless the note counts.
int64_t AgeInLinkNote(const std::filesystem::path& note, const std::string& end);

// Whether anyone may leave a note there, as in /tmp.
bool IsPublicFolder(const std::filesystem::path& folder);

}  // namespace nearjoin
