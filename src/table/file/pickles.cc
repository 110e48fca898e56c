#include "table/file/pickles.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

namespace nearjoin::table {
namespace {

using namespace std::string_view_literals;

// Those that came with one protocol, and whose arguments have one form. Python's pickletools lists them.
struct Opcodes {
  enum Argument { kBytes, kCountedBytes, kLines, kText };

  int protocol;
  std::string_view codes;
  Argument argument = kBytes;
  size_t size = 0;  // In bytes or lines, or the bytes of the count.
};

constexpr Opcodes kOpcodes[] = {{1, "()]}012NQRabdelostu"},
                                {1, "Khq", Opcodes::kBytes, 1},
                                {1, "M", Opcodes::kBytes, 2},
                                {1, "Jjr", Opcodes::kBytes, 4},
                                {1, "G", Opcodes::kBytes, 8},
                                {1, "U", Opcodes::kCountedBytes, 1},
                                {1, "TX", Opcodes::kCountedBytes, 4},
                                {1, "FILPSgp", Opcodes::kLines, 1},
                                {1, "V", Opcodes::kText, 1},
                                {1, "ci", Opcodes::kLines, 2},
                                {2, "\x81\x85\x86\x87\x88\x89"},
                                {2, "\x8a", Opcodes::kCountedBytes, 1},
                                {2, "\x8b", Opcodes::kCountedBytes, 4},
                                {3, "C", Opcodes::kCountedBytes, 1},
                                {3, "B", Opcodes::kCountedBytes, 4},
                                {4, "\x8f\x90\x91\x92\x93\x94"},
                                {4, "\x95", Opcodes::kBytes, 8},
                                {4, "\x8c", Opcodes::kCountedBytes, 1},
                                {4, "\x8d\x8e", Opcodes::kCountedBytes, 8},
                                {5, "\x97\x98"},
                                {5, "\x96", Opcodes::kCountedBytes, 8}};

// False if `rest` does not begin with such an argument.
bool SkipArgument(const Opcodes& opcodes, std::string_view& rest) {
  uint64_t bytes = opcodes.size;
  if (opcodes.argument == Opcodes::kLines || opcodes.argument == Opcodes::kText) {
    bytes = rest.find('\n');
    if (opcodes.size > 1 && bytes < rest.size()) bytes = rest.find('\n', bytes + 1);
    if (bytes++ >= rest.size()) return false;
    const auto is_plain = [](char c) { return c == '\n' || absl::ascii_isprint(c); };
    if (opcodes.argument == Opcodes::kLines && !std::ranges::all_of(rest.substr(0, bytes), is_plain))
      return false;
  } else if (opcodes.argument == Opcodes::kCountedBytes && opcodes.size <= rest.size()) {
    std::memcpy(&bytes, rest.data(), opcodes.size);
    rest.remove_prefix(opcodes.size);
  }
  if (bytes > rest.size()) return false;
  rest.remove_prefix(bytes);
  return true;
}

// A pickler remembers each such object, and numbers them from 0 or 1.
bool RemembersFirstObject(std::string_view rest) {
  return std::ranges::any_of(std::array{"\x94"sv, "q\0"sv, "q\1"sv, "p0\n"sv, "p1\n"sv},
                             [&](std::string_view put) { return rest.starts_with(put); });
}

// These tell a pickle whose unused numbers were taken out.
bool IsOneFrameOrList(std::string_view body) {
  const uint64_t framed = body.size() - 1 - sizeof(framed);
  if (body.starts_with('\x95') && body.size() > 1 + sizeof(framed))
    return std::memcmp(&body[1], &framed, sizeof(framed)) == 0;
  return body.starts_with("](") && body.ends_with("e.");
}

}  // namespace

bool IsPickle(std::string_view bytes) {
  constexpr size_t kFewestBytes = 9;  // Shorter ones are too often hashes.
  if (bytes.size() < kFewestBytes) return false;
  int protocol = 1;
  if (bytes[0] == '\x80' && bytes[1] >= 2 && bytes[1] <= 5) {
    protocol = static_cast<uint8_t>(bytes[1]);
    bytes.remove_prefix(2);
  }
  // Without a protocol's number, it begins with a list, a tuple, a dict or the name of a class.
  if (protocol == 1 && "(]}c"sv.find(bytes[0]) == std::string_view::npos) return false;
  bytes = bytes.substr(0, bytes.find_last_not_of("\0 \r\n"sv) + 1);  // A cell may be padded.
  if (bytes.size() + (protocol > 1 ? 2 : 0) < kFewestBytes || !bytes.ends_with('.')) return false;
  bool is_telling = protocol > 1 && IsOneFrameOrList(bytes);
  constexpr int kTellingNumbers = 5;  // Chance spells fewer in some of a billion vectors.
  int numbers = 0;
  for (bytes.remove_suffix(1); !bytes.empty();) {
    numbers += absl::StrContains("FGIJKM", bytes[0]) ? 1 : 0;
    is_telling |= RemembersFirstObject(bytes) || numbers >= kTellingNumbers;
    const auto* opcodes = std::ranges::find_if(kOpcodes, [&](const Opcodes& some) {
      return some.protocol <= protocol && some.codes.find(bytes[0]) != std::string_view::npos;
    });
    bytes.remove_prefix(1);
    if (opcodes == std::end(kOpcodes) || !SkipArgument(*opcodes, bytes)) return false;
  }
  return is_telling;
}

}  // namespace nearjoin::table
