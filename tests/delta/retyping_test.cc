#include "delta/retyping.h"

#include <arrow/array/util.h>
#include <arrow/io/memory.h>
#include <arrow/table.h>
#include <parquet/arrow/writer.h>

#include "base/arrow_status.h"
#include "delta/tables.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin::delta {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// Runs a function before each call that a commit makes for a single file.
class WatchedStore : public MemoryStore {
 public:
  std::optional<ObjectInfo> Stat(const std::string& url) override {
    Watch();
    return MemoryStore::Stat(url);
  }
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    Watch();
    MemoryStore::Read(object, offset, out);
  }

  std::function<void()> before_call;

 private:
  void Watch() {
    const auto function = std::exchange(before_call, nullptr);
    if (function) function();
    before_call = function;
  }
};

class Retypings : public testing::Test {
 protected:
  Publication Night(const std::string& id, const std::shared_ptr<arrow::DataType>& type) {
    Publication job = Job(store, id, 1);
    job.schema = arrow::schema({arrow::field("id", type)});
    job.partition_key = "day";
    job.partition_value = id;
    job.convert = [this](const ObjectInfo& file, const arrow::Schema& columns, const Names& /*blanks*/,
                         bool /*is_optional*/, Upload& upload) {
      ++conversions;
      sources.insert(file.url);
      compacted_conversions += file.url.ends_with(".parquet") ? 1 : 0;
      upload.Append(columns.ToString());
    };
    job.read_back = [this](const ObjectInfo& copy) {
      return store.Get(copy.url).value_or("").starts_with("id: ") ? std::optional<uint64_t>(1) : std::nullopt;
    };
    return job;
  }

  // A first night has no type for its column, and another tool has written that into these files.
  void AddCompactedFiles(int count) {
    Publish(store, kTable, Night("first", arrow::null()));
    const auto rows = arrow::Table::Make(arrow::schema({arrow::field("id", arrow::utf8())}),
                                         {Unwrap(arrow::MakeArrayOfNull(arrow::utf8(), 1))});
    const auto output = Unwrap(arrow::io::BufferOutputStream::Create());
    Check(parquet::arrow::WriteTable(*rows, arrow::default_memory_pool(), output));
    const std::string bytes = Unwrap(output->Finish())->ToString();
    std::string entry;
    for (int file = 0; file < count; ++file) {
      const std::string path = std::format("day=first/{}.parquet", file);
      store.Put(std::format("{}/{}", kTable, path), bytes);
      entry += FormatAction(
          "add", {{"path", path}, {"size", bytes.size()}, {"partitionValues", {{"day", "first"}}}});
    }
    store.Put(LogFileUrl(kTable, 1), entry);
  }

  static void BeforeEachCopy(Publication& job, const std::function<void()>& function) {
    job.convert = [function, convert = job.convert](auto&&... arguments) {
      function();
      convert(arguments...);
    };
  }

  std::vector<std::string> LiveCopies() {
    std::vector<std::string> contents;
    for (const std::string& path : Paths(store)) {
      if (path.find("0-copy-") != std::string::npos)
        contents.push_back(store.Get(std::format("{}/{}", kTable, path)).value_or("lost"));
    }
    return contents;
  }

  WatchedStore store;
  int conversions = 0;
  int compacted_conversions = 0;
  Names sources;
};

TEST_F(Retypings, AJobThatLosesEachRaceConvertsItsFilesOnce) {
  Publication job = Night("a", arrow::int32());
  int rivals = 0;
  const auto race = [&] {
    if (rivals < 3) Publish(store, kTable, Night("b" + std::to_string(rivals++), arrow::int64()));
  };
  EXPECT_EQ(Publish(store, kTable, job, race), 3);
  EXPECT_EQ(conversions, 2);
  std::vector<std::string> paths = Paths(store);
  std::erase_if(paths, [](const std::string& path) { return !path.starts_with("data/a/"); });
  ASSERT_THAT(paths, ElementsAre(StartsWith("data/a/day=a/0-copy-"), StartsWith("data/a/day=a/0-copy-")));
  EXPECT_EQ(store.Get(kTable + "/" + paths[0]), "id: int64");
}

