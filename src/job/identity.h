// A cluster's records have a random name, which tells them from others at the same path.
#pragma once

#include <string>

namespace nearjoin {

inline std::string IdentityUrl(const std::string& state_url) { return state_url + "/identity"; }

}  // namespace nearjoin
