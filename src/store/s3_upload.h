// Writes to S3. Each request carries a checksum of its bytes, which a bucket with Object Lock demands.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "store/s3_calls.h"
#include "store/store.h"

namespace nearjoin {

enum class IfExists { kReplace, kKeep };

// Writes the object in one request. False if the store says that it has kept an existing one.
bool PutS3Object(S3Session& session, const std::string& url, std::string_view bytes, IfExists if_exists);
// As Store::PutOnce.
void PutS3ObjectOnce(S3Session& session, const std::string& url, std::string_view bytes);

// With `replaced_etag`, it replaces only the object with that ETag or, if that is empty, none.
std::unique_ptr<Upload> StartS3Upload(S3Session& session, const std::string& url,
                                      std::optional<std::string> replaced_etag);

// Throws kUsage unless the server keeps each condition that such an upload may set.
void RequireS3Conditions(S3Session& session, const std::string& folder, bool may_have_parts);

}  // namespace nearjoin
