#include "platform/storage/direct_transfers.h"

#include <array>
#include <condition_variable>
#include <mutex>

#include <absl/cleanup/cleanup.h>
#include <boost/container/flat_map.hpp>
#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"
#include "base/ids.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

// A reader-writer lock for each descriptor in use. Readers and writers acquire it in their order of
// arrival. A blocked holder delays no other descriptor.
class DescriptorLocks {
 public:
  void Lock(Descriptor file, bool is_exclusive) {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = states_[file].arrival_count++;
    const std::uint64_t required_count = is_exclusive ? ticket : states_[file].writer_end;
    if (is_exclusive) states_[file].writer_end = ticket + 1;
    release_.wait(lock, [&] { return states_[file].release_count >= required_count; });
  }

  void Unlock(Descriptor file) {
    const std::scoped_lock lock(mutex_);
    State& state = states_[file];
    if (++state.release_count == state.arrival_count) {
      states_.erase(file);
    } else {
      release_.notify_all();
    }
  }

 private:
  struct State {
    std::uint64_t arrival_count = 0;
    std::uint64_t release_count = 0;
    std::uint64_t writer_end = 0;  // The `arrival_count` after the latest writer's arrival.
  };

  std::mutex mutex_;
  std::condition_variable release_;
  boost::container::flat_map<Descriptor, State> states_;
};

DescriptorLocks& GetLocks(Descriptor file) {
  // Never destroyed, because a blocked storage thread can outlive `main`.
  static auto& shards = *new std::array<DescriptorLocks, 64>;
  return shards[ToInteger(file) % shards.size()];
}

}  // namespace

DirectReadLock::DirectReadLock(Descriptor file) : file_(file) {
  GetLocks(file).Lock(file, /*is_exclusive=*/false);
}

DirectReadLock::~DirectReadLock() { GetLocks(file_).Unlock(file_); }

SystemResult<> RunWithoutDirectFlag(Descriptor file, absl::FunctionRef<SystemResult<>()> write) {
  GetLocks(file).Lock(file, /*is_exclusive=*/true);
  const absl::Cleanup unlock = [file] { GetLocks(file).Unlock(file); };
  const int flags = fcntl(ToInteger(file), F_GETFL);
  if (flags < 0 || (flags & O_DIRECT) == 0) return write();
  const auto set_flags = [file](int new_flags) {
    GODWIT_CHECK(fcntl(ToInteger(file), F_SETFL, new_flags) == 0,
                 "cannot set flags={:#x} of descriptor={}: {}", new_flags, ToInteger(file),
                 DescribeErrno());
  };
  set_flags(flags & ~O_DIRECT);
  const SystemResult<> written = write();
  set_flags(flags);
  // No other host's write would invalidate these pages for the programs that use this mount.
  posix_fadvise(ToInteger(file), 0, 0, POSIX_FADV_DONTNEED);
  return written;
}

void SelectDirectNfsMode(Descriptor file) {
  char byte = 0;
  // The client selects the mode before it sends the read, so the result is irrelevant.
  std::ignore = pread(ToInteger(file), &byte, 1, 0);
}

}  // namespace godwit::platform
