// Generates the reference workload: merchant embeddings, and one night's transactions to join with them.
//
// Overlapping clusters with Zipf sizes lie around 64 topics, with a decaying, rotated spectrum as
// learned embeddings have. Five tight clusters hold 8% of the base and draw 20% of the queries. One base row
// in a hundred repeats another exactly, and ids are in no useful order.
//
// Text-like rows are such a mixture in a few dims, of 16 times the clusters and with more overlap, which a
// random network then bends.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/pool.h"
#include "store/store.h"
#include "tools/share.h"

namespace nearjoin {

struct GenerateOptions {
  std::string folder;  // A normalised URL. It gets base/ and queries/, with the columns `id` and `vector`.
  uint64_t base_rows = 4'000'000;
  uint64_t query_rows = 320'000;
  uint32_t dims = 64;
  uint64_t seed = 1;
  uint64_t clusters = 4096;

  Share share;  // Of the files.

  bool text_like = false;
  bool skew = true;                  // False: all clusters are equally likely, and none is tight.
  bool sorted = false;               // Each table is in order of cluster.
  uint64_t rows_per_file = 250'000;  // Fewer where they would pass 64 MiB.
};

// The same options give the same rows, and a file that has them already is left alone. Throws kUsage if a
// table's folder holds files that these options would not write.
void Generate(Store& store, const GenerateOptions& options, Pool& pool);

// Writes the vectors of `count` rows of a table, from position `first` on. Safe on any thread.
using RowMaker = std::function<void(uint64_t first, uint64_t count, float* out)>;

// The same rows in memory, for tables too large to store.
RowMaker BaseMaker(const GenerateOptions& options);
RowMaker QueryMaker(const GenerateOptions& options);

}  // namespace nearjoin
