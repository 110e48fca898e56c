#include "node/link_notes.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <format>
#include <sstream>

#include "base/hash.h"
#include "job/admission.h"
#include "job/commit.h"
#include "store/access.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolderName = ".nearjoin-turns";

// Turns go by the clock of the output's store, which this machine's may not be.
int64_t MicrosAt(const fs::path& folder) {
  struct stat status{};
  const bool has_clock =
      utimensat(AT_FDCWD, folder.c_str(), nullptr, 0) == 0 && stat(folder.c_str(), &status) == 0;
  return absl::ToUnixMicros(has_clock ? absl::TimeFromTimespec(status.st_ctim) : absl::Now());
}

}  // namespace

std::string NameOfLinkNote(const std::string& job_id, const JobSpec& spec) {
  return std::format("{:016x}", Hash(EssenceOf(spec), Hash(job_id)));
}

std::vector<fs::path> NotesBesideLinks(const std::string& job_id, JobSpec spec) {
  std::vector<fs::path> notes;
  fs::path path = spec.out();
  for (const std::string& next : PathsAlongLinks(spec.out())) {
    fs::path folder;
    for (auto name = path.begin(); name != path.end() && !IsLink(folder / *name); ++name) folder /= *name;
    spec.set_out(path.lexically_relative(folder));  // Another machine may mount the folder elsewhere.
    if (folder.has_relative_path()) notes.push_back(folder / kFolderName / NameOfLinkNote(job_id, spec));
    path = next;
  }
  return notes;
}

void WriteLinkNote(const fs::path& note, int64_t turn, const std::string& end) {
  const auto write = [&] {
    MakeSharedFolder(note.parent_path());
    OpenStore()->Put(note, std::format("{} {}\n", turn, Hash(end)));
    chmod(note.c_str(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
  };
  FaultOf(write, /*gives_up=*/true);
}

int64_t AgeInLinkNote(const fs::path& note, const std::string& end) {
  const fs::path folder = note.parent_path();
  std::istringstream content;
  const auto read = [&] {
    const bool is_public = IsPublicFolder(folder) || IsPublicFolder(folder.parent_path());
    if (!is_public || !IsOfAnotherUser(note)) content.str(OpenStore()->Get(note).value_or(""));
  };
  FaultOf(read, /*gives_up=*/true);
  int64_t turn = 0;
  uint64_t earlier_end = 0;
  return content >> turn >> earlier_end && turn > 0 && earlier_end != Hash(end) ? MicrosAt(folder) - turn : 0;
}

bool IsPublicFolder(const fs::path& folder) {
  std::error_code unseen;
  const fs::perms modes = fs::status(folder, unseen).permissions();
  return folder == "/dev/shm" || (!unseen && (modes & fs::perms::sticky_bit) != fs::perms::none);
}

}  // namespace nearjoin
