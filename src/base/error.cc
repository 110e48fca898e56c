#include "base/error.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "base/process_limits.h"

namespace nearjoin {
namespace {

Error LackOfMemory() {
  return {ErrorKind::kUnavailable, std::string(Error::kLacksMemory), std::string(Error::kLacksMemoryHint)};
}

}  // namespace

// Arrow, Parquet and the codecs pass it on only as text.
bool IsLackOfMemory(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  if (error != nullptr && error->kind() != ErrorKind::kInternal) return error->lacks_memory();
  constexpr std::array kSigns = {"std::bad_alloc", "alloc of size ", "Out of memory", "not enough memory"};
  const std::string_view text = exception.what();
  return std::ranges::any_of(kSigns,
                             [&](const char* sign) { return text.find(sign) != std::string_view::npos; });
}

Error Error::From(const std::exception& exception) {
  if (IsLackOfMemory(exception)) return LackOfMemory();
  if (const auto* error = dynamic_cast<const Error*>(&exception)) return *error;
  const auto* refusal = dynamic_cast<const std::system_error*>(&exception);
  switch (refusal != nullptr ? refusal->code().value() : 0) {
    case EAGAIN:
      return {ErrorKind::kUnavailable, "the system refuses nearjoin another thread",
              "raise `ulimit -u`, `ulimit -v` or the container's limit on processes"};
    case EMFILE:
    case ENFILE:
      return {ErrorKind::kUnavailable, "the system refuses nearjoin more open files", "raise `ulimit -n`"};
    default:
      return {ErrorKind::kInternal, exception.what()};
  }
}

// Without a limit, the system refuses only the absurd sizes that damage gives. Under one, a library may lack
// even the memory to say why it failed.
void BlameMemoryLimit(const std::exception& exception) {
  if ((errno == ENOMEM || IsLackOfMemory(exception)) && HasMemoryLimit()) throw LackOfMemory();
}

}  // namespace nearjoin
