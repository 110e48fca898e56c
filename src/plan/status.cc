#include "plan/status.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>
#include <string>

#include "plan/folders.h"

namespace nearjoin {
namespace {

// Errors may quote any bytes from a file, and protobuf refuses a string that is not UTF-8.
std::string ValidUtf8(const std::string& text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace

Failure ToFailure(const Error& error) {
  Failure failure;
  failure.set_kind(static_cast<uint32_t>(error.kind()));
  failure.set_message(ValidUtf8(error.what()));
  failure.set_hint(ValidUtf8(error.hint()));
  return failure;
}

Error ToError(const Failure& failure) {
  return {static_cast<ErrorKind>(failure.kind()), failure.message(), failure.hint()};
}

std::string StateName(const JobStatus& status) {
  const bool is_offer = status.state() == JobStatus::COMMITTED && IsIcebergFolder(status.out());
  return is_offer ? kOffered : StateName(status.state());
}

std::string StateName(JobStatus::State state) { return absl::AsciiStrToLower(JobStatus::State_Name(state)); }

void Add(Counters& sum, const Counters& more) {
  const auto* reflection = Counters::GetReflection();
  for (int number = 0; number < Counters::descriptor()->field_count(); ++number) {
    const auto* field = Counters::descriptor()->field(number);
    reflection->SetUInt64(&sum, field,
                          reflection->GetUInt64(sum, field) + reflection->GetUInt64(more, field));
  }
}

void SetWaitingForStore(JobStatus& status, const std::string& fault) {
  status.set_activity("waiting for the store: " + fault);
  status.set_store_fault(fault);
  status.set_waits_for(kWaitsForStore);
}

std::optional<Report> ParseReport(const std::string& json) {
  Report report;
  if (!google::protobuf::util::JsonStringToMessage(json, &report, {.ignore_unknown_fields = true}).ok())
    return std::nullopt;
  return report;
}

void SetSchedule(JobStatus& status, const Schedule& schedule) {
  if (schedule.has_deadline_us()) status.set_deadline_us(schedule.deadline_us());
  status.set_priority(schedule.priority());
}

void JudgeLateness(JobStatus& status, int64_t now_us) {
  status.set_late(status.has_deadline_us() && static_cast<double>(now_us) + 1e6 * status.seconds_left() >
                                                  static_cast<double>(status.deadline_us()));
}

}  // namespace nearjoin
