#pragma once

#include <array>
#include <deque>
#include <ostream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "files/file_service.h"
#include "records/directories/name_service.h"
#include "records/recovery/recovery.h"
#include "simulation/peer_bus.h"

namespace godwit {

inline void PrintTo(Status status, std::ostream* stream) { *stream << GetStatusName(status); }

}  // namespace godwit

namespace godwit::files {

using simulation::FileCall;
using simulation::FileOperation;
using simulation::Future;
using testing::ElementsAre;

// `access` and `share` consist of the letters r, w and d; `access` can also have x (execute),
// p (append) and t (write attributes).
OpenOptions MakeOptions(std::string_view access, std::string_view share = "rwd",
                        Disposition disposition = Disposition::kOpen);

// On this mount every lookup reads the storage, through a descriptor of the file. A lookup that is
// stalled during a rename therefore still finds the file under its old name.
inline const MountInfo kLocalFuseMount{.type = "fuse.simulated", .is_local = true};

template <typename Value>
Status GetStatus(const Result<Value>& result) {
  return result ? Status::kSuccess : result.error();
}

// A handle whose operations run the simulation until they complete.
struct OpenFile {
  Status Close() { return simulation.RunTask(service.Close(handle)); }
  Result<std::string> Read(std::uint64_t offset = 0, std::size_t length = 64);
  Status Write(std::string_view data, std::uint64_t offset = 0) {
    return simulation.RunTask(service.Write(handle, offset, data));
  }
  Status Flush() { return simulation.RunTask(service.Flush(handle)); }
  Status ChangeLocks(const std::vector<LockElement>& elements) {
    return GetStatus(simulation.RunTask(service.ChangeLocks(handle, elements)));
  }
  Status SetDeletePending(bool is_delete_pending = true) {
    return simulation.RunTask(service.SetDeletePending(handle, is_delete_pending));
  }
  Status Rename(std::string_view path, bool can_replace = false) {
    return simulation.RunTask(service.Rename(handle, path, can_replace));
  }
  HandleInfo GetInfo() const { return service.GetHandleInfo(handle); }

  simulation::Simulation& simulation;
  FileService& service;
  Handle& handle;
  CreateAction action;
};

// A tree whose operations run the simulation until they complete.
struct Client {
  Task<Result<OpenResult>> StartOpen(std::string_view path, OpenOptions options) {
    return service.Open(*tree, path, options);
  }
  // Aborts if the open fails.
  OpenFile Open(std::string_view path, OpenOptions options);
  OpenFile Open(std::string_view path, std::string_view access, std::string_view share = "rwd") {
    return Open(path, MakeOptions(access, share));
  }
  // Closes the handle if the open succeeds.
  Status TryOpen(std::string_view path, OpenOptions options = {});
  Status Stat(std::string_view path) {
    return GetStatus(simulation.RunTask(service.StatPath(*tree, path)));
  }
  Status Create(std::string_view path) {
    return TryOpen(path, {.disposition = Disposition::kCreate});
  }
  Status Delete(std::string_view path) {
    return simulation.RunTask(service.DeletePath(*tree, path));
  }
  Task<Status> StartRename(std::string_view path, std::string_view new_path,
                           bool can_replace = false) {
    return service.RenamePath(*tree, path, new_path, can_replace);
  }
  Status Rename(std::string_view path, std::string_view new_path, bool can_replace = false) {
    return simulation.RunTask(StartRename(path, new_path, can_replace));
  }
  Status Link(std::string_view path, std::string_view new_path, bool can_replace = false) {
    return simulation.RunTask(service.LinkPath(*tree, path, new_path, can_replace));
  }
  // Reads pages of two entries.
  std::vector<std::string> ListNames(std::string_view path, std::string_view pattern = "*");
  std::uint64_t GetCount(std::string_view name) { return process.GetCounters().GetCount(name); }

  simulation::Simulation& simulation;
  simulation::Process& process;
  FileService& service;
  TreePointer tree;
};

// The file services, records and recovery of three nodes. /share has the file "file" with the
// content "old", and the empty directory "directory". The test takes the role of membership.
class FileCluster {
 public:
  static constexpr int kNodeCount = 3;

  explicit FileCluster(FileServiceOptions options = {}, std::uint64_t seed = 1,
                       std::optional<MountInfo> mount = std::nullopt,
                       names::Options name_options = {});
  ~FileCluster();

  void StartNode(int node);
  void CrashNode(int node) { nodes_[node]->process.Crash(); }
  // Gives all running nodes a view of themselves, except for `evicted_node`.
  void PublishView(std::optional<int> evicted_node = std::nullopt, bool has_lease_ended = false);
  // Holds or releases all messages from and to `node`. The others suspect it while they are held.
  void SetIsolated(int node, bool is_isolated);
  void LosePower();
  // Lets the nodes see what the test has changed directly in `volume`.
  void ExpireCaches() { simulation.RunFor(names::kValueAgeFactor * TreeOptions().max_cache_age); }
  void RunUntilIdle() { simulation.RunFor(100ms); }
  simulation::Simulation::StallId StallCalls(int node, FileOperation operation);

  Client Connect(int node, TreeOptions options = {.root_path = "/share"});
  int GetJobCount(int node) const { return nodes_[node]->job_count; }

  simulation::Simulation simulation;
  simulation::Volume& volume = simulation.GetVolume();

 private:
  struct Node : Storage {
    Node(FileCluster& cluster, NodeId id);

    void Submit(Job job, Callback completion) override {
      ++job_count;
      process.GetStorage().Submit(std::move(job), std::move(completion));
    }

    int job_count = 0;
    simulation::Process process;
    records::RecordManager records;
    recovery::Recovery recovery;
    membership::NodeLease lease;
    names::NameService names;
    FileService files;
  };

  simulation::PeerBus<records::wire::RecordMessage> record_bus_{simulation};
  simulation::PeerBus<recovery::wire::RecoveryMessage> recovery_bus_{simulation};
  simulation::PeerBus<names::wire::NamesMessage> names_bus_{simulation};
  simulation::PeerBus<proto::FilesMessage> files_bus_{simulation};
  FileServiceOptions options_;
  names::Options name_options_;
  Generation generation_{};
  std::deque<Node> incarnations_;
  std::array<Node*, kNodeCount> nodes_{};
};

class FileClusterTest : public testing::Test, public FileCluster {
 protected:
  explicit FileClusterTest(FileServiceOptions options = {},
                           std::optional<MountInfo> mount = std::nullopt)
      : FileCluster(std::move(options), /*seed=*/1, std::move(mount)) {}

  Client first = Connect(0);
  Client second = Connect(1);
};

// Runs a test with both clients on one node and on two, with and without cached descriptors,
// and on local and on network storage. Only the latter is looked up in the directory records first.
class SemanticsTest : public testing::TestWithParam<std::tuple<int, std::size_t, bool>>,
                      public FileCluster {
 protected:
  SemanticsTest()
      : FileCluster({.max_idle_descriptor_count = std::get<1>(GetParam())}, /*seed=*/1,
                    MountInfo{.type = "simulated", .is_local = std::get<2>(GetParam())}) {}

  Client first = Connect(0);
  Client second = Connect(std::get<0>(GetParam()));
};

}  // namespace godwit::files
