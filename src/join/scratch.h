// Files that one step of a job leaves for later steps. Each is written once, as a list of sections
// that can be read one by one.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/store.h"

namespace nearjoin {

class Scratch {
 public:
  Scratch(Store& store, std::string folder) : store_(store), folder_(std::move(folder)) {}

  // The first attempt's file stays; tasks are deterministic, so a later one has the same meaning.
  void Write(const std::string& name, const std::vector<std::string>& sections) const;
  std::string Read(const std::string& name, uint32_t section = 0) const;

 private:
  Store& store_;
  std::string folder_;
};

}  // namespace nearjoin
