// A disk in memory, which a test can make fail.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "store/disk.h"

namespace nearjoin {

class MemoryDisk final : public Disk {
 public:
  // Both may throw, and the second may change what was read. Making a file is a write of no bytes.
  std::function<void(size_t bytes)> on_write = [](size_t /*bytes*/) {};
  std::function<void(std::span<char> bytes)> on_read = [](std::span<char> /*bytes*/) {};
  uint64_t cached_bytes = 0;  // At the start of each file.
  std::atomic<size_t> prefetches = 0;

  std::string name() const override { return "/scratch"; }
  std::unique_ptr<File> Create() override {
    on_write(0);
    return std::make_unique<MemoryFile>(*this);
  }

 private:
  class MemoryFile final : public File {
   public:
    explicit MemoryFile(MemoryDisk& disk) : disk_(disk) {}

    void Append(std::string_view bytes) override {
      disk_.on_write(bytes.size());
      bytes_ += bytes;
    }
    void Read(uint64_t offset, std::span<char> bytes) const override {
      bytes_.copy(bytes.data(), bytes.size(), offset);
      disk_.on_read(bytes);
    }
    bool ReadAtOnce(uint64_t offset, std::span<char> bytes) const override {
      if (offset + bytes.size() > disk_.cached_bytes) return false;
      Read(offset, bytes);
      return true;
    }
    void Prefetch(uint64_t /*offset*/, uint64_t /*size*/) const override { ++disk_.prefetches; }

   private:
    MemoryDisk& disk_;
    std::string bytes_;
  };
};

}  // namespace nearjoin
