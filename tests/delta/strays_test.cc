#include "delta/strays.h"

#include "delta/clean.h"
#include "delta/replay.h"
#include "delta/tables.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin::delta {
namespace {

using testing::ElementsAre;

// Runs a function before one of its put-if-absents.
class HookedStore : public MemoryStore {
 public:
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    if (puts_before_hook-- == 0) hook();
    return MemoryStore::PutIfAbsent(url, bytes);
  }

  int puts_before_hook = -1;
  std::function<void()> hook;
};

// A table of five versions was dropped, and the new one has its version 0.
class Strays : public testing::Test {
 protected:
  Strays() {
    for (int version = 0; version < 5; ++version) {
      Publication job = Job(store, std::format("old{}", version), 100 + version, 1);
      job.schema = arrow::schema({arrow::field(job.job_id, arrow::utf8())});
      Publish(store, kTable, job);
      dropped.push_back(*store.Get(LogFileUrl(kTable, version)));
    }
    store.DeleteFolder(kTable);
    Publish(store, kTable, Night("a"));
  }

  // It has its marker, as one that is running.
  Publication Night(const std::string& id) {
    Publication job = Job(store, id, 1, 1);
    job.partition_key = "day";
    job.partition_value = id;
    store.Put(ProbeOf(id), "");
    return job;
  }
  static std::string ProbeOf(const std::string& id) {
    return std::format("{}/{}/{}", kTable, CompanionFolder(id), kJobMarkerName);
  }
  void Land(int version) { store.Put(LogFileUrl(kTable, version), dropped[version]); }
  void ExpectDamaged() {
    EXPECT_THAT([&] { PinOutput(store, kTable); }, Fails(ErrorKind::kInput, "is missing"));
    EXPECT_THAT([&] { ReadTable(store, kTable); }, Fails(ErrorKind::kInput, "is missing"));
  }

  HookedStore store;
  std::vector<std::string> dropped;
};

TEST_F(Strays, OneThatComesNextIsNoVersion) {
  Land(1);
  EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq"));
  EXPECT_EQ(Publish(store, kTable, Night("b")), 2);
  EXPECT_THAT(Paths(store, 1), ElementsAre("data/a/0.pq"));
  EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq", "data/b/0.pq"));
}

TEST_F(Strays, TheLogGoesPastSeveralAndKeepsThem) {
  Land(2);
  Land(4);
  EXPECT_EQ(PinOutput(store, kTable).version, 0);
  EXPECT_EQ(Publish(store, kTable, Night("b")), 5);
  EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq", "data/b/0.pq"));
  EXPECT_THAT(ReadTable(store, kTable)->schema->field_names(), ElementsAre("id", "day"));
  EXPECT_EQ(ListEntries(store, kTable).size(), 6);
  EXPECT_EQ(store.Get(LogFileUrl(kTable, 2)), dropped[2]);
}

TEST_F(Strays, AnotherMayLandWhileTheGapIsFilled) {
  Land(4);
  store.puts_before_hook = 1;
  store.hook = [&] { Land(2); };
  EXPECT_EQ(Publish(store, kTable, Night("b")), 5);
  EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq", "data/b/0.pq"));
}

TEST_F(Strays, ACheckpointIsTheTablesOwnAfterANewIdOrADamagedFirstEntry) {
  Json metadata = Replay(store, kTable, Detail::kMetadata)->metadata;
  metadata["id"] = "another";
  store.Put(LogFileUrl(kTable, 1), FormatAction("metaData", metadata));
  for (int night = 0; night < 10; ++night) Publish(store, kTable, Night(std::to_string(night)));
  ASSERT_EQ(Replay(store, kTable, Detail::kMetadata)->checkpoint_version, 10);
  store.Put(LogFileUrl(kTable, 0), "{");
  EXPECT_EQ(Paths(store).size(), 11);
}

TEST_F(Strays, AFirstEntryBehindTheCheckpointOfATrimmedLogIsHarmless) {
  for (int night = 0; night < 10; ++night) Publish(store, kTable, Night(std::to_string(night)));
  for (int version = 0; version < 10; ++version) store.Delete(LogFileUrl(kTable, version));
  Land(0);
  EXPECT_EQ(Paths(store).size(), 11);
}

