#include "index/index_planner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <map>

#include "base/arithmetic.h"
#include "base/matrix.h"
#include "delta/deletion_vector.h"
#include "index/coverage.h"
#include "index/folding.h"
#include "index/index_format.h"
#include "ivf/sizing.h"
#include "kernel/coded/code.h"
#include "partition/row_weights.h"
#include "partition/training.h"
#include "plan/records.h"
#include "store/url.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Stripes are made of whole runs, so runs should be small. They grow past the usual size only when there
// would be more than kManyRuns, since each costs a refresh a few requests.
constexpr uint64_t kUsualRunBytes = 32 * kMiB;
constexpr uint64_t kSmallestRunBytes = 2 * kMiB;
constexpr uint64_t kLargestRunBytes = 128 * kMiB;
constexpr uint64_t kFewRuns = 128;
constexpr uint64_t kManyRuns = 1024;
// Runs are cut afresh once they have grown or shrunk so many times.
constexpr uint64_t kMostGrowth = 2;
constexpr uint64_t kMostShrinkage = 4;
// Up to this share of the base may be new or gone without a new sample.
constexpr double kMostUnsampledChange = 0.1;
constexpr uint64_t kRunsPerPartition = 4;
constexpr uint64_t kRowsWorthAPartition = 1 << 16;
constexpr uint64_t kStoredDigestBytes = 16;
constexpr uint64_t kTriflingBytes = 4 * kMiB;
constexpr uint64_t kRowsPerNeedlessWrite = 64;
// The memory of one row's digest and verdict, and of its matching.
constexpr uint64_t kDigestBytes = 48;
constexpr uint64_t kMatchingBytes = 128;

uint64_t RunRows(const Plan& plan) {
  const uint64_t rows = RowsToRead(plan.base());
  if (const uint32_t runs = plan.spec().tuning().stripes(); runs > 0) return DivideUp(rows + 1, runs);
  const uint64_t bytes = rows * IndexRowBytes(plan.base());
  return DivideUp(std::max(std::clamp(bytes / kFewRuns, kSmallestRunBytes, kUsualRunBytes),
                           std::min(bytes / kManyRuns, kLargestRunBytes)),
                  IndexRowBytes(plan.base()));
}

// A run of long rows counts as so many average ones as would take its memory.
uint64_t RowsOfLargestRun(const Plan& plan, const IndexInput& index, bool with_hidden = false) {
  std::vector<Weight> runs(index.run_keys_size() + 1);
  const auto row_bytes = static_cast<double>(IndexRowBytes(plan.base()));
  for (int number = 0; number < index.bytes_of_file_size(); ++number) {
    const DataFile& file = index.table().files(number);
    const IndexFileName size = with_hidden
                                   ? IndexFileName::Parse(file.url()).value()
                                   : IndexFileName{.rows = file.rows(), .bytes = index.bytes_of_file(number)};
    runs[index.run_of_file(number)] += {size.rows, static_cast<double>(size.bytes) / row_bytes};
  }
  return std::ranges::max(runs, {}, &Weight::Room).Room();
}

bool CanKeepLists(const IndexManifest& earlier, const IndexManifest& wanted, const Snapshot& base) {
  const uint64_t slack = wanted.chosen_lists() > 0 ? 1 : 2;
  return earlier.metric() == wanted.metric() && earlier.seed() == wanted.seed() &&
         earlier.lists() <= slack * wanted.lists() && wanted.lists() <= slack * earlier.lists() &&
         HaveAlikeVectors(earlier.base(), base);
}

bool HasSoundLists(Store& store, const StoredIndex& index) try {
  ReadLists(store, index.companions + "/" + kListsFile);
  return true;
} catch (const Error& error) {
  if (error.kind() != ErrorKind::kInput) throw;
  return false;
}

// Whether the earlier index has just the rows that its base files would give now. Without --invalid skip, a
// file in which it skipped rows must fail the job.
bool CoversItsFiles(const Snapshot& base, const Snapshot& was, const IndexInput& opened) {
  return KeepSameRows(was, base) && (base.spec().skip_invalid() || !MayLackInvalidRows(was, opened));
}

// Deletion vectors shut some readers out for good, so only the table's owner can ask for them.
bool AllowsDeletionVectors(const delta::Table& table) {
  const auto chosen = table.properties.find(delta::kDeletionVectorsProperty);
  return chosen != table.properties.end() && absl::EqualsIgnoreCase(chosen->second, "true");
}

