#include "index/index_planner.h"

#include <algorithm>
#include <map>

#include "base/arithmetic.h"
#include "base/matrix.h"
#include "index/index_format.h"
#include "ivf/sizing.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kUsualSegments = 32;
constexpr uint64_t kSmallestSegmentBytes = 8 * kMiB;
constexpr uint64_t kLargestSegmentBytes = 256 * kMiB;

uint64_t RowBytes(const Snapshot& base) {
  constexpr uint64_t kBookkeeping = 24;
  return Matrix{.dims = base.dims(), .is_double = base.is_double()}.row_bytes() + kBookkeeping +
         base.attribute_bytes() / std::max<uint64_t>(base.rows(), 1);
}

uint64_t SegmentRows(const Snapshot& base) {
  const uint64_t bytes =
      std::clamp(base.rows() * RowBytes(base) / kUsualSegments, kSmallestSegmentBytes, kLargestSegmentBytes);
  return DivideUp(bytes, RowBytes(base));
}

uint64_t RowsOf(const Segment& segment) {
  uint64_t rows = 0;
  for (const RowRange& range : segment.ranges()) rows += range.count();
  return rows;
}

void Extend(Segment& segment, uint64_t first_position, uint64_t rows) {
  if (segment.ranges().empty() ||
      segment.ranges().rbegin()->first() + segment.ranges().rbegin()->count() != first_position) {
    segment.add_ranges()->set_first(first_position);
  }
  RowRange& last = *segment.mutable_ranges()->rbegin();
  last.set_count(last.count() + rows);
}

// Whether the earlier index's rows and lists can serve, if its files have not changed.
bool CanRefresh(const IndexManifest& earlier, const IndexManifest& wanted, bool lists_are_chosen) {
  const Snapshot& was = earlier.base();
  const Snapshot& now = wanted.base();
  const uint64_t slack = lists_are_chosen ? 1 : 2;
  return earlier.metric() == wanted.metric() && earlier.seed() == wanted.seed() &&
         earlier.lists() <= slack * wanted.lists() && wanted.lists() <= slack * earlier.lists() &&
         was.vector_column() == now.vector_column() && was.dims() == now.dims() &&
         was.is_double() == now.is_double() && was.has_ids() == now.has_ids() &&
         was.attribute_schema() == now.attribute_schema() && was.spec().where() == now.spec().where() &&
         MapsColumnsAlike(was, now);
}

class Planner {
 public:
  Planner(const Snapshot& base, IndexPlan& plan) : base_(base), plan_(plan), numbered_(base.files_size()) {
    plan.mutable_manifest()->mutable_first_source_rows()->resize(base.files_size());
  }

  // Keeps each segment whose base files are all unchanged.
  void KeepSegments(const IndexManifest& earlier) {
    std::map<std::string, int> present;
    for (int file = 0; file < base_.files_size(); ++file) present[base_.files(file).url()] = file;
    std::map<uint64_t, int> file_from_row;  // -1: changed or gone.
    for (int number = 0; number < earlier.base().files_size(); ++number) {
      const DataFile& file = earlier.base().files(number);
      const auto found = present.find(file.url());
      const bool same = found != present.end() && IsSameFile(file, base_.files(found->second));
      if (file.rows() > 0) file_from_row[earlier.first_source_rows(number)] = same ? found->second : -1;
    }
    for (const RowRange& rows : earlier.segments()) {
      const uint64_t end = rows.first() + rows.count();
      next_source_row_ = std::max(next_source_row_, end);
      const auto sources = std::ranges::subrange(std::prev(file_from_row.upper_bound(rows.first())),
                                                 file_from_row.lower_bound(end));
      if (std::ranges::any_of(sources, [](const auto& source) { return source.second < 0; })) continue;
      Segment& segment = *plan_.add_segments();
      segment.set_first_source_row(rows.first());
      for (const auto& [first_source_row, number] : sources) {
        const DataFile& file = base_.files(number);
        const uint64_t from = std::max(rows.first(), first_source_row);
        Extend(segment, file.first_position() + from - first_source_row,
               std::min(end, first_source_row + file.rows()) - from);
        Number(number, first_source_row);
      }
    }
  }

