// Writes and deletes the notes of job/readers.h in the background, since no job may depend on writes to a
// table that it only reads.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/scope.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class NoteKeeper {
 public:
  explicit NoteKeeper(Runtime& runtime) : runtime_(runtime) {}

  // Until Drop, it tries again after each passing fault. A run is kept only once.
  Detached Keep(std::shared_ptr<const Plan> plan);
  // Keep, for a draft. Ends after the first try, or after a while. False if the draft should be made again,
  // since a version that it reads was replaced before its note was there.
  Future<bool> Precede(const Plan& draft);
  // Ends once the notes are deleted, or after a while. What stays is left to `clean`.
  Future<> Drop(const Plan& plan);

 private:
  struct Reader {
    bool has_ended = false;
    Future<bool>::Promise on_tried;
    Future<>::Promise on_deleted;
  };

  struct Kept {
    std::shared_ptr<Reader> reader;
    Future<>::Promise on_ended;  // Owns the coroutine, which therefore must not own it.
  };

  // For the jobs that read the same buckets, so that one which hangs holds up no other's notes.
  struct Line {
    size_t calls = 0;  // Running or waiting.
    std::deque<Future<>::Promise> waiting;
  };

  // Only a few run at once, so that a store that hangs leaves threads for the jobs.
  Future<bool> SucceedsInTurn(Line& line, std::function<void()> work, bool is_urgent);

  Runtime& runtime_;
  std::map<std::string, Kept> readers_;  // By run.
  std::map<std::set<std::string>, Line> lines_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
