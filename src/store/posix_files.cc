#include "store/posix_files.h"

#include "base/error.h"

namespace nearjoin::posix {

namespace fs = std::filesystem;

void Fail(std::string_view action, const std::string& path, int code) {
  const std::string message =
      std::format("cannot {} {}: {}", action, path, std::generic_category().message(code));
  switch (code) {
    case EACCES:
    case EPERM:
    case EROFS:
      throw Error(ErrorKind::kInput, message, "check the permissions of the path and of its folders");
    case EEXIST:
    case EFBIG:
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOSYS:
    case ENOTDIR:
    case ENOTSUP:
      throw Error(ErrorKind::kInput, message, "check the path, and that its file system is a POSIX one");
    case EDQUOT:
    case ENOSPC:
      throw Error(ErrorKind::kUnavailable, message, "free some space there");
    default:
      throw Error(ErrorKind::kUnavailable, message, "try again once the file system is healthy");
  }
}

std::optional<struct stat> StatusOf(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) return status;
  if (!IsMissing(errno)) Fail("read", path);
  return std::nullopt;
}

void CheckOpened(const ServedRoots& served, const std::string& url, const Descriptor& file,
                 const fs::path& name) {
  if (served.serves_all()) return;
  std::error_code error;
  const fs::path opened = fs::read_symlink(file.handle(), error);
  if (error) Fail("check", url, error.value());
  served.CheckResolved(url, name.empty() ? opened : opened / name);
}

Entry::Entry(const ServedRoots& served, const fs::path& path) : path_(path) {
  if (served.serves_all()) return;
  const Descriptor& folder = folder_.emplace(path.parent_path(), O_PATH | O_DIRECTORY);
  if (!folder.is_open() && !IsMissing(errno)) Fail("open", path.parent_path());
  if (folder.is_open()) CheckOpened(served, path, folder, path.filename());
  path_ = folder.handle() / path.filename();  // Without a folder, it names nothing.
}

}  // namespace nearjoin::posix
