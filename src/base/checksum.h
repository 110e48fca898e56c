// The checksums of stored files. docs/formats.md says where each lies.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nearjoin {

// The CRC-32 of Parquet and zlib, going on from that of the bytes `before`.
uint32_t Crc32(std::string_view bytes, uint32_t before = 0);

// `json` begins with `opening`, which opens an object that has fields. That object gets a first field with
// the checksum of all that follows.
std::string SealJson(std::string_view json, std::string_view opening = "{");
// False for JSON without that field. Damage to the field's name hides no damage to the rest.
bool IsDamagedJson(std::string_view json, std::string_view opening = "{");

}  // namespace nearjoin
