#include "plan/spec.h"

#include <gmock/gmock.h>

#include "support/errors.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

TEST(Spec, EachTableHasItsOwnNamesForTheKeyColumns) {
  JobSpec spec;
  spec.add_match_on("country");
  spec.add_match_on("lang=language");
  spec.add_differ_on("buyer=seller");
  EXPECT_THAT(QueryKeyColumns(spec), ElementsAre("buyer", "country", "lang"));
  EXPECT_THAT(BaseKeyColumns(spec), ElementsAre("seller", "country", "language"));
}

TEST(Spec, NamesThatBecomePathsCannotLeaveTheirFolder) {
  for (const char* job_id : {"", ".", "..", "a/b", "a b"})
    EXPECT_THAT([&] { ValidateJobId(job_id); }, Fails(ErrorKind::kUsage, "a job id")) << job_id;
  for (const char* text : {"day", "day=", "=1", "day=..", "day=a/b", "_day=1", "day=a=b"})
    EXPECT_THAT([&] { ParsePartition(text); }, Fails(ErrorKind::kUsage, "KEY=VALUE")) << text;

  EXPECT_NO_THROW(ValidateJobId("match-2027.01_05"));
  const OutputPartition partition = ParsePartition("day=2027-01-05");
  EXPECT_EQ(partition.key(), "day");
  EXPECT_EQ(partition.value(), "2027-01-05");
}

}  // namespace
}  // namespace nearjoin
