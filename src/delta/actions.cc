#include "delta/actions.h"

#include <arrow/util/uri.h>

#include <ranges>

#include "base/checksum.h"
#include "delta/layout.h"
#include "store/store.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

constexpr std::string_view kEntryOpening = R"({"commitInfo":{)";

// One spelling for all the ways in which a log can name a file: relative to the table if it lies there.
std::string PlainPath(const std::string& table_url, const std::string& encoded) {
  std::string path = DecodePath(encoded);
  if (!HasScheme(encoded) && !path.starts_with('/') && path.find("./") == std::string::npos &&
      path.find("//") == std::string::npos) {
    return path;
  }
  try {
    path = ResolvePath(table_url, encoded);
  } catch (const Error&) {
    return path;  // A file in a store that cannot be read is no fault once it has been removed.
  }
  if (!IsWithin(path, table_url)) {
    // Writers may reach the table by way of different symbolic links.
    const std::string table = FollowLinks(table_url);
    const std::string target = FollowLinks(path);
    return !table.empty() && target.starts_with(table + "/") ? target.substr(table.size() + 1) : path;
  }
  return path.substr(std::min(path.size(), table_url.size() + 1));
}

State::Files::key_type FileKey(const std::string& table_url, const Json& file) {
  std::string vector_id;
  if (const auto vector = file.find("deletionVector"); vector != file.end()) {
    vector_id =
        vector->at("storageType").get<std::string>() + vector->at("pathOrInlineDv").get<std::string>();
    if (const Json offset = vector->value("offset", Json()); !offset.is_null())
      vector_id += "@" + offset.dump();
  }
  return {PlainPath(table_url, file.at("path")), vector_id};
}

// Brackets inside strings do not count.
bool IsTooDeep(std::string_view text) {
  constexpr int kMaxDepth = 200;
  int depth = 0;
  bool in_string = false;
  for (size_t i = 0; i < text.size() && depth <= kMaxDepth; ++i) {
    if (text[i] == '"') {
      in_string = !in_string;
    } else if (in_string) {
      i += text[i] == '\\';
    } else {
      depth += (text[i] == '[' || text[i] == '{') - (text[i] == ']' || text[i] == '}');
    }
  }
  return depth > kMaxDepth;
}

void DropNulls(Json& object) {
  for (auto it = object.begin(); it != object.end();) it = it->is_null() ? object.erase(it) : std::next(it);
}

}  // namespace

void State::Apply(const std::string& kind, Json fields) {
  if (kind == "protocol") {
    protocol = std::move(fields);
  } else if (kind == "metaData") {
    metadata = std::move(fields);
  } else if (kind == "txn") {
    const auto application = fields.at("appId").get<std::string>();
    transactions[application] = std::move(fields);
  } else if (kind == "add" && detail != Detail::kMetadata) {
    const auto key = FileKey(url, fields);
    if (const auto parsed = fields.find("stats_parsed"); parsed != fields.end()) {
      fields.emplace("stats", parsed->dump());
      fields.erase("stats_parsed");
    }
    if (detail == Detail::kFiles) fields.erase("stats");
    if (room != nullptr) room->Add(key.first);
    tombstones.erase(key);
    files[key] = std::move(fields);
  } else if (kind == "remove" && detail != Detail::kMetadata) {
    const auto key = FileKey(url, fields);
    files.erase(key);
    if (detail == Detail::kEverything && !IsWithin(key.first, kCompanionRoot))
      tombstones[key] = std::move(fields);
  }
}

std::map<std::string, std::string> State::Properties() const {
  std::map<std::string, std::string> properties;
  if (metadata.is_null()) return properties;
  const Json configuration = metadata.value("configuration", Json::object());
  for (const auto& [name, value] : configuration.items()) {
    if (!value.is_null()) properties[name] = value.get<std::string>();
  }
  return properties;
}

void ParseActions(std::string_view text, const ActionSink& sink) {
  for (const auto range : std::views::split(text, '\n')) {
    const std::string_view line(range.begin(), range.end());
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    Json action = ParseJson(line);
    for (auto& [kind, fields] : action.get_ref<Json::object_t&>()) {
      if (fields.is_null()) continue;
      if (fields.is_object()) DropNulls(fields);
      sink(kind, std::move(fields));
    }
  }
}

std::string FormatAction(const std::string& kind, const Json& fields) {
  return std::format("{{\"{}\":{}}}\n", kind, fields.dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::string SealEntry(std::string_view entry) { return SealJson(entry, kEntryOpening); }

bool IsDamagedEntry(std::string_view entry) { return IsDamagedJson(entry, kEntryOpening); }

std::optional<std::string> GetEntry(Store& store, const std::string& table_url, int64_t version) {
  const std::string url = LogFileUrl(table_url, version);
  auto entry = store.Get(url);
  if (entry && IsDamagedEntry(*entry))
    throw DamagedError(table_url, std::format("{} does not match its checksum", url));
  return entry;
}

Json ParseJson(std::string_view text) {
  if (IsTooDeep(text)) throw std::domain_error("its JSON is nested too deeply");
  // The parser would stop there, and a file with a hole of zeros would lose what follows.
  if (text.find('\0') != std::string_view::npos) throw std::domain_error("its JSON holds a zero byte");
  return Json::parse(text);
}

uint64_t Count(const Json& number) {
  if (!number.is_number_integer() || number.get<int64_t>() < 0) {
    throw std::domain_error("a size or count is not a whole number from 0 up");
  }
  return number.get<uint64_t>();
}

// Other writers leave the '=' of a partition's folder as it is, and some match an add to its remove by
// spelling.
std::string EncodePath(std::string_view path) {
  std::string encoded;
  for (size_t end = 0; (end = path.find_first_of("/=")) != std::string_view::npos;
       path.remove_prefix(end + 1))
    encoded += arrow::util::UriEscape(path.substr(0, end)) + path[end];
  return encoded + arrow::util::UriEscape(path);
}

std::string DecodePath(std::string_view encoded) { return arrow::util::UriUnescape(encoded); }

std::string ResolvePath(const std::string& folder, const std::string& encoded) {
  // NormalizeUrl decodes a file: URL itself.
  if (HasScheme(encoded)) return NormalizeUrl(encoded.starts_with("file:") ? encoded : DecodePath(encoded));
  if (!encoded.starts_with('/')) return NormalizeUrl(folder + "/" + DecodePath(encoded));
  const std::string bucket = IsS3(folder) ? folder.substr(0, folder.find('/', kS3Scheme.size())) : "";
  return NormalizeUrl(bucket + DecodePath(encoded));
}

Error DamagedError(const std::string& table_url, std::string_view cause) {
  return {ErrorKind::kInput, std::format("the Delta table {} is damaged: {}", table_url, cause),
          "restore it from a backup, or write the table again"};
}

Error WrittenMeanwhileError(const std::string& entry_url) {
  return {ErrorKind::kUnavailable, std::format("{} was written while the log was being read", entry_url),
          "try again"};
}

Json RemoveAction(const Json& add, int64_t now_ms) {
  Json remove = {{"deletionTimestamp", now_ms}, {"dataChange", true}, {"extendedFileMetadata", true}};
  for (const char* name : {"path", "partitionValues", "size", "tags", "deletionVector"}) {
    if (add.contains(name)) remove[name] = add[name];
  }
  return remove;
}

}  // namespace nearjoin::delta
