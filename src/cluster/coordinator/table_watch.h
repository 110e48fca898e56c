// Finds out which tables are out of this coordinator's reach, by looking at them again and again.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/scope.h"

namespace nearjoin {

// Throws unless the store of that table answers.
void ProbeStoreOf(Store& store, const std::string& url);

class TableWatch {
 public:
  struct Pace {
    int looks_at_once;     // Each may hold a thread until its deadline.
    double pause_seconds;  // Before each look at one table.
    double dead_seconds;   // Of failed looks in a row.
  };

  TableWatch(Runtime& runtime, Pace pace) : runtime_(runtime), pace_(pace) {}

  // It is then watched for a while. A small `file` of it is read if one is given, since a mount that has lost
  // its server may still know names.
  void Suspect(const std::string& url, const std::string& file = "");
  const std::set<std::string>& dead() const { return dead_; }
  // One whose bucket has refused every look for as long, but may only be busy. Or nothing.
  std::string Refusing() const;

 private:
  struct Watched {
    std::string file;
    double named_at = 0;
    std::optional<double> failing_since;
    std::optional<double> refusing_since;  // A busy bucket counts too.
    double refusing_until = 0;             // That grows stale during long looks at other tables.
  };

  void LookLater(const std::string& url);
  Detached LookAtDue();

  Runtime& runtime_;
  const Pace pace_;
  std::map<std::string, Watched> watched_;
  std::deque<std::string> due_;
  std::set<std::string> dead_;
  int looks_ = 0;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
