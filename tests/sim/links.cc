#include "sim/links.h"

#include <algorithm>
#include <utility>

#include "store/url.h"

namespace nearjoin::sim {
namespace {

namespace fs = std::filesystem;

thread_local const LinkView* view = nullptr;

Links::const_iterator LinkOn(const Links& links, const std::string& url) {
  return std::ranges::find_if(links, [&](const auto& link) { return IsWithin(url, link.first); });
}

fs::file_status StatusOf(fs::file_type type, std::error_code& error) {
  error = type == fs::file_type::not_found ? make_error_code(std::errc::no_such_file_or_directory)
                                           : std::error_code();
  return fs::file_status(type);
}

}  // namespace

std::string Follow(const Links& links, const std::string& url) {
  const auto link = LinkOn(links, url);
  return link == links.end() ? url : link->second + url.substr(link->first.size());
}

LinkView::LinkView(const Links& links, TypeOf type_of)
    : links(links),
      type_of(std::move(type_of)),
      outer_(std::exchange(view, links.empty() ? nullptr : this)) {}

LinkView::~LinkView() { view = outer_; }

// CMakeLists.txt has the same names.
#define WRAP(Result, Function, name)                                                                   \
  Result Real##Function(const fs::path&, std::error_code&) asm("__real__ZNSt10filesystem" name         \
                                                               "ERKNS_7__cxx114pathERSt10error_code"); \
  Result Function(const fs::path& path, std::error_code& error) asm("__wrap__ZNSt10filesystem" name    \
                                                                    "ERKNS_7__cxx114pathERSt10error_code")

WRAP(fs::file_status, Status, "6status");
WRAP(fs::file_status, SymlinkStatus, "14symlink_status");
WRAP(fs::path, ReadSymlink, "12read_symlink");
WRAP(fs::path, WeaklyCanonical, "16weakly_canonical");

fs::file_status Status(const fs::path& path, std::error_code& error) {
  return view == nullptr ? RealStatus(path, error)
                         : StatusOf(view->type_of(Follow(view->links, path)), error);
}

fs::file_status SymlinkStatus(const fs::path& path, std::error_code& error) {
  if (view == nullptr) return RealSymlinkStatus(path, error);
  return view->links.contains(path) ? StatusOf(fs::file_type::symlink, error) : Status(path, error);
}

fs::path ReadSymlink(const fs::path& path, std::error_code& error) {
  if (view == nullptr) return RealReadSymlink(path, error);
  const bool is_link = view->links.contains(path);
  error = is_link ? std::error_code() : make_error_code(std::errc::invalid_argument);
  return is_link ? view->links.at(path) : "";
}

fs::path WeaklyCanonical(const fs::path& path, std::error_code& error) {
  if (view == nullptr) return RealWeaklyCanonical(path, error);
  error.clear();
  const auto link = LinkOn(view->links, path);
  if (link == view->links.end() || view->type_of(link->second) == fs::file_type::not_found) return path;
  return Follow(view->links, path);
}

}  // namespace nearjoin::sim
