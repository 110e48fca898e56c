// Records are protobuf messages, stored as JSON with a format version.
#pragma once

#include <google/protobuf/message.h>

#include <cstdint>
#include <string>

#include "base/error.h"
#include "store/store.h"

namespace nearjoin {

// The format of each kind of record that has had only one.
inline constexpr uint32_t kRecordVersion = 1;
inline constexpr uint32_t kVerdictVersion = 3;
inline constexpr uint32_t kStatusVersion = 4;  // Of the history, an ended job's copy and an offer.
inline constexpr uint32_t kEndingVersion = 5;  // Of an outcome and an ending.
inline constexpr uint32_t kIndexVersion = 7;   // Of an index's manifest, and so of its lists.
inline constexpr uint32_t kFirstUsableIndexVersion = 5;

struct DamagedRecord : Error {
  using Error::Error;
};

// The format in which this build writes that kind of record.
uint32_t FormatVersionOf(const google::protobuf::Message& record);

// One line, with the schema's field names and plain numbers. A record begins with its checksum.
std::string ToJson(const google::protobuf::Message& message);
// False if there is no such object. Throws kInput if it is of a later format, or a DamagedRecord.
// A record of an earlier format keeps its `format_version`, and the fields that still exist.
bool ReadRecord(Store& store, const std::string& url, google::protobuf::Message& record);

}  // namespace nearjoin
