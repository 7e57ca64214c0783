#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

// The check of one file's history takes quadratic time, so the clients change files.
constexpr Duration kTimePerFile = 2s;
constexpr int kFileCount = 20;
constexpr int kLockCountPerIteration = 30;

class QueueWorkload final : public Workload {
 public:
  explicit QueueWorkload(Cluster& cluster)
      : cluster_(cluster), simulation_(cluster.GetSimulation()) {
    Volume& volume = simulation_.GetVolume();
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = fmt::format("queues/{}", index);
      volume.WriteFile(GetStoragePath(path), "");
      files_.push_back(
          {.path = path, .file_id = volume.FindInode(GetStoragePath(path))->metadata.inode});
    }
  }

  Task<> RunIteration(ClientSession& session) override {
    auto handle = co_await session.Open(files_[simulation_.GetTime() / kTimePerFile % kFileCount]);
    if (!handle) co_return;
    for (int count = 0; count < kLockCountPerIteration && !session.IsLost(); ++count) {
      const LockArguments lock = DrawLock();
      const Status status = co_await session.Lock(*handle, lock);
      if (handle->IsClosed()) co_return;
      if (status != Status::kSuccess) continue;
      co_await session.SleepUpTo(20ms);
      co_await session.Unlock(*handle, lock.offset, lock.length);
    }
    std::ignore = co_await session.Close(*handle);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    return CheckFilesAreUnused(cluster_, session, files_);
  }

 private:
  LockArguments DrawLock() {
    using enum LockArguments::Interruption;
    Random& random = simulation_.GetRandom();
    return {.length = 1,
            .timeout = random.DrawBool(0.1) ? 30ms : kNever,
            .interruption = random.DrawBool(0.1) ? random.DrawOneOf({kCancel, kClose}) : kNone};
  }

  Cluster& cluster_;
  Simulation& simulation_;
  std::vector<OpenArguments> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateQueueWorkload(Cluster& cluster) {
  return std::make_unique<QueueWorkload>(cluster);
}

}  // namespace godwit::simulation
