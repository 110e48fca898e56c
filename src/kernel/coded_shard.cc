#include "kernel/coded_shard.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <utility>

#include "base/choices.h"
#include "base/error.h"
#include "base/ragged.h"
#include "kernel/coded/code_scanner.h"
#include "kernel/score.h"
#include "kernel/shard.h"
#include "kernel/vectors.h"
#include "kernel/workers.h"

namespace nearjoin {
namespace {

using kernel::CodedCell;
using kernel::Shortlist;

// Any cell may be a crowd for any query of a small batch, which takes a bit or two.
constexpr uint64_t kCrowdBytesPerCell = 4096;
// With more pairs for each row, a cell repays the preparing of a shard.
constexpr size_t kMostPairsPerRow = 8;
// The files of refreshes cut a list into several cells.
constexpr uint64_t kCellsPerList = 6;
constexpr size_t kQueriesInCrowd = 256;  // At once.

}  // namespace

class CodedShard::Finder {
 public:
  Finder(const CodedShard& shard, const Search& search, const FetchVectors& fetch, Pool& pool)
      : shard_(shard),
        search_(search),
        fetch_(fetch),
        pool_(pool),
        points_(shard.metric_, search.queries, pool) {
    for (uint32_t query = 0; query < search.queries.rows; ++query) {
      shortlists_.emplace_back(search, query, shard.metric_, shard.row_before_);
      squares_.push_back(
          Query(query).Visit([&](const auto* values) { return SumOfSquares(values, search.queries.dims); }));
    }
  }

  Hits Find() {
    NoteShortcut("codes");
    std::vector<uint32_t> zeros;
    std::vector<uint32_t> others;
    const bool zeros_tie =
        shard_.metric_ != Metric::kL2 && search_.probes.offsets.empty() && !shard_.cells_.empty();
    for (uint32_t query = 0; query < shortlists_.size(); ++query)
      (zeros_tie && Query(query).IsZero() ? zeros : others).push_back(query);
    Hits hits{.offsets = {0}, .pairs = Seek(std::move(others))};
    if (!zeros.empty()) hits.pairs += TieAllRows(zeros);
    std::vector<uint32_t> misled;
    for (uint32_t query = 0; query < shortlists_.size(); ++query) {
      if (shortlists_[query].StopGuessing()) misled.push_back(query);
    }
    if (!misled.empty()) Seek(misled);
    for (Shortlist& shortlist : shortlists_) {
      for (const auto [row, merit] : shortlist.SortedBest()) {
        hits.rows.push_back(row);
        hits.merits.push_back(merit);
      }
      hits.offsets.push_back(hits.rows.size());
    }
    return hits;
  }

 private:
  // A row in the high half, and a query in the low.
  using Pairs = std::vector<uint64_t>;

  Matrix Query(uint32_t query) const { return search_.queries.Slice(query, 1); }

  // This and the next return the number of pairs that they cover.
  uint64_t TieAllRows(std::span<const uint32_t> queries) {
    const uint32_t rows = shard_.cells_.back().first_row + shard_.cells_.back().rows;
    pool_.ParallelFor(queries.size(), [&](size_t i) { shortlists_[queries[i]].AddZeros(rows); });
    return queries.size() * rows;
  }

  uint64_t Seek(std::vector<uint32_t> queries) {
    const uint64_t covered = Scan(queries);
    // The merits of the likeliest rule out many other suspects.
    ScoreAll(TakeSuspects(queries, search_.k));
    const Pairs suspects = TakeSuspects(queries, SIZE_MAX);
    std::erase_if(queries, [&](uint32_t query) { return shortlists_[query].crowds().empty(); });
    std::vector<uint32_t> crowds;
    Pairs elsewhere;
    for (uint32_t cell = 0; cell < shard_.cells_.size(); ++cell) {
      if (std::ranges::any_of(queries, IsCrowdedBy(cell))) {
        crowds.push_back(cell);
      } else {
        std::ranges::copy(Within(shard_.cells_[cell], suspects), std::back_inserter(elsewhere));
      }
    }
    ScoreAll(elsewhere);
    ShareOutCells(crowds, [&](kernel::CodeScanner& scanner, uint32_t cell) {
      std::vector<uint32_t> visitors;
      std::ranges::copy_if(queries, std::back_inserter(visitors), IsCrowdedBy(cell));
      SettleCrowd(scanner, shard_.cells_[cell], visitors, Within(shard_.cells_[cell], suspects));
    });
    return covered;
  }

  std::function<bool(uint32_t query)> IsCrowdedBy(uint32_t cell) const {
    return [this, cell](uint32_t query) {
      const std::vector<bool>& crowds = shortlists_[query].crowds();
      return cell < crowds.size() && crowds[cell];
    };
  }

  static Pairs Within(const CodedCell& cell, const Pairs& sorted) {
    return {std::ranges::lower_bound(sorted, uint64_t{cell.first_row} << 32),
            std::ranges::lower_bound(sorted, uint64_t{cell.first_row + cell.rows} << 32)};
  }

