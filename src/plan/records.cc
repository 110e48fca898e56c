#include "plan/records.h"

#include <google/protobuf/util/json_util.h>

#include <format>

#include "base/checksum.h"
#include "base/error.h"
#include "plan/build.h"
#include "plan/plan.pb.h"

namespace nearjoin {

uint32_t FormatVersionOf(const google::protobuf::Message& record) {
  const auto* kind = record.GetDescriptor();
  if (kind == Outcome::descriptor() || kind == Ending::descriptor()) return kEndingVersion;
  if (kind == History::descriptor() || kind->name() == "EndedJob" || kind->name() == "IcebergProposal")
    return kStatusVersion;
  if (kind->name() == "Verdict") return kVerdictVersion;
  if (kind == IndexManifest::descriptor()) return kIndexVersion;
  // A coordinator that cannot read the leader's plans must not take the lead, so it cannot read that either.
  if (kind->name() == "Leadership") return kBuildGeneration;
  return kind == Plan::descriptor() || kind == Progress::descriptor() ? kBuildGeneration : kRecordVersion;
}

std::string ToJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.unquote_int64_if_possible = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  Require(status.ok(), "a message that JSON can hold");
  const bool is_record = message.GetDescriptor()->FindFieldByName("format_version") != nullptr;
  return is_record && json != "{}" ? SealJson(json) : json;
}

bool ReadRecord(Store& store, const std::string& url, google::protobuf::Message& record) {
  const auto json = store.Get(url);
  if (!json) return false;
  if (IsDamagedJson(*json)) {
    throw DamagedRecord(ErrorKind::kInput,
                        std::format("the record {} is damaged: it does not match its checksum", url), "",
                        url);
  }
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const auto version_in = [&](google::protobuf::Message& message) -> uint32_t {
    if (!google::protobuf::util::JsonStringToMessage(*json, &message, options).ok()) return 0;
    return message.GetReflection()->GetUInt32(message,
                                              message.GetDescriptor()->FindFieldByName("format_version"));
  };
  const uint32_t latest = FormatVersionOf(record);
  uint32_t version = version_in(record);
  if (version == 0) {
    // A later format may have changed the type of any other field.
    AnyRecord any;
    version = version_in(any);
    if (version <= latest)
      throw DamagedRecord(ErrorKind::kInput, std::format("the record {} is damaged", url), "", url);
  }
  if (version > latest) {
    throw Error(ErrorKind::kInput, std::format("the record {} has format version {}", url, version),
                std::format("this nearjoin reads up to version {}; use the one that wrote it", latest), url);
  }
  return true;
}

}  // namespace nearjoin
