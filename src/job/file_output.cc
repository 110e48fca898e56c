// An output that is one Parquet file. Parts are written beside it, and then joined into its replacement.
#include <parquet/file_reader.h>

#include <algorithm>
#include <format>

#include "job/input_notes.h"
#include "job/ledger.h"
#include "job/output.h"
#include "join/result.h"
#include "store/arrow_file.h"
#include "table/parquet_writer.h"

namespace nearjoin {
namespace {

class FileOutput : public Output {
 public:
  FileOutput(Store& store, const Plan& plan, Pool& store_pool)
      : store_(store),
        plan_(plan),
        url_(plan.spec().out()),
        ledger_(store, plan.state_url()),
        pool_(store_pool) {}

  Pinned Pin() override {
    if (!store_.List(url_).empty()) {
      throw Error(ErrorKind::kUsage, std::format("{} is a folder that holds other files", url_),
                  "an --out that ends in .parquet is written as one file; a Delta table needs another name");
    }
    return {.latest_submitted_us = ledger_.LatestClaim(url_)};
  }

  bool HasRows() const override {
    const auto object = store_.Stat(url_);
    if (!object || object->size == 0) return false;
    const auto file = std::make_shared<ArrowFile>(store_, *object);
    return file->Guard([&] { return parquet::ReadMetaData(file)->num_rows() > 0; });
  }

  // A file has no log to order its writers, so a cluster's records do that. They are read once the upload has
  // begun, since from then on it fails if a later job writes the file first.
  JobStatus Publish(const Outcome& outcome, int64_t /*now_us*/) const override {
    if (KeepsRecords()) ledger_.Claim(url_, plan_.submitted_us());
    JobStatus status = outcome.status();
    const auto is_still_wanted = [&] {
      if (ledger_.LatestClaim(url_) > plan_.submitted_us()) status.set_state(JobStatus::SUPERSEDED);
      return status.state() == JobStatus::COMMITTED;
    };
    std::vector<std::string> parts;
    for (const Part& part : outcome.parts()) parts.push_back(PartRoot(plan_) + "/" + part.path());
    ConcatenateParquet(store_, parts, ResultSchema(plan_), url_, pool_, is_still_wanted, NotesOf(plan_));
    return status;
  }

  void DeleteUnusedParts(const Outcome& /*outcome*/) const override { store_.DeleteFolder(PartRoot(plan_)); }

  // Without a cluster the records lie beside the file, where users expect to find nothing else, so they are
  // deleted. That is safe because the file refers to no part, and a second outcome could not harm it.
  bool KeepsRecords() const override { return plan_.state_url() != LocalStateUrl(plan_.spec()); }

 private:
  Store& store_;
  const Plan& plan_;
  const std::string url_;
  const Ledger ledger_;
  Pool& pool_;
};

}  // namespace

std::unique_ptr<Output> OpenFileOutput(Store& store, const Plan& plan, Pool& store_pool) {
  return std::make_unique<FileOutput>(store, plan, store_pool);
}

}  // namespace nearjoin
