// Checksums. docs/formats.md says where those of stored files lie.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nearjoin {

// Equal to Hash, but quicker from some hundred bytes on.
uint64_t Checksum(std::string_view bytes, uint64_t seed = 0);

// The CRC-32 of Parquet and zlib, going on from that of the bytes `before`.
uint32_t Crc32(std::string_view bytes, uint32_t before = 0);

// `json` begins with `opening`, which opens an object that has fields. That object gets a first field with
// the checksum of all that follows.
std::string SealJson(std::string_view json, std::string_view opening = "{");
// False for JSON without that field. Damage to the field's name hides no damage to the rest.
bool IsDamagedJson(std::string_view json, std::string_view opening = "{");

}  // namespace nearjoin
