#include "store/page_cache.h"

#include <uv.h>

#include "base/free_memory.h"

namespace nearjoin {

bool PageCacheHolds(uint64_t bytes) { return ProcessMemory() > 0 && bytes <= uv_get_available_memory(); }

}  // namespace nearjoin