  // Small files share a segment. A large one has its own, so that a change elsewhere costs it nothing.
  void AddSegments() {
    const uint64_t limit = SegmentRows(base_);
    uint64_t room = 0;
    for (int number = 0; number < base_.files_size(); ++number) {
      const DataFile& file = base_.files(number);
      if (numbered_[number] || file.rows() == 0) continue;
      Number(number, next_source_row_);
      const uint64_t pieces = DivideUp(file.rows(), limit);
      for (uint64_t piece = 0; piece < pieces; ++piece) {
        const uint64_t first = file.rows() * piece / pieces;
        const uint64_t rows = file.rows() * (piece + 1) / pieces - first;
        if (pieces > 1 || rows > room) {
          plan_.add_segments()->set_first_source_row(next_source_row_);
          room = pieces > 1 ? rows : limit;
        }
        Extend(*plan_.mutable_segments()->rbegin(), file.first_position() + first, rows);
        room -= rows;
        next_source_row_ += rows;
      }
    }
  }

 private:
  void Number(int file, uint64_t first_source_row) {
    plan_.mutable_manifest()->set_first_source_rows(file, first_source_row);
    numbered_[file] = true;
  }

  const Snapshot& base_;
  IndexPlan& plan_;
  std::vector<bool> numbered_;
  uint64_t next_source_row_ = 0;
};

// A segment is written again if it lacks rows: they were skipped as invalid, or another tool moved them.
void AttachFiles(const Snapshot& table, IndexPlan& plan) {
  std::map<uint64_t, std::vector<IndexFile>> files_of_segment;
  for (const DataFile& file : table.files()) {
    const auto name = IndexFileName::Parse(file.url());
    if (!name || !file.deletion_vector().empty()) continue;
    IndexFile& kept = files_of_segment[name->segment].emplace_back();
    kept.set_path(file.url().substr(table.spec().url().size() + 1));
    kept.set_size(file.size());
    kept.set_rows(file.rows());
  }
  for (Segment& segment : *plan.mutable_segments()) {
    const auto& files = files_of_segment[segment.first_source_row()];
    uint64_t rows = 0;
    for (const IndexFile& file : files) rows += file.rows();
    if (rows == RowsOf(segment)) segment.mutable_files()->Assign(files.begin(), files.end());
  }
}

}  // namespace

IndexPlan PlanIndex(Store& store, const Plan& plan, Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  IndexSchema(plan.base());
  IndexPlan index;
  IndexManifest& manifest = *index.mutable_manifest();
  manifest.set_format_version(kIndexVersion);
  manifest.set_metric(spec.metric());
  manifest.set_seed(spec.seed());
  manifest.set_lists(
      ivf::ListsFor(spec.lists(), ExpectedMatches(plan.base()) / 4, ExpectedMatches(plan.base())));
  *manifest.mutable_base() = plan.base();
  for (DataFile& file : *manifest.mutable_base()->mutable_files()) {
    file.clear_cuts();
    file.clear_seek_points();
  }

  Planner planner(plan.base(), index);
  const auto earlier =
      plan.pinned_version() < 0 ? std::nullopt : FindIndex(store, spec.out(), plan.pinned_version());
  if (earlier && CanRefresh(earlier->manifest, manifest, spec.lists() > 0)) {
    manifest.set_lists(earlier->manifest.lists());
    index.set_earlier_lists_url(earlier->lists_url);
    planner.KeepSegments(earlier->manifest);
    AttachFiles(OpenIndexTable(store, spec.out(), earlier->version, {}, store_pool), index);
  }
  planner.AddSegments();
  for (const Segment& segment : index.segments()) {
    RowRange& rows = *manifest.add_segments();
    rows.set_first(segment.first_source_row());
    rows.set_count(RowsOf(segment));
  }
  return index;
}

uint64_t BytesToWriteSegment(const Plan& plan) {
  uint64_t rows = 0;
  for (const Segment& segment : plan.index().segments()) rows = std::max(rows, RowsOf(segment));
  // The rows twice while their ranges are joined; later once, and one file's three times.
  const uint64_t bytes = rows * RowBytes(plan.base());
  return 2 * bytes + 3 * std::min(bytes, kSmallestSegmentBytes);
}

}  // namespace nearjoin
