#include "tools/verify.h"

#include <numeric>

#include "exchange/batches.h"
#include "support/tables.h"
#include "tools/pin.h"

namespace nearjoin {
namespace {

using tools::Verdict;

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Under dot, query 1 scores the base 3, 2, 2, 0, and query 2 scores it 0, 1, 1, 5.
class Verifier : public TableTest {
 protected:
  Verifier() {
    store.Put("/q", ParquetOf({{"id", Ids("[1, 2]")},
                               {"vector", Floats("[[1, 0], [0, 1]]")},
                               {"key", Ids("[7, null]")}}));
    store.Put("/b", ParquetOf({{"id", Ids("[1, 30, 20, 40]")},
                               {"vector", Floats("[[3, 0], [2, 1], [2, 1], [0, 5]]")},
                               {"key", Json(arrow::int8(), "[7, 7, null, 8]")}}));
    job.mutable_queries()->set_url("/q");
    job.mutable_base()->set_url("/b");
    job.set_out("/out.parquet");
    job.set_metric(JobSpec::DOT);
    job.set_k(2);
  }

  Verdict Judge(const std::string& rows, uint64_t sample_size = 10) {
    const auto result = Json(arrow::struct_(fields), "[" + rows + "]");
    Columns columns;
    for (size_t i = 0; i < fields.size(); ++i) {
      columns.emplace_back(fields[i]->name(), static_cast<const arrow::StructArray&>(*result).field(i));
    }
    store.Put(job.out(), ParquetOf(columns));
    return Verify(store, job, sample_size, pool);
  }

  JobSpec job;
  arrow::FieldVector fields{arrow::field("query_id", arrow::int64()), arrow::field("rank", arrow::int32()),
                            arrow::field("base_id", arrow::int64()), arrow::field("score", arrow::float64())};
  const std::string second = "[2, 1, 40, 5], [2, 2, 20, 1]";
};

TEST_F(Verifier, AcceptsTheRightRowsInAnyOrder) {
  const Verdict verdict = Judge("[1, 2, 20, 2], " + second + ", [1, 1, 1, 3]");
  EXPECT_THAT(verdict.faults, IsEmpty());
  EXPECT_EQ(std::tuple(verdict.queries, verdict.result_rows, verdict.sampled_queries), std::tuple(2, 4, 2));
}

TEST_F(Verifier, FindsFaultsOfShapeWithoutASample) {
  for (const auto& [rows, fault] : {
           std::pair{"", "query 1 has 0 matches, not 2"},
           {"[1, 1, 1, 3], [1, 2, 20, 2], [1, 2, 20, 2],", "has 3 matches"},
           {"[1, 1, 1, 3], [1, 1, 20, 2],", "ranks other than 1 to 2"},
           {"[1, 1, 30, 2], [1, 2, 20, 2],", "out of order"},
           {"[1, 1, 1, 3], [1, 2, 1, 3],", "one base row twice"},
           {"[1, 1, 1, 3], [1, 2, 20, NaN],", "does not admit"},
           {"[1, 1, 1, 3], [1, 2, 20, 2], [1, null, null, null],", "1 null rows, not 0"},
           {"[1, 1, 1, 3], [1, 2, 20, 2], [9, 1, 1, 3],", "query 9 is in the result"},
       }) {
    EXPECT_THAT(Judge(rows + second, 0).faults, Contains(HasSubstr(fault)));
  }
}

TEST_F(Verifier, FindsAWrongTieAndAWrongLastBit) {
  EXPECT_THAT(Judge("[1, 1, 1, 3], [1, 2, 30, 2]," + second).faults,
              Contains(HasSubstr("brute force has base id 20")));
  EXPECT_FALSE(Judge("[1, 1, 1, 3.0000000000000004], [1, 2, 20, 2]," + second).ok());
}

TEST_F(Verifier, MeasuresRecallAndChecksScores) {
  job.set_approx(true);
  const Verdict verdict = Judge("[1, 1, 30, 2], [1, 2, 40, 0]," + second);
  EXPECT_THAT(verdict.faults, IsEmpty());
  EXPECT_EQ(verdict.recall, 0.75);
  EXPECT_THAT(Judge("[1, 1, 1, 3], [1, 2, 40, 2]," + second).faults, Contains(HasSubstr("no match of it")));
}

TEST_F(Verifier, UnderstandsTheJoinOptions) {
  job.add_match_on("key");
  job.set_exclude_self(true);
  EXPECT_THAT(Judge("[1, 1, 30, 2]").faults, IsEmpty());
  EXPECT_FALSE(Judge("[1, 1, 20, 2]").ok());
  job.set_keep_unmatched(true);
  job.set_min_score(2);
  EXPECT_FALSE(Judge("[1, 1, 30, 2]").ok());
  EXPECT_FALSE(Judge("[1, null, null, null], [2, null, null, null]").ok());
  EXPECT_THAT(Judge("[1, 1, 30, 2], [2, null, null, null]").faults, IsEmpty());

  job.mutable_queries()->add_columns("key");
  job.mutable_base()->add_columns("key");
  EXPECT_THAT(Refusal([&] { Judge(""); }), HasSubstr("does not have the columns"));
  fields.push_back(arrow::field("query_key", arrow::int64()));
  fields.push_back(arrow::field("base_key", arrow::int8()));
  const std::string unmatched = ", [2, null, null, null, null, null]";
  EXPECT_THAT(Judge("[1, 1, 30, 2, 7, 7]" + unmatched).faults, IsEmpty());
  EXPECT_FALSE(Judge("[1, 1, 30, 2, 8, 7]" + unmatched).ok());
  EXPECT_FALSE(Judge("[1, 1, 30, 2, 7, 8]" + unmatched).ok());
}

TEST_F(Verifier, KnowsWhichRowsAreSkipped) {
  job.add_differ_on("key");
  store.Put("/seen",
            ParquetOf({{"query_id", Ids("[2, 2, 9]")}, {"base_id", Json(arrow::int8(), "[40, null, 20]")}}));
  job.set_exclude("/seen");
  const std::string first = "[1, 1, 20, 2], [1, 2, 40, 0], ";
  for (const bool approx : {false, true}) {
    job.set_approx(approx);
    EXPECT_THAT(Judge(first + "[2, 1, 20, 1], [2, 2, 30, 1]").faults, IsEmpty());
    EXPECT_FALSE(Judge(first + second).ok());
    EXPECT_FALSE(Judge(first + "[2, 1, 20, 1]").ok());
    EXPECT_FALSE(Judge("[1, 1, 1, 3], [1, 2, 20, 2], [2, 1, 20, 1], [2, 2, 30, 1]").ok());
  }
}

TEST_F(Verifier, ScoresDistanceAndCosine) {
  job.set_k(1);
  job.set_metric(JobSpec::L2);
  job.set_max_distance(1.5);
  EXPECT_THAT(Judge("[1, 1, 20, 1.4142135623730951]").faults, IsEmpty());
  job.clear_max_distance();
  job.set_metric(JobSpec::COSINE);
  EXPECT_THAT(Judge("[1, 1, 1, 1], [2, 1, 40, 1]").faults, IsEmpty());
}

class SampleRows : public TableTest {
 protected:
  static constexpr int kDims = 256;