  void ShareOutCells(std::span<const uint32_t> cells,
                     const std::function<void(kernel::CodeScanner&, uint32_t)>& work) {
    kernel::ShareOut(
        cells.size(), pool_, [&] { return kernel::CodeScanner(points_, shortlists_); },
        [&](kernel::CodeScanner& scanner, size_t turn) { work(scanner, cells[turn]); });
  }

  uint64_t Scan(std::span<const uint32_t> queries) {
    const Probes& probes = search_.probes;
    const size_t probing = probes.offsets.empty() ? 0 : queries.size();
    const Ragged<uint32_t> by_list =
        GroupByKey(probing, shard_.centroids_.rows, pool_, [&](size_t i, const auto& emit) {
          for (uint32_t probe = probes.offsets[queries[i]]; probe < probes.offsets[queries[i] + 1]; ++probe)
            emit(probes.lists[probe], queries[i]);
        });
    const auto visitors_of = [&](const CodedCell& cell) {
      return probing > 0 ? by_list[cell.list] : queries;
    };
    std::vector<uint32_t> order;
    uint64_t covered = 0;
    for (uint32_t number = 0; const CodedCell& cell : shard_.cells_) {
      if (!visitors_of(cell).empty()) order.push_back(number);
      covered += visitors_of(cell).size() * cell.rows;
      ++number;
    }
    // Near lists have near numbers. In that order, each would beat the floors of the one before.
    std::ranges::sort(order, {}, [](uint32_t cell) { return cell * 0x9E3779B9U; });
    ShareOutCells(order, [&](kernel::CodeScanner& scanner, uint32_t number) {
      const CodedCell& cell = shard_.cells_[number];
      scanner.Scan(cell, CentreOf(cell), visitors_of(cell),
                   [&](uint32_t query, auto rows) { shortlists_[query].Suspect(number, rows); });
    });
    return covered;
  }

  kernel::Centre CentreOf(const CodedCell& cell) const {
    return kernel::Centre(shard_.centroids_.Slice(cell.list, 1));
  }

  struct Fetched {
    std::vector<uint32_t> rows;  // They rise.
    kernel::Array<char> bytes;
    Matrix vectors;
  };

  Fetched Fetch(std::vector<uint32_t> rows) const {
    std::vector<StoredVector> wanted;
    for (auto row = rows.begin(); row != rows.end();) {
      const CodedCell& cell = std::ranges::upper_bound(shard_.cells_, *row, {}, &CodedCell::first_row)[-1];
      const uint32_t centre_crc = CentreOf(cell).Crc();
      for (; row != rows.end() && *row < cell.first_row + cell.rows; ++row) {
        StoredVector& vector = wanted.emplace_back(0, cell.HeadOf(*row - cell.first_row).check ^ centre_crc);
        std::memcpy(&vector.place, cell.CodeOf(*row - cell.first_row + 1) - sizeof vector.place,
                    sizeof vector.place);
      }
    }
    kernel::Array<char> bytes(rows.size() * shard_.like_.row_bytes(), kernel::Filling::kSparse);
    fetch_(wanted, bytes.data());
    const Matrix vectors{bytes.data(), rows.size(), shard_.like_.dims, shard_.like_.is_double};
    return {std::move(rows), std::move(bytes), vectors};
  }

  Fetched FetchRowsOf(std::span<const uint64_t> sorted) const {
    std::vector<uint32_t> rows;
    for (const uint64_t pair : sorted) {
      if (rows.empty() || rows.back() != pair >> 32) rows.push_back(pair >> 32);
    }
    return Fetch(std::move(rows));
  }

  Pairs TakeSuspects(std::span<const uint32_t> queries, size_t most) {
    Pairs pairs;
    for (const uint32_t query : queries) {
      for (const uint64_t row : shortlists_[query].TakeSuspects(most)) pairs.push_back(row << 32 | query);
    }
    hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());
    return pairs;
  }

  void Score(std::span<const uint64_t> sorted, const Fetched& fetched) {
    for (size_t next = 0; const uint64_t pair : sorted) {
      while (fetched.rows[next] != pair >> 32) ++next;
      const auto query = static_cast<uint32_t>(pair);
      const double merit =
          kernel::MeritOfPair(shard_.metric_, Query(query), squares_[query], fetched.vectors.Slice(next, 1));
      shortlists_[query].Add({fetched.rows[next], merit});
    }
  }

  void ScoreAll(std::span<const uint64_t> sorted) {
    pool_.ParallelRanges(sorted.size(), CodedCell::MostRows(shard_.like_.dims) / 4,
                         [&](size_t begin, size_t end) {
                           const auto some = sorted.subspan(begin, end - begin);
                           Score(some, FetchRowsOf(some));
                         });
  }

