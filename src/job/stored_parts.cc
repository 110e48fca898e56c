#include "job/stored_parts.h"

#include <algorithm>
#include <format>
#include <map>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "plan/folders.h"
#include "store/url.h"
#include "table/parquet/parquet_writer.h"

namespace nearjoin {
namespace {

constexpr uint64_t kPieceBytes = 2 * kMiB;
constexpr int kTriesOfARead = 8;
constexpr uint32_t kFirstWithSeals = 7;  // The parts of earlier generations have no checksums at all.

// S3 has repeated the call already, and a silent share would be waited for again.
bool FailsAtOnce(Store& store, const std::string& url) { return !IsS3(url) && store.UnansweredUrl().empty(); }

// A lot has too many reads to start over for one.
void Insist(Store& store, const std::string& url, const std::function<void()>& call) {
  for (int tries = 1;; ++tries) {
    try {
      return call();
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable || tries == kTriesOfARead || !FailsAtOnce(store, url))
        throw;
    }
  }
}

// False if the file alone is unreadable.
bool ReadPiece(Store& store, const ObjectInfo& file, uint64_t at, std::span<char> piece,
               const std::string& witness) {
  for (bool has_witness = false;; has_witness = true) {
    try {
      Insist(store, file.url, [&] { store.Read(file, at, piece); });
      return true;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable || witness.empty() || !FailsAtOnce(store, file.url) ||
          !store.Get(witness))
        throw;
      if (has_witness) return false;
    }
  }
}

bool IsSound(Store& store, const std::string& root, const Part& part, const std::string& witness) {
  try {
    std::optional<ObjectInfo> file;
    Insist(store, root, [&] { file = store.Stat(std::format("{}/{}", root, part.path())); });
    if (!file) return false;
    // An earlier release's outcome has no checksums. Its data files have their own, and the rest is made
    // again.
    if (!part.has_crc32()) return !part.is_companion() && RowsIfSound(store, *file);
    uint32_t crc = 0;
    std::string piece;
    for (uint64_t at = 0; at < file->size; at += piece.size()) {
      piece.resize(std::min(kPieceBytes, file->size - at));
      if (!ReadPiece(store, *file, at, piece, witness)) return false;
      crc = Crc32(piece, crc);
    }
    return crc == part.crc32();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    return false;
  }
}

std::set<std::string> DamagedAmong(Store& store, const std::string& root, std::span<const Part* const> parts,
                                   Pool& store_pool, const std::string& witness) {
  std::vector<uint8_t> is_sound(parts.size());
  store_pool.ParallelFor(std::min(kPartsReadAtOnce, parts.size()), [&](size_t lane) {
    for (size_t i = lane; i < parts.size(); i += kPartsReadAtOnce)
      is_sound[i] = IsSound(store, root, *parts[i], witness);
  });
  std::set<std::string> damaged;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (!is_sound[i]) damaged.insert(parts[i]->path());
  }
  return damaged;
}

std::vector<Task> WritersOf(const std::set<std::string>& paths, const auto& receipts) {
  const auto is_named = [&](const Part& part) { return paths.contains(part.path()); };
  std::vector<Task> tasks;
  for (const Receipt& receipt : receipts) {
    if (std::ranges::any_of(receipt.parts(), is_named)) tasks.push_back(receipt.task());
  }
  return tasks;
}

// An index refresh keeps files of earlier jobs, which no task could write again.
bool IsOwn(const Plan& plan, const Part& part) {
  return IsWithin(part.path(), PartFolder(plan)) || IsWithin(part.path(), CompanionFolder(plan));
}

}  // namespace

std::set<std::string> MissingParts(Store& store, const Plan& plan,
                                   const google::protobuf::RepeatedPtrField<Part>& parts) {
  const std::string root = PartRoot(plan);
  const std::string folder = PartFolder(plan);
  const std::string companions = CompanionFolder(plan);
  std::map<std::string, uint64_t> sizes;
  for (const std::string& own : {folder, companions}) {
    if (std::ranges::none_of(parts, [&](const Part& part) { return IsWithin(part.path(), own); })) continue;
    for (const ObjectInfo& file : store.List(std::format("{}/{}", root, own)))
      sizes[file.url.substr(root.size() + 1)] = file.size;
  }
  std::set<std::string> missing;
  for (const Part& part : parts) {
    if (!IsOwn(plan, part)) continue;
    const auto found = sizes.find(part.path());
    // An earlier release's outcome gives no size for companions.
    if (found == sizes.end() || (!part.is_companion() && found->second != part.size()))
      missing.insert(part.path());
  }
  return missing;
}

std::vector<Task> TasksWithMissingParts(Store& store, const Plan& plan, std::span<const Receipt> receipts) {
  if (plan.has_opening()) return {};
  google::protobuf::RepeatedPtrField<Part> parts;
  for (const Receipt& receipt : receipts) parts.MergeFrom(receipt.parts());
  return WritersOf(MissingParts(store, plan, parts), receipts);
}

std::set<std::string> DamagedParts(Store& store, const Plan& plan, const Outcome& outcome, Pool& store_pool) {
  std::vector<const Part*> parts;
  for (const Part& part : outcome.parts()) {
    if (IsOwn(plan, part) && (part.has_crc32() || plan.format_version() >= kFirstWithSeals))
      parts.push_back(&part);
  }
  return DamagedAmong(store, PartRoot(plan), parts, store_pool, /*witness=*/"");
}

uint64_t BytesOf(const Outcome& outcome) {
  uint64_t bytes = 0;
  for (const Part& part : outcome.parts()) bytes += part.size();
  return bytes;
}

std::vector<PartLot> LotsOf(const Plan& plan, std::span<const Receipt> receipts) {
  if (plan.has_opening()) return {};
  std::vector<PartLot> lots;
  size_t parts = kPartsReadAtOnce;
  for (const Receipt& receipt : receipts) {
    Receipt own;
    *own.mutable_task() = receipt.task();
    for (const Part& part : receipt.parts()) {
      if (IsOwn(plan, part)) (*own.add_parts() = part).clear_stats();
    }
    if (own.parts().empty()) continue;
    if (parts >= kPartsReadAtOnce) {
      lots.emplace_back().set_root(PartRoot(plan));
      parts = 0;
    }
    parts += own.parts_size();
    *lots.back().add_receipts() = std::move(own);
  }
  return lots;
}

std::vector<Task> TasksWithDamagedParts(Store& store, const PartLot& lot, Pool& store_pool,
                                        const std::string& witness) {
  std::vector<const Part*> parts;
  for (const Receipt& receipt : lot.receipts()) {
    for (const Part& part : receipt.parts()) parts.push_back(&part);
  }
  return WritersOf(DamagedAmong(store, lot.root(), parts, store_pool, witness), lot.receipts());
}

}  // namespace nearjoin
