#include "tools/generate.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <format>
#include <map>
#include <numbers>
#include <numeric>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "base/matrix.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "table/file/file_bytes.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"
#include "tools/generate_network.h"

namespace nearjoin {
namespace {

// A key in each generated file's metadata. Its value is a hash of the rows, since other programs keep the
// metadata when they change those.
constexpr const char* kMark = "nearjoin.generated";

constexpr uint32_t kTopics = 64;
constexpr uint32_t kHotClusters = 5;
constexpr uint32_t kMostClusters = 65536;
constexpr uint64_t kMostFileBytes = 64 * kMiB;
constexpr size_t kGroupRows = 16;  // Made side by side, so that the rotation vectorises.

struct TableRecipe {
  std::string name;
  uint64_t rows;
  double hot_share;
  bool has_repeats;
};

TableRecipe BaseRecipe(const GenerateOptions& options) { return {"base", options.base_rows, 0.08, true}; }
TableRecipe QueryRecipe(const GenerateOptions& options) {
  return {"queries", options.query_rows, 0.20, false};
}

struct Mixture {
  uint32_t dims;
  uint64_t clusters;
  float topic_spread;
  float centre_spread;  // Around a topic.
  double hot_spread;    // An ordinary cluster has about 1.
  float row_range;      // A row's spread differs from its cluster's by up to this share. Inner rows are hubs.
  double halving_dims;  // The variance falls to a half in so many.
};

// That of text is fitted to real embeddings, with bench/likeness.py. Lists would soon match fewer clusters,
// and large tables would then be too easy.
Mixture MixtureOf(const GenerateOptions& options) {
  return options.text_like ? Mixture{56, 16 * options.clusters, 0.5, 0.95, 0.07, 0.5, 7}
                           : Mixture{options.dims, options.clusters, 1, 0.7, 0.1, 0, 4};
}

// SplitMix64, since the standard library's distributions differ between implementations.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t Bits() {
    uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }
  double Uniform() { return static_cast<double>(Bits() >> 11) * 0x1p-53; }
  float Normal() {
    const double radius = std::sqrt(-2 * std::log(1 - Uniform()));
    return static_cast<float>(radius * std::cos(2 * std::numbers::pi * Uniform()));
  }

 private:
  uint64_t state_;
};

// What both tables share. Each row is a function of its table and position alone.
class World {
 public:
  explicit World(const GenerateOptions& options)
      : options_(options), mixture_(MixtureOf(options)), dims_(mixture_.dims) {
    Random random(Hash("world", options.seed));
    std::vector<float> topics(kTopics * dims_);
    std::ranges::generate(topics, [&] { return mixture_.topic_spread * random.Normal(); });
    for (uint32_t cluster = 0; cluster < mixture_.clusters; ++cluster) {
      const float* topic = &topics[random.Bits() % kTopics * dims_];
      for (uint32_t dim = 0; dim < dims_; ++dim)
        centres_.push_back(topic[dim] + mixture_.centre_spread * random.Normal());
      spreads_.push_back(options.skew && cluster < kHotClusters ? mixture_.hot_spread
                                                                : 0.7 + 0.6 * random.Uniform());
    }
    for (uint32_t dim = 0; dim < dims_; ++dim)
      spectrum_.push_back(1 / std::sqrt(1 + dim / mixture_.halving_dims));
    while (noise_.size() <= UINT16_MAX) {
      noise_.push_back(random.Normal());
      noise_.push_back(-noise_.back());
    }
    ChooseRotation(random);
  }

  // The share of a table's rows that lie in each cluster or one before it.
  std::vector<double> CumulativeShares(const TableRecipe& table) const {
    std::vector<double> shares(mixture_.clusters, 1.0 / mixture_.clusters);
    if (options_.skew) {
      const auto ordinary = std::span(shares).subspan(kHotClusters);
      for (size_t i = 0; i < ordinary.size(); ++i) ordinary[i] = std::pow(i + 1, -0.6);
      const double scale = (1 - table.hot_share) / std::accumulate(ordinary.begin(), ordinary.end(), 0.0);
      for (double& share : ordinary) share *= scale;
      std::fill_n(shares.begin(), kHotClusters, table.hot_share / kHotClusters);
    }
    std::partial_sum(shares.begin(), shares.end(), shares.begin());
    shares.back() = std::numeric_limits<double>::infinity();
    return shares;
  }

