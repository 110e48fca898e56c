#include "store/served_roots.h"

#include <algorithm>
#include <filesystem>

#include "store/store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

// Dot segments and zero bytes make a URL name something other than what its prefix says.
bool IsPlain(const std::string& url) {
  const std::string closed = url + "/";
  return (IsS3(url) || url.starts_with('/')) && url.find('\0') == std::string::npos &&
         closed.find("/../") == std::string::npos && closed.find("/./") == std::string::npos;
}

// A link is followed even if its target is on a share that is not mounted yet.
std::string ResolveRoot(const std::string& url) {
  constexpr int kMostLinks = 40;
  std::string real = FollowLinks(url);
  for (int links = 0; links < kMostLinks; ++links) {
    fs::path link = IsS3(real) ? "" : real;
    while (link.has_relative_path() && !IsLinkToNothing(link)) link = link.parent_path();
    if (!link.has_relative_path()) return real;
    std::string target = link.parent_path() / fs::read_symlink(link);
    real = FollowLinks(NormalizeUrl(target.append(real, link.native().size())));
  }
  return "";
}

}  // namespace

ServedRoots::ServedRoots(const std::vector<std::string>& roots) {
  for (const std::string& root : roots) {
    roots_.push_back(ResolveRoot(NormalizeUrl(root)));
    if (roots_.back().empty()) {
      throw Error(ErrorKind::kUsage, std::format("cannot serve {}", root), "check the folder's permissions");
    }
  }
}

bool ServedRoots::Holds(const std::string& resolved) const {
  return std::ranges::any_of(roots_, [&](const std::string& root) { return IsWithin(resolved, root); });
}

bool ServedRoots::MayRead(const std::string& url) const { return roots_.empty() || Holds(FollowLinks(url)); }

void ServedRoots::CheckResolved(const std::string& url, const std::string& resolved) const {
  if (!IsPlain(url) || !Holds(resolved)) {
    throw Error(ErrorKind::kUsage,
                std::format("{} is outside the folders that this node serves", url.c_str()),
                "move the data there, or have the cluster serve its folder too");
  }
}

bool ServedRoots::IsAboveRoot(const std::string& folder) const {
  const std::string resolved = FollowLinks(folder);
  return std::ranges::any_of(roots_, [&](const std::string& root) { return IsWithin(root, resolved); });
}

void ServedRoots::CheckRead(const std::string& url) const {
  if (!roots_.empty()) CheckResolved(url, FollowLinks(url));
}

void ServedRoots::CheckWrite(const std::string& url) const {
  if (roots_.empty()) return;
  CheckRead(url);
  const fs::path path(url);
  if (!IsS3(url)) CheckResolved(url, fs::path(FollowLinks(path.parent_path())) / path.filename());
}

}  // namespace nearjoin
