#include <algorithm>
#include <deque>
#include <map>

#include "records/record_manager.h"
#include "simulation/cluster/node_client.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

using files::AccessMask;
using files::FileService;
using records::Caching;

constexpr char kDirectory[] = "leased";

// Each file passes through these once.
enum class Stage : std::uint8_t { kAbsent, kCreated, kWritten, kRenamed, kRemoved };

struct ListedFileHistory {
  Stage started_stage = Stage::kAbsent;
  // The latest one whose report has reached the directory's master, and its reporter's epoch then.
  Stage reported_stage = Stage::kAbsent;
  records::Epoch report_epoch{};
};

using Sizes = std::map<std::string, std::uint64_t>;  // By name.

std::string GetName(std::size_t index, bool is_renamed) {
  return fmt::format("{}.{}", index, is_renamed ? "old" : "new");
}

// A listing can miss a file during its rename.
Stage GetListedStage(const Sizes& sizes, std::size_t index, Stage started_stage) {
  if (sizes.contains(GetName(index, /*is_renamed=*/true))) return Stage::kRenamed;
  if (const auto entry = sizes.find(GetName(index, /*is_renamed=*/false)); entry != sizes.end())
    return entry->second > 0 ? Stage::kWritten : Stage::kCreated;
  return started_stage >= Stage::kRenamed ? started_stage : Stage::kAbsent;
}

// No change waits for a break, so the check needs an order other than time. A node's messages to
// one master keep their order, and so do that master's to a node. So if a listing follows a report
// on the reporter's node, and another follows that on the holder's, the break precedes its answer.
class ListingClient final : public NodeClient {
 public:
  ListingClient(Cluster& cluster, Scheduler& scheduler, std::deque<ListedFileHistory>& files,
                std::size_t index)
      : NodeClient(cluster, scheduler), files_(files), index_(index) {
    fmt::format_to(request_.key.emplace().key.begin(), "listing-{}", index);
    if (random_.DrawBool(0.3)) request_.caching = Caching::kRead;
  }

  Task<> CacheListings() {
    if (co_await Connect() != Status::kSuccess) co_return co_await Disconnect();
    while (IsConnected() && random_.DrawBool(0.95)) {
      std::ignore = co_await CallOnNode([this] { return has_lease_ ? CheckCache() : FillCache(); });
      co_await Sleep();
      if (!std::exchange(needs_acknowledgement_, false)) continue;
      std::ignore = co_await CallOnNode([this]() -> Task<Status> {
        std::ignore = session_->GetClientCaches().AcknowledgeBreak(*request_.key, Caching::kNone);
        co_return Status::kSuccess;
      });
    }
    co_await Disconnect();
  }

  Task<> ChangeFile() {
    const std::size_t index = files_.size();
    ListedFileHistory& file = files_.emplace_back();
    Status status = co_await Connect();
    Daemon* const first_daemon = daemon_;
    for (const Stage stage : {Stage::kCreated, Stage::kWritten, Stage::kRenamed, Stage::kRemoved}) {
      if (status != Status::kSuccess) break;
      status = co_await CallOnNode([&, stage]() -> Task<Status> {
        file.started_stage = stage;
        const Status change_status = co_await EnterStage(index, stage);
        // A moved handle's report has come from its previous node.
        if (change_status != Status::kSuccess || daemon_ != first_daemon || has_moved_ ||
            !co_await ListDirectory() || !IsConnected()) {
          co_return change_status;
        }
        file.reported_stage = stage;
        file.report_epoch = GetEpoch();
        co_return change_status;
      });
      co_await Sleep();
    }
    co_await Disconnect();
  }

 private:
  void SendLeaseBreak(SessionId /*session_id*/, sessions::HandleId /*handle_id*/,
                      const records::LeaseBreak& notification) override {
    cluster_.GetLogger().debug("listing client {}: break", index_);
    has_lease_ = false;
    needs_acknowledgement_ |= notification.previous.is_breaking;
  }

  void HandleImport(Daemon& daemon) override {
    NodeClient::HandleImport(daemon);
    has_moved_ = true;
  }

  Task<> Sleep() {
    return SleepFor(scheduler_,
                    random_.DrawDuration({}, random_.DrawOneOf<Duration>({1ms, 100ms, 2s})));
  }

  records::Epoch GetEpoch() const {
    return daemon_->GetNode().GetRecordManager().GetBuckets().GetEpoch();
  }

  Task<Status> EnterStage(std::size_t index, Stage stage) {
    const auto get_path = [index](bool is_renamed) {
      return fmt::format("{}/{}", kDirectory, GetName(index, is_renamed));
    };
    const std::string path = get_path(stage == Stage::kRemoved);
    sessions::FileOperations& operations = session_->GetOperations();
    if (stage == Stage::kRemoved) co_return co_await operations.DeletePath(kTreeId, path);
    if (stage == Stage::kRenamed) {
      const std::string new_path = get_path(/*is_renamed=*/true);
      co_return co_await operations.AddName(kTreeId, path, {.path = new_path});
    }
    if (stage == Stage::kCreated) {
      const auto opened = co_await session_->GetOpener().Open(
          kTreeId, path,
          {.access = AccessMask::kWriteData, .disposition = files::Disposition::kCreate});
      if (opened) handle_id_ = opened->handle_id;
      co_return opened ? Status::kSuccess : opened.error();
    }
    const Status status =
        co_await operations.CallOnHandle(*handle_id_, &FileService::Write, 0, "x");
    if (status != Status::kSuccess) co_return status;
    if (random_.DrawBool(0.3))  // Longer than a claim lasts.
      co_await SleepFor(daemon_ != nullptr ? daemon_->GetProcess().GetEventLoop() : scheduler_,
                        150ms);
    co_return co_await session_->GetCloser().Close(*handle_id_);
  }

