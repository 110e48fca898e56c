#include "store/url.h"

#include <arrow/util/string.h>
#include <arrow/util/uri.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cctype>
#include <filesystem>

#include "store/deadline.h"
#include "store/posix_files.h"
#include "store/store.h"

namespace nearjoin {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kStatxMountRoot = 0x2000;  // STATX_ATTR_MOUNT_ROOT, which our headers lack.

std::string WithoutTrailingSlash(std::string url) {
  while (url.size() > 1 && url.back() == '/') url.pop_back();
  return url;
}

void ThrowIfPassing(const std::string& path, const std::error_code& error) {
  if (!error || posix::IsMissing(error.value())) return;
  if (posix::Failure("read", path, error.value()).kind() == ErrorKind::kUnavailable)
    posix::Fail("read", path, error.value());
}

std::string NormalizePath(const std::string& path) {
  fs::path normal;
  for (const fs::path& segment : fs::absolute(path)) {
    std::error_code unreadable;
    // After a symbolic link, ".." is the parent of its target.
    if (segment == ".." && fs::is_symlink(normal, unreadable))
      normal = fs::weakly_canonical(normal, unreadable);
    normal = WithoutTrailingSlash((normal / segment).lexically_normal());
  }
  return normal;
}

std::optional<fs::path> FollowFirstLink(const fs::path& path) {
  fs::path followed;
  bool has_link = false;
  for (const fs::path& segment : path) {
    followed /= segment;
    std::error_code error;
    if (!has_link && fs::is_symlink(followed, error)) {
      followed = followed.parent_path() / fs::read_symlink(followed, error);
      has_link = true;
    }
    ThrowIfPassing(path, error);
    if (error) return std::nullopt;
  }
  return has_link ? std::optional(followed) : std::nullopt;
}

std::string NormalizeS3(const std::string& location) {
  const std::string bucket = location.substr(0, location.find('/'));
  const auto is_allowed = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '.' || c == '_'; };
  if (bucket.find_first_not_of('.') == std::string::npos || !std::ranges::all_of(bucket, is_allowed)) {
    // The URL is not repeated, as it may hold a password.
    throw Error(
        ErrorKind::kUsage, "an S3 URL has no valid bucket name",
        "write s3://bucket/key, with the endpoint and credentials in the AWS_* environment variables");
  }
  const std::string key = fs::path("/" + location.substr(bucket.size())).lexically_normal();
  return WithoutTrailingSlash(std::format("{}{}/{}", kS3Scheme, bucket,
                                          key.substr(std::min(key.find_first_not_of('/'), key.size()))));
}

}  // namespace

bool IsWithin(std::string_view url, std::string_view folder) {
  return url.starts_with(folder) &&
         (url.size() == folder.size() || folder.ends_with('/') || url[folder.size()] == '/');
}

std::string FollowLinks(const std::string& url) {
  return IsS3(url) ? url : WithDeadline(url, [url] {
    std::error_code error;
    std::string real = fs::weakly_canonical(url, error);
    ThrowIfPassing(url, error);
    return real;
  });
}

std::vector<std::string> PathsAlongLinks(const std::string& url) {
  if (IsS3(url)) return {};
  return WithDeadline(url, [url] {
    constexpr size_t kMostLinks = 40;  // As in Linux.
    std::vector<std::string> paths;
    for (auto path = FollowFirstLink(url); path && paths.size() < kMostLinks; path = FollowFirstLink(*path))
      paths.push_back(NormalizePath(*path));
    return paths;
  });
}

bool IsLink(const std::string& url) {
  return !IsS3(url) && WithDeadline(url, [url] {
    std::error_code unseen;
    return fs::is_symlink(url, unseen);
  });
}

bool IsFolder(const std::string& url) {
  return !IsS3(url) && WithDeadline(url, [url] {
    std::error_code unseen;
    return fs::is_directory(url, unseen);
  });
}

std::optional<DiskRoom> RoomOnDiskOf(const std::string& url) {
  if (IsS3(url)) return std::nullopt;
  return WithDeadline(url, [url]() -> std::optional<DiskRoom> {
    std::error_code error;
    const fs::space_info room = fs::space(url, error);
    if (error || room.capacity == 0) return std::nullopt;
    return DiskRoom{room.capacity, room.available};
  });
}

bool IsLinkToNothing(const std::string& url) {
  return !IsS3(url) && WithDeadline(url, [url] {
    std::error_code error;
    const bool is_one = fs::is_symlink(url, error) && !fs::exists(url, error);
    ThrowIfPassing(url, error);
    return is_one;
  });
}

void RequireNoLinkToNothing(const std::string& url) {
  if (IsLinkToNothing(url)) posix::FailToFollow(url);
}

bool IsMountedFile(const std::string& url) {
  return !IsS3(url) && WithDeadline(url, [url] {
    struct statx status{};
    return statx(AT_FDCWD, url.c_str(), 0, STATX_TYPE, &status) == 0 && S_ISREG(status.stx_mode) &&
           (status.stx_attributes & kStatxMountRoot) != 0;
  });
}

std::optional<std::string> SpellThrough(const std::string& folder, const std::string& url) {
  if (IsWithin(url, folder)) return url;
  if (IsS3(folder) || IsS3(url)) return std::nullopt;
  const std::string target = FollowLinks(url);
  const std::string real_folder = FollowLinks(folder);
  return WithDeadline(url, [=]() -> std::optional<std::string> {
    std::error_code unreadable;
    for (fs::path above = target; above.has_relative_path(); above = above.parent_path()) {
      // A hard link to a file is no matter, since a file is replaced and never changed.
      if (above == real_folder ||
          (fs::equivalent(above, folder, unreadable) && fs::is_directory(above, unreadable)))
        return folder + target.substr(above.native().size());
      ThrowIfPassing(url, unreadable);
    }
    return std::nullopt;
  });
}

bool HasScheme(std::string_view text) {
  const size_t colon = text.find(':');
  return colon != std::string_view::npos && arrow::util::IsValidUriScheme(text.substr(0, colon)) &&
         (text.substr(colon).starts_with("://") || text.starts_with("file:/"));
}

std::string NormalizeUrl(const std::string& path) {
  if (path.empty())
    throw Error(ErrorKind::kUsage, "a path is empty", "name a file, a folder or s3://bucket/key");
  for (const char* start : {"s3:/", "s3a:/", "s3n:/"}) {
    if (HasScheme(path) || !path.starts_with(start)) continue;
    throw Error(ErrorKind::kUsage, std::format("{} has one slash after its scheme", path),
                "write s3://bucket/key, in Python as a string and not a Path. For a folder, begin with ./");
  }
  if (!HasScheme(path)) return NormalizePath(path);

  const size_t colon = path.find(':');
  const std::string scheme = arrow::internal::AsciiToLower(path.substr(0, colon));
  std::string rest = path.substr(colon + 1);
  if (scheme == "s3" || scheme == "s3a" || scheme == "s3n") return NormalizeS3(rest.substr(2));
  if (scheme != "file") {
    throw Error(ErrorKind::kUsage, std::format("{}:// URLs are not supported", scheme),
                "use a path on a file system, or s3://bucket/key");
  }
  if (rest.starts_with("//localhost/")) rest.erase(0, rest.find('/', 2));
  if (rest.starts_with("//") && !rest.starts_with("///")) {
    throw Error(ErrorKind::kUsage, std::format("{} names another host", path),
                "write an absolute path, as in file:///data/table");
  }
  return NormalizePath(arrow::util::UriUnescape(rest.substr(rest.starts_with("///") ? 2 : 0)));
}

}  // namespace nearjoin
