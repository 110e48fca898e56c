// Every worker reads a job's plan, and most of a large plan is its snapshots' lists of files.
#pragma once

#include <google/protobuf/message.h>

#include "table/snapshot.pb.h"

namespace nearjoin {

// Equal messages give equal bytes, even if they have maps.
std::string CanonicalBytes(const google::protobuf::Message& message);

PackedFiles Pack(const google::protobuf::Message& message);
// Merges what was packed into `message`. False if it is damaged.
[[nodiscard]] bool Unpack(PackedFiles packed, google::protobuf::Message& message);

// Compresses each long list of files in the snapshots within `record`, at any depth. A short list stays
// readable.
void PackFiles(google::protobuf::Message& record);
// Undoes that. False if a list is damaged.
[[nodiscard]] bool UnpackFiles(google::protobuf::Message& record);

}  // namespace nearjoin
