#include "table/listing/saved_datasets.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "delta/actions.h"
#include "table/file/file_errors.h"
#include "table/listing/paths.h"

namespace nearjoin::table {
namespace {

using delta::Json;
using Urls = std::set<std::string>;

[[noreturn]] void RefuseSplits(Store& store, const std::string& url) {
  const auto splits = NamingFile(url, [&] {
    return delta::ParseJson(store.Get(url).value_or("")).at("splits").get<std::vector<std::string>>();
  });
  const std::string folder = FolderOf(url);
  throw Error(
      ErrorKind::kInput, std::format("{} holds the splits of a Hugging Face dataset", folder),
      std::format("name one or more of them: {0}/{1}", folder, absl::StrJoin(splits, " " + folder + "/")));
}

// Empty if the folder is not a saved dataset.
std::optional<Urls> DataFilesOf(Store& store, const std::string& folder) {
  const std::string url = folder + "/state.json";
  const auto text = store.Get(url);
  if (!text || text->find("_data_files") == std::string::npos) return std::nullopt;
  return NamingFile(url, [&] {
    const Json state = delta::ParseJson(*text);
    // Early versions saved a selection as all the rows, and a file of the chosen ones' numbers.
    if (!state.value("_indices_data_files", Json()).empty()) {
      throw Error(
          ErrorKind::kInput,
          std::format("{} is a Hugging Face dataset that was saved with a selection of its rows", folder),
          "call flatten_indices() on it, and save it again");
    }
    Urls urls;
    for (const Json& file : state.at("_data_files")) {
      urls.insert(folder + "/" + file.at("filename").get<std::string>());
    }
    return urls;
  });
}

}  // namespace

void DropFilesBesideSavedDatasets(Store& store, std::vector<ObjectInfo>& files, Pool& pool) {
  Urls listed;
  std::map<std::string, std::optional<Urls>> data_files;
  for (const ObjectInfo& file : files) {
    if (NameOf(file.url) == "dataset_dict.json") RefuseSplits(store, file.url);
    if (file.url.ends_with(".arrow")) data_files[FolderOf(file.url)];
  }
  if (data_files.empty()) return;
  for (const ObjectInfo& file : files) listed.insert(file.url);
  std::vector<decltype(data_files)::value_type*> folders;
  folders.reserve(data_files.size());
  for (auto& folder : data_files) folders.push_back(&folder);
  pool.ParallelFor(folders.size(),
                   [&](size_t i) { folders[i]->second = DataFilesOf(store, folders[i]->first); });

  for (const auto& [folder, urls] : data_files) {
    // A glob that leaves the state out may take only some of the files.
    if (!urls || !listed.contains(folder + "/state.json")) continue;
    for (const std::string& url : *urls) {
      if (listed.contains(url)) continue;
      throw Error(ErrorKind::kInput,
                  std::format("{}, a file of a saved Hugging Face dataset, is missing", url),
                  "copy the whole folder again");
    }
  }
  std::erase_if(files, [&](const ObjectInfo& file) {
    const auto folder = data_files.find(FolderOf(file.url));
    return folder != data_files.end() && folder->second && !folder->second->contains(file.url);
  });
}

}  // namespace nearjoin::table
