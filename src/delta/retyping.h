// All files of a partitioned table must hold a column in one type. This copies those that would not, once a
// publication is in the log. The copies lie among the job's own files, and the same entry adds them.
//
// A copy that only adds columns of nulls is optional: Delta's readers fill those in, and only readers of
// plain files gain by it. It is left out if it fails, or if such copies are too many or too slow.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/arithmetic.h"
#include "delta/actions.h"
#include "delta/publish.h"
#include "store/deadline.h"

namespace nearjoin::delta {

// Tags an `add` with the columns that its file leaves out for want of a type.
void NoteUntyped(Json& add, const arrow::Schema& columns);

// Call its methods inside Parsing. It reads and copies no file twice, so that a job which has lost the race
// for a version is quick enough to win the next. It returns only copies that it has read back.
class Retyping {
 public:
  // For all optional copies together.
  static constexpr size_t kMostOptionalFiles = 2000;
  static constexpr uint64_t kMostOptionalBytes = 256 * kMiB;
  static constexpr double kMostOptionalSeconds = 20;

  Retyping(Store& store, const std::string& url, const Publication& publication,
           std::function<double()> clock = deadline::Now)
      : store_(store), url_(url), publication_(publication), clock_(std::move(clock)) {}

  // The publication, in the types that another job has given the table since this one wrote its files.
  // Throws kUsage if it does not fit them, and kInput if a value does not.
  Publication Fitted(const PinnedOutput& table);

  // A job leaves out a column that has only a stand-in type, and another tool writes it in that type. Where
  // `schema` gives that column its own, either file is copied with nulls of it. Returns the copies, by the
  // files that they replace. Throws kUsage if a file has a value there, in a row that is not deleted.
  // Lists without items are also copied once their items get a type.
  std::map<State::Files::key_type, NewFile> WithoutStandIns(const State& state, const std::string& schema);

  // Another tool's vacuum may have deleted a copy. False if that was optional, and is left out from now on.
  // Throws kInput for any other.
  bool StillHasCopies();

 private:
  // What a file has in a column.
  enum class Content { kAbsent, kNulls, kValues };
  using HasValue = std::function<bool(const arrow::Array&, int64_t row)>;

  struct Order {
    std::string original;
    uint64_t size = 0;
    std::string partition_value;
    Names blanks;
    bool is_optional = true;
  };
  struct Copy {
    NewFile file;
    bool is_optional = true;
  };

  Content ContentOf(const std::string& path, const Json& add, const std::shared_ptr<arrow::Field>& column,
                    const HasValue& has_value) const;
  std::string UrlOf(const std::string& path) const;
  ObjectInfo Find(const std::string& path) const;
  std::string PathOf(const Order& order, const arrow::Schema& columns) const;

  // One for each order. Empty for those that are left out.
  std::vector<std::optional<NewFile>> CopyAll(const std::vector<Order>& orders, const arrow::Schema& columns);
  // Runs a step of the copy at `path`, unless that is settled. If it fails, an optional copy is left out.
  void Advance(const Order& order, const std::string& path, const std::function<void()>& step);
  void OutlastingBriefFaults(const std::function<void()>& step) const;
  bool AdoptEarlier(const std::string& path);
  void Write(const Order& order, const arrow::Schema& columns, const std::string& path);
  bool ReadBack(const Order& order, const std::string& path);
  void LeaveOut(const std::string& path, std::string_view reason);

  Store& store_;
  const std::string& url_;
  const Publication& publication_;
  std::function<double()> clock_;
  double optional_seconds_left_ = kMostOptionalSeconds;
  std::map<std::string, Copy> copies_;                                          // By path.
  Names left_out_;                                                              // Paths.
  std::map<std::pair<State::Files::key_type, std::string>, Content> contents_;  // By file and column.
  std::map<std::pair<State::Files::key_type, std::string>, Content> items_;     // It has the items of lists.
};

}  // namespace nearjoin::delta