// polars finds no deletion vector below a path that a URL must escape, and then shows the hidden rows.
bool NeedsNoEscapes(std::string_view url) {
  return std::ranges::all_of(
      url, [](char c) { return absl::ascii_isalnum(c) || absl::StrContains("/_.-:=+@,", c); });
}

// The bytes of the largest run when the runs were cut. One huge value can make it far larger than the others.
uint64_t LargestCutBytes(const Plan& plan, const IndexManifest& manifest, const IndexInput& earlier) {
  return manifest.has_largest_cut_bytes() ? manifest.largest_cut_bytes()
                                          : RowsOfLargestRun(plan, earlier) * IndexRowBytes(plan.base());
}

bool CanKeepRuns(const Plan& plan, const IndexInput& earlier, uint64_t largest_cut_bytes) {
  const uint64_t room = earlier.run_keys_size() * RunRows(plan);
  const uint64_t rows = RowsToRead(plan.base());
  // Cutting again would leave the largest run about as large as it did before.
  const uint64_t slack = kMostGrowth * RunRows(plan);
  const uint64_t most = std::max(slack, largest_cut_bytes / IndexRowBytes(plan.base())) + slack;
  return !earlier.run_of_file().empty() && rows <= kMostGrowth * room &&
         RowsOfLargestRun(plan, earlier) <= most && room <= kMostShrinkage * std::max(rows, RunRows(plan));
}

// A file that the earlier index covers keeps its numbers. Any other gets new ones, and is read.
void NumberFiles(const IndexManifest& earlier, bool covers_its_files, const Snapshot& base,
                 IndexPlan& index) {
  IndexManifest& manifest = *index.mutable_manifest();
  manifest.clear_first_source_rows();
  manifest.clear_sums();
  index.clear_new_rows();
  std::map<FileKey, int> known = FilesThatGiveRows(earlier.base());
  std::map<int, int> earlier_numbers;
  const auto files = covers_its_files ? std::optional(FileComparer(earlier.base(), base)) : std::nullopt;
  for (const auto& [key, number] : FilesThatGiveRows(base)) {
    const auto found = known.find(key);
    if (files && found != known.end() &&
        files->AreSame(earlier.base().files(found->second), base.files(number))) {
      earlier_numbers[number] = known.extract(found).mapped();
    } else {
      index.set_new_rows(index.new_rows() + base.files(number).rows());
    }
  }
  uint64_t next = earlier.next_source_row();
  index.set_first_new_source_row(next);
  for (int number = 0; number < base.files_size(); ++number) {
    FileSum& sum = *manifest.add_sums();
    if (const auto found = earlier_numbers.find(number); found != earlier_numbers.end()) {
      manifest.add_first_source_rows(earlier.first_source_rows(found->second));
      sum = earlier.sums(found->second);
    } else {
      manifest.add_first_source_rows(next);
      next += base.files(number).rows();
    }
  }
  manifest.set_next_source_row(next);
  for (const auto& [key, number] : known)
    index.set_dropped_rows(index.dropped_rows() + earlier.base().files(number).rows());
}

// Matching reads the digest of every stored row. For a few rewritten files, that is more than it can save.
bool MatchingPays(const Snapshot& base, const IndexPlan& index) {
  const uint64_t movable = std::min(index.new_rows(), index.dropped_rows());
  const uint64_t stored = index.earlier().table().rows();
  return movable > 0 &&
         (movable * kRowsPerNeedlessWrite > stored ||
          stored * kStoredDigestBytes <= std::max(kTriflingBytes, movable * IndexRowBytes(base)));
}

// Decides how little a refresh that keeps the earlier runs can do.
void Economize(const Plan& plan, const StoredIndex& earlier, IndexPlan& index) {
  const double changed = static_cast<double>(std::max(index.new_rows(), index.dropped_rows())) /
                         std::max<double>(RowsToRead(plan.base()), 1);
  index.set_hides_rows((plan.spec().deletion_vectors() || AllowsDeletionVectors(earlier.table)) &&
                       NeedsNoEscapes(plan.spec().out() + FollowLinks(plan.spec().out())));
  index.set_matches_rows(MatchingPays(plan.base(), index));
  index.set_keeps_lists(changed <= kMostUnsampledChange && earlier.manifest.drift() < 1);
  if (index.keeps_lists() && (changed > 0 || earlier.manifest.has_drift()))
    index.mutable_manifest()->set_drift(earlier.manifest.drift());
  for (const uint32_t run : ChooseFoldableRuns(index.earlier(), changed)) index.add_foldable_runs(run);
}

