#include "store/posix_files.h"

#include <sys/uio.h>

#include <algorithm>

#include "base/error.h"
#include "store/deadline.h"

namespace nearjoin::posix {

namespace fs = std::filesystem;

constexpr size_t kPieceBytes = 112 << 10;  // It stays in the CPU's cache, and needs no mapping of its own.

Error Failure(std::string_view action, const std::string& path, int code) {
  const std::string message =
      std::format("cannot {} {}: {}", action, path, std::generic_category().message(code));
  switch (code) {
    case EACCES:
    case EPERM:
    case EROFS:
      return {ErrorKind::kInput, message, "check the permissions of the path and of its folders"};
    case EEXIST:
    case EFBIG:
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOSYS:
    case ENOTDIR:
    case ENOTSUP:
      return {ErrorKind::kInput, message, "check the path, and that its file system is a POSIX one"};
    case EDQUOT:
    case ENOSPC:
      return {ErrorKind::kUnavailable, message, "free some space there"};
    default:
      return {ErrorKind::kUnavailable, message, "try again once the file system is healthy"};
  }
}

void Fail(std::string_view action, const std::string& path, int code) { throw Failure(action, path, code); }

void FailToFollow(const std::string& link) {
  throw Error(ErrorKind::kInput, std::format("{} is a link to nothing", link), "repair or remove the link");
}

std::optional<struct stat> StatusOf(const std::string& path) {
  deadline::NoteProgress();
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) return status;
  if (!IsMissing(errno)) Fail("read", path);
  return std::nullopt;
}

size_t ReadCached(const Descriptor& file, uint64_t offset, std::span<char> out) {
  const iovec place{out.data(), out.size()};
  return std::max<ssize_t>(0, preadv2(file.fd(), &place, 1, offset, RWF_NOWAIT));
}

ssize_t ReadSome(const Descriptor& file, uint64_t offset, std::span<char> out) {
  if (!deadline::IsInCall()) return TEMP_FAILURE_RETRY(pread(file.fd(), out.data(), out.size(), offset));
  const size_t size = std::min(out.size(), kPieceBytes);
  const auto piece = std::make_unique_for_overwrite<char[]>(size);
  const ssize_t count = TEMP_FAILURE_RETRY(pread(file.fd(), piece.get(), size, offset));
  if (count <= 0) return count;
  const auto held = deadline::HoldCaller();
  std::copy_n(piece.get(), count, out.data());
  // What the page cache has of the rest needs no wait, and so no copy of ours.
  return count + ReadCached(file, offset + count, out.subspan(count));
}

ssize_t WriteSome(const Descriptor& file, std::string_view bytes) {
  std::string piece;
  if (const auto held = deadline::HoldCaller()) bytes = piece = bytes.substr(0, kPieceBytes);
  return TEMP_FAILURE_RETRY(write(file.fd(), bytes.data(), bytes.size()));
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