  // Returns nullopt if the listing fails, or needs several pages.
  Task<std::optional<Sizes>> ListDirectory() {
    const auto opened = co_await session_->GetOpener().Open(
        kTreeId, kDirectory, {.access = AccessMask::kReadData, .share = locking::Access::kAll});
    if (!opened) co_return std::nullopt;
    const auto page = co_await session_->GetOperations().CallOnHandle(
        opened->handle_id, &FileService::List, files::ListOptions());
    std::ignore = co_await session_->GetCloser().Close(opened->handle_id);
    if (!page || !page->is_last) co_return std::nullopt;
    Sizes sizes;
    for (const files::ListEntry& entry : page->entries) sizes[entry.name] = entry.info.size;
    co_return sizes;
  }

  Task<Status> FillCache() {
    cached_stages_.reset();
    if (handle_id_) std::ignore = co_await session_->GetCloser().Close(*handle_id_);
    const auto opened = co_await session_->GetOpener().Open(
        kTreeId, kDirectory,
        {.access = AccessMask::kReadData, .share = locking::Access::kAll, .lease = &request_});
    if (!opened) co_return opened.error();
    handle_id_ = opened->handle_id;
    has_lease_ = opened->lease && HasAny(opened->lease->caching, Caching::kRead);
    has_moved_ = false;
    if (!has_lease_) co_return Status::kSuccess;
    const std::optional<Sizes> sizes = co_await ListDirectory();
    if (!sizes) co_return Status::kSuccess;
    cached_stages_.emplace();
    for (std::size_t index = 0; index < files_.size(); ++index)
      cached_stages_->push_back(GetListedStage(*sizes, index, files_[index].started_stage));
    co_return Status::kSuccess;
  }

  Task<Status> CheckCache() {
    if (!cached_stages_) co_return co_await FillCache();
    const std::deque<ListedFileHistory> reported_files = files_;
    const records::Epoch epoch = IsConnected() ? GetEpoch() : records::Epoch();
    const std::optional<Sizes> sizes = co_await ListDirectory();
    if (!sizes || !has_lease_ || !IsConnected()) co_return Status::kSuccess;
    cluster_.RecordEvent(has_moved_ ? "client.moved_listing" : "client.cached_listing",
                         daemon_->GetId());
    cached_stages_->resize(reported_files.size(), Stage::kAbsent);
    for (std::size_t index = 0; index < reported_files.size(); ++index) {
      const auto& [started_stage, reported_stage, report_epoch] = reported_files[index];
      // A crash can undo a change on the storage.
      const Stage stage = std::min(reported_stage, GetListedStage(*sizes, index, started_stage));
      if (report_epoch > epoch || (*cached_stages_)[index] >= stage) continue;
      cluster_.ReportViolation(
          fmt::format("a change broke no directory lease: client={} file={} stage={}", index_,
                      index, ToInteger(stage)));
    }
    co_return Status::kSuccess;
  }

  std::deque<ListedFileHistory>& files_;
  std::size_t index_;
  records::LeaseRequest request_{.caching = Caching::kAll, .epoch = 0};
  std::optional<sessions::HandleId> handle_id_;
  std::optional<std::vector<Stage>> cached_stages_;  // By the file's index.
  bool has_lease_ = false;
  bool needs_acknowledgement_ = false;
  bool has_moved_ = false;
};

class ListingWorkload final : public Workload {
 public:
  explicit ListingWorkload(Cluster& cluster)
      : cluster_(cluster), change_probability_(GetRandom().DrawOneOf({0.1, 0.4})) {
    cluster.GetSimulation().GetVolume().CreateDirectories(GetStoragePath(kDirectory));
  }

  Task<> RunIteration(ClientSession& session) override {
    ListingClient& client =
        clients_.emplace_back(cluster_, session.GetScheduler(), files_, clients_.size());
    return GetRandom().DrawBool(change_probability_) ? client.ChangeFile() : client.CacheListings();
  }

  Task<> CheckFinalState(ClientSession& /*session*/) override { co_return; }

 private:
  Random& GetRandom() { return cluster_.GetSimulation().GetRandom(); }

  Cluster& cluster_;
  double change_probability_;
  std::deque<ListedFileHistory> files_;
  std::deque<ListingClient> clients_;
};

}  // namespace

std::unique_ptr<Workload> CreateListingWorkload(Cluster& cluster) {
  return std::make_unique<ListingWorkload>(cluster);
}

}  // namespace godwit::simulation