  // From one row group of another writer's.
  void ReadOneRowIn(size_t stride, size_t rows, parquet::WriterProperties::Builder* properties) {
    std::vector<float> values(rows * kDims);
    std::iota(values.begin(), values.end(), 0);
    const auto vectors = Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(std::move(values)), kDims));
    spec.set_url("s3://bucket/t");
    store.Put(spec.url(), ParquetOf({{"vector", vectors}}, rows, properties->disable_dictionary()->build()));
    Open();
    tools::Pinned pinned;
    for (size_t row = stride / 2; row < rows; row += stride) pinned.add_sample_positions(row);
    store.reads = store.bytes_read = 0;
    std::vector<uint64_t> found(pinned.sample_positions_size());
    tools::ForEachSampleRow(store, pinned, snapshot, pool, [&](size_t place, const Rows& row) {
      found[place] += static_cast<uint64_t>(VectorsOf(row).at(0).back()) / kDims;
    });
    EXPECT_THAT(found, testing::ElementsAreArray(pinned.sample_positions()));
  }
};

TEST_F(SampleRows, ShareOneWalkOverThePages) {
  ReadOneRowIn(800, 16'000, parquet::WriterProperties::Builder().data_pagesize(256 << 10));
  EXPECT_LE(store.reads, 63 + 20 + 1);  // Each header, each row and the footer.
}

TEST_F(SampleRows, ShareReadsOfAGiantPage) {
  ReadOneRowIn(200, 19'000,
               parquet::WriterProperties::Builder()
                   .data_pagesize(1 << 30)
                   ->compression(parquet::Compression::SNAPPY)
                   ->enable_page_checksum());
  EXPECT_LT(store.bytes_read, 4 * store.Stat(spec.url())->size);
}

}  // namespace
}  // namespace nearjoin
