// Shortens runs of float32 for the network. Every bit pattern comes back as it was.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace nearjoin {

inline constexpr size_t kFloatBlockBytes = 1024;
// What PackFloats saves at least, if it packs anything.
inline constexpr size_t kLeastSavedBytes = 64;

// Appends whole blocks from the start of `floats` for as long as that saves room, and returns how many.
size_t PackFloats(std::string_view floats, std::string& out);
// Appends the floats of so many blocks, and returns what follows those in `packed`.
std::string_view UnpackFloats(std::string_view packed, size_t blocks, std::string& out);

}  // namespace nearjoin
