#include "tools/generate.h"

#include <numeric>
#include <set>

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

  GenerateOptions options{
      .folder = "/a", .base_rows = 5000, .query_rows = 3000, .dims = 33, .rows_per_file = 700};
};

TEST_F(Generator, HasTheReferenceShape) {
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

TEST_F(Generator, PartsAndFileSizesLeaveTheRowsAsTheyAre) {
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
