// Logs written by hand from the protocol. tests/e2e/inputs/test_delta.py reads tables that deltalake wrote.
#include "delta/log.h"

#include <arrow/util/string.h>

#include <random>

#include "delta/actions.h"
#include "delta/checkpoint.h"
#include "delta/clean.h"
#include "delta/replay.h"
#include "delta/tables.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin::delta {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr const char* kSchema =
    R"j({"type":"struct","fields":[{"name":"day","type":"date"},{"name":"price","type":"decimal(9,2)"},
       {"name":"tags","type":{"type":"map","keyType":"string","valueType":{"type":"array","elementType":"long"}}}]})j";

// Rows 1, 3 and 5, as Spark writes them.
const Json kInlineVector = {{"storageType", "i"},
                            {"pathOrInlineDv", "^Bg9^0rr910000000000iXQKl0rr91000625c8Xg0rri41POJ5"},
                            {"sizeInBytes", 38},
                            {"cardinality", 3}};
// The protocol's own example of a name.
const Json kStoredVector = {{"storageType", "u"},
                            {"pathOrInlineDv", "ab^-aqEH.-t@S}K{vb[*k^"},
                            {"offset", 1},
                            {"sizeInBytes", 36},
                            {"cardinality", 2}};
const std::string kVectorUrl = kTable + "/ab/deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin";

// Rows 0 and 9: the file's version, then size, magic, one bucket of one array, and the CRC-32.
std::string VectorFile() {
  constexpr std::string_view kHex =
      "0100000024D1D339640100000000000000000000003A300000010000000000010010000000000009002A671846";
  std::string bytes(kHex.size() / 2, '\0');
  EXPECT_TRUE(arrow::ParseHexValues(kHex, reinterpret_cast<uint8_t*>(bytes.data())).ok());
  return bytes;
}

std::string Start(const Json& protocol = {{"minReaderVersion", 1}, {"minWriterVersion", 2}},
                  const Json& properties = Json::object()) {
  return FormatAction("protocol", protocol) + FormatAction("metaData", {{"schemaString", kSchema},
                                                                        {"partitionColumns", {"day"}},
                                                                        {"configuration", properties}});
}

std::string FileAction(const char* kind, const std::string& path, const Json& vector = {},
                       const Json& day = "2026-01-01") {
  return FormatAction(
      kind, {{"path", path}, {"size", 7}, {"partitionValues", {{"day", day}}}, {"deletionVector", vector}});
}

class Log : public testing::Test {
 protected:
  void Commit(int64_t version, const std::string& actions) {
    store.Put(LogFileUrl(kTable, version), actions);
  }

  // Writes these actions as a Parquet file of a checkpoint.
  void PutParquet(const std::string& url, const std::string& actions) {
    State state;
    Advance(state, actions);
    MemoryStore scratch;
    WriteCheckpoint(scratch, kTable, state);
    store.Put(url, *scratch.Get(LogFileUrl(kTable, 0, "checkpoint.parquet")));
  }

  MemoryStore store;
};

TEST_F(Log, IsAbsentWithoutEntries) {
  store.Put(kTable + "/_delta_log/00000000000000000000.json.tmp", "");
  store.Put(kTable + "/_delta_log/00000000000000000000.crc", "");
  EXPECT_FALSE(ReadTable(store, kTable));
}

TEST_F(Log, DecodesRelativeAndAbsolutePaths) {
  Commit(0, Start() + FileAction("add", "day=a%2520b/x+y%20z") + FileAction("add", "file:/other/a%20b") +
                FileAction("add", "s3a://bucket/c%25") + FileAction("add", "/rooted") +
                FileAction("add", "g%6Fne") + "\r\n" + R"({"commitInfo":"any JSON"})" + "\r\n" +
                R"({"future":{},"add":null})");
  Commit(1, FileAction("remove", "gone"));
  EXPECT_THAT(Paths(store), ElementsAre("/other/a b", "day=a%20b/x+y z", "/rooted", "s3://bucket/c%"));
  EXPECT_EQ(ResolvePath("s3://bucket/table", "/rooted"), "s3://bucket/rooted");
}

