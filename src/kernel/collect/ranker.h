// Merges scored rows into the queries' best rows, on one thread.
#pragma once

#include <cstdint>
#include <span>

#include "kernel/array.h"
#include "kernel/collect/group_places.h"
#include "kernel/collect/rescoring.h"
#include "kernel/collect/top_k_state.h"

namespace nearjoin::kernel {

// The caller holds the query's lock, and never adds a row to a query twice.
class Ranker {
 public:
  explicit Ranker(TopKState& top_k);

  static uint64_t BytesFor(uint32_t k);

  // Adds each row together with its copies.
  void Add(const Rescoring& scored);
  // This and the methods below add a row without its copies.
  void AddSingly(const Rescoring& scored);
  // Adds those of `rows`, which are in row order, that share no non-zero dimension with the query. Their
  // merit is 0.
  void AddZeros(uint32_t query, Support support, std::span<const uint32_t> rows);

 private:
  struct Scored {
    double merit;
    uint32_t row;
    double uncapped = merit;
  };

  // If a row is too poor, so is any later one with its merit.
  enum Verdict { kAdmitted, kRuledOut, kTooPoor };

  Verdict Admit(uint32_t query, Scored scored);
  void Append(uint32_t query, Scored scored);
  void SortAdmitted();
  void MergeAdmitted(uint32_t query);
  void MergeRows(uint32_t query, size_t fresh);
  void MergeGroups(uint32_t query, size_t fresh);
  bool Before(const Scored& a, const Scored& b) const;

  TopKState& top_k_;
  const PreparedShard& shard_;
  const uint32_t k_;
  Array<Scored> admitted_;
  size_t admitted_count_ = 0;
  Array<uint64_t> keys_;
  Array<Scored> sorted_;
  GroupPlaces places_;
};

}  // namespace nearjoin::kernel