  void MakeRows(const TableRecipe& table, const std::vector<double>& shares, uint64_t first, uint64_t count,
                float* out) const {
    const uint64_t seed = Hash(table.name, options_.seed);
    std::vector<Group> columns(dims_);
    for (uint64_t done = 0; done < count; done += kGroupRows) {
      const size_t rows = std::min<uint64_t>(kGroupRows, count - done);
      for (size_t row = 0; row < rows; ++row) {
        const uint64_t position = Original(table, first + done + row, seed);
        Random random(Hash(position, seed));
        const double place = options_.sorted ? static_cast<double>(position) / table.rows : random.Uniform();
        const size_t cluster = std::ranges::upper_bound(shares, place) - shares.begin();
        float spread = spreads_[cluster];
        if (mixture_.row_range > 0) spread *= 1 + mixture_.row_range * (2 * random.Uniform() - 1);
        uint64_t bits = 0;
        for (uint32_t dim = 0; dim < dims_; ++dim) {
          bits = dim % 4 == 0 ? random.Bits() : bits >> 16;
          const float offset = spread * noise_[bits & UINT16_MAX];
          columns[dim][row] = (centres_[cluster * dims_ + dim] + offset) * spectrum_[dim];
        }
      }
      RotateAndNormalize(columns);
      for (size_t row = 0; row < rows; ++row) {
        for (uint32_t dim = 0; dim < dims_; ++dim) *out++ = columns[dim][row];
      }
    }
  }

 private:
  using Group = std::array<float, kGroupRows>;

  struct PlaneRotation {
    uint32_t a;
    uint32_t b;
    float cosine;
    float sine;
  };

  // Rounds of turning random pairs of dims mix as a dense rotation does, in dims * log(dims) steps.
  void ChooseRotation(Random& random) {
    std::vector<uint32_t> order(dims_);
    std::iota(order.begin(), order.end(), 0);
    for (int round = 0; round < 3 * std::bit_width(dims_); ++round) {
      for (uint32_t i = dims_ - 1; i > 0; --i) std::swap(order[i], order[random.Bits() % (i + 1)]);
      for (uint32_t i = 0; i + 1 < dims_; i += 2) {
        const double angle = 2 * std::numbers::pi * random.Uniform();
        rotation_.emplace_back(order[i], order[i + 1], std::cos(angle), std::sin(angle));
      }
    }
  }

  void RotateAndNormalize(std::vector<Group>& columns) const {
    for (const PlaneRotation turn : rotation_) {
      const Group a = columns[turn.a];
      const Group b = columns[turn.b];
      for (size_t row = 0; row < kGroupRows; ++row)
        columns[turn.a][row] = turn.cosine * a[row] - turn.sine * b[row];
      for (size_t row = 0; row < kGroupRows; ++row)
        columns[turn.b][row] = turn.sine * a[row] + turn.cosine * b[row];
    }
    Group scales{};
    for (const Group& column : columns) {
      for (size_t row = 0; row < kGroupRows; ++row) scales[row] += column[row] * column[row];
    }
    for (float& scale : scales) scale = scale > 0 ? 1 / std::sqrt(scale) : 0;
    for (Group& column : columns) {
      for (size_t row = 0; row < kGroupRows; ++row) column[row] *= scales[row];
    }
  }

  // The position of the row that this one repeats, which is mostly its own.
  uint64_t Original(const TableRecipe& table, uint64_t position, uint64_t seed) const {
    const uint64_t bits = Hash(position, ~seed);
    if (!table.has_repeats || bits % 100 != 0 || position == 0) return position;
    return options_.sorted ? position - 1 : bits / 100 % table.rows;
  }

  GenerateOptions options_;
  Mixture mixture_;
  uint32_t dims_;
  std::vector<float> centres_;
  std::vector<float> spreads_;
  std::vector<float> spectrum_;
  std::vector<float> noise_;  // Normal values to draw from, which is far quicker than computing each.
  std::vector<PlaneRotation> rotation_;
};

