// Lists a large folder of a bucket ten pages at a time, if its keys are numbered, as in part-00017.
//
// The next page of a plain listing cannot be asked for until this one has come. But the prefixes part-00 to
// part-09 leave no key between them, so they can be listed side by side, and one more request finds the key
// that follows them. The numbering is only a guess: any keys are listed in full.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/store.h"

namespace nearjoin {

// All keys and prefixes here are relative to the folder.
struct KeyQuery {
  std::string prefix;
  std::string after;
  std::string token;  // Of the page before.
  bool wants_one = false;
};

struct KeyPage {
  std::vector<ObjectInfo> objects;
  std::string token;  // Empty on the last page.
};

// Answers the queries side by side, or gives nothing if any fails.
using AskForKeys = std::function<std::optional<std::vector<KeyPage>>(const std::vector<KeyQuery>&)>;

// The objects that follow a folder's first page, in no order, and some perhaps twice. Nothing if that page
// shows no numbering, or a query fails.
std::optional<std::vector<ObjectInfo>> ListNumberedKeys(const std::vector<ObjectInfo>& first_page,
                                                        const AskForKeys& ask);

}  // namespace nearjoin
