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

// Other writers call their files part-0 too, but without the padding or the UUID.
inline constexpr const char* kSparkFiles =
    R"(part-[0-9][0-9][0-9][0-9][0-9]*-????????-????-????-????-????????????[-.]*)";
bool IsNamedBySpark(const std::string& url);

// Spark gives each file a name of its own, and that stays true if the folder is moved.
using FileNames = std::set<std::string, std::less<>>;
using IsCommitted = std::function<bool(std::string_view name)>;

// `log` has the URLs of its files. If it lacks an entry, no file counts.
IsCommitted ReadStreamLog(Store& store, std::span<const std::string> log, Pool& pool);

// A table's path that ends in such a log asks for just the committed files. This gives the path without that
// end, and any other as it is.
std::string WithoutStreamLog(const std::string& url);

// A listing takes time, so it may show a batch's entry and miss its files. If `seen` has such a log, this
// lists the files again, which then include all that those entries name.
// Returns whether it has.
bool ListFilesAfterLogs(std::vector<ObjectInfo>& seen, const std::function<std::vector<ObjectInfo>()>& list);

// Drops the `files` that lie in a sink whose log is among `seen`, and that the log does not name. Throws
// kInput instead unless the log is whole, with all its files.
void DropUncommittedFiles(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                          Pool& pool);

// Of the `files` in such a sink, keeps only those of the first batches that name all its `earlier` ones, if
// there are such batches.
void DropLaterBatches(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                      const std::set<std::string>& earlier);

}  // namespace nearjoin::table