TEST_F(Retypings, ACommitThatCopiesManyFilesEndsWhileOthersKeepCommitting) {
  AddCompactedFiles(120);
  const Publication job = Night("a", arrow::int64());
  constexpr int kMostRivals = 100;
  int calls = 0;
  int rivals = 0;
  store.before_call = [&] {
    if (++calls % 60 == 0 && rivals < kMostRivals)
      Publish(store, kTable, Night(std::format("b{}", rivals++), arrow::null()));
  };
  EXPECT_TRUE(Publish(store, kTable, job));
  EXPECT_GT(rivals, 0);
  EXPECT_LT(rivals, kMostRivals);
  EXPECT_EQ(compacted_conversions, 120);
  EXPECT_EQ(conversions, std::ssize(sources)) << "a file was copied twice";
}

TEST_F(Retypings, ASecondProcessOfAJobLeavesItsPublishedCopiesAlone) {
  AddCompactedFiles(2);
  const Publication job = Night("a", arrow::int64());
  std::vector<ObjectInfo> published;
  store.before_call = [&] {
    if (!published.empty() || conversions == 0) return;
    Publish(store, kTable, job);
    published = store.List(kTable + "/data/a");
  };
  EXPECT_EQ(Publish(store, kTable, job), 2);
  EXPECT_EQ(published.size(), 6);  // Its two parts, and the copies.
  for (const ObjectInfo& file : published) EXPECT_EQ(store.Stat(file.url)->version, file.version) << file.url;
}

TEST_F(Retypings, AFileThatIsReplacedAndCleanedUpMeanwhileFailsNoCommit) {
  AddCompactedFiles(2);
  Publication job = Night("a", arrow::int64());
  job.convert = [&, convert = job.convert](const auto& file, const auto& columns, const Names& blanks,
                                           bool is_optional, Upload& upload) {
    Publication rerun = Night("rerun", arrow::null());
    rerun.partition_value = "first";
    Publish(store, kTable, rerun);
    store.DeleteFolder(kTable + "/day=first");
    convert(file, columns, blanks, is_optional, upload);
  };
  EXPECT_EQ(Publish(store, kTable, job), 3);
}

TEST_F(Retypings, NoEntryNamesACopyThatWasDeleted) {
  Publish(store, kTable, Night("b", arrow::int64()));
  Publication job = Night("a", arrow::int32());
  job.convert = [&, convert = job.convert](const auto& file, const auto& columns, const Names& blanks,
                                           bool is_optional, Upload& upload) {
    store.DeleteFolder(kTable + "/data/a/day=a");
    convert(file, columns, blanks, is_optional, upload);
  };
  EXPECT_THAT([&] { Publish(store, kTable, job); }, Fails(ErrorKind::kInput, "was deleted"));
  EXPECT_EQ(PinOutput(store, kTable).version, 0);
}

TEST_F(Retypings, ACopyThatIsDamagedWhileOthersAreMadeIsMadeAgain) {
  AddCompactedFiles(2);
  Publication job = Night("a", arrow::int64());
  BeforeEachCopy(job, [&] {
    if (conversions != 3) return;
    for (const ObjectInfo& copy : store.List(kTable + "/data/a/day=first")) store.Put(copy.url, "damaged");
  });
  EXPECT_EQ(Publish(store, kTable, job), 2);
  EXPECT_EQ(LiveCopies(), std::vector<std::string>(4, "id: int64"));
  EXPECT_EQ(conversions, 7);
}

