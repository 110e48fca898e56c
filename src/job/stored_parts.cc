#include "job/stored_parts.h"

#include <algorithm>
#include <format>
#include <map>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "partition/task_io.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr uint64_t kPieceBytes = 2 * kMiB;
constexpr int kTriesOfARead = 8;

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

// Zero if it cannot be read whole.
uint64_t StoredChecksum(Store& store, const std::string& root, const Part& part, const std::string& witness) {
  try {
    std::optional<ObjectInfo> file;
    Insist(store, root, [&] { file = store.Stat(std::format("{}/{}", root, part.path())); });
    if (!file) return 0;
    uint32_t crc = 0;
    std::string piece;
    for (uint64_t at = 0; at < file->size; at += piece.size()) {
      piece.resize(std::min(kPieceBytes, file->size - at));
      if (!ReadPiece(store, *file, at, piece, witness)) return 0;
      crc = Crc32(piece, crc);
    }
    return ChecksumOfPart(part, crc);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    return 0;
  }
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
    // An index refresh keeps files of earlier jobs, which no task could write again.
    if (!IsWithin(part.path(), folder) && !IsWithin(part.path(), companions)) continue;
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
  const std::set<std::string> missing = MissingParts(store, plan, parts);
  const auto is_missing = [&](const Part& part) { return missing.contains(part.path()); };
  std::vector<Task> tasks;
  for (const Receipt& receipt : receipts) {
    if (std::ranges::any_of(receipt.parts(), is_missing)) tasks.push_back(receipt.task());
  }
  return tasks;
}

std::vector<PartLot> LotsOf(const Plan& plan, std::span<const Receipt> receipts) {
  if (plan.has_opening()) return {};
  const std::string folder = PartFolder(plan);
  std::vector<PartLot> lots;
  size_t parts = kPartsReadAtOnce;
  for (const Receipt& receipt : receipts) {
    Receipt own;
    *own.mutable_task() = receipt.task();
    own.set_parts_checksum(receipt.parts_checksum());
    for (const Part& part : receipt.parts()) {
      if (part.is_companion() || IsWithin(part.path(), folder)) own.add_parts()->set_path(part.path());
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
  std::vector<uint64_t> checksums(parts.size());
  store_pool.ParallelFor(std::min(kPartsReadAtOnce, parts.size()), [&](size_t lane) {
    for (size_t i = lane; i < parts.size(); i += kPartsReadAtOnce)
      checksums[i] = StoredChecksum(store, lot.root(), *parts[i], witness);
  });
  std::vector<Task> tasks;
  for (size_t next = 0; const Receipt& receipt : lot.receipts()) {
    uint64_t sum = 0;
    for (int part = 0; part < receipt.parts_size(); ++part) sum += checksums[next++];
    if (sum != receipt.parts_checksum()) tasks.push_back(receipt.task());
  }
  return tasks;
}

}  // namespace nearjoin
