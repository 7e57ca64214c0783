#include <set>

#include "file_store/names.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

using testing::AnyOf;

// Clients on all nodes that race for a few names in two directories, which they rename too.
class NameRace {
 public:
  explicit NameRace(std::uint64_t seed)
      : cluster_({.max_idle_descriptor_count = 0,
                  .operation_descriptor_count = seed % 3 == 0 ? 6U : 1024U,
                  .max_cached_directory_count = 1 + seed % 2 * 100},
                 seed) {
    cluster_.volume.SetTimestampResolution(random_.DrawOneOf<Duration>({1us, 4ms, 1s}));
    if (random_.DrawBool(0.5)) cluster_.volume.DisableBirthTimes();
    if (random_.DrawBool(0.5))
      cluster_.volume.SetMountInfo(
          {.type = random_.DrawBool(0.5) ? "fuse.simulated" : "fuse.ceph-fuse"});
  }

  void Run() {
    for (int index = 0; index < 6; ++index) clients_.push_back(cluster_.Connect(index % 3));
    std::deque<Future<>> runs;
    for (Client& client : clients_) runs.emplace_back(RunClient(client));
    cluster_.simulation.RunFor(random_.DrawDuration(0ms, 300ms));
    cluster_.CrashNode(2);
    cluster_.PublishView();
    for (std::size_t index = 0; index < runs.size(); ++index) {
      if (!clients_[index].process.IsRunning()) continue;
      EXPECT_TRUE(cluster_.simulation.RunUntil([&] { return runs[index].IsReady(); }));
    }
    cluster_.Connect(0);  // Removes the hidden links of the dead node's handles.
    cluster_.RunUntilIdle();
    ExpectDistinctNames(*cluster_.volume.FindInode("/share"));
    EXPECT_EQ(clients_[0].service.GetHandleCount(), 0);
    // Until the idle directories are closed. Background work can use one in the first minute.
    cluster_.simulation.RunFor(130s);
    // The share's root and the intent log remain. The root's check opens one more for 10 ms.
    const std::size_t descriptor_count = clients_[0].process.GetDescriptorCount();
    cluster_.simulation.RunFor(500ms);
    EXPECT_EQ(std::min(descriptor_count, clients_[0].process.GetDescriptorCount()), 2);
    cluster_.LosePower();
  }

 private:
  static void ExpectDistinctNames(const simulation::Inode& directory) {
    std::set<std::string> names;
    for (const auto& [name, inode] : directory.entries) {
      EXPECT_TRUE(names.insert(FoldName(name)).second) << name;
      ExpectDistinctNames(*inode);
    }
  }

  // Returns the file if it has a name that is not hidden.
  static std::shared_ptr<simulation::Inode> FindNamedFile(const simulation::Inode& directory,
                                                          std::uint64_t inode_number) {
    for (const auto& [name, inode] : directory.entries) {
      if (IsInternalName(name)) continue;
      if (inode->metadata.inode == inode_number) return inode;
      if (auto found = FindNamedFile(*inode, inode_number)) return found;
    }
    return nullptr;
  }

  static void ExpectAnswer(Status status) {
    EXPECT_THAT(status,
                AnyOf(kSuccess, kObjectNameNotFound, kObjectPathNotFound, kObjectNameCollision,
                      kSharingViolation, kDeletePending, kAccessDenied, kDirectoryNotEmpty));
  }

  std::string DrawDirectory() { return random_.DrawOneOf({"p", "P", "q", "p/q", "q/p"}); }
  std::string DrawPath() {
    const std::string directory = random_.DrawBool(0.5) ? DrawDirectory() : ".";
    return JoinPath(directory, random_.DrawOneOf({"a", "A", "b", "B"}));
  }

