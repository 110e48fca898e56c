#include "base/process_limits.h"

#include <sys/resource.h>

namespace nearjoin {
namespace {

rlim_t LimitOn(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

}  // namespace

uint64_t OpenFileLimit() { return LimitOn(RLIMIT_NOFILE); }

bool HasMemoryLimit() { return LimitOn(RLIMIT_AS) != RLIM_INFINITY || LimitOn(RLIMIT_DATA) != RLIM_INFINITY; }

}  // namespace nearjoin
