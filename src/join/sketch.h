// A sketch stands for a query in a byte a dimension, and says how far off it is. With a floor lowered by that
// much, it finds every row that the query would. docs/kernel.md proves it.
#pragma once

#include <span>
#include <vector>

#include "exchange/batches.h"
#include "kernel/metric.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

struct Sketches {
  std::vector<float> centre;
  Batch rows;  // The queries' own, with a sketch in place of each vector.
};

struct RoughQueries {
  Rows queries;
  std::vector<float> errors;  // Infinite where float32 cannot hold the query.
};

// Whether queries meet every row, and on other workers.
bool MaySketch(const Plan& plan);

Sketches Sketch(const Rows& queries, Metric metric);
RoughQueries Unsketch(const Sketches& sketches);

// A row that reaches `floor` with a query reaches this with its rough one. Only dot reads `longest_row`.
double LoweredFloor(Metric metric, double floor, double error, double longest_row);
double LongestRow(std::span<const Matrix> pieces);

// Whether sketches are likely to pay, by a block's visits so far. A visit is quiet if few of its queries
// found anything or were doubted, and it was so quick that shipping them matters.
class SketchingOdds {
 public:
  struct Visit {
    size_t queries;
    uint32_t dims;
    size_t finders;
    double core_seconds;
    bool was_sketched;
  };

  bool are_good() const;
  void Note(const Visit& visit);

 private:
  int quiet_lead_ = 0;  // Over the other visits, lately.
  // Ends the sketching where only that makes visits loud, as rows that tie with the floors do.
  int credit_ = 32;
};

}  // namespace nearjoin
