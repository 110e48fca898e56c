#include "join/scratch.h"

#include <array>
#include <format>

#include "base/error.h"
#include "base/hash.h"

namespace nearjoin {
namespace {

// A file starts with one of these for each section.
struct Entry {
  uint64_t offset;
  uint64_t size;
  uint64_t checksum;
};

uint64_t Checksum(const std::string& url, uint32_t section, std::string_view bytes) {
  return Hash(bytes, Hash(url, section));
}

[[noreturn]] void ThrowDamaged(const std::string& url) {
  throw Error(ErrorKind::kInput, std::format("the job's working file {} is missing or damaged", url),
              "leave a running job's state alone, and run the job again");
}

}  // namespace

void Scratch::Write(const std::string& name, const std::vector<std::string>& sections) const {
  const std::string url = folder_ + "/" + name;
  std::vector<Entry> entries;
  uint64_t size = sections.size() * sizeof(Entry);
  for (const std::string& section : sections) {
    entries.push_back({size, section.size(), Checksum(url, entries.size(), section)});
    size += section.size();
  }
  std::string file;
  file.reserve(size);
  file.append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry));
  for (const std::string& section : sections) file += section;
  store_.PutIfAbsent(url, file);
}

std::string Scratch::Read(const std::string& name, uint32_t section) const {
  const std::string url = folder_ + "/" + name;
  const auto file = store_.Stat(url);
  if (!file || file->size < (section + uint64_t{1}) * sizeof(Entry)) ThrowDamaged(url);
  Entry entry{};
  store_.Read(*file, section * sizeof entry, {reinterpret_cast<char*>(&entry), sizeof entry});
  if (entry.offset > file->size || entry.size > file->size - entry.offset) ThrowDamaged(url);
  std::string bytes(entry.size, '\0');
  if (!bytes.empty()) store_.Read(*file, entry.offset, bytes);
  if (entry.checksum != Checksum(url, section, bytes)) ThrowDamaged(url);
  return bytes;
}

}  // namespace nearjoin
