#include <set>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

// No name is used twice, so a file never returns after its deletion.
class DeletionWorkload final : public Workload {
 public:
  explicit DeletionWorkload(Cluster& cluster)
      : cluster_(cluster), simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
    simulation_.GetVolume().CreateDirectories(GetStoragePath("deleted"));
  }

  Task<> RunIteration(ClientSession& session) override {
    const std::size_t index = next_index_;
    auto handle = co_await session.Open({.path = GetPath(index),
                                         .access = kReadAccess,
                                         .disposition = std::exchange(is_created_, true)
                                                            ? proto::OpenRequest::OPEN
                                                            : proto::OpenRequest::CREATE});
    do {
      if (random_.DrawBool(0.2)) co_await DeleteFile(session, index);
      StartStat(session, index - std::min<std::size_t>(index, random_.DrawBelow(3)));
      co_await session.SleepForThinkTime();
    } while (!session.IsLost() && random_.DrawBool(0.8));
    if (handle) std::ignore = co_await session.Close(*handle);
  }

  Task<> CheckFinalState(ClientSession& /*session*/) override {
    for (const std::size_t index : deleted_indexes_) {
      if (simulation_.GetVolume().FindInode(GetStoragePath(GetPath(index))))
        cluster_.ReportViolation("a deleted file is still stored: path=" + GetPath(index));
    }
    co_return;
  }

 private:
  static std::string GetPath(std::size_t index) { return fmt::format("deleted/{}", index); }

  Task<> DeleteFile(ClientSession& session, std::size_t index) {
    const Status status = co_await session.RemovePath(GetPath(index));
    if (status == Status::kSuccess) deleted_indexes_.insert(index);
    if (index != next_index_) co_return;
    ++next_index_;
    is_created_ = false;
  }

  // The native protocol's stat ignores a pending deletion, so this is the compound of SMB.
  void StartStat(ClientSession& session, std::size_t index) {
    session.GetConnection().RunOnNode(
        [this, index](sessions::SessionPointer server, Process& /*process*/) {
          return CheckStat(std::move(server), index);
        });
  }

  Task<> CheckStat(sessions::SessionPointer session, std::size_t index) {
    const bool is_deleted = deleted_indexes_.contains(index);
    const std::string path = GetPath(index);
    const files::OpenOptions options;
    const auto snapshot = co_await session->GetOperations().CallOnTree(
        sessions::TreeId{ClientSession::kTreeId}, &files::FileService::TakeSnapshot, path, options);
    if (snapshot && is_deleted)
      cluster_.ReportViolation(fmt::format("a stat has found a deleted file: path={}", path));
  }

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  std::size_t next_index_ = 0;
  bool is_created_ = false;  // A client has begun to create the file with `next_index_`.
  std::set<std::size_t> deleted_indexes_;
};

}  // namespace

std::unique_ptr<Workload> CreateDeletionWorkload(Cluster& cluster) {
  return std::make_unique<DeletionWorkload>(cluster);
}

}  // namespace godwit::simulation
