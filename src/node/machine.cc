#include "node/machine.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <uv.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <format>
#include <span>
#include <thread>

#include "base/arithmetic.h"
#include "base/error.h"
#include "base/free_memory.h"
#include "base/page_range.h"
#include "base/process_limits.h"
#include "base/small_heap.h"
#include "node/cgroup.h"
#include "store/disk.h"
#include "store/url.h"

namespace nearjoin {
namespace {

bool follows_parent = false;

}  // namespace

uint32_t AvailableCores() { return std::min<uint64_t>(uv_available_parallelism(), ReadCgroupLimits().cores); }

uint64_t DefaultMemoryBytes() {
  return std::min(uv_get_total_memory(), ReadCgroupLimits().memory_bytes) / 5 * 4;
}

ScratchOptions WithDefaults(ScratchOptions scratch, uint32_t sharers) {
  if (scratch.folder.empty()) {
    // /tmp is often in memory.
    const char* temporary = std::getenv("TMPDIR");
    scratch.folder = temporary != nullptr && *temporary != '\0' ? temporary : "/var/tmp";
  } else if (scratch.most_bytes != 0 && !RoomIn(scratch.folder)) {
    throw Error(ErrorKind::kUsage,
                std::format("--scratch {} is not a folder that can be written", scratch.folder));
  }
  scratch.folder = std::filesystem::absolute(scratch.folder);
  const FolderRoom room = RoomIn(scratch.folder).value_or(FolderRoom());
  if (!scratch.most_bytes) scratch.most_bytes = room.is_in_memory ? 0 : room.free_bytes / 5 * 4 / sharers;
  return scratch;
}

uint64_t MemoryBeside(const ScratchOptions& scratch, uint64_t memory_bytes) {
  const uint64_t taken =
      RoomIn(scratch.folder).value_or(FolderRoom()).is_in_memory ? scratch.most_bytes.value_or(0) : 0;
  if (taken < memory_bytes) return memory_bytes - taken;
  throw Error(ErrorKind::kUsage,
              std::format("{} is in memory, and --scratch-size would take all of --memory", scratch.folder),
              "give --scratch a folder on a disk");
}

CacheOptions WithDefaults(CacheOptions cache, uint32_t sharers) {
  if (cache.folder.empty()) return cache;
  std::error_code unseen;
  if (!IsS3(cache.folder)) std::filesystem::create_directories(cache.folder, unseen);
  const auto room = RoomIn(cache.folder);
  if (!room) {
    throw Error(ErrorKind::kUsage,
                std::format("--cache {} is not a folder that can be written", cache.folder),
                "name one on a local disk");
  }
  cache.folder = std::filesystem::absolute(cache.folder);
  // This fits beside the default scratch.
  if (cache.most_bytes == 0) cache.most_bytes = room->free_bytes / 6 / sharers;
  return cache;
}

uint32_t DefaultThreads(uint32_t cores, uint64_t memory_bytes) {
  constexpr uint64_t kBytesPerThread = 48 * kMiB;
  return std::max<uint64_t>(1, std::min<uint64_t>(cores, memory_bytes / kBytesPerThread));
}

void TuneAllocators(uint64_t memory_bytes, uint32_t threads) {
  // Each arena may keep a few blocks below the threshold. Larger ones go back to the system when freed,
  // at the price of page faults when they are needed again.
  const uint32_t arenas = threads + 1;
  const uint64_t threshold = std::clamp(memory_bytes / 64 / arenas, kMiB / 4, 32 * kMiB);
  mallopt(M_ARENA_MAX, static_cast<int>(arenas));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(threshold));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(2 * threshold));
  // It sets addresses aside, which such a limit counts.
  if (!HasMemoryLimit()) small_heap.Open(memory_bytes, arenas);
  // Before glibc 2.38, aligned blocks leave holes that are never used again, and only a trim returns them.
  std::thread([memory_bytes] {
    while (const uint64_t resident = ResidentBytes()) {
      // Pages wait for a slow store's next chunk while there is room, and else for the next pass's stripe.
      const int patience = resident > memory_bytes / 8 * 7 ? 0 : resident > memory_bytes / 2 ? 300 : 10'000;
      PageRange::ReleaseIdle(std::chrono::milliseconds(patience));
      // A pass can load in a tenth of a second.
      TrimIfGrown();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }).detach();
}

void ReleaseStartUpPages() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
        // The program itself has no name. It keeps its pages, and so a debugger its breakpoints.
        if (*object->dlpi_name == '\0') return 0;
        const auto page = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
        for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
          // Only whole pages, which hold nothing but the file's own bytes.
          const uint64_t first = RoundUp(object->dlpi_addr + segment.p_vaddr, page);
          const uint64_t end = (object->dlpi_addr + segment.p_vaddr + segment.p_filesz) / page * page;
          if (first < end) madvise(std::bit_cast<void*>(first), end - first, MADV_DONTNEED);
        }
        return 0;
      },
      nullptr);
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

bool FollowsParent() { return follows_parent; }

void InterruptWhenParentEnds(pid_t parent) {
  follows_parent = true;
  const auto interrupt = [](int) { kill(getpid(), SIGINT); };
  std::signal(SIGINT, SIG_DFL);  // A shell starts its background jobs with this one ignored.
  std::signal(SIGTERM, interrupt);
  if (std::signal(SIGHUP, interrupt) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // As under nohup.
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() != parent) interrupt(SIGTERM);
}

}  // namespace nearjoin