TEST_F(Log, AFileIsRemovedUnderAnySpellingOfItsPath) {
  const std::vector<std::string> spellings{
      "x/a%20b", "./x//a b", "/out/x/a%20b", "file:/out/x/a%20b", "file:///out/x/a%20b", "../out/x/a%20b"};
  for (const std::string& added : spellings) {
    for (const std::string& removed : spellings) {
      Commit(0, Start() + FileAction("add", added) + FileAction("add", "/x") + FileAction("add", "kept") +
                    FileAction("add", "s3a://bucket/y") + FileAction("add", "abfss://elsewhere/z"));
      Commit(1, FileAction("remove", removed) + FileAction("remove", "file:/x") +
                    FileAction("remove", "s3://bucket/y") + FileAction("remove", "abfss://elsewhere/z"));
      EXPECT_THAT(Paths(store), ElementsAre("kept")) << added << " " << removed;
    }
  }
}

TEST_F(Log, AnEmptyPartitionValueIsNull) {
  Commit(0, Start() + FileAction("add", "a") + FileAction("add", "b", {}, "") +
                FileAction("add", "c", {}, nullptr));
  const Table table = *ReadTable(store, kTable);
  EXPECT_THAT(table.files[0].partition_values, ElementsAre(Pair("day", "2026-01-01")));
  EXPECT_THAT(table.files[1].partition_values, ElementsAre(Pair("day", std::nullopt)));
  EXPECT_THAT(table.files[2].partition_values, ElementsAre(Pair("day", std::nullopt)));
}

TEST_F(Log, ADeletionVectorReplacesItsFileInEitherOrder) {
  store.Put(kVectorUrl, VectorFile());
  Commit(0, Start() + FileAction("add", "a"));
  Commit(1, FileAction("add", "a", kInlineVector) + FileAction("remove", "a"));
  Commit(2, FileAction("remove", "a", kInlineVector) + FileAction("add", "a", kStoredVector));
  const auto deleted = [&](int64_t version) {
    const Table table = *ReadTable(store, kTable, version);
    EXPECT_EQ(table.files.size(), 1);
    return ReadDeletedRows(store, kTable, table.files.at(0).deletion_vector);
  };
  EXPECT_THAT(deleted(0), ElementsAre());
  EXPECT_THAT(deleted(1), ElementsAre(1, 3, 5));
  EXPECT_THAT(deleted(2), ElementsAre(0, 9));

  std::string flipped = VectorFile();
  flipped[flipped.size() - 6] ^= 1;
  store.Put(kVectorUrl, flipped);
  EXPECT_THAT([&] { deleted(2); }, Fails(ErrorKind::kInput, "corrupt"));
  store.Delete(kVectorUrl);
  EXPECT_THAT([&] { deleted(2); }, Fails(ErrorKind::kInput, "missing"));
}

TEST_F(Log, UsesOnlyWholeMultiPartCheckpoints) {
  PutParquet(LogFileUrl(kTable, 5, "checkpoint.0000000001.0000000002.parquet"),
             Start() + FileAction("add", "a"));
  PutParquet(LogFileUrl(kTable, 5, "checkpoint.0000000002.0000000002.parquet"),
             FileAction("add", "b", kInlineVector));
  Commit(6, FileAction("add", "c"));
  PutParquet(LogFileUrl(kTable, 6, "checkpoint.0000000001.0000000002.parquet"), Start());
  PutParquet(LogFileUrl(kTable, 6, "checkpoint.0000000002.0000000003.parquet"), Start());
  EXPECT_THAT(Paths(store), ElementsAre("a", "b", "c"));
  EXPECT_THAT(Paths(store, 5), ElementsAre("a", "b"));
  EXPECT_EQ(ReadTable(store, kTable)->files[1].deleted_rows, 3);
  for (const int64_t version : {-1, 4, 7}) {
    EXPECT_THAT([&] { Paths(store, version); }, Fails(ErrorKind::kInput, "has no version"));
  }
}

TEST_F(Log, FollowsAV2CheckpointToItsSidecars) {
  PutParquet(kTable + "/_delta_log/_sidecars/one 1.parquet",
             FileAction("add", "a") + FileAction("remove", "z"));
  store.Put(LogFileUrl(kTable, 3, "checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"),
            Start({{"minReaderVersion", 3}, {"readerFeatures", {"v2Checkpoint"}}}) +
                FormatAction("checkpointMetadata", {{"version", 3}}) +
                FormatAction("sidecar", {{"path", "one%201.parquet"}}));
  EXPECT_THAT(Paths(store), ElementsAre("a"));
  store.DeleteFolder(kTable + "/_delta_log/_sidecars");
  EXPECT_THAT([&] { Paths(store); }, Fails(ErrorKind::kInput, "one 1.parquet is missing"));
}

