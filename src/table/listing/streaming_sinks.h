// The folder of a Spark stream's file sink. Its log names the files that it has committed. Any other may be
// of a batch that is under way or has failed, or another job may have added it: nothing tells which.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::table {

// A table's path that ends in such a log asks for just the committed files. This gives the path without that
// end, and any other as it is.
std::string WithoutStreamLog(const std::string& url);

// A listing takes time, so it may show a batch's entry and miss its files. If `seen` has such a log, this
// lists the files again, which then include all that those entries name.
// Returns whether it has.
bool ListFilesAfterLogs(std::vector<ObjectInfo>& seen, const std::function<std::vector<ObjectInfo>()>& list);

// Finds the `files` that lie in a sink whose log is among `seen`, and that the log does not name. Drops them
// if the user `asked` for that and the log is whole, with all its files. Otherwise it throws kInput.
void DropUncommittedFiles(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                          bool asked, Pool& pool);

// Of the `files` in such a sink, keeps only those of the first batches that name all its `earlier` ones, if
// there are such batches.
void DropLaterBatches(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                      const std::set<std::string>& earlier);

// Throws kInput if `folder` is a sink that has files, but no entry in its log yet. No listing of objects
// shows that log.
void RequireFirstBatch(Store& store, const std::string& folder, std::span<const ObjectInfo> seen,
                       std::span<const ObjectInfo> files);

}  // namespace nearjoin::table
