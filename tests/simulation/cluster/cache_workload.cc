#include <absl/strings/ascii.h>

#include "sessions/continuity/durable_request.h"
#include "simulation/cluster/caching_client.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr std::size_t kMaxIdleClientCount = 8;

class CacheWorkload final : public Workload {
 public:
  explicit CacheWorkload(Cluster& cluster)
      : cluster_(cluster), simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
    for (int index = random_.DrawOneOf({1, 3, 10}); index > 0; --index)
      CreateFile(models_.emplace_back(cluster, fmt::format("cached-{}", index)));
  }

  Task<> RunIteration(ClientSession& session) override {
    if (!std::exchange(has_changed_share_, true)) return MakeShareAvailable(session);
    if (idle_models_.size() < kMaxIdleClientCount && random_.DrawBool(0.2))
      StartIdleClient(session.GetScheduler());
    CacheModel& model = random_.DrawElement(models_);
    if (random_.DrawBool(0.02)) return ChangeCase(session, model);
    if (random_.DrawBool(0.3)) return AccessWithoutLease(session, model);
    return clients_.emplace_back(cluster_, session.GetScheduler(), model, clients_.size()).Run();
  }

  Task<> CheckFinalState(ClientSession& session) override {
    while (!idle_tasks_.IsEmpty()) co_await SleepFor(session.GetScheduler(), 1s);
    // A disconnected handle can refuse other opens for so long.
    co_await SleepFor(session.GetScheduler(), sessions::kGracePeriod);
    std::vector<OpenArguments> files;
    files.reserve(models_.size());
    for (const CacheModel& model : models_) files.push_back({.path = model.GetPath()});
    co_await CheckFilesAreUnused(cluster_, session, files);
  }

 private:
  void CreateFile(const CacheModel& model) {
    const std::string path = GetStoragePath(model.GetPath());
    simulation_.GetVolume().WriteFile(path, "");
    simulation_.GetVolume().FindInode(path)->has_constant_times = random_.DrawBool(0.5);
  }

  // Its handle has a file of its own, and stays unchanged for long enough to get all its backups.
  void StartIdleClient(Scheduler& scheduler) {
    CacheModel& model =
        idle_models_.emplace_back(cluster_, fmt::format("idle-{}", idle_models_.size()));
    CreateFile(model);
    idle_tasks_.Spawn(clients_.emplace_back(cluster_, scheduler, model, clients_.size()).Run(15s));
  }

  static Task<> MakeShareAvailable(ClientSession& session) {
    proto::AdminRequest request;
    request.mutable_share_set()->set_name(kShareName);
    request.mutable_share_set()->set_is_continuously_available(true);
    std::ignore = co_await session.Administer(request);
  }

  Task<> ChangeCase(ClientSession& session, CacheModel& model) {
    const records::ScopedLock request = model.TrackRequest();
    const std::string& path = model.GetPath();
    std::ignore = co_await session.RenamePath(
        path, random_.DrawBool(0.5) ? path : absl::AsciiStrToUpper(path), /*can_replace=*/false);
  }

  Task<> AccessWithoutLease(ClientSession& session, CacheModel& model) {
    const records::ScopedLock request = model.TrackRequest();
    const Duration open_time = simulation_.GetTime();
    auto handle = co_await session.Open({.path = model.GetPath()});
    if (!handle) co_return;
    handle->open->file_id = 0;  // The lock history lacks the caching clients' locks.
    model.CheckOpen(nullptr, open_time);
    while (random_.DrawBool(0.7)) {
      const Duration start_time = simulation_.GetTime();
      if (random_.DrawBool(0.5)) {
        if (const auto data = co_await session.Read(*handle, 0, 8))
          model.CheckRead(*data, start_time);
      } else {
        const std::size_t index = model.StartWrite(nullptr, /*is_cached=*/false);
        if (co_await session.Write(*handle, 0, CacheModel::EncodeValue(index)) ==
                Status::kSuccess &&
            co_await session.Flush(*handle) == Status::kSuccess) {
          model.CompleteWrite(index);
        }
      }
      co_await session.SleepForThinkTime();
    }
    std::ignore = co_await session.Close(*handle);
  }

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  bool has_changed_share_ = random_.DrawBool(0.3);
  std::deque<CacheModel> models_;
  std::deque<CacheModel> idle_models_;
  std::deque<CachingClient> clients_;
  TaskScope idle_tasks_;
};

}  // namespace

std::unique_ptr<Workload> CreateCacheWorkload(Cluster& cluster) {
  return std::make_unique<CacheWorkload>(cluster);
}

}  // namespace godwit::simulation
