// Finds each row's few nearest centres, or nearly so, and the same ones on every CPU.
//
// Where many long centres differ mostly along a few axes, a row meets only their *shadows* on those axes.
// The nearest shadows are then measured in full.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/pool.h"
#include "kmeans/codebook.h"
#include "kmeans/rough_panel.h"

namespace nearjoin::kmeans {

struct Shortlist {
  static constexpr size_t kLength = 12;

  double least = 0;  // Half the squared distance to the first. It is halved as the costs are.
  int halvings = 0;  // Of the costs.
  std::array<Finalists::Entry, kLength> entries;  // Cheapest first. Padding comes last.
};

class Shortlister {
 public:
  // If the centres have moved a little since `earlier`, its axes serve again.
  Shortlister(const Matrix& centres, Pool& pool, const Shortlister* earlier = nullptr);
  ~Shortlister();

  const Panel& panel() const { return codebook_.panel; }
  const Points& centres() const { return centres_; }
  bool has_shadows() const { return shadows_ != nullptr; }

  // Calls take(index, shortlist) for each of the rows.
  void Show(const PickedRows& rows, Pool& pool,
            const std::function<void(size_t, const Shortlist&)>& take) const;

 private:
  struct Shadows;

  // Returns the points that shadows do not serve.
  std::vector<uint32_t> FindByShadows(const Points& points, std::span<Shortlist> shortlists) const;
  void Describe(const Points& points, size_t point, Shortlist& shortlist) const;

  Codebook codebook_;
  RoughPanel rough_{codebook_.panel};
  Points centres_;
  std::unique_ptr<const Shadows> shadows_;
};

}  // namespace nearjoin::kmeans
