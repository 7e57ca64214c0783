#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "effects/file_system.h"

namespace godwit::files {

// The checksums of a descriptor's unsynced writes. Network storage can report their loss to a later
// write, with the error that it also gives a write that it merely refuses. Only the stored data
// distinguishes the two.
class WriteChecksums {
 public:
  static std::size_t ComputeChecksum(std::string_view data) {
    return std::hash<std::string_view>()(data);
  }

  // The descriptor is then synced, which bounds the memory.
  bool IsFull() const { return writes_.size() >= kMaxWriteCount; }
  bool IsEmpty() const { return writes_.empty(); }

  void AddWrite(std::uint64_t offset, std::uint64_t length, std::size_t checksum) {
    RemoveWrites(offset, offset + length);
    writes_.emplace(offset, Write{length, checksum});
  }

  // Removes those that overlap the range from `begin` to `end`, which is being modified.
  void RemoveWrites(std::uint64_t begin, std::uint64_t end) {
    auto first = writes_.lower_bound(begin);
    if (first != writes_.begin()) {
      const auto& [offset, write] = *std::prev(first);
      if (offset + write.length > begin) --first;
    }
    writes_.erase(first, writes_.lower_bound(end));
  }

  // Returns true if the readable descriptor `file` has the data of every write.
  SystemResult<bool> CompareData(FileSystem& file_system, Descriptor file) const {
    std::string data;
    for (const auto& [offset, write] : writes_) {
      data.resize(write.length);
      const auto size = file_system.ReadFile(file, offset, data);
      if (!size) return Fail(size.error());
      if (*size != data.size() || ComputeChecksum(data) != write.checksum) return false;
    }
    return true;
  }

 private:
  static constexpr std::size_t kMaxWriteCount = 4096;

  struct Write {
    std::uint64_t length;
    std::size_t checksum;
  };

  std::map<std::uint64_t, Write> writes_;  // By offset. They do not overlap.
};

}  // namespace godwit::files
