// The actions of a Delta log, and the state of the table that they add up to.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/listing_room.h"
#include "store/store.h"

namespace nearjoin::delta {

using Json = nlohmann::json;
// Takes an action's kind, such as "add", and its fields.
using ActionSink = std::function<void(const std::string& kind, Json fields)>;

// How much of the log a caller needs.
enum class Detail {
  kMetadata,    // No files.
  kFiles,       // Live files, without their statistics.
  kEverything,  // All that a checkpoint holds.
};

struct State {
  // A data file is known by its decoded path, relative to the table if it lies there, together with its
  // deletion vector.
  using Files = std::map<std::pair<std::string, std::string>, Json>;

  void Apply(const std::string& kind, Json fields);
  std::map<std::string, std::string> Properties() const;

  Detail detail = Detail::kEverything;
  std::string url;              // Of the table.
  ListingRoom* room = nullptr;  // If set, it counts the files.
  int64_t version = -1;
  Json protocol;
  Json metadata;
  Files files;
  Files tombstones;                          // Only of files that other tools' vacuums can see.
  std::map<std::string, Json> transactions;  // By application id.
  int64_t checkpoint_version = -1;
  bool is_trimmed = false;  // The log lacks an entry up to that checkpoint.
  uint64_t bytes_since_checkpoint = 0;
  std::optional<int64_t> stray_version;  // If the log ends in strays (delta/strays.h), that of the first.
};

// Passes on the actions in the lines of a log entry. A field that is null is dropped.
void ParseActions(std::string_view text, const ActionSink& sink);
// One line of a log entry.
std::string FormatAction(const std::string& kind, const Json& fields);

// An entry that begins with its commitInfo, with its checksum in that.
std::string SealEntry(std::string_view entry);
bool IsDamagedEntry(std::string_view entry);
// Empty if the log lacks it. Throws kInput if it does not match its checksum.
std::optional<std::string> GetEntry(Store& store, const std::string& table_url, int64_t version);

// Parses JSON of bounded depth, as copying or printing a deeper value could overflow the stack.
Json ParseJson(std::string_view text);
// A count or size, which must be a whole number and not negative.
uint64_t Count(const Json& number);

// A path as the log writes it, from and to a plain one.
std::string EncodePath(std::string_view path);
std::string DecodePath(std::string_view encoded);
// Where a path in the log, relative to `folder` or absolute, points.
std::string ResolvePath(const std::string& folder, const std::string& encoded);

Error DamagedError(const std::string& table_url, std::string_view cause);
// A passing fault.
Error WrittenMeanwhileError(const std::string& entry_url);

// Runs `function`, which takes JSON from the table's log on trust, and reports what does not fit as damage.
template <typename Function>
decltype(auto) Parsing(const std::string& table_url, Function&& function) {
  try {
    return std::forward<Function>(function)();
  } catch (const Json::exception& exception) {
    throw DamagedError(table_url, exception.what());
  } catch (const std::domain_error& exception) {
    throw DamagedError(table_url, exception.what());
  }
}

// The action that removes what `add` added.
Json RemoveAction(const Json& add, int64_t now_ms);

}  // namespace nearjoin::delta
