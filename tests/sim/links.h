// Symbolic links. The program asks std::filesystem about them, and not its store, so the linker hands those
// calls to links.cc.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace nearjoin::sim {

// The target of each link. No target leads through another.
using Links = std::map<std::string, std::string>;

// Also if it leads to nothing.
std::string Follow(const Links& links, const std::string& url);

// While it lives, std::filesystem shows this thread these links, if there are any, and one machine's files.
class LinkView {
 public:
  using TypeOf = std::function<std::filesystem::file_type(const std::string& url)>;

  LinkView(const Links& links, TypeOf type_of);
  ~LinkView();
  LinkView(const LinkView&) = delete;
  LinkView& operator=(const LinkView&) = delete;

  const Links& links;
  const TypeOf type_of;  // Of a path without links.

 private:
  const LinkView* outer_;
};

}  // namespace nearjoin::sim
