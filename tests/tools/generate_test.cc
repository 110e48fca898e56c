#include "tools/generate.h"

#include <hwy/targets.h>

#include <numeric>
#include <set>

#include "base/hash.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

class Generator : public TableTest {
 protected:
  Rows Table(const std::string& url) {
    spec.set_url(url);
    return ReadAll();
  }

  static double Dot(const std::vector<double>& a, const std::vector<double>& b) {
    return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
  }

  // The share of the first rows that lie in a tight cluster, by how many near twins they have.
  static double TightShare(const Vectors& vectors) {
    const auto is_tight = [&](const auto& a) {
      return std::ranges::count_if(vectors, [&](const auto& b) { return Dot(a, b) > 0.97; }) > 10;
    };
    return std::count_if(vectors.begin(), vectors.begin() + 500, is_tight) / 500.0;
  }

  static uint64_t HashOf(const std::vector<float>& values) {
    return Hash({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float)});
  }

  // Made in pieces of so many rows.
  std::vector<float> BaseValues(uint64_t piece) const {
    const RowMaker make = BaseMaker(options);
    std::vector<float> values(options.base_rows * options.dims);
    for (uint64_t first = 0; first < options.base_rows; first += piece)
      make(first, std::min(piece, options.base_rows - first), &values[first * options.dims]);
    return values;
  }

  GenerateOptions options{
      .folder = "/a", .base_rows = 5000, .query_rows = 3000, .dims = 33, .rows_per_file = 700};
};