RowMaker MakerOf(const GenerateOptions& options, const TableRecipe& table) {
  const World world(options);
  RowMaker mix = [world, table, shares = world.CumulativeShares(table)](uint64_t first, uint64_t count,
                                                                        float* out) {
    world.MakeRows(table, shares, first, count, out);
  };
  if (!options.text_like) return mix;
  Random random(Hash("network", options.seed));
  const uint32_t dims = MixtureOf(options).dims;
  return [mix, dims, network = RandomNetwork(dims, options.dims, [&] { return random.Normal(); })](
             uint64_t first, uint64_t count, float* out) {
    std::vector<float> latent(count * dims);
    mix(first, count, latent.data());
    network.Apply({latent.data(), count, dims, false}, out);
  };
}

std::string MarkOf(const arrow::Array& ids, const void* values, size_t bytes) {
  const uint64_t of_ids =
      Hash({ids.data()->GetValues<char>(1), static_cast<size_t>(ids.length()) * sizeof(int64_t)});
  return std::to_string(Hash({static_cast<const char*>(values), bytes}, of_ids));
}

std::shared_ptr<arrow::RecordBatch> MakeFile(const RowMaker& make, uint32_t dims, uint64_t first,
                                             uint64_t rows, Pool& pool) {
  std::vector<int64_t> ids(rows);
  // Multiplying by an odd number permutes the 48-bit integers.
  for (uint64_t row = 0; row < rows; ++row) ids[row] = (first + row) * 0x9E3779B97F4B % (uint64_t{1} << 48);
  const std::shared_ptr<arrow::Buffer> values = Unwrap(arrow::AllocateBuffer(rows * dims * sizeof(float)));
  pool.ParallelRanges(rows, 4096, [&](size_t begin, size_t end) {
    make(first + begin, end - begin, values->mutable_data_as<float>() + begin * dims);
  });
  const auto vectors = Unwrap(
      arrow::FixedSizeListArray::FromArrays(std::make_shared<arrow::FloatArray>(rows * dims, values), dims));
  const auto id_column = std::make_shared<arrow::Int64Array>(rows, arrow::Buffer::FromVector(std::move(ids)));
  const auto mark = arrow::key_value_metadata({kMark}, {MarkOf(*id_column, values->data(), values->size())});
  return arrow::RecordBatch::Make(arrow::schema({{"id", arrow::int64()}, {"vector", vectors->type()}}, mark),
                                  rows, {id_column, vectors});
}

struct FileRecipe {
  const TableRecipe* table;
  std::string url;
  uint64_t first;
  uint64_t rows;
  std::optional<ObjectInfo> existing;
  bool is_done = false;
};

// The footer has the mark. Another program that keeps the mark writes another footer.
bool HasFooterOf(Store& store, const ObjectInfo& object, std::string_view file) {
  if (object.size != file.size()) return false;
  constexpr size_t kTrailerBytes = 8;  // The footer's length, and the magic.
  std::string end(table::LoadUnaligned<uint32_t>(&file[file.size() - kTrailerBytes]) + kTrailerBytes, '\0');
  store.Read(object, object.size - end.size(), end);
  return file.ends_with(end);
}

// Whether the file has just the rows that it was generated with. One without a mark must have those
// `to_come`.
bool WasGenerated(Store& store, const ObjectInfo& object, const std::string& to_come, Pool& pool) {
  const auto file = std::make_shared<ArrowFile>(store, object);
  const auto footer = ReadFooter(*file);
  if (footer->num_columns() != 2 || footer->schema()->Column(0)->name() != "id" ||
      footer->schema()->Column(0)->physical_type() != parquet::Type::INT64)
    return false;
  if (footer->num_rows() == 0) return true;
  TableSpec spec;
  spec.set_url(object.url);
  const Snapshot table = OpenSnapshot(store, spec, pool);
  if (table.rows() * table.dims() * sizeof(float) > kMostFileBytes) return false;
  const Rows rows = ReadRows(store, table, RangeOf(0, table.rows()));
  const auto notes = footer->key_value_metadata();
  return MarkOf(*rows.batch->column(Rows::kId), rows.vectors().data,
                rows.size() * rows.vectors().row_bytes()) ==
         (notes && notes->Contains(kMark) ? Unwrap(notes->Get(kMark)) : to_come);
}

