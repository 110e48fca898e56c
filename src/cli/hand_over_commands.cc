#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

#include "cli/commands.h"
#include "cli/options.h"
#include "store/store.h"
#include "store/url.h"

namespace nearjoin {
namespace {

void PutInput(std::string& url, Console& console) {
  const auto store = OpenStore();
  const auto upload = store->StartUpload(NormalizeUrl(url));
  std::string block(size_t{1} << 20, '\0');
  while (std::feof(stdin) == 0) {
    const size_t count = std::fread(block.data(), 1, block.size(), stdin);
    if (std::ferror(stdin) != 0) throw Error(ErrorKind::kInput, "cannot read the standard input");
    upload->Append({block.data(), count});
  }
  upload->Finish();
  console.Record({{"url", url}});
}

struct Removal {
  std::string url;
  std::vector<std::string> spared;
};

void RemoveFolder(Removal& removal, Console& console) {
  const auto store = OpenStore();
  for (const ObjectInfo& file : store->List(NormalizeUrl(removal.url))) {
    if (std::ranges::none_of(removal.spared, [&](const auto& folder) { return IsWithin(file.url, folder); }))
      store->Delete(file.url);
  }
  console.Record({{"url", removal.url}});
}

}  // namespace

// Python's own S3 client cannot ask for encryption, and does not outlive Python. An empty group hides these
// from the help.
void AddHandOverCommands(CLI::App& app, Console& console) {
  const auto [put, url] = AddCommand(app, "s3-put", "Store the standard input", console, PutInput);
  put.group("");
  put.add_option("--url", url, "The object")->required();
  const auto [remove, removal] =
      AddCommand(app, "s3-remove", "Delete a temporary folder", console, RemoveFolder);
  remove.group("");
  remove.add_option("--url", removal.url, "The folder")->required();
  remove.add_option("--spare", removal.spared, "A folder within it that stays");
}

}  // namespace nearjoin
