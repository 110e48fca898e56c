// What a job with long carried columns puts on slow links.
#include "cluster/coordinator/small_cluster.h"
#include "support/tables.h"

namespace nearjoin::sim {
namespace {

constexpr size_t kStripes = 32;

// Each stripe has one row of 100 kB, and the one query wins them all.
class SlowLinksTest : public CoordinatorTest {
 protected:
  SlowLinksTest() {
    const ArrayPtr text = Json(arrow::utf8(), std::format(R"(["{}"])", std::string(100'000, 'x')));
    for (size_t id = 0; id < kStripes; ++id) {
      const Columns row{{"id", Ids(std::format("[{}]", id))}, {"vector", Floats("[[1, 2]]")}, {"text", text}};
      world.store.Put(std::format("/in/long/{:02}.parquet", id), ParquetOf(row));
    }
    world.send_watchers.emplace_back([this](const Machine& from, const Message& message) {
      if (message.peer().question().has_columns()) ++asked[from.address];
    });
    world.weather.link_bytes_per_second = 130'000;
    Submit();
    job.spec.mutable_base()->set_url("/in/long");
    job.spec.mutable_base()->add_columns("text");
    job.spec.set_k(kStripes);
    job.spec.mutable_tuning()->set_stripes(kStripes);
    job.spec.mutable_tuning()->set_copies(2);
    job.spec.mutable_tuning()->set_stripe_by(Tuning::CHUNKS);
  }

  std::map<Address, size_t> asked;  // For columns, by each owner.
  std::map<Address, std::set<uint64_t>> unanswered;
  size_t most_at_once = 0;
};

TEST_F(SlowLinksTest, AnOwnerAsksForOnlyAFewStripesLongColumnsAtOnce) {
  for (const Address& worker : workers) {
    world.at(worker).defects.tamper = [this, &open = unanswered[worker]](const Message& message) {
      if (message.peer().question().has_columns()) open.insert(message.peer().question().number());
      most_at_once = std::max(most_at_once, open.size());
    };
  }
  world.on_delivery = [this, audit = world.on_delivery](const Machine& to, const Message& message) {
    unanswered[to.address].erase(message.peer().answer().number());
    audit(to, message);
  };
  ASSERT_TRUE(CommitsWithin(120));
  EXPECT_EQ(most_at_once, 2);
}

// Expected to fail: see the README. A fix makes this test fail until it asks for each stripe once.
TEST_F(SlowLinksTest, KnownIssueABlockThatWaitsForItsColumnsFetchesThemOnASecondWorkerToo) {
  ASSERT_TRUE(CommitsWithin(120));
  size_t questions = 0;
  for (const auto& [owner, count] : asked) questions += count;
  EXPECT_GT(questions, kStripes);
  EXPECT_GT(asked.size(), 1);
}

}  // namespace
}  // namespace nearjoin::sim
