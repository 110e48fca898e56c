// A Parquet file's footer. Parsed, it takes ten times its size, so a large one is parsed a few row groups at
// a time.
#pragma once

#include <parquet/metadata.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/reading_room.h"
#include "store/parquet/footer.h"
#include "table/file/file_bytes.h"

namespace nearjoin::table {

class FooterWindows {
 public:
  // The footer with only some row groups. It lacks the writer's Arrow schema, which would impose 32-bit
  // offsets, and fixed-size lists in which Arrow cannot read a null.
  struct Window {
    Window(int group, uint64_t bytes) : first_group(group), counted(bytes) {}

    int first_group;
    CountedBytes counted;
    std::shared_ptr<parquet::FileMetaData> metadata;
  };

  explicit FooterWindows(BufferPtr footer);

  // Only for the columns.
  const parquet::FileMetaData& first() const { return *first_->metadata; }
  const std::shared_ptr<const arrow::KeyValueMetadata>& notes() const { return notes_; }
  // The first row of each group, and then the number of rows.
  const std::vector<uint64_t>& group_starts() const { return group_starts_; }
  // What it holds beyond the footer of a usual file.
  uint64_t unusual_bytes() const;

  // It lasts until another window is asked for.
  const Window& Around(int group) const;
  // The group after the window's last.
  int EndOfWindow(int group) const;

 private:
  void AddGroup(int64_t rows);
  std::unique_ptr<Window> Parse(size_t window) const;
  size_t WindowOf(int group) const;

  BufferPtr footer_;
  std::optional<FooterFrame> frame_;  // Unless the footer is small.
  // Where each window begins, and then where the last ends.
  std::vector<int> first_groups_;
  std::vector<uint64_t> offsets_;
  std::vector<uint64_t> group_starts_{0};
  std::shared_ptr<const arrow::KeyValueMetadata> notes_;
  std::unique_ptr<Window> first_;
  mutable std::unique_ptr<Window> latest_;
};

}  // namespace nearjoin::table