  // Scans the cell again, with the floors of now, and scores what passes at once.
  void SettleCrowd(kernel::CodeScanner& scanner, const CodedCell& cell, std::span<const uint32_t> visitors,
                   Pairs pairs) {
    std::vector<uint32_t> others;
    scanner.Scan(cell, CentreOf(cell), visitors, [&](uint32_t query, auto rows) {
      if (pairs.size() + rows.size() > kMostPairsPerRow * cell.rows) return others.push_back(query);
      for (const kernel::Prospect& pair : rows) {
        if (!search_.excluded || !search_.excluded(query, pair.row))
          pairs.push_back(uint64_t{pair.row} << 32 | query);
      }
    });
    hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());
    if (others.empty()) return Score(pairs, FetchRowsOf(pairs));
    std::vector<uint32_t> rows(cell.rows);
    std::iota(rows.begin(), rows.end(), cell.first_row);
    const Fetched all = Fetch(std::move(rows));
    Score(pairs, all);
    SearchVectors(all, others);
  }

  // Where codes cannot tell rows apart, an ordinary shard of their vectors does.
  void SearchVectors(const Fetched& fetched, std::span<const uint32_t> visitors) {
    const std::vector<uint32_t>& rows = fetched.rows;
    Pool this_thread;
    const Shard shard(
        {.pieces = {fetched.vectors},
         .metric = shard_.metric_,
         .row_before = [&](uint32_t a, uint32_t b) { return shard_.row_before_(rows[a], rows[b]); },
         .expected_k = search_.k,
         .expected_queries = visitors.size(),
         .prune = false},
        this_thread);
    const size_t parts = DivideUp(visitors.size(), kQueriesInCrowd);
    for (size_t part = 0; part < parts; ++part) {
      const auto queries = kernel::PartOf(visitors, part, parts);
      const kernel::Sample copy = kernel::Vectors({&search_.queries, 1}).Copy(queries);
      std::vector<double> floors;
      for (const uint32_t query : queries) floors.push_back(shortlists_[query].LeastMerit());
      Search search{.queries = copy.matrix, .k = search_.k, .floors = floors};
      if (search_.excluded)
        search.excluded = [&](uint32_t i, uint32_t row) { return search_.excluded(queries[i], rows[row]); };
      const Hits hits = shard.Find(search, this_thread);
      for (size_t i = 0; i < queries.size(); ++i) {
        for (uint32_t hit = hits.offsets[i]; hit < hits.offsets[i + 1]; ++hit)
          shortlists_[queries[i]].Add({rows[hits.rows[hit]], hits.merits[hit]});
      }
    }
  }

  const CodedShard& shard_;
  const Search& search_;
  const FetchVectors& fetch_;
  Pool& pool_;
  const kernel::RoughPoints points_;
  std::deque<Shortlist> shortlists_;
  std::vector<double> squares_;
};

uint32_t CodedShard::RowBytes(uint32_t dims) { return kernel::CodeBytes(dims) + sizeof(uint64_t); }

CodedShard::CodedShard(ShardInput input, const Matrix& like)
    : metric_(input.metric),
      row_before_(std::move(input.row_before)),
      like_(like),
      centroids_(input.centroids) {
  const uint32_t most_rows = CodedCell::MostRows(like.dims);
  uint32_t row = 0;
  for (const Matrix& piece : input.pieces) {
    Require(piece.row_bytes() == RowBytes(like.dims), "coded rows");
    for (size_t i = 0; i < piece.rows; ++i, ++row) {
      const uint32_t list = input.list_of_row[row];
      if (i == 0 || list != cells_.back().list || cells_.back().rows == most_rows)
        cells_.push_back(
            {static_cast<const char*>(piece.Slice(i, 1).data), RowBytes(like.dims), row, 0, list});
      ++cells_.back().rows;
    }
  }
}

CodedShard::~CodedShard() = default;

Hits CodedShard::Find(const Search& search, const FetchVectors& fetch, Pool& pool) const {
  if (search.queries.rows == 0 || search.k == 0) return {std::vector<uint32_t>(search.queries.rows + 1)};
  Require(search.queries.dims == like_.dims && !search.margin && !search.distinct, "a plain search of codes");
  return Finder(*this, search, fetch, pool).Find();
}

uint64_t CodedShard::BytesToHold(uint64_t rows, uint32_t dims, uint64_t lists) {
  const uint64_t cells = std::min(rows, rows / CodedCell::MostRows(dims) + kCellsPerList * lists);
  // A search's tables by cell are counted here, since BytesToFind does not know their size.
  return cells * (2 * sizeof(CodedCell) + kCrowdBytesPerCell);
}

uint64_t CodedShard::BytesToFind(uint64_t queries, uint32_t dims, uint32_t k, size_t threads,
                                 uint64_t probes) {
  const uint64_t stride = RoundUp(dims, kernel::CodeBlock::kDims);
  const uint64_t rows = CodedCell::MostRows(dims);
  const uint64_t of_query =
      sizeof(Shortlist) + sizeof(float) * stride + 32 * Shortlist::MostSuspects(k) + 64 * uint64_t{k};
  // A scanner, and a crowd's vectors as they are read, as they are held, and as a shard.
  const uint64_t of_thread = rows * (2 * stride + 512) + 2 * rows * dims * sizeof(double) +
                             Shard::BytesToHold(rows, dims, 1) +
                             Shard::BytesToFind(kQueriesInCrowd, dims, std::min<uint64_t>(k, rows), 1);
  return queries * of_query + probes * sizeof(uint32_t) + threads * of_thread;
}

}  // namespace nearjoin
