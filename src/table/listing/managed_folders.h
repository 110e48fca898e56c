// One rule keeps the files of a managed folder from passing for plain ones. It looks for the marks of
// folder_marks.h in, beside and above a path. A file under a mark is refused, unless the mark is a log that
// says it counts.
#pragma once

#include <arrow/type.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/listing_room.h"
#include "base/pool.h"
#include "store/store.h"
#include "table/listing/streaming_sinks.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

// What one path takes in, and what its listing has shown.
struct Intake {
  enum Kind { kFile, kGlob, kFolder };

  void NoteIfMark(const std::string& url, ListingRoom& room);

  Kind kind = kFolder;
  std::string root = {};  // The folder that holds all its files.
  std::vector<ObjectInfo> files = {};
  std::set<std::string> marks = {};
  std::vector<std::string> names_in_root = {};             // A glob has them all, sorted.
  std::set<std::string, std::less<>> listed_in_root = {};  // The folders among them that it has listed.
  bool follows_stream_logs = false;  // Then `files` has only those that a Spark stream has committed.
};

// It asks the store about each folder once, for all the paths of a table.
class ManagedFolders {
 public:
  ManagedFolders(Store& store, Pool& pool) : store_(store), pool_(pool) {}

  // Throws kInput unless all that `input` takes in counts. `aliases` are other paths of its files, and of
  // its root with a final slash.
  void RequirePlain(const std::string& input, const Intake& intake, std::span<const std::string> aliases);

  // Whether it found a stream's log that no listing had shown. That may name a batch of which the listing
  // has half, so list the files again. It then goes by the same log.
  bool has_found_log_late() const { return has_found_log_late_; }

 private:
  void AskForMarks(const Intake& intake, std::span<const std::string_view> paths, const std::string& witness,
                   bool in_own_folders, std::set<std::string>& marks);
  // Whether a bucket's folder has that folder for marks, if its names have been listed.
  std::optional<bool> Holds(const Intake& intake, std::string_view folder, std::string_view name) const;
  void RequireNoDeniedMetadata(const std::string& input, const Intake& intake);

  Store& store_;
  Pool& pool_;
  // The marks, and folders for marks, at each place that it has asked about. Nothing if that was denied.
  std::map<std::string, std::optional<std::vector<std::string>>> answers_;
  std::map<std::vector<std::string>, IsCommitted> logs_;  // By the URLs of their files.
  std::set<std::string> judged_writes_;                   // By their UUIDs.
  bool was_denied_ = false;
  bool has_found_log_late_ = false;
};

// The rest of the rule, for a file that no table format declares, once it is open.
void RequireUnmarkedFooter(const DataFile& file, const arrow::Schema& schema);

// The names in a bucket's folder, at least those that begin with `start`, or nothing if the keys may not list
// it. A denial is believed only if it is repeated while the store answers about `witness`, which the keys may
// read.
std::optional<std::vector<std::string>> NamesUnlessDenied(Store& store, const std::string& folder,
                                                          const std::string& witness,
                                                          const std::string& start = "");

}  // namespace nearjoin::table
