// A table is deleted while a worker writes a part, which then lands in a folder without a log.
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <gtest/gtest.h>

#include "base/arrow_status.h"
#include "job/output.h"
#include "partition/task_io.h"
#include "plan/folders.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

struct DroppingStore : MemoryStore {
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    DeleteFolder("/out");
    return MemoryStore::PutIfAbsent(url, bytes);
  }
};

Plan PlanOf(const std::string& job_id, const std::string& state_url) {
  Plan plan;
  plan.set_job_id(job_id);
  plan.set_run_id(job_id + "-0123456789abcdef");
  plan.set_state_url(state_url);
  plan.mutable_spec()->set_out("/out");
  return plan;
}

TEST(OrphanParts, KeepNoJobWithOtherRecordsFromTheFolder) {
  for (const char* state_url : {"/state", "/out/_nearjoin"}) {
    DroppingStore store;
    const Plan dropped = PlanOf("dropped", state_url);
    store.Put(JobMarkerUrl(dropped), "");
    const auto schema = arrow::schema({arrow::field("rank", arrow::int32())});
    WritePart(store, dropped, "0", *Unwrap(arrow::RecordBatch::MakeEmpty(schema)), schema, "", nullptr);

    Pool pool;
    const Plan next = PlanOf("next", "/other-state");
    EXPECT_EQ(OpenOutput(store, next, pool)->Pin().version, -1) << state_url;
  }
}

}  // namespace
}  // namespace nearjoin
