#include "search/pairs.h"

#include <format>

namespace nearjoin::search {
namespace {

constexpr std::string_view kOptions[] = {"COSINE",
                                         "DOT",
                                         "L2",
                                         "HAMMING",
                                         "BFLOAT16",
                                         "FLOAT16",
                                         "FLOAT32",
                                         "INT8",
                                         "float64",
                                         "--use-dims",
                                         "--invalid skip",
                                         "string ids",
                                         "--row-ids",
                                         "large k",
                                         "--where on columns",
                                         "--where on lists",
                                         "--where on better scores",
                                         "--where on worse scores",
                                         "threshold",
                                         "-k all",
                                         "--match-on",
                                         "--differ-on",
                                         "--distinct-on",
                                         "--exclude-self",
                                         "--exclude",
                                         "--base-where",
                                         "--query-where",
                                         "--base-columns",
                                         "--keep-unmatched",
                                         "--recall",
                                         "--nprobe"};

// A way for tiles to travel that takes a cluster and some luck need only be reached with each way to probe.
// One that only sizes the room for matches need only be reached with each way to ask for those.
enum Methods { kExact, kApprox, kBoth, kProbing, kMatching };

struct Shortcut {
  std::string_view name;
  Methods methods = kBoth;
  std::vector<std::string_view> never_with;  // The starts of options.
};

std::vector<Shortcut> Shortcuts() {
  const std::vector<std::string_view> without_quarter = {"--where",    "threshold",   "-k all",
                                                         "--match-on", "--differ-on", "--distinct-on",
                                                         "--exclude ", "--nprobe"};
  return {{"pruning"},
          {"wide codes"},
          {"clustered cells"},
          {"strays", kExact, {"--match-on"}},
          {"rotation"},
          {"rough points"},
          {"prefixes"},
          {"sparse rows", kBoth, {"L2", "HAMMING"}},
          {"stretches"},
          {"wrong guesses"},
          {"values on scratch"},
          {"products on scratch"},
          {"passes"},
          {"stripes of chunks"},
          {"stripes of lists"},
          {"kept stripes"},
          {"glance at matches", kMatching},
          {"more matches"},
          {"tie breakers", kBoth, {"--row-ids", "-k all"}},
          {"crowded block"},
          {"smaller blocks", kExact},
          {"streamed queries"},
          {"streamed base", kExact},
          {"recent answers", kExact},
          {"deposited answers", kExact},
          {"a second deal", kBoth, {"--match-on"}},
          {"staircase", kExact, {"--match-on"}},
          {"declined staircase", kExact, {"--match-on"}},
          {"picked rows", kExact, {"--match-on"}},
          {"groups apart", kExact, {"--match-on"}},
          {"slices", kExact, {"--match-on"}},
          {"equal queries", kExact, {"--match-on", "--where"}},
          {"scattered stripes", kExact, {"--match-on"}},
          {"sketches", kExact, {"--match-on"}},
          {"second round", kApprox, {"--nprobe"}},
          {"own list", kApprox},
          {"elevator", kApprox},
          {"inbox", kApprox},
          {"inbox on scratch", kProbing},
          {"joined tiles", kProbing},
          {"no floors", kProbing},
          {"raised floors", kProbing},
          {"returned tiles", kProbing},
          {"early blocks", kProbing, {"--nprobe"}},
          {"rerouted blocks", kProbing, {"--nprobe"}},
          {"pieces", kApprox},
          {"dropped codes", kApprox},
          {"deal by sample", kApprox},
          {"sieve", kApprox, {"--match-on", "--nprobe"}},
          {"spilling", kApprox, {"--match-on", "--nprobe"}},
          {"quarter at the readers", kApprox, without_quarter},
          {"quarter on stripes", kApprox, without_quarter},
          {"distrusted quarter", kApprox, without_quarter},
          {"larger sample", kApprox, {"--nprobe"}},
          {"seeking", kApprox, {"--match-on", "--nprobe"}},
          {"zones", kApprox, {"--match-on", "--nprobe"}},
          {"circles", kApprox, {"--nprobe", "DOT"}},
          {"index", kBoth, {"--match-on", "--invalid"}},
          {"stripes of runs", kBoth, {"--match-on", "--invalid"}},
          {"codes", kBoth, {"--match-on", "--invalid", "--where", "--distinct-on"}}};
}

}  // namespace

std::string NameOfPair(bool is_exact, std::string_view shortcut, std::string_view option) {
  return std::format("{}: {} with {}", is_exact ? "EXACT" : "APPROX", shortcut, option);
}

Names AllowedPairs() {
  Names pairs;
  for (const auto& [name, methods, never_with] : Shortcuts()) {
    for (const std::string_view option : kOptions) {
      if (std::ranges::any_of(never_with,
                              [&](auto start) { return (std::string(option) + ' ').starts_with(start); }))
        continue;
      if (methods == kProbing && option != "--recall" && option != "--nprobe") continue;
      if (methods == kMatching && option != "threshold" && option != "-k all") continue;
      if (methods != kExact) pairs.insert(NameOfPair(false, name, option));
      if (methods != kApprox && option != "--recall" && option != "--nprobe")
        pairs.insert(NameOfPair(true, name, option));
    }
  }
  for (const bool is_exact : {false, true}) {
    for (const char* option : {"COSINE", "DOT", "L2", "HAMMING", "string ids", "--row-ids", "--invalid skip",
                               "--prefer", "--match-on", "--differ-on", "--base-where", "--base-columns"})
      pairs.insert(NameOfPair(is_exact, "groups of copies", std::format("dedup {}", option)));
    for (const char* shortcut : {"pruning", "sparse rows", "values on scratch", "stripes of lists"})
      pairs.insert(NameOfPair(is_exact, shortcut, "dedup"));
  }
  for (const char* shortcut :
       {"staircase", "slices", "sketches", "passes", "streamed base", "streamed queries"})
    pairs.insert(NameOfPair(/*is_exact=*/true, shortcut, "dedup"));
  for (const char* shortcut : {"sieve", "spilling", "own list", "second round", "elevator", "inbox"})
    pairs.insert(NameOfPair(/*is_exact=*/false, shortcut, "dedup"));
  return pairs;
}

}  // namespace nearjoin::search
