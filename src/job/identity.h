// A cluster's records have a random name, which tells them from others at the same path.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "store/store.h"

namespace nearjoin {

inline std::string IdentityUrl(const std::string& state_url) { return state_url + "/identity"; }

// How a marker or a note in a table names the records of its job.
struct RecordsName {
  static constexpr std::string_view kLabel = "\nidentity ";

  static RecordsName Read(Store& store, const std::string& state_url) {
    return {state_url, store.Get(IdentityUrl(state_url))};
  }
  static RecordsName Parse(const std::string& text) {
    const size_t label = text.rfind(kLabel);
    if (label == std::string::npos) return {text};
    return {text.substr(0, label), text.substr(label + kLabel.size())};
  }
  std::string ToString() const { return identity ? url + std::string(kLabel) + *identity : url; }

  std::string url;
  // Records beside an output need none, and the markers of earlier releases state none.
  std::optional<std::string> identity = {};
};

}  // namespace nearjoin
