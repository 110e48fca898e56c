// Shortens runs of float32 for the network. Every bit pattern comes back as it was.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

namespace nearjoin {

inline constexpr size_t kFloatBlockBytes = 1024;
inline constexpr size_t kMostLostBytes = 16;

// Appends whole blocks from the start of `floats` until they would grow by more than that, and returns how
// many.
size_t PackFloats(std::string_view floats, std::string& out);
// Fills `out` with whole blocks, and returns what follows those in `packed`.
std::string_view UnpackFloats(std::string_view packed, std::span<char> out);

}  // namespace nearjoin