// This part's files of a table. An empty table has one, for its columns.
std::vector<FileRecipe> PlanFiles(Store& store, const GenerateOptions& options, const TableRecipe& table) {
  const uint64_t file_rows = std::min(options.rows_per_file, kMostFileBytes / (options.dims * sizeof(float)));
  const std::string folder = options.folder + "/" + table.name;
  std::map<std::string, ObjectInfo> strangers;
  for (const ObjectInfo& object : store.List(folder)) {
    if (object.url[folder.size() + 1] != '.') strangers[object.url] = object;  // Hidden: being written.
  }
  std::vector<FileRecipe> files;
  for (uint64_t number = 0; number == 0 || number * file_rows < table.rows; ++number) {
    const uint64_t first = number * file_rows;
    FileRecipe file{&table, std::format("{}/part-{:05}.parquet", folder, number), first,
                    std::min(file_rows, table.rows - first)};
    const auto existing = strangers.extract(file.url);
    if (!options.share.Has(number)) continue;
    if (existing) file.existing = existing.mapped();
    files.push_back(std::move(file));
  }
  if (strangers.empty()) return files;
  throw Error(ErrorKind::kUsage,
              std::format("{} would end up in the generated table", strangers.begin()->first),
              "generate into an empty folder");
}

// A thread that meets a passing fault stops, which eases the store. What is left gets further rounds with
// half as many threads, until one gains nothing.
void WriteAll(std::vector<FileRecipe> files, Pool& pool,
              const std::function<void(const FileRecipe&)>& write) {
  for (size_t threads = pool.width(); !files.empty(); threads = DivideUp(threads, 2)) {
    std::atomic<size_t> next = 0;
    std::vector<std::exception_ptr> faults(files.size());
    pool.ParallelFor(threads, [&](size_t /*thread*/) {
      for (size_t i = next++; i < files.size(); i = next++) {
        try {
          write(files[i]);
          files[i].is_done = true;
        } catch (const Error& error) {
          if (error.kind() != ErrorKind::kUnavailable) throw;
          faults[i] = std::current_exception();
          return;
        }
      }
    });
    if (std::erase_if(files, std::mem_fn(&FileRecipe::is_done)) == 0) std::rethrow_exception(faults.front());
  }
}

}  // namespace

void Generate(Store& store, const GenerateOptions& options, Pool& pool) {
  if (options.dims < 1 || options.dims > kMaxDims) {
    throw Error(ErrorKind::kUsage, std::format("dims must be from 1 to {}, not {}", kMaxDims, options.dims));
  }
  if (options.clusters <= kHotClusters || options.clusters > kMostClusters) {
    throw Error(ErrorKind::kUsage, std::format("clusters must be from {} to {}, not {}", kHotClusters + 1,
                                               kMostClusters, options.clusters));
  }
  options.share.Validate();
  if (options.rows_per_file == 0) throw Error(ErrorKind::kUsage, "a file must hold at least one row");

  const TableRecipe base = BaseRecipe(options);
  const TableRecipe queries = QueryRecipe(options);
  std::vector<FileRecipe> files = PlanFiles(store, options, base);
  std::ranges::move(PlanFiles(store, options, queries), std::back_inserter(files));
  const RowMaker make_base = MakerOf(options, base);
  const RowMaker make_queries = MakerOf(options, queries);
  const auto rows_of = [&](const FileRecipe& file) {
    return MakeFile(file.table == &base ? make_base : make_queries, options.dims, file.first, file.rows,
                    pool);
  };
  pool.ParallelFor(files.size(), [&](size_t i) {
    if (!files[i].existing) return;
    const auto rows = rows_of(files[i]);
    files[i].is_done = HasFooterOf(store, *files[i].existing, EncodeParquet(*rows, rows->schema()));
    if (files[i].is_done ||
        WasGenerated(store, *files[i].existing, rows->schema()->metadata()->value(0), pool))
      return;
    throw Error(ErrorKind::kUsage, std::format("{} has rows that would be lost", files[i].url),
                "generate into an empty folder");
  });
  std::erase_if(files, std::mem_fn(&FileRecipe::is_done));
  WriteAll(std::move(files), pool, [&](const FileRecipe& file) {
    const auto rows = rows_of(file);
    store.Put(file.url, EncodeParquet(*rows, rows->schema()));
  });
}

RowMaker BaseMaker(const GenerateOptions& options) { return MakerOf(options, BaseRecipe(options)); }
RowMaker QueryMaker(const GenerateOptions& options) { return MakerOf(options, QueryRecipe(options)); }

}  // namespace nearjoin
