#include "unit/files/file_cluster.h"

#include "file_store/names.h"

namespace godwit::files {

INSTANTIATE_TEST_SUITE_P(Placements, SemanticsTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(0, 100),
                                          testing::Bool()));

OpenOptions MakeOptions(std::string_view access, std::string_view share, Disposition disposition) {
  using enum AccessMask;
  constexpr std::string_view kLetters = "rwdxpt";
  constexpr std::array kRights = {kReadData, kWriteData,  kDelete,
                                  kExecute,  kAppendData, kWriteAttributes};
  OpenOptions options{.share = locking::Access::kNone, .disposition = disposition};
  for (const char letter : access)
    options.access = options.access | kRights.at(kLetters.find(letter));
  for (const char letter : share) {
    options.share = options.share | static_cast<locking::Access>(1 << kLetters.find(letter));
  }
  return options;
}

Result<std::string> OpenFile::Read(std::uint64_t offset, std::size_t length) {
  std::string buffer(length, '\0');
  return simulation.RunTask(service.Read(handle, offset, buffer)).map([&](std::size_t size) {
    return buffer.substr(0, size);
  });
}

OpenFile Client::Open(std::string_view path, OpenOptions options) {
  const auto opened = simulation.RunTask(StartOpen(path, options));
  GODWIT_CHECK(opened, "open of path={:?} failed: {}", path, GetStatusName(opened.error()));
  return {simulation, service, *opened->handle, opened->action};
}

Status Client::TryOpen(std::string_view path, OpenOptions options) {
  const auto opened = simulation.RunTask(StartOpen(path, options));
  return opened ? simulation.RunTask(service.Close(*opened->handle)) : opened.error();
}

std::vector<std::string> Client::ListNames(std::string_view path, std::string_view pattern) {
  std::vector<std::string> names;
  std::string cursor;
  while (true) {
    const ListPage page =
        simulation.RunTask(service.ListPath(*tree, path, {cursor, pattern, 2})).value();
    for (const ListEntry& entry : page.entries) names.push_back(entry.name);
    if (page.is_last) return names;
    cursor = page.GetCursorAfter(page.entries.back());
  }
}

FileCluster::Node::Node(FileCluster& cluster, NodeId id)
    : process(cluster.simulation, id),
      records(process.GetEnvironment(), cluster.record_bus_.CreateSender(process), {}),
      recovery(process.GetEnvironment(), records, cluster.recovery_bus_.CreateSender(process),
               {.evict_member = [](Generation, NodeId) {}, .on_thawed = [](Generation) {}}, {}),
      lease(process.GetEnvironment().scheduler),
      names(process.GetEnvironment(), *this, records, recovery, lease,
            cluster.names_bus_.CreateSender(process), MatchPattern, cluster.name_options_),
      files(process.GetEnvironment(), *this, records.GetLockService(), names,
            cluster.files_bus_.CreateSender(process), cluster.options_) {
  cluster.record_bus_.Attach(process, records);
  cluster.recovery_bus_.Attach(process, recovery);
  lease.ExtendTo(Time::max());
  cluster.names_bus_.Attach(process, names);
  cluster.files_bus_.Attach(process, files);
}

FileCluster::FileCluster(FileServiceOptions options, std::uint64_t seed,
                         std::optional<MountInfo> mount, names::Options name_options)
    : simulation(seed), options_(std::move(options)), name_options_(name_options) {
  if (mount) volume.SetMountInfo(*std::move(mount));
  options_.cluster_directory = "/cluster";
  volume.CreateDirectories(options_.cluster_directory);
  volume.WriteFile("/share/file", "old");
  volume.CreateDirectories("/share/directory");
  for (int node = 0; node < kNodeCount; ++node) StartNode(node);
  PublishView();
  RunUntilIdle();
}

FileCluster::~FileCluster() {
  for (int node = 0; node < kNodeCount; ++node) CrashNode(node);
}

void FileCluster::StartNode(int node) {
  nodes_[node] = &incarnations_.emplace_back(*this, static_cast<NodeId>(node));
}

void FileCluster::PublishView(std::optional<int> evicted_node, bool has_lease_ended) {
  generation_ = Generation{ToInteger(generation_) + 1};
  cluster_log::View view{.generation = generation_, .have_evicted_leases_ended = has_lease_ended};
  for (int node = 0; node < kNodeCount; ++node) {
    const simulation::Process& process = nodes_[node]->process;
    if (!process.IsRunning()) continue;
    (node == evicted_node ? view.evicted : view.members).push_back(process.GetMember());
  }
  view.recovery_master = view.members.front().id;
  for (const Member member : view.members) {
    nodes_[ToInteger(member.id)]->recovery.HandleView(view);
    nodes_[ToInteger(member.id)]->recovery.ReportClaims();
    nodes_[ToInteger(member.id)]->files.HandleView(view);
  }
}

void FileCluster::SetIsolated(int node, bool is_isolated) {
  const Member member = nodes_[node]->process.GetMember();
  const auto set_link =
      is_isolated ? &simulation::Network::HoldLink : &simulation::Network::ReleaseLink;
  for (Node* peer : nodes_) {
    if (peer == nodes_[node]) continue;
    (simulation.GetNetwork().*set_link)(member.id, peer->process.GetMember().id);
    (simulation.GetNetwork().*set_link)(peer->process.GetMember().id, member.id);
    if (peer->process.IsRunning())
      peer->recovery.HandleSuspicion(std::vector(is_isolated ? 1 : 0, member));
  }
}

void FileCluster::LosePower() {
  for (int node = 0; node < kNodeCount; ++node) CrashNode(node);
  volume.LoseUnsyncedState();
}

simulation::Simulation::StallId FileCluster::StallCalls(int node, FileOperation operation) {
  return simulation.StallStorage([=](const FileCall& call) {
    return ToInteger(call.caller.id) == node && call.operation == operation;
  });
}

Client FileCluster::Connect(int node, TreeOptions options) {
  FileService& service = nodes_[node]->files;
  return {simulation, nodes_[node]->process, service,
          simulation.RunTask(service.ConnectTree(std::move(options))).value()};
}

}  // namespace godwit::files
