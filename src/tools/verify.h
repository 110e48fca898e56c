// Checks a join's result against its inputs, with a plain brute force that shares no code with the kernel.
#pragma once

#include <cstdint>
#include <utility>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "tools/share.h"
#include "tools/verdict.h"

namespace nearjoin {

// Checks the shape of every query's rows in `job.out()`, a Delta table or one file, and the answers of up to
// `sample_size` queries, picked by `job.seed()`: bit for bit, or under `job.approx()` their scores and
// recall. Many more queries get an Audit. A wrong result is a Verdict; it throws only for what cannot be
// read, or has changed since the join.
tools::Verdict Verify(Store& store, const JobSpec& job, uint64_t sample_size, Pool& pool);

// Checks only the sample, against a share of the base's files and of the result's, and opens few other files.
// The number is the same for all parts that have seen the same sample and result.
std::pair<tools::Findings, uint64_t> VerifyPart(Store& store, const JobSpec& job, uint64_t sample_size,
                                                Share share, Pool& pool);

// The two halves of VerifyPart, neither of which reads beyond its share. The first also sums up the ranks of
// all queries. `given` is what all parts of the first have found.
tools::Findings VerifyResultShare(Store& store, const JobSpec& job, const tools::Pinned& pinned, Share share,
                                  Pool& pool);
tools::Findings VerifyBaseShare(Store& store, const JobSpec& job, const tools::Pinned& pinned,
                                std::span<const tools::Answer> given, Share share, Pool& pool);

}  // namespace nearjoin
