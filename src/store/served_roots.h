// Keeps a cluster's clients inside the folders that it was set up to serve.
#pragma once

#include <string>
#include <vector>

namespace nearjoin {

class ServedRoots {
 public:
  // With no roots, everything is served.
  explicit ServedRoots(const std::vector<std::string>& roots);

  // Both throw kUsage. A read follows a link at the end of the path; a write replaces or removes it.
  void CheckRead(const std::string& url) const;
  void CheckWrite(const std::string& url) const;
  // For a caller that knows where the URL has led.
  void CheckResolved(const std::string& url, const std::string& resolved) const;

  bool MayRead(const std::string& url) const;
  bool IsAboveRoot(const std::string& folder) const;
  bool serves_all() const { return roots_.empty(); }

 private:
  bool Holds(const std::string& resolved) const;

  std::vector<std::string> roots_;  // With links resolved.
};

}  // namespace nearjoin
