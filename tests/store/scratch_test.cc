#include "store/scratch.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "base/arithmetic.h"
#include "store/temporary_folder.h"
#include "support/errors.h"
#include "support/memory_disk.h"

namespace nearjoin {
namespace {

std::string RandomBytes(std::mt19937_64& random, size_t count) {
  std::string bytes(count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

void ExpectAnyExtentsBack(Caching caching) {
  const TemporaryFolder folder;
  Scratch scratch(OpenDisk(folder.path()), 64 * kMiB);
  std::mt19937_64 random(1);
  for (const size_t most_piece : {1, 100, 5000, 700'000}) {
    ScratchFile file(scratch, caching);
    std::string all;
    for (int piece = 0; piece < 8; ++piece) {
      const std::string bytes = RandomBytes(random, random() % (most_piece + 1));
      file.Append(bytes);
      all += bytes;
    }
    file.Finish();
    for (const size_t stride : {most_piece / 50 + 1, most_piece, 8 * most_piece}) {
      std::string found(all.size(), '?');
      std::string expected = found;
      std::vector<ScratchFile::Extent> extents;
      for (size_t at = random() % stride; at < all.size(); at += random() % stride + 1) {
        const size_t size = std::min(random() % (stride + 1), all.size() - at);
        extents.push_back({at, std::span(found).subspan(at, size)});
        expected.replace(at, size, all, at, size);
        at += size;
      }
      file.Read(extents);
      EXPECT_TRUE(found == expected) << most_piece << " " << stride;
    }
  }
}

TEST(Scratch, GivesBackAnyExtentsOfWhatWasWritten) {
  ExpectAnyExtentsBack(Caching::kCached);
  ExpectAnyExtentsBack(Caching::kUncached);
}

TEST(Scratch, ItsFilesHaveNoNameAndGiveTheirRoomBack) {
  const TemporaryFolder folder;
  Scratch scratch(OpenDisk(folder.path()), kMiB);
  for (int round = 0; round < 3; ++round) {
    ScratchFile file(scratch);
    file.Append(std::string(kMiB, 'a'));
    file.Finish();
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
    EXPECT_THAT([&] { ScratchFile(scratch).Append(std::string(kMiB, 'b')); },
                Fails(ErrorKind::kInput, "are full"));
  }
  EXPECT_EQ(scratch.held_bytes(), 0);
}

// The system's files that this process has open in the folder.
std::vector<struct stat> OpenIn(const std::filesystem::path& folder) {
  std::vector<struct stat> files;
  for (const auto& link : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::filesystem::read_symlink(link).parent_path() == std::filesystem::canonical(folder))
      stat(link.path().c_str(), &files.emplace_back());
  }
  return files;
}

struct PartlyCachedScratch : testing::Test {
  PartlyCachedScratch() {
    file.Append(all);
    file.Finish();
  }

  std::unique_ptr<MemoryDisk> owned = std::make_unique<MemoryDisk>();
  MemoryDisk* disk = owned.get();
  Scratch scratch{std::move(owned), 4 * kMiB};
  std::mt19937_64 random{5};
  std::string all = RandomBytes(random, 2 * kMiB);
  ScratchFile file{scratch};
};

TEST_F(PartlyCachedScratch, GivesBackExtentsOfWhichTheCacheHasOnlyTheFirst) {
  constexpr size_t kStep = 64 << 10;
  for (const size_t cached : {size_t{0}, kMiB + 100, 2 * kMiB}) {
    disk->cached_bytes = cached;
    disk->prefetches = 0;
    std::string found(all.size(), '?');
    std::vector<ScratchFile::Extent> extents;
    for (size_t at = 0; at < all.size(); at += kStep)
      extents.push_back({at, std::span(found).subspan(at, 1000)});
    file.Read(extents);
    for (size_t at = 0; at < all.size(); at += kStep) EXPECT_EQ(found.substr(at, 1000), all.substr(at, 1000));
    EXPECT_EQ(disk->prefetches, DivideUp(all.size() - cached, kStep));
  }
}

TEST_F(PartlyCachedScratch, AStartedReadAsksTheDiskForAllThatItLacksInFewRequests) {
  constexpr size_t kStep = 8 << 10;
  disk->cached_bytes = kMiB;
  std::string found(all.size(), '?');
  std::vector<ScratchFile::Extent> extents;
  for (size_t at = 0; at < all.size(); at += kStep)
    extents.push_back({at, std::span(found).subspan(at, 1000)});
  const ScratchFile::StartedRead read(file, extents);
  EXPECT_EQ(disk->prefetches, 5);
  EXPECT_EQ(found.substr(kMiB), std::string(kMiB, '?'));
  read.Finish();
  EXPECT_EQ(disk->prefetches, 5);
  for (size_t at = 0; at < all.size(); at += kStep) EXPECT_EQ(found.substr(at, 1000), all.substr(at, 1000));
}

TEST(Scratch, ManyFilesTakeFewDescriptorsAndOnlyTheRoomOfThoseThatLive) {
  const TemporaryFolder folder;
  Scratch scratch(OpenDisk(folder.path()), 1024 * kMiB);
  std::mt19937_64 random(3);
  std::vector<std::pair<std::unique_ptr<ScratchFile>, std::string>> files(100);
  for (int round = 0; round < 400; ++round) {
    auto& [file, bytes] = files[random() % files.size()];
    bytes = RandomBytes(random, random() % (round % 20 == 0 ? 5 * kMiB : 20'000));
    file = std::make_unique<ScratchFile>(scratch, round % 3 == 0 ? Caching::kUncached : Caching::kCached);
    file->Append(bytes);
    file->Finish();
  }
  for (const auto& [file, bytes] : files) {
    std::string found(bytes.size(), '?');
    const ScratchFile::Extent whole{0, found};
    if (file) file->Read({&whole, 1});
    EXPECT_TRUE(found == bytes);
  }
  EXPECT_LE(OpenIn(folder.path()).size(), 16);
  uint64_t taken = 0;
  for (const struct stat& file : OpenIn(folder.path())) taken += file.st_blocks * 512;
  EXPECT_LE(taken, scratch.held_bytes() + kMiB);
  files.clear();
  EXPECT_EQ(OpenIn(folder.path()).size(), 0);
}

TEST(Scratch, NoticesAnyFlippedBit) {
  auto owned = std::make_unique<MemoryDisk>();
  MemoryDisk& disk = *owned;
  Scratch scratch(std::move(owned), kMiB);
  std::mt19937_64 random(2);
  std::string bytes = RandomBytes(random, 10'000);
  ScratchFile file(scratch);
  file.Append(bytes);
  file.Finish();
  const ScratchFile::Extent whole{0, bytes};
  for (size_t at = 0; at < bytes.size(); at += 1 + random() % 16) {
    disk.on_read = [&](std::span<char> read) { read[at] = static_cast<char>(read[at] ^ 1 << random() % 8); };
    EXPECT_THAT([&] { file.Read({&whole, 1}); }, Fails(ErrorKind::kInput, "fails its checksum"));
  }
}

TEST(Scratch, RoomThatWaitsToBeGivenBackDoesNotPileUp) {
  const TemporaryFolder folder;
  Scratch scratch(OpenDisk(folder.path(), /*later=*/[](const auto&) {}), 8 * kMiB);
  for (int round = 0; round < 10; ++round) {
    ScratchFile file(scratch);
    file.Append(std::string(8 * kMiB, 'a'));
    file.Finish();
  }
  uint64_t taken = 0;
  for (const struct stat& file : OpenIn(folder.path())) taken += file.st_blocks * 512;
  EXPECT_LE(taken, 9 * kMiB);
}

TEST(Scratch, ALackOfOpenFilesIsAPassingFault) {
  const TemporaryFolder folder;
  Scratch scratch(OpenDisk(folder.path()), kMiB);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const auto make_with_no_files = [&] {
    const absl::Cleanup restore = [&] { setrlimit(RLIMIT_NOFILE, &usual); };
    const rlimit none{0, usual.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
    const ScratchFile file(scratch);
  };
  const auto make = [&] { const ScratchFile file(scratch); };
  make();
  EXPECT_THAT(make_with_no_files, Fails(ErrorKind::kUnavailable, "open files"));
  EXPECT_NO_THROW(make());
}

TEST(Scratch, AFolderThatIsGoneIsNamed) {
  Scratch scratch(OpenDisk("/no/such/folder"), kMiB);
  EXPECT_FALSE(RoomIn("/no/such/folder"));
  EXPECT_THAT([&] { const ScratchFile file(scratch); }, Fails(ErrorKind::kInput, "/no/such/folder"));
}

TEST(Scratch, AWriteThatLacksRoomTakesThatOfTheNewestSpareFiles) {
  Scratch scratch(std::make_unique<MemoryDisk>(), 4 * kMiB);
  const auto write = [&](uint64_t bytes) {
    auto file = std::make_unique<ScratchFile>(scratch);
    file->Append(std::string(bytes, 'x'));
    file->Finish();
    return file;
  };
  const SpareFile oldest(scratch, write(kMiB));
  const SpareFile middle(scratch, write(kMiB));
  const SpareFile newest(scratch, write(kMiB));
  const auto firm = write(2 * kMiB + 1);
  EXPECT_NE(oldest.Get(), nullptr);
  EXPECT_EQ(middle.Get(), nullptr);
  EXPECT_EQ(newest.Get(), nullptr);
  EXPECT_EQ(scratch.held_bytes(), 3 * kMiB + 1);
  EXPECT_THAT([&] { write(2 * kMiB); }, Fails(ErrorKind::kInput));
  EXPECT_EQ(scratch.held_bytes(), firm->size());
  EXPECT_EQ(scratch.failed_reads(), 0);
}

}  // namespace
}  // namespace nearjoin
