// A new folder that is removed with all it holds.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/error.h"

namespace nearjoin {

class TemporaryFolder {
 public:
  TemporaryFolder() { Require(mkdtemp(path_.data()) != nullptr, "a temporary folder"); }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }

 private:
  std::string path_ = std::filesystem::canonical(std::filesystem::temp_directory_path()) / "nearjoin-XXXXXX";
};

}  // namespace nearjoin