bool IsNewAt(const Plan& plan, uint64_t position) {
  const auto& files = plan.base().files();
  const auto file =
      std::ranges::upper_bound(files, position, {}, &DataFile::first_position) - files.begin() - 1;
  return plan.index().manifest().first_source_rows(static_cast<int>(file)) >=
         plan.index().first_new_source_row();
}

}  // namespace

IndexPlan PlanFirstIndex(const Plan& plan) {
  const JobSpec& spec = plan.spec();
  IndexPlan index;
  IndexManifest& manifest = *index.mutable_manifest();
  manifest.set_format_version(kIndexVersion);
  manifest.set_metric(spec.metric());
  manifest.set_seed(spec.seed());
  const uint64_t rows = ExpectedMatches(plan.base());
  manifest.set_lists(ivf::ListsFor(spec.lists(), rows / 4, rows));
  manifest.set_chosen_lists(spec.lists());
  manifest.set_chosen_runs(spec.tuning().stripes());
  NumberFiles({}, false, plan.base(), index);
  return index;
}

IndexPlan PlanIndex(Store& store, const Plan& plan, const std::optional<StoredIndex>& earlier,
                    Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  const std::vector<std::string> columns = IndexSchema(plan.base())->field_names();
  IndexPlan index = PlanFirstIndex(plan);
  IndexManifest& manifest = *index.mutable_manifest();
  if (earlier && !HasEarlierFormat(*earlier) && CanKeepLists(earlier->manifest, manifest, plan.base()) &&
      (!spec.compact() || HasSoundLists(store, *earlier))) {
    manifest.set_lists(earlier->manifest.lists());
    index.set_earlier_lists_url(earlier->companions + "/" + kListsFile);
    const Snapshot& was = earlier->manifest.base();
    if (!spec.compact() && IsIntact(*earlier) && was.has_ids() == plan.base().has_ids() &&
        was.attribute_schema() == plan.base().attribute_schema()) {
      IndexInput opened = OpenIndex(
          store, *earlier, {columns.begin() + kIndexAttributes, std::ranges::find(columns, kHighColumn)},
          store_pool);
      const uint64_t largest_cut_bytes = LargestCutBytes(plan, earlier->manifest, opened);
      IndexPlan kept = index;
      NumberFiles(earlier->manifest, CoversItsFiles(plan.base(), was, opened), plan.base(), kept);
      // What made a run so large may have left with a file, and the memory may no longer hold that run.
      if (CanKeepRuns(plan, opened, kept.dropped_rows() > 0 ? 0 : largest_cut_bytes)) {
        kept.mutable_manifest()->set_largest_cut_bytes(largest_cut_bytes);
        *kept.mutable_earlier() = std::move(opened);
        Economize(plan, *earlier, kept);
        return kept;
      }
    }
  }
  return index;
}

uint64_t IndexRowBytes(const Snapshot& base) {
  return Matrix{.dims = base.dims(), .is_double = base.is_double()}.row_bytes() + kIndexBookkeepingBytes +
         base.attribute_bytes() / std::max<uint64_t>(base.rows(), 1);
}

uint32_t RunsOf(const Plan& plan) {
  return std::max<uint64_t>({1, DivideUp(RowsToRead(plan.base()), RunRows(plan)),
                             static_cast<uint64_t>(plan.index().earlier().run_keys_size())});
}

uint64_t MostRowsToGather(const Plan& plan) { return std::min(RowsToTake(plan), RunRows(plan) * 9 / 8); }

uint64_t MostBytesToGather(const Plan& plan) {
  return std::max(RunRows(plan) * IndexRowBytes(plan.base()), kSmallestRunBytes) * 9 / 8;
}

uint32_t WritersForLongRows(const Plan& plan) {
  if (!MayHaveLongRows(plan.base())) return 0;
  return RowsToTake(plan) * IndexRowBytes(plan.base()) / (MostBytesToGather(plan) / 9 * 8);
}

uint32_t WritersForNewRows(const Plan& plan) {
  if (!plan.index().earlier().gives_rows()) return 0;
  uint64_t new_rows = 0;
  for (const RowRange& chunk : plan.chunks()) new_rows += IsNewAt(plan, chunk.first()) ? chunk.count() : 0;
  return new_rows / RunRows(plan);
}