TEST_F(Retypings, RareFaultsDoNotStopManyCopies) {
  AddCompactedFiles(100);
  Publication job = Night("a", arrow::int64());
  int calls = 0;
  BeforeEachCopy(job, [&] {
    if (++calls % 10 == 0) throw Error(ErrorKind::kUnavailable, "a fault");
  });
  EXPECT_EQ(Publish(store, kTable, job), 2);
  EXPECT_EQ(LiveCopies().size(), 102);
}

TEST_F(Retypings, CopiesOutlastAnOutage) {
  AddCompactedFiles(10);
  Publication job = Night("a", arrow::int64());
  bool is_over = false;
  BeforeEachCopy(job, [&] {
    if (conversions == 7 && !is_over) throw Error(ErrorKind::kUnavailable, "an outage");
  });
  EXPECT_THAT([&] { Publish(store, kTable, job); }, Fails(ErrorKind::kUnavailable, "an outage"));
  is_over = true;
  EXPECT_EQ(Publish(store, kTable, job), 2);
  EXPECT_EQ(LiveCopies().size(), 12);
  EXPECT_EQ(conversions, 12);
}

TEST_F(Retypings, NoOptionalCopyFailsAJob) {
  for (const ErrorKind kind : {ErrorKind::kUnavailable, ErrorKind::kUsage, ErrorKind::kInput}) {
    store.DeleteFolder(kTable);
    Publish(store, kTable, Night("first", arrow::null()));
    for (int version = 0; Publication job : {Night("typed", arrow::int64()), Night("late", arrow::null())}) {
      BeforeEachCopy(job, [&] { throw Error(kind, "no copy"); });
      EXPECT_EQ(Publish(store, kTable, job), ++version);
    }
    EXPECT_EQ(Paths(store).size(), 6);
    EXPECT_THAT(LiveCopies(), ElementsAre());
  }
}

TEST_F(Retypings, ACopyWhoseReadsKeepFailingIsMadeAgain) {
  AddCompactedFiles(1);
  Publication job = Night("a", arrow::int64());
  std::map<std::string, std::string> first_versions;
  job.read_back = [&](const ObjectInfo& copy) {
    if (first_versions.try_emplace(copy.url, copy.version).first->second == copy.version)
      throw Error(ErrorKind::kUnavailable, "Input/output error");
    return std::optional<uint64_t>(1);
  };
  EXPECT_EQ(Publish(store, kTable, job), 2);
  EXPECT_EQ(compacted_conversions, 2);
}

TEST_F(Retypings, AnOptionalCopyThatIsDeletedLeavesItsOriginal) {
  Publish(store, kTable, Night("first", arrow::null()));
  Publication job = Night("a", arrow::int64());
  job.read_back = [&](const ObjectInfo& copy) {
    store.Delete(copy.url);
    return std::optional<uint64_t>(1);
  };
  EXPECT_EQ(Publish(store, kTable, job), 1);
  EXPECT_EQ(Paths(store).size(), 4);
  EXPECT_THAT(LiveCopies(), ElementsAre());
}

TEST_F(Retypings, OnlyOptionalCopiesHaveABoundOnTheirSizeAndTime) {
  Publish(store, kTable, Night("first", arrow::int64()));
  const auto is_copied = [&](const Publication& job) {
    conversions = 0;
    Retyping retyping(store, kTable, job, [&] { return conversions * 2 * Retyping::kMostOptionalSeconds; });
    return retyping.Fitted(PinOutput(store, kTable)).files[0].path != job.files[0].path;
  };
  Publication nulls = Night("nulls", arrow::null());
  EXPECT_FALSE(is_copied(nulls));
  EXPECT_EQ(conversions, 1);

  Publication narrow = Night("narrow", arrow::int32());
  nulls.files[0].size = narrow.files[0].size = Retyping::kMostOptionalBytes + 1;
  EXPECT_FALSE(is_copied(nulls));
  EXPECT_EQ(conversions, 0);
  EXPECT_TRUE(is_copied(narrow));
}

}  // namespace
}  // namespace nearjoin::delta
