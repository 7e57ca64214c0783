#include <algorithm>
#include <set>

#include "files/directories/directory_watch.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

using Names = std::set<std::string>;

constexpr Duration kPollInterval = 100ms;

// A client's copy of the names below a directory, which only its watch updates. No name is used
// twice, so the order of the events does not matter.
class Mirror {
 public:
  explicit Mirror(Volume& volume) : volume_(volume) {}

  Names ListStoredNames() const {
    Names names;
    for (const std::string directory : {"", "nested/"}) {
      for (const auto& entry : volume_.FindInode(GetStoragePath("watched/" + directory))->entries) {
        names.insert(directory + entry.first);
      }
    }
    return names;
  }

  void Reload() { names_ = ListStoredNames(); }

  void ApplyEvent(const notification::Event& event) {
    using enum notification::Action;
    if (event.action == kRemoved || event.action == kRenamedFrom) {
      removed_names_.insert(event.path);
      names_.erase(event.path);
    } else if (!removed_names_.contains(event.path)) {
      names_.insert(event.path);
    }
  }

  Names FindDifferences() const {
    Names differences;
    std::ranges::set_symmetric_difference(names_, ListStoredNames(),
                                          std::inserter(differences, differences.end()));
    return differences;
  }

 private:
  Volume& volume_;
  Names names_;
  Names removed_names_;
};

struct WatchExtension final : sessions::HandleExtension {
  ~WatchExtension() override {
    if (watch) watch->Stop();
  }

  std::shared_ptr<files::DirectoryWatch> watch;
};

class WatchWorkload final : public Workload {
 public:
  explicit WatchWorkload(Cluster& cluster)
      : simulation_(cluster.GetSimulation()), random_(simulation_.GetRandom()) {
    simulation_.GetVolume().CreateDirectories(GetStoragePath("watched/nested"));
  }

  Task<> RunIteration(ClientSession& session) override {
    return random_.DrawBool(0.15) ? WatchNames(session) : ChangeNames(session);
  }

  Task<> CheckFinalState(ClientSession& /*session*/) override { co_return; }

 private:
  // Of the node on which a watch is running, or null.
  using WatchHost = std::shared_ptr<const Process*>;

  std::string CreateUniquePath() {
    return fmt::format("watched/{}{}", random_.DrawOneOf({"", "nested/"}), name_count_++);
  }

  Task<> ChangeNames(ClientSession& session) {
    std::string path = CreateUniquePath();
    auto handle = co_await session.Open({.path = path,
                                         .access = kAllAccess,
                                         .disposition = proto::OpenRequest::CREATE,
                                         .delete_on_close = random_.DrawBool(0.3)});
    if (!handle) co_return;
    co_await session.SleepForThinkTime();
    if (random_.DrawBool(0.5)) {
      path = CreateUniquePath();
      std::ignore = co_await session.Rename(*handle, path, random_.DrawBool(0.5));
    }
    std::ignore = co_await session.Close(*handle);
    if (random_.DrawBool(0.8)) std::ignore = co_await session.RemovePath(path);
  }

  // If a change gets neither an event nor an overflow, this never ends, which the run reports.
  Task<> WatchNames(ClientSession& session) {
    auto handle = co_await session.Open({.path = "watched", .access = kReadAccess});
    if (!handle) co_return;
    const auto host = std::make_shared<const Process*>();
    session.GetConnection().RunOnNode(std::bind_front(&WatchWorkload::RunWatch, this, host,
                                                      sessions::HandleId{handle->open->handle_id}));
    do {
      co_await SleepFor(session.GetScheduler(), kPollInterval);
    } while (*host != nullptr && (*host)->IsRunning() && !session.IsLost());
    std::ignore = co_await session.Close(*handle);
  }

  Task<> RunWatch(WatchHost host, sessions::HandleId handle_id, sessions::SessionPointer session,
                  Process& process) {
    *host = &process;
    using enum notification::Filter;
    const files::WatchOptions options{kFileName | kDirectoryName, /*is_recursive=*/true};
    const auto watch = co_await session->GetOperations().CallOnHandle(
        handle_id, &files::FileService::WatchDirectory, options);
    auto* const extension = session->GetHandles().FindExtension<WatchExtension>(handle_id);
    if (watch && extension != nullptr) {
      extension->watch = *watch;
      co_await MirrorNames(**watch, process.GetEventLoop());
    }
    *host = nullptr;
  }

  // Applies events for a while, and then until each name that differs at that time has been equal.
  Task<> MirrorNames(files::DirectoryWatch& watch, Scheduler& scheduler) {
    const Duration end_time = simulation_.GetTime() + random_.DrawDuration(100ms, 5s);
    Mirror mirror(simulation_.GetVolume());
    bool has_listed = false;
    std::optional<Names> awaited_names;
    while (!awaited_names || !awaited_names->empty()) {
      files::DirectoryWatch::Request request(scheduler, /*max_event_count=*/100, nullptr);
      Timer timer(scheduler);
      timer.Start(kPollInterval, [&request] { request.Cancel(); });
      const auto events = co_await watch.WaitForEvents(request);
      if (!events && events.error() != Status::kCancelled) co_return;
      if (!watch.IsActive()) continue;
      if (!std::exchange(has_listed, true) || (events && !*events)) mirror.Reload();
      if (events && *events) {
        for (const notification::Event& event : **events) mirror.ApplyEvent(event);
      }
      if (simulation_.GetTime() < end_time) continue;
      const Names differences = mirror.FindDifferences();
      if (!awaited_names) awaited_names = differences;
      std::erase_if(*awaited_names, [&](const auto& name) { return !differences.contains(name); });
    }
  }

  Simulation& simulation_;
  Random& random_;
  std::uint64_t name_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateWatchWorkload(Cluster& cluster) {
  return std::make_unique<WatchWorkload>(cluster);
}

}  // namespace godwit::simulation
