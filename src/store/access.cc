#include "store/access.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "store/deadline.h"
#include "store/posix_files.h"
#include "store/url.h"

namespace nearjoin {
namespace {

std::optional<struct stat> StatusOf(const std::string& path) {
  if (IsS3(path)) return std::nullopt;
  return WithDeadline(path, [path] {
    struct stat status{};
    return stat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
  });
}

void Restrict(const std::string& folder, const std::string& file) {
  struct stat model{};
  struct stat own{};
  if (stat(file.c_str(), &model) != 0 || stat(folder.c_str(), &own) != 0) return;
  // With an access list, the mode does not say who is shut out.
  const bool has_list = getxattr(file.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
  const bool group_reads = !has_list && (model.st_mode & S_IRGRP) != 0;
  if (group_reads && (model.st_mode & S_IROTH) != 0) return;
  const bool keeps_group = group_reads && chown(folder.c_str(), -1, model.st_gid) == 0;
  // It fails only where the file system has no modes.
  chmod(folder.c_str(), own.st_mode & ALLPERMS & ~(keeps_group ? S_IRWXO : S_IRWXO | S_IRWXG));
}

}  // namespace

void MakeAsOpenAsParent(const std::string& folder) {
  if (IsS3(folder)) return;
  WithDeadline(folder, [folder] {
    struct stat parent{};
    if (stat(folder.substr(0, folder.rfind('/')).c_str(), &parent) != 0 ||
        mkdir(folder.c_str(), parent.st_mode & ALLPERMS) != 0)
      return;
    const posix::Descriptor made(folder, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
    const bool has_group =
        fchown(made.fd(), parent.st_uid, parent.st_gid) == 0 || fchown(made.fd(), -1, parent.st_gid) == 0;
    if (has_group || (parent.st_mode & S_IWOTH) != 0) fchmod(made.fd(), parent.st_mode & ALLPERMS);
  });
}

void MakeSharedFolder(const std::string& folder) {
  const auto parent = StatusOf(folder.substr(0, folder.rfind('/')));
  if (parent && (parent->st_mode & S_ISVTX) == 0) MakeAsOpenAsParent(folder);
}

bool IsOfAnotherUser(const std::string& path) {
  const auto status = StatusOf(path);
  return status && status->st_uid != geteuid();
}

void KeepAsPrivateAs(const std::string& folder, const std::string& file) {
  if (!IsS3(file)) WithDeadline(file, [=] { Restrict(folder, file); });
}

}  // namespace nearjoin
