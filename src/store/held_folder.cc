#include "store/held_folder.h"

#include <absl/strings/str_replace.h>

#include "store/file_store.h"
#include "store/url.h"

namespace nearjoin {

// Only O_DIRECTORY makes an automounter mount it.
HeldFolder::HeldFolder(const ServedRoots& served, std::string folder)
    : folder_(std::move(folder)),
      files_(OpenFileStore(served)),
      opened_(folder_, O_PATH | (IsFolder(folder_) ? O_DIRECTORY : 0)) {
  if (!opened_.is_open() && !posix::IsMissing(error_)) posix::Fail("open", folder_, error_);
  if (!posix::StatusOf(posix::kHandles))
    throw Error(ErrorKind::kUsage, std::format("{} cannot be written without /proc", folder_), "mount /proc");
}

bool HeldFolder::IsDeleted() const {
  struct stat status{};
  return fstat(opened_.fd(), &status) == 0 && status.st_nlink == 0;
}

bool HeldFolder::IsSameAs(const HeldFolder& other) const {
  if (!opened_.is_open()) return !other.opened_.is_open();
  struct stat own{};
  struct stat theirs{};
  return fstat(opened_.fd(), &own) == 0 && fstat(other.opened_.fd(), &theirs) == 0 &&
         own.st_dev == theirs.st_dev && own.st_ino == theirs.st_ino;
}

void HeldFolder::Naming(const std::function<void()>& call) const {
  try {
    call();
  } catch (const Error& error) {
    throw Error(error.kind(), absl::StrReplaceAll(error.what(), {{handle_, folder_}}), error.hint());
  }
}

ObjectInfo HeldFolder::In(ObjectInfo object) const {
  object.url = In(object.url);
  return object;
}

std::vector<Excerpts> HeldFolder::In(std::vector<Excerpts> all) const {
  for (Excerpts& some : all) some.object = In(some.object);
  return all;
}

void HeldFolder::Out(std::optional<ObjectInfo>& object) const {
  if (object) Out(*object);
}

void HeldFolder::Out(std::vector<ObjectInfo>& objects) const {
  for (ObjectInfo& object : objects) Out(object);
}

}  // namespace nearjoin
