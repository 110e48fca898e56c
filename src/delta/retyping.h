// All files of a partitioned table must hold a column in one type. This copies those that would not, once a
// publication is in the log. The copies lie among the job's own files, and the same entry adds them.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "delta/actions.h"
#include "delta/publish.h"

namespace nearjoin::delta {

// Tags an `add` with the columns that its file leaves out for want of a type.
void NoteUntyped(Json& add, const arrow::Schema& columns);

// Call its methods inside Parsing. It reads and copies no file twice, so that a job which has lost the race
// for a version is quick enough to win the next.
class Retyping {
 public:
  Retyping(Store& store, const std::string& url, const Publication& publication)
      : store_(store), url_(url), publication_(publication) {}

  // The publication, in the types that another job has given the table since this one wrote its files.
  // Throws kUsage if it does not fit them, and kInput if a value does not.
  Publication Fitted(const PinnedOutput& table);

  // A job leaves out a column that has only a stand-in type, and another tool writes it in that type. Where
  // `schema` gives that column its own, either file is copied with nulls of it. Returns the copies, by the
  // files that they replace. Throws kUsage if a file has a value there, in a row that is not deleted.
  // Likewise, lists without items are copied once their items get a type.
  std::map<State::Files::key_type, NewFile> WithoutStandIns(const State& state, const std::string& schema);

  // Throws kInput if a copy has been deleted, as by another tool's vacuum.
  void RequireCopies() const;

 private:
  // What a file has in a column.
  enum class Content { kAbsent, kNulls, kValues };
  using HasValue = std::function<bool(const arrow::Array&, int64_t row)>;

  Content ContentOf(const std::string& path, const Json& add, const std::shared_ptr<arrow::Field>& column,
                    const HasValue& has_value) const;
  std::string UrlOf(const std::string& path) const;
  ObjectInfo Find(const std::string& path) const;
  NewFile Copy(const std::string& original, const std::string& partition_value, const arrow::Schema& columns,
               const Names& blanks);

  Store& store_;
  const std::string& url_;
  const Publication& publication_;
  std::map<std::string, NewFile> copies_;                                       // By path.
  std::map<std::pair<State::Files::key_type, std::string>, Content> contents_;  // By file and column.
  std::map<std::pair<State::Files::key_type, std::string>, Content> items_;     // Likewise, within lists.
};

}  // namespace nearjoin::delta
