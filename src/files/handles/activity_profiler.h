#pragma once

#include <cstdint>
#include <list>
#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/scheduler.h"
#include "files/handles/handle.h"

namespace godwit::files {

// The requests of this node's clients on one file, refused ones included.
struct FileActivity {
  std::uint64_t GetTotalCount() const { return open_count + lock_count + io_count; }

  std::string path;  // Absolute.
  std::uint64_t open_count = 0;
  std::uint64_t lock_count = 0;  // Includes unlocks.
  std::uint64_t io_count = 0;
};

using ActivityProfile = boost::unordered_flat_map<records::RecordKey, FileActivity>;

// Counts requests per file while a profile is being recorded. At other times a request costs one
// comparison.
class ActivityProfiler {
 public:
  using Counter = std::uint64_t FileActivity::*;

  ActivityProfiler(Scheduler& scheduler, const records::LockService& locks)
      : scheduler_(scheduler), locks_(locks) {}

  // The counts are exact for up to 8,192 files. Beyond that the least active files are dropped.
  Task<ActivityProfile> RecordProfile(Duration duration);

  void CountRequest(Counter counter, const records::RecordKey& key, const std::string& path) {
    if (!profiles_.empty()) AddToProfiles(counter, key, path);
  }
  void CountRequest(Counter counter, const Handle& handle) {
    if (!profiles_.empty()) AddToProfiles(counter, handle);
  }

 private:
  void AddToProfiles(Counter counter, const records::RecordKey& key, const std::string& path);
  void AddToProfiles(Counter counter, const Handle& handle);

  Scheduler& scheduler_;
  const records::LockService& locks_;
  std::list<ActivityProfile> profiles_;
};

}  // namespace godwit::files
