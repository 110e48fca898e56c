#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>
#include <iostream>

#include "base/error.h"
#include "search/pairs.h"
#include "search/trial.h"

namespace nearjoin::search {
namespace {

constexpr uint64_t kUsualSeeds = 450;

uint64_t Setting(const char* name, uint64_t usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoull(value) : usual;
}

// Choices hold for a whole process, so each seed has its own. That also gives a crash its seed.
class SeedProcess {
 public:
  explicit SeedProcess(uint64_t seed) : output_(std::tmpfile()), pid_(fork()) {
    Require(output_ != nullptr && pid_ >= 0, "a file and a process");
    if (pid_ == 0) RunChild(seed);
  }
  SeedProcess(const SeedProcess&) = delete;
  ~SeedProcess() { std::fclose(output_); }

  Verdict Wait() const {
    int status = 0;
    Require(waitpid(pid_, &status, 0) == pid_, "a child to end");
    if (!WIFEXITED(status)) return {std::format("it died of signal {}", WTERMSIG(status))};
    std::string text(lseek(fileno(output_), 0, SEEK_END), '\0');
    Require(pread(fileno(output_), text.data(), text.size(), 0) == std::ssize(text), "a child's output");
    if (WEXITSTATUS(status) != 0) return {"it failed: " + text};
    return {.pairs = absl::StrSplit(text, '\n')};
  }

 private:
  [[noreturn]] void RunChild(uint64_t seed) const noexcept {
    const auto [failure, pairs] = TrySeed(seed);
    std::fputs((failure + absl::StrJoin(pairs, "\n")).c_str(), output_);
    _exit(std::fflush(output_) == 0 && failure.empty() ? 0 : 1);
  }

  std::FILE* output_;
  pid_t pid_;
};

TEST(Search, EachShortcutGivesRightAnswersWithEachOption) {
  spdlog::set_level(spdlog::level::off);
  const uint64_t first = Setting("NEARJOIN_SEARCH_FIRST", 0);
  const uint64_t end = first + Setting("NEARJOIN_SEARCH_SEEDS", kUsualSeeds);
  const uint64_t at_once = Setting("NEARJOIN_SEARCH_PROCESSES", 8);
  std::map<std::string, int> seeds_of_pair;
  std::deque<SeedProcess> running;
  for (uint64_t seed = first; seed < end; ++seed, running.pop_front()) {
    while (running.size() < std::min(at_once, end - seed)) running.emplace_back(seed + running.size());
    const auto [failure, pairs] = running.front().Wait();
    if (!failure.empty()) ADD_FAILURE() << "Seed " << seed << ": " << failure;
    for (const std::string& pair : pairs) ++seeds_of_pair[pair];
  }
  if (end - first < kUsualSeeds) return;
  std::multimap<int, std::string> by_seeds;
  for (const std::string& pair : AllowedPairs()) {
    by_seeds.emplace(seeds_of_pair[pair], pair);
    if (seeds_of_pair[pair] == 0) ADD_FAILURE() << "No seed reached " << pair;
  }
  std::cout << "Of " << by_seeds.size() << " pairs, the fewest seeds reached these:\n";
  for (const auto& [seeds, pair] : by_seeds | std::views::take(20))
    std::cout << std::format("{:6} {}\n", seeds, pair);
}

}  // namespace
}  // namespace nearjoin::search
