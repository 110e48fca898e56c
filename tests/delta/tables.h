// What the Delta tests share.
#pragma once

#include <arrow/type.h>

#include <string>
#include <vector>

#include "delta/clean.h"
#include "delta/log.h"
#include "delta/publish.h"

namespace nearjoin::delta {

inline const std::string kTable = "/out";

// A job with `parts` files, which are written too.
inline Publication Job(Store& store, const std::string& id, int64_t submitted_us, int parts = 2) {
  Publication job{.job_id = id,
                  .submitted_us = submitted_us,
                  .pinned_version = PinOutput(store, kTable).version,
                  .now_ms = submitted_us / 1000,
                  .schema = arrow::schema({arrow::field("id", arrow::int64())})};
  PutNotice(store, kTable);
  for (int part = 0; part < parts; ++part) {
    job.files.push_back({.path = std::format("{}/{}.pq", DataFolder(id), part), .size = 4, .rows = 1});
    store.Put(kTable + "/" + job.files.back().path, "rows");
  }
  return job;
}

// Publishes a job whose verdict is to commit, and returns its version. Empty if it is superseded.
inline std::optional<int64_t> Publish(
    Store& store, const std::string& url, const Publication& job,
    const std::function<void()>& before_each_write = [] {}) {
  for (Publisher publisher(store, url, job);;) {
    const Standing standing = publisher.Read();
    if (standing.version || standing.is_superseded) return standing.version;
    if (!publisher.Stage(job)) continue;
    before_each_write();
    if (const auto version = publisher.Publish()) return version;
  }
}

// For jobs that have ended, whether in the log or not.
inline Fate AllMayGo(const std::string& /*job_id*/, std::span<const ObjectInfo> /*files*/,
                     const State& /*log*/) {
  return {.parts_go = true, .marker_goes = true};
}

// The files of a version, relative to the table.
inline std::vector<std::string> Paths(Store& store, std::optional<int64_t> version = {}) {
  const Table table = ReadTable(store, kTable, version).value();
  std::vector<std::string> paths;
  paths.reserve(table.files.size());
  for (const File& file : table.files) {
    paths.push_back(file.url.starts_with(kTable + "/") ? file.url.substr(kTable.size() + 1) : file.url);
  }
  return paths;
}

}  // namespace nearjoin::delta
