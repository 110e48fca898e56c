// Readers say what is wrong with a file's bytes; their caller says which file it was.
#pragma once

#include <arrow/result.h>

#include <format>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/error.h"

namespace nearjoin::table {

inline void Expect(bool holds, const char* damage) {
  if (!holds) [[unlikely]] {
    throw std::runtime_error(damage);
  }
}

// For an Arrow call that fails if the file's content is wrong.
void Expect(const arrow::Status& status);

template <typename T>
T Expect(arrow::Result<T> result) {
  Expect(result.status());
  return std::move(result).ValueUnsafe();
}

// A sound file that cannot be used. NamingFile adds which one it is.
class Unusable : public std::runtime_error {
 public:
  Unusable(const std::string& cause, const char* hint) : std::runtime_error(cause), hint_(hint) {}
  const char* hint() const { return hint_; }

 private:
  const char* hint_;
};

// Text from a file or a user, in quotes, as one line of valid UTF-8.
std::string Quote(const std::string& text);

// Runs `read`. An Error, such as the store's, passes unchanged; any other failure is blamed on the file.
template <typename Read>
auto NamingFile(const std::string& url, const Read& read) {
  try {
    return read();
  } catch (const Error&) {
    throw;
  } catch (const Unusable& cause) {
    throw Error(ErrorKind::kInput, std::format("cannot read {}: {}", url, cause.what()), cause.hint());
  } catch (const std::exception& damage) {
    BlameMemoryLimit(damage);
    throw Error(ErrorKind::kInput, std::format("cannot read {}: {}", url, Quote(damage.what())),
                "the file is damaged, or uses a feature that nearjoin lacks; write it again");
  }
}

}  // namespace nearjoin::table
