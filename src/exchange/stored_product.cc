// The file is the size of its directory, the sealed directory, and then each table's sealed pages.
#include "exchange/stored_product.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/error.h"

namespace nearjoin {
namespace {

constexpr uint64_t kPageBytes = 128 << 10;
constexpr uint64_t kFirstReadBytes = 64 << 10;

// Reads selections from the file. Every read checks a seal, so it notices a missing, damaged or changed file.
class Reader {
 public:
  Reader(Store& store, ObjectInfo file) : store_(store), file_(std::move(file)), identity_(Hash(file_.url)) {
    head_ = Read(0, std::min(file_.size, kFirstReadBytes));
    uint64_t size = 0;
    std::memcpy(&size, Read(0, sizeof size).data(), sizeof size);
    Require(directory_.ParseFromString(Unseal(Read(sizeof size, size), identity_)), "a directory");
    pages_at_ = sizeof size + size;
  }

  Batch Select(const Selection& selection) const {
    const PageDirectory::Pages& pages = directory_.tables().at(selection.table());
    std::vector<bool> wanted(pages.first_keys_size());
    for (const Selection::Range& range : selection.ranges()) {
      std::fill(wanted.begin() +
                    (std::ranges::lower_bound(pages.last_keys(), range.first()) - pages.last_keys().begin()),
                wanted.begin() +
                    (std::ranges::upper_bound(pages.first_keys(), range.last()) - pages.first_keys().begin()),
                true);
    }
    // One page is always read, so that even an empty selection has the table's columns.
    if (std::ranges::count(wanted, true) == 0) wanted.front() = true;

    std::vector<Batch> pieces;
    for (int first = 0, end = 0; first < pages.first_keys_size(); first = std::max(end, first + 1)) {
      end = static_cast<int>(std::find(wanted.begin() + first, wanted.end(), false) - wanted.begin());
      const std::string run =
          Read(pages_at_ + pages.offsets(first), pages.offsets(end) - pages.offsets(first));
      for (int page = first; page < end; ++page) {
        std::string sealed = run.substr(pages.offsets(page) - pages.offsets(first),
                                        pages.offsets(page + 1) - pages.offsets(page));
        pieces.push_back(
            KeyedRows(UnsealBatch(std::move(sealed), identity_ + pages.offsets(page))).Select(selection));
      }
    }
    return Concatenate(pieces);
  }

 private:
  std::string Read(uint64_t offset, uint64_t size) const {
    if (offset > file_.size || size > file_.size - offset) throw ChangedError(file_);
    if (offset + size <= head_.size()) return head_.substr(offset, size);
    std::string bytes(size, '\0');
    if (size > 0) store_.Read(file_, offset, bytes);
    return bytes;
  }

  Store& store_;
  ObjectInfo file_;
  uint64_t identity_;
  std::string head_;
  PageDirectory directory_;
  uint64_t pages_at_ = 0;
};

}  // namespace

void StoreProduct(Store& store, const std::string& url, const Product& product) {
  const uint64_t identity = Hash(url);
  PageDirectory directory;
  // A string that grew would be copied several times. Each page has about a kilobyte of its own.
  uint64_t bytes = kFirstReadBytes;
  for (const auto& [table, rows] : product) bytes += rows.bytes() + rows.bytes() / 64;
  std::string file;
  file.reserve(bytes);
  for (const auto& [table, rows] : product) {
    PageDirectory::Pages& pages = (*directory.mutable_tables())[table];
    const size_t page_rows = std::max<uint64_t>(1, kPageBytes * rows.size() / (rows.bytes() + 1));
    for (size_t first = 0; first < std::max<size_t>(rows.size(), 1); first += page_rows) {
      const size_t count = std::min(page_rows, rows.size() - first);
      pages.add_first_keys(count > 0 ? rows.KeyAt(first) : 0);
      pages.add_last_keys(count > 0 ? rows.KeyAt(first + count - 1) : 0);
      pages.add_offsets(file.size());
      file += SealBatch(rows.Slice(first, count), identity + file.size());
    }
    pages.add_offsets(file.size());
  }
  const std::string sealed = Seal(directory.SerializeAsString(), identity);
  const uint64_t size = sealed.size();
  file.insert(0, std::string(reinterpret_cast<const char*>(&size), sizeof size) + sealed);
  store.Put(url, file);
}

std::optional<Batch> SelectStored(Store& store, const std::string& url, const Selection& selection) {
  const auto file = store.Stat(url);
  if (!file) return std::nullopt;
  try {
    return Reader(store, *file).Select(selection);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    return std::nullopt;
  }
}

}  // namespace nearjoin