  Task<> RunClient(Client& client) {
    FileService& service = client.service;
    const Tree& tree = *client.tree;
    for (int step = 0; step < 60; ++step) {
      const std::uint64_t choice = random_.DrawBelow(12);
      const std::string path = choice < 3 ? DrawDirectory() : DrawPath();
      const std::string new_path = choice < 3 ? DrawDirectory() : DrawPath();
      if (choice == 0) {
        ExpectAnswer(co_await service.CreateDirectory(tree, path));
      } else if (choice == 1 || choice == 3) {
        ExpectAnswer(co_await service.DeletePath(tree, path));
      } else if (choice < 6) {
        ExpectAnswer(co_await service.RenamePath(tree, path, new_path, choice != 2));
      } else if (choice == 6) {
        ExpectAnswer(co_await service.LinkPath(tree, path, new_path, /*can_replace=*/true));
      } else {
        co_await EditFile(client, path);
      }
    }
  }

  // Whatever happens to its names, the only writer of a file reads what it wrote.
  Task<> EditFile(Client& client, const std::string& path) {
    const auto opened =
        co_await client.StartOpen(path, MakeOptions("rw", "rd", Disposition::kOverwriteIf));
    ExpectAnswer(GetStatus(opened));
    if (!opened) co_return;
    // A rename can have replaced the file since the open.
    const auto find_file = [&] {
      return FindNamedFile(*cluster_.volume.FindInode("/share"), opened->info.inode);
    };
    const std::weak_ptr file = find_file();  // A new file can get its number after the close.
    const auto check_status = [&](Status actual) {
      if (actual == kSuccess) return;
      EXPECT_EQ(actual, kDeletePending);
      EXPECT_TRUE(!find_file() || find_file() != file.lock());
    };
    const std::string content = std::to_string(random_.DrawBits());
    const Status status = co_await client.service.Write(*opened->handle, 0, content);
    check_status(status);
    const bool is_replaced = status == kDeletePending;
    for (int index = 0; index < 3 && !is_replaced; ++index) {
      co_await SleepFor(client.process.GetEventLoop(), random_.DrawDuration(0ms, 8ms));
      std::string buffer(content.size(), '\0');
      EXPECT_EQ(GetStatus(co_await client.service.Read(*opened->handle, 0, buffer)), kSuccess);
      EXPECT_EQ(buffer, content);
    }
    check_status(co_await client.service.Close(*opened->handle));
  }

  FileCluster cluster_;
  simulation::Random& random_ = cluster_.simulation.GetRandom();
  std::deque<Client> clients_;
};

TEST(ConcurrencyTest, RacesForNamesLoseNoOpenFile) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    NameRace(seed).Run();
  }
}

TEST(ConcurrencyTest, OpensThatLoseTheRaceToCreateDoNotTakeTurns) {
  const auto measure_duration = [](int open_count) {
    FileCluster cluster;
    std::array clients = {cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)};
    const Duration start_time = cluster.simulation.GetTime();
    std::deque<Future<Result<OpenResult>>> opens;
    for (int index = 0; index < open_count; ++index) {
      opens.emplace_back(
          clients[index % 3].StartOpen("new", MakeOptions("rw", "rw", Disposition::kOpenIf)));
    }
    for (auto& open : opens) {
      while (!open.IsReady()) cluster.simulation.RunFor(100us);
      EXPECT_EQ(GetStatus(open.GetResult()), kSuccess);
    }
    return cluster.simulation.GetTime() - start_time;
  };
  EXPECT_LT(measure_duration(90), 4 * measure_duration(3));
}

TEST(ConcurrencyTest, ExactlyOneNodeCreatesAName) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    FileCluster cluster({}, seed);
    const bool is_exclusive = seed % 2 == 0;
    const OpenOptions options =
        MakeOptions("rw", "rw", is_exclusive ? Disposition::kCreate : Disposition::kOpenIf);
    std::array clients = {cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)};
    std::deque<Future<Result<OpenResult>>> opens;
    for (const char* name : {"new", "NEW", "new"}) {
      opens.emplace_back(clients[opens.size()].StartOpen(name, options));
    }
    cluster.RunUntilIdle();
    int creation_count = 0;
    for (auto& open : opens) {
      const Result<OpenResult>& result = open.GetResult();
      if (result && result->action == CreateAction::kCreated) {
        ++creation_count;
      } else {
        EXPECT_EQ(GetStatus(result), is_exclusive ? kObjectNameCollision : kSuccess);
      }
    }
    EXPECT_EQ(creation_count, 1) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace godwit::files