TEST_F(Strays, AFirstJobThatWasPausedUntilTheLogWasTrimmedCommits) {
  store.DeleteFolder(kTable);
  const Publication paused = Night("a");
  store.puts_before_hook = 0;
  store.hook = [&] {
    for (int night = 0; night < 12; ++night) Publish(store, kTable, Night(std::to_string(night)));
    for (int version = 0; version < 10; ++version) store.Delete(LogFileUrl(kTable, version));
    ++store.now_ms;
  };
  EXPECT_EQ(Publish(store, kTable, paused), 12);
  EXPECT_TRUE(store.Stat(LogFileUrl(kTable, 0)));
  EXPECT_EQ(Paths(store, 10).size(), 11);
  EXPECT_EQ(Paths(store).size(), 13);
}

TEST_F(Strays, SuchAJobThatIsSupersededLeavesASoundTable) {
  store.DeleteFolder(kTable);
  const Publication paused = Night("a");
  store.puts_before_hook = 0;
  store.hook = [&] {
    Publication rerun = Night("rerun");
    rerun.partition_value = "a";
    ++rerun.submitted_us;
    Publish(store, kTable, rerun);
    for (int night = 0; night < 11; ++night) Publish(store, kTable, Night(std::to_string(night)));
    for (int version = 0; version < 10; ++version) store.Delete(LogFileUrl(kTable, version));
    ++store.now_ms;
  };
  EXPECT_EQ(Publish(store, kTable, paused), std::nullopt);
  Pool pool;
  DeleteLeftovers(store, kTable, "a", paused.pinned_version, AllMayGo, pool);
  EXPECT_EQ(Paths(store).size(), 12);
  EXPECT_EQ(Publish(store, kTable, Night("b")), 12);
}

TEST_F(Strays, NoCommitIsLostInARace) {
  for (int puts = 0; puts < 4; ++puts) {
    for (const bool rival_saw_it : {false, true}) {
      store.DeleteFolder(kTable);
      Publish(store, kTable, Night("a"));
      const Publication rival = Night("b");
      Publish(store, kTable, rival);
      const std::string entry = *store.Get(LogFileUrl(kTable, 1));
      store.Delete(LogFileUrl(kTable, 1));
      Land(3);
      store.puts_before_hook = puts;
      store.hook = [&] {
        if (rival_saw_it || !store.PutIfAbsent(LogFileUrl(kTable, 1), entry)) Publish(store, kTable, rival);
      };
      EXPECT_TRUE(Publish(store, kTable, Night("c")));
      EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq", "data/b/0.pq", "data/c/0.pq")) << puts;
    }
  }
}

TEST_F(Strays, AVoidEntryGoesPastOneThatTakesItsVersion) {
  const Publication job = Night("b");
  Land(1);
  for (Publisher publisher(store, kTable, job); !publisher.Read().is_voided;) publisher.Void(0);
  EXPECT_EQ(ReadTable(store, kTable).value().version, 2);
  EXPECT_THAT(Paths(store), ElementsAre("data/a/0.pq"));
}

TEST_F(Strays, AJobThatIsGivenUpLeavesNoDoubt) {
  Land(2);
  Night("b");
  Pool pool;
  DeleteLeftovers(store, kTable, "b", 0, AllMayGo, pool);
  EXPECT_EQ(Publish(store, kTable, Night("c")), 3);
}

TEST_F(Strays, AGapBeforeAnEntryOfTheTableIsDamage) {
  for (const char* id : {"b", "c"}) Publish(store, kTable, Night(id));
  store.Delete(LogFileUrl(kTable, 1));
  ExpectDamaged();
  Land(4);
  ExpectDamaged();
}

TEST_F(Strays, AGapIsDamageEvenIfTheLostEntryChangedTheId) {
  Json metadata = Replay(store, kTable, Detail::kMetadata)->metadata;
  metadata["id"] = "another";
  store.Put(LogFileUrl(kTable, 1), FormatAction("metaData", metadata));
  Publish(store, kTable, Night("b"));
  store.Delete(LogFileUrl(kTable, 1));
  ExpectDamaged();
}

TEST_F(Strays, AGapBeforeOneIsDamageIfAJobsEntryMayHaveBeenThere) {
  Publish(store, kTable, Night("b"));
  store.Delete(ProbeOf("b"));
  store.Delete(LogFileUrl(kTable, 1));
  Land(2);
  ExpectDamaged();
}

TEST_F(Strays, AGapBeforeAnEntryThatNamesNoTableIsDamage) {
  store.Put(LogFileUrl(kTable, 2), FormatAction("commitInfo", {{"operation", "WRITE"}}));
  ExpectDamaged();
}

}  // namespace
}  // namespace nearjoin::delta
