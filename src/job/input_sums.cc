#include "job/input_sums.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <mutex>
#include <set>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "base/hash.h"
#include "job/ledger.h"
#include "job/opening.h"
#include "plan/steps.h"
#include "store/store_wrapper.h"
#include "table/reading/open_file.h"

namespace nearjoin {
namespace {

constexpr uint64_t kBlockBytes = 1 << 20;
constexpr uint64_t kPieceBytes = kBlockBytes / 4;
// A backup may move the change time several times during one read.
constexpr int kMostChangesPerRead = 8;

// A file of sums is an array of these. Damage to one only fails its proof.
struct Entry {
  uint64_t block_name;
  uint64_t sum;
};

std::string FolderOfSums(const std::string& state_url, const std::string& job_id) {
  return JobFile(state_url, job_id, kWorkingFolder) + "/input-sums.1";
}

uint64_t NameOfBlock(const ObjectInfo& pinned, uint64_t block) {
  return Hash(pinned.url, Hash(pinned.version, Hash(pinned.modified_ms, block)));
}

uint64_t SumOfBlock(Store& store, const ObjectInfo& file, uint64_t block) {
  const uint64_t end = std::min(file.size, (block + 1) * kBlockBytes);
  uint64_t sum = 0;
  std::string piece;
  for (uint64_t offset = block * kBlockBytes; offset < end; offset += piece.size()) {
    piece.resize(std::min(kPieceBytes, end - offset));
    store.Read(file, offset, piece);
    sum = Checksum(piece, sum);
  }
  return sum;
}

class ProvingStore final : public StoreWrapper {
 public:
  ProvingStore(Store& store, std::string folder) : StoreWrapper(&store), folder_(std::move(folder)) {}

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    const Excerpts::Range range{offset, out};
    ReadProved(object, {&range, 1}, [&](const ObjectInfo& file) { inner().Read(file, offset, out); });
  }

  void ReadExcerpts(const std::vector<Excerpts>& all) override {
    if (std::ranges::none_of(all, [](const Excerpts& some) { return some.object.pins_time; }))
      return inner().ReadExcerpts(all);
    for (const Excerpts& some : all)
      ReadProved(some.object, some.ranges,
                 [&](const ObjectInfo& file) { inner().ReadExcerpts({{file, some.ranges}}); });
  }

  std::vector<std::string> ListNames(const std::string& folder) override { return inner().ListNames(folder); }
  void PutUnsynced(const std::string& url, std::string_view bytes) override {
    inner().PutUnsynced(url, bytes);
  }
  void RequireSafeUpload(const std::string& folder, uint64_t bytes) override {
    inner().RequireSafeUpload(folder, bytes);
  }
  void DeleteEmptyFolders(const std::string& folder) override { inner().DeleteEmptyFolders(folder); }
  uint64_t TimesOverloaded() const override { return inner().TimesOverloaded(); }
  std::string UnansweredUrl() const override { return inner().UnansweredUrl(); }

 private:
  struct Block {
    uint64_t sum = 0;
    int64_t proved_ms = 0;  // A change time under which it still has that sum.
  };

  // The read and its proof are under one change time, so they see the same bytes.
  void ReadProved(const ObjectInfo& pinned, std::span<const Excerpts::Range> ranges, const auto& read) {
    std::optional<ObjectInfo> changed;
    for (int changes = 0;; ++changes) {
      try {
        if (!changed) return read(pinned);
        for (const auto& [offset, out] : ranges) {
          for (uint64_t block = offset / kBlockBytes; block * kBlockBytes < offset + out.size(); ++block)
            Prove(pinned, *changed, block);
        }
        return read(*changed);
      } catch (const Error& error) {
        if (!pinned.pins_time || error.kind() != ErrorKind::kInput || changes == kMostChangesPerRead) throw;
        const int64_t tried_ms = changed.value_or(pinned).modified_ms;
        changed = inner().Stat(pinned.url);
        if (!changed || changed->version != pinned.version || changed->modified_ms == tried_ms) throw;
        changed->pins_time = true;
      }
    }
  }

  void Prove(const ObjectInfo& pinned, const ObjectInfo& changed, uint64_t block) {
    const uint64_t name = NameOfBlock(pinned, block);
    if (!Find(name)) LoadNewSums();
    const std::optional<Block> known = Find(name);
    if (known && known->proved_ms == changed.modified_ms) return;
    if (!known || known->sum != SumOfBlock(inner(), changed, block)) throw ChangedError(pinned);
    const std::lock_guard lock(mutex_);
    blocks_[name].proved_ms = changed.modified_ms;
  }

  std::optional<Block> Find(uint64_t name) {
    const std::lock_guard lock(mutex_);
    const auto found = blocks_.find(name);
    return found == blocks_.end() ? std::nullopt : std::optional(found->second);
  }

  void LoadNewSums() {
    for (const ObjectInfo& file : inner().List(folder_)) {
      if (const std::lock_guard lock(mutex_); loaded_.contains(file.url)) continue;
      const std::string bytes = inner().Get(file.url).value_or("");
      const std::lock_guard lock(mutex_);
      for (size_t offset = 0; offset + sizeof(Entry) <= bytes.size(); offset += sizeof(Entry)) {
        Entry entry{};
        std::memcpy(&entry, &bytes[offset], sizeof entry);
        blocks_.try_emplace(entry.block_name, Block{.sum = entry.sum});
      }
      loaded_.insert(file.url);
    }
  }

  const std::string folder_;
  std::mutex mutex_;
  std::set<std::string> loaded_;
  absl::flat_hash_map<uint64_t, Block> blocks_;  // By name.
};

std::vector<ObjectInfo> FilesToSum(const Plan& plan) {
  std::vector<ObjectInfo> files;
  std::set<uint64_t> taken;
  const auto add = [&](const DataFile& file) {
    ObjectInfo pinned = table::PinnedObject(file);
    if (pinned.pins_time && taken.insert(NameOfBlock(pinned, 0)).second) files.push_back(std::move(pinned));
  };
  for (const Snapshot* table : {&plan.queries(), &plan.exclusions()})
    std::ranges::for_each(table->files(), add);
  if (IndexOf(plan) == nullptr) std::ranges::for_each(plan.base().files(), add);
  if (!plan.has_opening()) return files;
  for (const Input& input : AcceptedInputs(plan).tables) {
    for (const table::ListedFile& file : input.table.listing.files) add(table::Describe(file));
  }
  return files;
}

}  // namespace

bool StoreInputSums(Store& store, const Plan& plan, uint64_t first, uint64_t count) {
  std::vector<Entry> entries;
  uint64_t before = 0;
  for (const ObjectInfo& file : FilesToSum(plan)) {
    const uint64_t end = before + DivideUp(file.size, kBlockBytes);
    try {
      for (uint64_t block = std::max(before, first); block < std::min(end, first + count); ++block)
        entries.push_back({NameOfBlock(file, block - before), SumOfBlock(store, file, block - before)});
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;  // Any other is for the workers to find.
    }
    before = end;
  }
  if (!entries.empty()) {
    store.Put(std::format("{}/{}-{}", FolderOfSums(plan.state_url(), plan.job_id()), JobRunOf(plan), first),
              {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)});
    Ledger(store, plan.state_url()).DeleteLateFiles(plan.job_id());
  }
  return first + count < before;
}

std::unique_ptr<Store> WithInputSums(Store& store, const std::string& state_url, const std::string& job_id) {
  return std::make_unique<ProvingStore>(store, FolderOfSums(state_url, job_id));
}

}  // namespace nearjoin
