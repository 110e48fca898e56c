// One copy of a large, constant value for all the threads and stripes that need it at the same time.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace nearjoin {

// Returns what this place in the code has made for the key, if anyone still holds that. `make` returns a
// shared pointer. It depends on the key alone, and waits for nothing.
template <typename T, typename Make>
std::shared_ptr<const T> SharedByKey(const std::string& key, const Make& make) {
  // Threads may outlive main.
  static auto* const mutex = new std::mutex();
  static auto* const made = new std::map<std::string, std::weak_ptr<const T>>();
  const std::scoped_lock lock(*mutex);
  std::erase_if(*made, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const T>& known = (*made)[key];
  std::shared_ptr<const T> value = known.lock();
  if (!value) known = value = make();
  return value;
}

}  // namespace nearjoin
