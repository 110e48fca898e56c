// How a task reads an input table, and writes a part of the output.
#pragma once

#include <functional>
#include <span>

#include "base/pool.h"
#include "base/reading_room.h"
#include "plan/plan.pb.h"
#include "store/scratch.h"
#include "store/store.h"
#include "table/rows.h"

namespace nearjoin {

class Cache;

// What a task may use.
struct Resources {
  Store& store;
  Pool& pool;
  Scratch& scratch;
  Cache* cache = nullptr;
};

// Runs a write to the job's records. It is not the job's fault if a cluster's --state refuses the write, so
// that error is turned into one that is tried again.
void WriteToState(const Plan& plan, const std::function<void()>& write);

// See Receipt::balance.
uint64_t SumOfPositions(std::span<const uint64_t> positions);

// What a worker's reads for this plan may take beyond their usual sizes.
ReadingRoom RoomForReads(const Plan& plan);

// Reads a range, and lists the rows that it skips in the receipt and in the job's records. The rows that the
// output must account for go into the receipt's balance.
Rows ReadAndList(Store& store, ReadingRoom& room, const Plan& plan, const Snapshot& table,
                 const RowRange& range, Receipt& receipt);

struct WrittenPart {
  Part part;
  uint32_t crc = 0;

  void AddTo(Receipt& receipt) const;
};

// `name` is unique to the attempt. See EncodeParquet for the rest.
WrittenPart WritePart(Store& store, const Plan& plan, const std::string& name, const arrow::RecordBatch& rows,
                      const std::shared_ptr<arrow::Schema>& schema, const std::string& recurring = "",
                      Pool* pool = nullptr);

}  // namespace nearjoin