TEST_F(Log, RefusesOtherReaderFeaturesByName) {
  const std::pair<std::string, std::string> kCases[] = {
      {Start({{"minReaderVersion", 2}}, {{"delta.columnMapping.mode", "hash"}}), "column mapping 'hash'"},
      {Start({{"minReaderVersion", 2}}, {{"delta.columnMapping.mode", "name"}}),
       "maps its columns, but not 'day'"},
      {Start({{"minReaderVersion", 3}, {"readerFeatures", {"deletionVectors", "catalogManaged"}}}),
       "catalogManaged"},
      {Start({{"minReaderVersion", 4}}), "reader version 4"}};
  for (const auto& [start, name] : kCases) {
    Commit(0, start);
    EXPECT_THAT([&] { Paths(store); }, Fails(ErrorKind::kInput, name));
  }
  Commit(0, Start({{"minReaderVersion", 2}}));
  EXPECT_TRUE(ReadTable(store, kTable));
}

TEST_F(Log, ReportsDamageInsteadOfDroppingRows) {
  Commit(0, Start() + FileAction("add", "a"));
  Commit(2, FileAction("add", "c"));
  EXPECT_THAT([&] { Paths(store); }, Fails(ErrorKind::kInput, "01.json is missing"));
  for (const std::string& entry : {std::string(), std::string(8, '\0'), FileAction("add", "b").substr(0, 30),
                                   FileAction("add", "b") + '\0' + FileAction("add", "d"),
                                   FileAction("add", "b").insert(FileAction("add", "b").size() - 1, 9, '\0'),
                                   FileAction("add", "a", kInlineVector), std::string(100'000, '[')}) {
    Commit(1, entry);
    EXPECT_THAT([&] { Paths(store); }, Fails(ErrorKind::kInput, "is damaged")) << entry.substr(0, 80);
  }
}

// Whatever is wrong with a log, reading, publishing and cleaning end in a result or in a user's error.
TEST_F(Log, SurvivesMutations) {
  const Publication job = Job(store, "job", 1);
  const Json features = {"deletionVectors"};
  const std::string start = Start({{"minReaderVersion", 3},
                                   {"minWriterVersion", 7},
                                   {"readerFeatures", features},
                                   {"writerFeatures", features}},
                                  {{"nearjoin.layout", "1"}});
  PutParquet(LogFileUrl(kTable, 0, "checkpoint.parquet"), start + FileAction("add", "a", kInlineVector));
  Commit(1, start + FileAction("add", "b", kStoredVector) + FileAction("add", "c", kInlineVector) +
                FormatAction("txn", {{"appId", "nearjoin:0:old"}, {"version", 1}}));
  store.Put(kVectorUrl, VectorFile());
  const std::vector<ObjectInfo> files = store.List(kTable);
  store.Put(kTable + "/a", "rows");  // A trimmed log without any of its files is refused.

  int refused = 0;
  constexpr int kSeeds = 1000;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    const std::string& url = files[random() % files.size()].url;
    const std::string original = *store.Get(url);
    std::string mutated = original;
    for (unsigned edits = 1 + random() % 3; edits > 0; --edits) {
      const char other = random() % 2 ? original[random() % original.size()] : static_cast<char>(random());
      mutated.replace(random() % mutated.size(), random() % 8 != 0, 1, other);
    }
    store.Put(url, mutated);
    try {
      const Table table = *ReadTable(store, kTable);
      for (const File& file : table.files) {
        EXPECT_EQ(ReadDeletedRows(store, kTable, file.deletion_vector).size(), file.deleted_rows);
      }
      Publish(store, kTable, job);
      Pool pool;
      Clean(store, kTable, {.dry_run = true}, pool);
    } catch (const Error& error) {
      ++refused;
      EXPECT_THAT(error.kind(), testing::AnyOf(ErrorKind::kInput, ErrorKind::kUsage))
          << seed << ": " << error.what();
    }
    store.Put(url, original);
    store.Delete(LogFileUrl(kTable, 2));
  }
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(kSeeds / 10), testing::Lt(kSeeds)));
}

}  // namespace
}  // namespace nearjoin::delta
