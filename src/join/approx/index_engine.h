// Builds or refreshes an index. Each segment is read, sorted by list and written on its own: no shuffle.
#pragma once

#include "join/approx/cached.h"
#include "join/engine.h"
#include "kmeans/tree.h"

namespace nearjoin {

class IndexEngine final : public Engine {
 public:
  IndexEngine(Plan plan, const Resources& resources);

  Receipt RunTask(const Task& task, uint64_t attempt) const override;

 private:
  Receipt WriteCompanions() const;
  Receipt WriteSegment(const Task& task, uint64_t attempt) const;
  // The segment's valid rows in the index's columns, but for the centroid.
  Batch ReadSegment(const Task& task, Receipt& receipt, std::vector<uint32_t>& lists) const;
  std::string CompanionUrl(const char* name) const;

  Cached<CentroidTree> tree_;
  Cached<bool> keeps_lists_;
};

}  // namespace nearjoin
