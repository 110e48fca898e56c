// `verify` on many machines, in steps that hand on what they find through a folder of the store.
#pragma once

#include <string>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "tools/share.h"
#include "tools/verdict.h"

namespace nearjoin::tools {

// Each step needs the one before it to have ended, and may be done again, anywhere.
class VerifySteps {
 public:
  // `store` and `pool` outlive this.
  VerifySteps(Store& store, std::string folder, Pool& pool)
      : store_(store), folder_(std::move(folder)), pool_(pool) {}

  // Once. It begins a new check, to which nothing that the folder held before belongs.
  void Sample(const JobSpec& job, uint64_t sample_size, uint32_t parts) const;
  void ReadResult(const JobSpec& job, Share share) const;
  // Once. It gives the digest of the whole result.
  Digest Gather(const JobSpec& job, uint32_t parts) const;
  void ReadBase(const JobSpec& job, Share share) const;
  Verdict Decide() const;

 private:
  Store& store_;
  std::string folder_;
  Pool& pool_;
};

}  // namespace nearjoin::tools
