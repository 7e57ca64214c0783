#include <algorithm>
#include <list>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr std::uint64_t kFileSize = 8;

class LockWorkload final : public Workload {
 public:
  explicit LockWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
    Volume& volume = cluster.GetSimulation().GetVolume();
    const int file_count = random_.DrawOneOf({1, 2, 6});
    for (int index = 0; index < file_count; ++index) {
      const std::string path = fmt::format("locks/{}", index);
      volume.WriteFile(GetStoragePath(path), std::string(kFileSize, '.'));
      volume.CreateHardLink(GetStoragePath(path + ".link"), GetStoragePath(path));
      const std::uint64_t file_id = volume.FindInode(GetStoragePath(path))->metadata.inode;
      files_.push_back({.path = path, .file_id = file_id});
      files_.push_back({.path = path + ".LINK", .file_id = file_id});
    }
  }

  Task<> RunIteration(ClientSession& session) override {
    std::list<ClientHandle> handles;
    for (auto count = random_.DrawBetween(1, 2); count > 0; --count) {
      OpenArguments arguments = random_.DrawElement(files_);
      if (random_.DrawBool(0.3)) arguments.access = DrawAccess();
      if (random_.DrawBool(0.15)) arguments.share = DrawAccess();
      if (auto handle = co_await session.Open(arguments)) handles.push_back(std::move(*handle));
    }
    for (auto count = random_.DrawBelow(12); count > 0 && !handles.empty(); --count) {
      // A client that holds no lock cannot be part of a deadlock.
      const bool can_wait_forever = std::ranges::all_of(
          handles, [](const ClientHandle& handle) { return handle.locks.empty(); });
      co_await UseHandle(session, random_.DrawElement(handles), can_wait_forever);
      handles.remove_if(std::mem_fn(&ClientHandle::IsClosed));
      co_await session.SleepForThinkTime();
    }
    for (ClientHandle& handle : handles) std::ignore = co_await session.Close(handle);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    return CheckFilesAreUnused(cluster_, session, files_);
  }

 private:
  std::uint32_t DrawAccess() {
    return static_cast<std::uint32_t>(random_.DrawBetween(0, kAllAccess));
  }

  Task<> UseHandle(ClientSession& session, ClientHandle& handle, bool can_wait_forever) {
    const std::uint32_t access = handle.open->access;
    if ((access & (kReadAccess | kWriteAccess)) == 0) co_return;
    const std::uint64_t offset = random_.DrawBelow(kFileSize);
    const std::uint32_t length = random_.DrawOneOf({1, 2, 4});
    if (!handle.locks.empty() && random_.DrawBool(0.4)) {
      const Acquisition& lock = *random_.DrawElement(handle.locks);
      co_await session.Unlock(handle, lock.offset, lock.length);
    } else if ((access & kReadAccess) != 0 && random_.DrawBool(0.15)) {
      std::ignore = co_await session.Read(handle, offset, length);
    } else if ((access & kWriteAccess) != 0 && random_.DrawBool(0.2)) {
      std::ignore = co_await session.Write(handle, offset, std::string(length, 'x'));
    } else {
      LockArguments lock{.offset = offset,
                         .length = random_.DrawBool(0.05) ? 0 : length,
                         .is_exclusive = random_.DrawBool(0.6)};
      if (random_.DrawBool(0.7)) {
        lock.timeout = can_wait_forever && random_.DrawBool(0.6)
                           ? kNever
                           : random_.DrawOneOf({1ms, 30ms, 300ms, 3000ms});
        using enum LockArguments::Interruption;
        lock.interruption = random_.DrawOneOf({kNone, kNone, kNone, kNone, kCancel, kClose});
      }
      std::ignore = co_await session.Lock(handle, lock);
    }
  }

  Cluster& cluster_;
  Random& random_;
  std::vector<OpenArguments> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateLockWorkload(Cluster& cluster) {
  return std::make_unique<LockWorkload>(cluster);
}

}  // namespace godwit::simulation
