// Whichever bit flips in a file that nearjoin wrote, each of its readers gets what was written or names it.
#include "base/hash.h"
#include "delta/deletion_vector.h"
#include "delta/doomed.h"
#include "delta/layout.h"
#include "delta/replay.h"
#include "delta/tables.h"
#include "index/index_format.h"
#include "index/moves.h"
#include "plan/plan.pb.h"
#include "plan/records.h"
#include "store/parquet/batches.h"
#include "store/parquet/footer.h"
#include "store/parquet/seals.h"
#include "support/flips.h"
#include "support/tables.h"
#include "table/parquet/parquet_writer.h"

namespace nearjoin {
namespace {

class FlippedBits : public TableTest {
 protected:
  FlippedBits() {
    spec.add_columns("name");
    store.Put("/part", EncodeParquet(*rows, rows->schema(), "id"));
  }

  std::string ByRanges() {
    std::string text;
    for (const RowRange& range : CutRanges(Open(), 2))
      text += Read(range.first(), range.count()).batch->ToString();
    return text;
  }

  std::string ByBatches() {
    std::string text;
    ReadBatches(std::make_shared<ArrowFile>(store, *store.Stat("/t")), *rows->schema(),
                [&](const arrow::RecordBatch& batch) { text += batch.ToString(); });
    return text;
  }

  void Combine() {
    const auto upload = store.StartUpload("/t");
    ConcatenateParquet(store, {"/part", "/part"}, rows->schema(), *upload, pool, {{"job", "night"}});
    upload->Finish();
  }

  void Flip(const std::string& url, const std::function<std::string()>& read, size_t step = 1) {
    ExpectEachFlipHarmlessOrNamed(store, url, url, read, step);
  }

  const std::shared_ptr<arrow::RecordBatch> rows =
      BatchOf({{"id", Ids("[7, -5, 7]")},
               {"vector", Json(arrow::fixed_size_list(arrow::float32(), 2), "[[1, 2], [3, 4], [5, 6]]")},
               {"name", Json(arrow::utf8(), R"(["é", null, "z"])")}});
};

TEST_F(FlippedBits, InAPartOrAnIndexFile) {
  store.Put("/t", *store.Get("/part"));
  Flip("/t", [&] { return ByRanges(); });
  Flip("/t", [&] { return ByBatches(); });
}

TEST_F(FlippedBits, InAPartThatIsCombined) {
  Flip("/part", [&] { return Combine(), *store.Get("/t"); });
}

TEST_F(FlippedBits, InACombinedFile) {
  Combine();
  Flip("/t", [&] { return ByRanges(); }, 3);
  Flip("/t", [&] {
    ArrowFile file(store, *store.Stat("/t"));
    const auto footer = ReadNotesOfFooter(file);
    return std::format("{} {}", footer->num_rows(), footer->key_value_metadata()->ToString());
  });
}

TEST_F(FlippedBits, InACopy) {
  const auto upload = store.StartUpload("/t");
  ConvertParquet(store, *store.Stat("/part"), *rows->schema(), *upload);
  upload->Finish();
  Flip("/t", [&] { return ByBatches(); });
}

TEST_F(FlippedBits, InACopyThatIsReadBack) {
  const auto upload = store.StartUpload("/t");
  ConvertParquet(store, *store.Stat("/part"), *rows->schema(), *upload);
  upload->Finish();
  EXPECT_EQ(RowsIfSound(store, *store.Stat("/t")), 3);
  const std::string sound = *store.Get("/t");
  for (size_t at = 0; at < sound.size(); ++at) {
    std::string damaged = sound;
    damaged[at] ^= 1;
    store.Put("/t", damaged);
    EXPECT_EQ(RowsIfSound(store, *store.Stat("/t")), std::nullopt) << at;
  }
}

TEST_F(FlippedBits, InAChunkThatComesByteByByte) {
  const auto footer = CheckParquet(*store.Get("/part"));
  Flip("/part", [&] {
    ArrowFile file(store, *store.Stat("/part"));
    CheckReadsOf(file, *footer->RowGroup(0));
    std::string pages;
    for (int64_t at = 0; at < footer->RowGroup(0)->total_compressed_size(); ++at)
      pages += file.Guard([&] { return Unwrap(file.ReadAt(4 + at, 1))->ToString(); });
    return pages;
  });
}

TEST_F(FlippedBits, AFooterThatAnotherToolPutAfterTheSealIsNoDamage) {
  const std::string file = *store.Get("/part");
  store.Put("/t", file);
  const std::string right = ByBatches();
  std::string footer(CheckedFooter(file));
  footer.insert(footer.size() - 1, "\xF8\1x");  // A further field.
  store.Put("/t", file.substr(0, file.size() - kTrailerBytes - FooterLength(file)) + footer +
                      Trailer(footer.size()));
  EXPECT_EQ(ByBatches(), right);
}

TEST_F(FlippedBits, InMoves) {
  const std::string bytes = EncodeMoves({{1, 5, 9}, {20, 21, 40}});
  const std::string url = "/" + MovesFileName{0, Hash(bytes)}.Format();
  store.Put(url, bytes);
  Flip(url, [&] {
    const Moves moves = ReadMoves(store, url);
    return testing::PrintToString(std::pair(moves.from, moves.to));
  });
}

TEST_F(FlippedBits, InADeletionVector) {
  delta::DeletionVectorFile vector("d", 1);
  const std::string descriptor = vector.Add(std::vector<uint64_t>{3, 4, 90});
  store.Put("/t/d/" + vector.name(), vector.bytes());
  Flip("/t/d/" + vector.name(),
       [&] { return testing::PrintToString(delta::ReadDeletedRows(store, "/t", descriptor)); });
}

TEST_F(FlippedBits, InARecord) {
  Outcome outcome;
  outcome.set_format_version(FormatVersionOf(outcome));
  outcome.mutable_status()->set_state(JobStatus::COMMITTED);
  outcome.add_parts()->set_path("data/night/0000001.pq");
  outcome.add_parts()->set_rows(12);
  store.Put("/outcome.json", ToJson(outcome));
  Flip("/outcome.json", [&] { return ReadRecord(store, "/outcome.json", outcome), ToJson(outcome); });
}

TEST_F(FlippedBits, InALogEntryOrACheckpoint) {
  for (int night = 0; night <= 11; ++night)
    delta::Publish(store, delta::kTable, delta::Job(store, std::format("night{}", night), night + 1));
  const auto read = [&] {
    const delta::State state = delta::Parsing(delta::kTable, [&] {
      return delta::Replay(store, delta::kTable, delta::Detail::kEverything).value();
    });
    return delta::Json{state.protocol, state.metadata, state.files, state.tombstones, state.transactions}
        .dump();
  };
  ExpectEachFlipHarmlessOrNamed(store, delta::LogFileUrl(delta::kTable, 11), "/out is damaged", read, 7);
  Flip(delta::LogFileUrl(delta::kTable, 10, "checkpoint.parquet"), read, 37);
}

TEST_F(FlippedBits, InAListOfDoomedFiles) {
  for (const char* url : {"/t/data/a", "/t/data/c"}) store.Put(url, "");
  delta::AnnounceDoomed(store, "/t", std::vector{*store.Stat("/t/data/a")});
  const std::string url = store.List("/t/" + std::string(delta::kDoomedFolder)).at(0).url;
  Flip(url, [&] { return delta::ForgetDoomed(store, "/t"), store.Get(url).value_or(""); });
}

}  // namespace
}  // namespace nearjoin
