// The bodies of S3 requests and replies, as the streams that the AWS SDK wants, with no copy in between.
#pragma once

#include <aws/core/utils/stream/PreallocatedStreamBuf.h>

#include <algorithm>
#include <functional>
#include <sstream>
#include <string_view>
#include <utility>

#include "store/deadline.h"

namespace nearjoin {

class RequestBody final : private Aws::Utils::Stream::PreallocatedStreamBuf, public Aws::IOStream {
 public:
  explicit RequestBody(std::string_view bytes)
      : PreallocatedStreamBuf(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                              bytes.size()),
        Aws::IOStream(this) {}

 private:
  std::streamsize xsgetn(char* bytes, std::streamsize count) override {
    const auto held = deadline::HoldCaller();
    return PreallocatedStreamBuf::xsgetn(bytes, count);
  }
};

// Passes each piece on as it arrives. An error's body comes the same way, so the start is also kept for the
// SDK to read back.
class ReplyBody final : private std::stringbuf, public Aws::IOStream {
 public:
  explicit ReplyBody(std::function<void(std::string_view)> take)
      : Aws::IOStream(this), take_(std::move(take)) {}

 private:
  std::streamsize xsputn(const char* bytes, std::streamsize count) override {
    const auto held = deadline::HoldCaller();
    room_ -= std::stringbuf::xsputn(bytes, std::min(count, room_));
    take_(std::string_view(bytes, count));
    return count;
  }

  std::function<void(std::string_view)> take_;
  std::streamsize room_ = 4096;
};

}  // namespace nearjoin
