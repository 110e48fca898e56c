#include "delta/protocol.h"

#include <absl/strings/ascii.h>

#include <set>

namespace nearjoin::delta {
namespace {

using Features = std::set<std::string>;

// From these versions on, a protocol lists its features. Below them, the version implies the list.
constexpr uint64_t kListingReader = 3;
constexpr uint64_t kListingWriter = 7;
constexpr const char* kHiddenRows = "nearjoinHiddenRows";

Features ReaderFeatures(const Json& protocol) {
  const uint64_t version = Count(protocol.at("minReaderVersion"));
  if (version > kListingReader) return {std::format("reader version {}", version)};
  if (version == kListingReader) return protocol.value("readerFeatures", Features());
  return version == 2 ? Features{"columnMapping"} : Features{};
}

Features WriterFeatures(const Json& protocol) {
  const uint64_t version = Count(protocol.at("minWriterVersion"));
  if (version > kListingWriter) return {std::format("writer version {}", version)};
  if (version == kListingWriter) return protocol.value("writerFeatures", Features());
  constexpr std::pair<uint64_t, const char*> kImplied[] = {
      {2, "appendOnly"},       {2, "invariants"},    {3, "checkConstraints"}, {4, "changeDataFeed"},
      {4, "generatedColumns"}, {5, "columnMapping"}, {6, "identityColumns"}};
  Features features;
  for (const auto& [since, feature] : kImplied) {
    if (version >= since) features.insert(feature);
  }
  return features;
}

// A variant counts only in a column that is read.
bool IsHarmless(const std::string& feature) {
  static const Features kHarmless = {"deletionVectors",     "timestampNtz", "v2Checkpoint",
                                     "vacuumProtocolCheck", "variantType",  "variantType-preview"};
  return kHarmless.contains(feature);
}

// Values are cast to the table's types as they are read, which is all that widening asks.
bool CanRead(const std::string& feature) {
  static const Features kReadOnly = {"columnMapping", "typeWidening", "typeWidening-preview",
                                     "variantShredding", "variantShredding-preview"};
  return kReadOnly.contains(feature) || IsHarmless(feature);
}

std::string MappingMode(const State& state) {
  const auto properties = state.Properties();
  const auto mode = properties.find("delta.columnMapping.mode");
  return mode == properties.end() ? "none" : absl::AsciiStrToLower(mode->second);
}

// These ask nothing of a writer that replaces every file and the schema, unless a property says so.
bool CanWrite(const std::string& feature, const State& state) {
  static const Features kKnown = {"appendOnly",       "invariants",      "checkConstraints", "changeDataFeed",
                                  "generatedColumns", "identityColumns", "domainMetadata",   kHiddenRows};
  if (feature == "columnMapping") return MappingMode(state) == "none";
  return kKnown.contains(feature) || IsHarmless(feature);
}

}  // namespace

void RequireReadable(const State& state, const std::string& url) {
  for (const std::string& feature : ReaderFeatures(state.protocol)) {
    if (CanRead(feature)) continue;
    throw Error(ErrorKind::kInput,
                std::format("the Delta table {} uses {}, which nearjoin cannot read", url, feature),
                "copy the table to one without that feature, or to Parquet files");
  }
}

ColumnMapping ColumnMappingOf(const State& state) {
  const std::string mode = MappingMode(state);
  if (mode == "none" || !ReaderFeatures(state.protocol).contains("columnMapping"))
    return ColumnMapping::kNone;
  if (mode != "name" && mode != "id")
    throw std::domain_error(std::format("its column mapping '{}' is unknown", mode));
  return mode == "id" ? ColumnMapping::kId : ColumnMapping::kName;
}

void RequireWritable(const State& state, const std::string& url) {
  const auto refuse = [&](const std::string& cause) {
    throw Error(ErrorKind::kUsage,
                std::format("the Delta table {} uses {}, under which nearjoin cannot write", url, cause),
                "remove it from the table, or choose another output");
  };
  Features features = WriterFeatures(state.protocol);
  features.merge(ReaderFeatures(state.protocol));
  for (const std::string& feature : features) {
    if (!CanWrite(feature, state)) refuse(feature);
  }
  for (const auto& [name, value] : state.Properties()) {
    if (name.starts_with("delta.constraints.") ||
        (name == "delta.appendOnly" && absl::AsciiStrToLower(value) == "true"))
      refuse(name);
  }
}

bool CanCheckpoint(const State& state) { return !WriterFeatures(state.protocol).contains("domainMetadata"); }

Json PlainProtocol() { return {{"minReaderVersion", 1}, {"minWriterVersion", 2}}; }

Json WithFeature(const Json& protocol, const std::string& feature) {
  Features reader = ReaderFeatures(protocol);
  Features writer = WriterFeatures(protocol);
  if (!reader.insert(feature).second) return protocol;
  writer.insert(reader.begin(), reader.end());
  return {{"minReaderVersion", kListingReader},
          {"minWriterVersion", kListingWriter},
          {"readerFeatures", reader},
          {"writerFeatures", writer}};
}

Json GuardingHiddenRows(Json protocol, bool hides_rows) {
  Features writer = WriterFeatures(protocol);
  if (hides_rows ? writer.insert(kHiddenRows).second : writer.erase(kHiddenRows) > 0)
    protocol["writerFeatures"] = writer;
  return protocol;
}

}  // namespace nearjoin::delta
