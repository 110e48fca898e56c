// Takes store URLs apart.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nearjoin {

inline constexpr std::string_view kS3Scheme = "s3://";

inline bool IsS3(std::string_view url) { return url.starts_with(kS3Scheme); }

// Whether `url` is `folder` or lies below it.
bool IsWithin(std::string_view url, std::string_view folder);

// Where `url` leads by way of symbolic links. Empty if the path cannot be followed. A passing fault throws.
std::string FollowLinks(const std::string& url);
// Each path that `url` becomes on that way, as one link after another is followed.
std::vector<std::string> PathsAlongLinks(const std::string& url);

struct DiskRoom {
  uint64_t capacity;
  uint64_t available;
};
// Empty if that cannot be told.
std::optional<DiskRoom> RoomOnDiskOf(const std::string& url);

bool IsFolder(const std::string& url);  // Of a file system.
bool IsLink(const std::string& url);
bool IsLinkToNothing(const std::string& url);
// Throws kInput for such a link, since what it led to may be on a share that is gone.
void RequireNoLinkToNothing(const std::string& url);
// As a container has it after `-v result.parquet:/result.parquet`.
bool IsMountedFile(const std::string& url);

// If what `url` names is `folder` or lies below it, by whatever links or mounts: its path by way of `folder`.
std::optional<std::string> SpellThrough(const std::string& folder, const std::string& url);

// Whether `text` starts with a scheme, as in s3://bucket or file:/path.
bool HasScheme(std::string_view text);

inline std::string BucketUrlOf(const std::string& s3_url) {
  return s3_url.substr(0, s3_url.find('/', kS3Scheme.size()));
}

}  // namespace nearjoin