class EitherShape : public Generator, public testing::WithParamInterface<bool> {
 protected:
  EitherShape() { options.text_like = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(TextLike, EitherShape, testing::Bool());

TEST_P(EitherShape, HasTheReferenceShape) {
  Generate(store, options, pool);
  const Rows rows = Table("/a/base");
  const Vectors base = VectorsOf(rows);
  ASSERT_EQ(base.size(), 5000);
  for (const auto& vector : base) ASSERT_NEAR(Dot(vector, vector), 1, 1e-5);
  EXPECT_NEAR(std::set(base.begin(), base.end()).size(), 4950, 25);
  const auto* ids = rows.batch->column_data(Rows::kId)->GetValues<int64_t>(1);
  EXPECT_EQ(std::set(ids, ids + 5000).size(), 5000);
  EXPECT_FALSE(std::is_sorted(ids, ids + 5000));
  EXPECT_NEAR(TightShare(base), 0.08, 0.04);
  EXPECT_NEAR(TightShare(VectorsOf(Table("/a/queries"))), 0.20, 0.06);
}

TEST_P(EitherShape, HasTheSameBitsInEveryReleaseAndOnEveryTargetInAnyPieces) {
  for (uint64_t piece = 5000; const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(HashOf(BaseValues(piece)), GetParam() ? 16842446781870447394U : 9645151550487249538U)
        << hwy::TargetName(target);
    piece = piece / 7 + 1;
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_P(EitherShape, HasUnitRowsOfFewAndManyDims) {
  options.base_rows = 40;
  for (const uint32_t dims : {1U, 2U, 513U, uint32_t{kMaxDims}}) {
    options.dims = dims;
    const std::vector<float> values = BaseValues(33);
    for (auto row = values.begin(); row != values.end(); row += dims)
      ASSERT_NEAR(std::inner_product(row, row + dims, row, 0.0), 1, 1e-4) << dims;
  }
}

// Among 5,000 of the benchmarks' phrases, a row's nearest scores 0.49 on average, and any other 0.06.
TEST_F(Generator, TextLikeRowsHaveFarNeighboursAndNoClearClusters) {
  options.text_like = true;
  options.dims = 384;
  Generate(store, options, pool);
  const Vectors base = VectorsOf(Table("/a/base"));
  std::vector<double> nearest;
  double any = 0;
  for (const auto& query : VectorsOf(Table("/a/queries")) | std::views::take(200)) {
    double best = -1;
    for (const auto& row : base) best = std::max(best, Dot(query, row));
    if (best < 0.95) nearest.push_back(best);
    any += Dot(query, base[nearest.size()]) / 200;
  }
  EXPECT_NEAR(std::reduce(nearest.begin(), nearest.end()) / nearest.size(), 0.49, 0.05);
  EXPECT_NEAR(any, 0.06, 0.03);
}

TEST_F(Generator, OtherShapes) {
  options.sorted = true;
  Generate(store, options, pool);
  EXPECT_EQ(TightShare(VectorsOf(Table("/a/queries"))), 1);
  options.skew = false;
  Generate(store, options, pool);
  EXPECT_EQ(TightShare(VectorsOf(Table("/a/queries"))), 0);
}

TEST_F(Generator, FewerClustersAreDenser) {
  options.skew = false;
  const auto near_pairs = [&](uint64_t clusters) {
    options.clusters = clusters;
    Generate(store, options, pool);
    const Vectors rows = VectorsOf(Table("/a/queries"));
    int64_t pairs = 0;
    for (auto a = rows.begin(); a != rows.end(); ++a)
      pairs += std::count_if(rows.begin(), a, [&](const auto& b) { return Dot(*a, b) > 0.85; });
    return pairs;
  };
  EXPECT_GT(near_pairs(10), 5 * near_pairs(4096));
  EXPECT_THAT(Refusal([&] { near_pairs(5); }, ErrorKind::kUsage), testing::HasSubstr("from 6"));
}

TEST_P(EitherShape, PartsAndFileSizesLeaveTheRowsAsTheyAre) {
  Generate(store, options, pool);
  options.folder = "/b";
  options.rows_per_file = 999;
  options.share.parts = 3;
  Pool threads(2);
  for (uint32_t& part = options.share.part; part < 3; ++part) Generate(store, options, threads);
  EXPECT_TRUE(Table("/a/base").batch->Equals(*Table("/b/base").batch));
}

TEST_F(Generator, ARerunReadsOnlyFootersAndFillsOnlyGaps) {
  struct Counting : MemoryStore {
    void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
      bytes_read += out.size();
      MemoryStore::Read(object, offset, out);
    }
    std::atomic<uint64_t> bytes_read = 0;
  } counting;
  Generate(counting, options, pool);
  const std::vector<ObjectInfo> before = counting.List("/a");
  counting.Delete(before[3].url);
  Generate(counting, options, pool);
  EXPECT_LT(counting.bytes_read, before[0].size);
  for (const ObjectInfo& file : before)
    EXPECT_EQ(counting.Stat(file.url).value().version == file.version, &file != &before[3]) << file.url;
}

TEST_F(Generator, GoesOnAfterPassingFaultsWhileItGains) {
  struct Failing : MemoryStore {
    void Put(const std::string& url, std::string_view bytes) override {
      if (++puts % every == 0) throw Error(ErrorKind::kUnavailable, "timed out");
      MemoryStore::Put(url, bytes);
    }
    std::atomic<int> puts = 0;
    int every = 1;
  } failing;
  EXPECT_THAT(Refusal([&] { Generate(failing, options, pool); }, ErrorKind::kUnavailable),
              testing::HasSubstr("timed out"));
  failing.puts = 0;
  failing.every = 5;
  Pool no_threads;
  Generate(failing, options, no_threads);
  EXPECT_EQ(failing.List("/a").size(), 8 + 5);
}

TEST_F(Generator, RefusesToMixWithOtherFiles) {
  Generate(store, options, pool);
  options.base_rows = 0;
  EXPECT_THAT(Refusal([&] { Generate(store, options, pool); }, ErrorKind::kUsage),
              testing::HasSubstr("/a/base/part-00001.parquet"));
  options.folder = "/b";
  Generate(store, options, pool);
  EXPECT_EQ(Table("/b/base").size(), 0);
}

}  // namespace
}  // namespace nearjoin