uint64_t BytesToWriteRun(const Plan& plan) {
  // New rows are held three times: as gathered, sorted and encoded. So are stored rows: as read, as kept, and
  // joined with the new ones.
  constexpr uint64_t kCopies = 3;
  const uint64_t stored = RowsOfLargestRun(plan, plan.index().earlier(), /*with_hidden=*/true);
  const uint64_t gathered = MostRowsToGather(plan);
  const uint64_t matched = MatchPartitions(plan) > 0 ? kRunsPerPartition * (gathered + stored) : 0;
  const uint64_t code_bytes = HasCodes(plan.base()) ? kernel::CodeBytes(plan.base().dims()) : 0;
  return std::max(
      kCopies * (gathered + stored) * (IndexRowBytes(plan.base()) + code_bytes) + stored * kMatchingBytes,
      matched * kMatchingBytes);
}

uint32_t MatchPartitions(const Plan& plan) {
  const IndexPlan& index = plan.index();
  if (!index.matches_rows()) return 0;
  return std::min<uint64_t>(
      DivideUp(RunsOf(plan), kRunsPerPartition),
      DivideUp(index.new_rows() + index.dropped_rows(), std::min(kRowsWorthAPartition, RunRows(plan))));
}

uint64_t RowsToTake(const Plan& plan) {
  return std::min(RowsToRead(plan.base()), plan.index().keeps_lists() ? plan.index().new_rows() : UINT64_MAX);
}

uint64_t BytesThatWait(const Plan& plan) {
  const uint64_t rows = RowsToTake(plan);
  const uint64_t all = rows * IndexRowBytes(plan.base());
  if (MatchPartitions(plan) == 0) return all;
  // A new file's rows wait for their verdicts, and then again for their runs if none was matched.
  return 2 * all + (rows + plan.index().earlier().table().rows()) * kDigestBytes;
}

uint64_t CopiesOfChunk(const Plan& plan, bool on_scratch) {
  if (!on_scratch) return 2;
  // A read's ids and columns may be twice as long as usual.
  const Snapshot& base = plan.base();
  return MayHaveLongRows(base) && 2 * base.attribute_bytes() > base.rows() * IndexRowBytes(base) ? 4 : 3;
}

ReadingRoom RoomForBuildReads(const Plan& plan) {
  const Layout& layout = plan.layout();
  const Fleet& fleet = plan.fleet();
  const uint64_t chunk = layout.chunk_rows() * IndexRowBytes(plan.base());
  const uint64_t reads = std::max(layout.reads_per_worker(), 1U);
  uint64_t taken = kProcessBytes + reads * (CopiesOfChunk(plan, layout.base_on_scratch()) * chunk +
                                            plan.base().decoding_bytes());
  if (!layout.base_on_scratch()) {
    const uint32_t workers = std::max(layout.fewest_workers(), 1U);
    taken += BytesThatWait(plan) / workers + chunk + BytesToTrain(plan, workers, fleet.threads());
  }
  const uint64_t spare = fleet.memory_bytes() - std::min(fleet.memory_bytes(), taken);
  return {fleet.memory_bytes(), spare / reads};
}

std::vector<RowRange> CutIndexChunks(const Plan& plan) {
  std::vector<RowRange> chunks;
  for (const RowRange& range : CutRanges(plan.base(), plan.layout().chunk_rows())) {
    const uint64_t end = range.first() + range.count();
    for (uint64_t first = range.first(); first < end;) {
      const DataFile& file = FileAt(plan.base(), first);
      const uint64_t count = std::min(end, file.first_position() + file.rows()) - first;
      if (first == range.first() || IsNewAt(plan, first) != IsNewAt(plan, first - 1))
        chunks.push_back(RangeOf(first, 0));
      chunks.back().set_count(chunks.back().count() + count);
      first += count;
    }
  }
  if (plan.index().keeps_lists())
    std::erase_if(chunks, [&](const RowRange& chunk) { return !IsNewAt(plan, chunk.first()); });
  return chunks;
}

bool IsNewChunk(const Plan& plan, uint32_t chunk) {
  return IsNewAt(plan, plan.chunks(static_cast<int>(chunk)).first());
}

bool KeepsRuns(const Plan& plan, const Broadcasts& broadcasts) {
  return plan.index().keeps_lists() || (plan.index().earlier().gives_rows() && broadcasts.trained->kept());
}

bool MatchesRows(const Plan& plan, const Broadcasts& broadcasts) {
  return MatchPartitions(plan) > 0 && KeepsRuns(plan, broadcasts);
}

bool IndexNeedsChunk(const Plan& plan, const Broadcasts& broadcasts, uint32_t chunk) {
  return !KeepsRuns(plan, broadcasts) || IsNewChunk(plan, chunk);
}

}  // namespace nearjoin
