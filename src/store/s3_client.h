// The AWS SDK's S3 client as nearjoin sets it up.
#pragma once

#include <aws/s3/S3Client.h>

#include <cstdint>
#include <functional>

#include "store/s3_settings.h"

namespace nearjoin {

// Takes the region from the standard AWS environment and files. Each call of such a client makes one attempt.
Aws::S3::S3ClientConfiguration S3Configuration(const S3Settings& settings);

// While it lives, it takes the place of the timeout of this thread's requests. `may_go_on` gets the bytes
// that one has moved, whenever they change and about once a second.
class Supervision {
 public:
  explicit Supervision(std::function<bool(uint64_t)> may_go_on);
  ~Supervision();
  Supervision(const Supervision&) = delete;
  Supervision& operator=(const Supervision&) = delete;

  bool MayGoOn(uint64_t bytes) {
    has_cut_ = has_cut_ || !may_go_on_(bytes);
    return !has_cut_;
  }
  bool has_cut() const { return has_cut_; }

 private:
  std::function<bool(uint64_t)> may_go_on_;
  bool has_cut_ = false;
};

}  // namespace nearjoin
