#include "job/history.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::Property;

JobStatus Job(const std::string& id, JobStatus::State state) {
  JobStatus job;
  job.set_job_id(id);
  job.set_state(state);
  return job;
}

auto Is(JobStatus::State state) { return Property(&JobStatus::state, state); }

TEST(History, ARunReplacesItsRefusalsButARefusalHidesNoRun) {
  History history;
  Remember(history, Job("night", JobStatus::REFUSED));
  Remember(history, Job("night", JobStatus::COMMITTED));
  EXPECT_THAT(history.jobs(), ElementsAre(Is(JobStatus::COMMITTED)));
  Remember(history, Job("night", JobStatus::REFUSED));
  Remember(history, Job("night", JobStatus::REFUSED));
  EXPECT_THAT(history.jobs(), ElementsAre(Is(JobStatus::COMMITTED), Is(JobStatus::REFUSED)));
}

TEST(History, ALeaderAddsToTheLatestFiftyJobsOfThoseBeforeIt) {
  History earlier;
  earlier.mutable_experience()->set_store_bytes(7);
  for (int number = 0; number < 50; ++number)
    Remember(earlier, Job(std::to_string(number), JobStatus::FAILED));
  History later;
  Remember(later, Job("new", JobStatus::COMMITTED));
  const History all = Continue(earlier, later);
  ASSERT_EQ(all.jobs_size(), 50);
  EXPECT_EQ(all.jobs(0).job_id(), "1");
  EXPECT_EQ(all.jobs(49).job_id(), "new");
  EXPECT_EQ(all.experience().store_bytes(), 7);
}

TEST(History, ALateOneAddsItsNewJobsAndBringsBackNoOldOnes) {
  History late;
  for (int number = 0; number < 50; ++number) Remember(late, Job(std::to_string(number), JobStatus::FAILED));
  History own = late;
  Remember(late, Job("theirs", JobStatus::COMMITTED));
  for (const char* id : {"a", "b", "c"}) Remember(own, Job(id, JobStatus::COMMITTED));
  const History all = Continue(late, own);
  ASSERT_EQ(all.jobs_size(), 50);
  EXPECT_EQ(all.jobs(0).job_id(), "4");
  EXPECT_EQ(all.jobs(46).job_id(), "theirs");
  EXPECT_EQ(Continue(all, all).SerializeAsString(), all.SerializeAsString());
}

TEST(History, KeepsOnlyTheEndsOfALongMessage) {
  JobStatus refusal = Job("night", JobStatus::REFUSED);
  refusal.mutable_failure()->set_message("the filter " + std::string(1 << 20, 'x') + " is wrong");
  History history;
  Remember(history, refusal);
  EXPECT_LT(history.ByteSizeLong(), 3000);
  EXPECT_TRUE(history.jobs(0).failure().message().starts_with("the filter"));
  EXPECT_TRUE(history.jobs(0).failure().message().ends_with("is wrong"));
}

}  // namespace
}  // namespace nearjoin
