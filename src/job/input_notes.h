// What a commit says about its job's inputs. docs/formats.md gives the fields.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "plan/plan.pb.h"

namespace nearjoin {

inline constexpr const char* kInputsNote = "nearjoinInputs";
inline constexpr const char* kOptionsNote = "nearjoinOptions";

nlohmann::json DescribeInput(const Snapshot& input);
// Both notes, as JSON. The inputs go by the name of the option that gave each.
std::map<std::string, std::string> NotesOf(const Plan& plan);
// The URL of a table that has other files in the plan than in that note of inputs.
std::optional<std::string> FindChangedInput(const std::string& note, const Plan& plan);

}  // namespace nearjoin
