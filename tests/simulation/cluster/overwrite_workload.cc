#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr const char* kOverwrittenPath = "overwritten";
constexpr std::uint64_t kMaxOffset = 8;

class OverwriteWorkload final : public Workload {
 public:
  explicit OverwriteWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
    Volume& volume = cluster.GetSimulation().GetVolume();
    volume.WriteFile(GetStoragePath(kOverwrittenPath), "");
    file_.file_id = volume.FindInode(GetStoragePath(kOverwrittenPath))->metadata.inode;
  }

  Task<> RunIteration(ClientSession& session) override {
    OpenArguments arguments = file_;
    if (random_.DrawBool(resize_probability_))
      arguments.disposition = proto::OpenRequest::OVERWRITE;
    auto handle = co_await session.Open(arguments);
    if (!handle) co_return;
    if (random_.DrawBool(lock_probability_)) {
      std::ignore = co_await session.Lock(
          *handle, {.offset = random_.DrawBelow(kMaxOffset), .length = kMaxOffset / 2});
    }
    for (auto count = random_.DrawBelow(12); count > 0; --count) {
      co_await ChangeFile(session, *handle);
      if (random_.DrawBool(0.3)) co_await session.SleepForThinkTime();
    }
    std::ignore = co_await session.Close(*handle);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    return CheckFilesAreUnused(cluster_, session, {&file_, 1});
  }

 private:
  Task<> ChangeFile(ClientSession& session, ClientHandle& handle) {
    if (random_.DrawBool(resize_probability_)) {
      proto::Request request;
      request.mutable_set_info()->set_handle_id(handle.open->handle_id);
      request.mutable_set_info()->set_size(random_.DrawBelow(kMaxOffset));
      co_await session.Call(std::move(request));
      co_return;
    }
    const std::uint64_t offset =
        handle.locks.empty() ? random_.DrawBelow(kMaxOffset) : handle.locks.front()->offset;
    std::ignore = co_await session.Write(handle, offset, random_.DrawOneOf({"x", "xxx", "xxxxx"}));
  }

  Cluster& cluster_;
  Random& random_;
  OpenArguments file_{.path = kOverwrittenPath};
  const double resize_probability_ = random_.DrawOneOf({0.0, 0.05, 0.3});
  const double lock_probability_ = random_.DrawOneOf({0.0, 0.3, 1.0});
};

}  // namespace

std::unique_ptr<Workload> CreateOverwriteWorkload(Cluster& cluster) {
  return std::make_unique<OverwriteWorkload>(cluster);
}

}  // namespace godwit::simulation
