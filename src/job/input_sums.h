// A link, a chmod and a write under the old times all move a file's change time alike. Only its earlier bytes
// tell them apart. So the leader takes checksums of a job's inputs while the job waits, and workers read on
// past a new change time where those prove that the bytes are the same.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// The inputs' bytes are numbered in blocks of a MiB. Stores the checksums of `count` blocks from `first` on,
// and returns whether more follow. Files on S3 need none.
bool StoreInputSums(Store& store, const Plan& plan, uint64_t first, uint64_t count);

// Reads from `store`, which must outlive it, with the help of that job's checksums.
std::unique_ptr<Store> WithInputSums(Store& store, const std::string& state_url, const std::string& job_id);

}  // namespace nearjoin
