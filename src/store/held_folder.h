// A folder of a file system that is opened once. Calls reach it by its descriptor, and never by its path.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "store/posix_files.h"
#include "store/served_roots.h"
#include "store/store.h"

namespace nearjoin {

class HeldFolder {
 public:
  // If there is no such folder, calls find nothing and write nothing.
  HeldFolder(const ServedRoots& served, std::string folder);

  bool IsDeleted() const;
  // A copy is another folder. Two that are missing are the same.
  bool IsSameAs(const HeldFolder& other) const;

  // Calls a method of Store, with URLs within the folder.
  template <typename Method, typename... Arguments>
  auto Call(Method method, const Arguments&... arguments) const {
    const auto call = [&] { return std::invoke(method, *files_, In(arguments)...); };
    if constexpr (std::is_void_v<decltype(call())>) {
      Naming(call);
    } else {
      decltype(call()) result{};
      Naming([&] { result = call(); });
      Out(result);
      return result;
    }
  }
  // Its errors name URLs, and not the descriptor.
  void Naming(const std::function<void()>& call) const;

 private:
  std::string In(const std::string& url) const { return handle_ + url.substr(folder_.size()); }
  ObjectInfo In(ObjectInfo object) const;
  std::vector<Excerpts> In(std::vector<Excerpts> all) const;
  static auto In(const auto& other) { return other; }
  void Out(ObjectInfo& object) const { object.url.replace(0, handle_.size(), folder_); }
  void Out(std::optional<ObjectInfo>& object) const;
  void Out(std::vector<ObjectInfo>& objects) const;
  static void Out(const auto& /*other*/) {}

  const std::string folder_;
  const std::unique_ptr<Store> files_;
  const posix::Descriptor opened_;
  const int error_ = errno;
  const std::string handle_ = opened_.handle();
};

}  // namespace nearjoin
