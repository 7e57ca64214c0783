#include <algorithm>
#include <array>

#include <absl/cleanup/cleanup.h>

#include "namespace/transactions/removed_entries.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr const char* kDocumentPath = "documents/report";
constexpr std::size_t kPrivateDocumentCount = 4;
constexpr std::uint32_t kNonOwnerBits = 077;

class DocumentWorkload final : public Workload {
 public:
  explicit DocumentWorkload(Cluster& cluster)
      : cluster_(cluster), simulation_(cluster.GetSimulation()) {
    simulation_.GetVolume().WriteFile(GetStoragePath(kDocumentPath), "initial");
    confirmation_times_["initial"] = Duration::zero();
    for (std::size_t index = 0; index < kPrivateDocumentCount; ++index) {
      const std::string path = GetStoragePath(GetPrivatePath(index));
      simulation_.GetVolume().WriteFile(path, "secret");
      simulation_.GetVolume().FindInode(path)->metadata.mode = 0600;
    }
  }

  Task<> RunIteration(ClientSession& session) override {
    Random& random = simulation_.GetRandom();
    if (random.DrawBool(0.2)) return ContinuePrivateSave(session);
    if (random.DrawBool(0.5)) return ReadDocument(session);
    return random.DrawBool(0.7) ? SaveDocument(session) : RenameOpenDocument(session);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    for (const std::string& path : removed_paths_) {
      if (simulation_.GetVolume().FindInode(GetStoragePath(path)))
        cluster_.ReportViolation("a renamed or deleted name has returned: path=" + path);
    }
    co_await ReadDocument(session);
    const Duration start_time = simulation_.GetTime();
    co_await SaveDocument(session);
    if (latest_save_time_ < start_time) cluster_.ReportViolation("the final save failed");
  }

 private:
  struct PrivateDocument {
    bool is_in_use = false;
    // Of the first request that can have removed its current version.
    std::optional<Duration> removal_time;
  };

  static std::string GetPrivatePath(std::size_t index) { return fmt::format("private/{}", index); }

  // Removes a private document's name, or creates it again. So the two steps of a save usually use
  // different nodes, and any fault can come between them.
  Task<> ContinuePrivateSave(ClientSession& session) {
    const std::size_t index = next_private_index_++ % kPrivateDocumentCount;
    PrivateDocument& document = private_documents_.at(index);
    if (std::exchange(document.is_in_use, true)) co_return;
    const absl::Cleanup end_use = [&document] { document.is_in_use = false; };
    const std::string path = GetPrivatePath(index);
    const auto find_file = [&] { return simulation_.GetVolume().FindInode(GetStoragePath(path)); };
    if (const auto file = find_file()) {
      if ((file->metadata.mode & kNonOwnerBits) != 0) co_return;
      if (!document.removal_time) document.removal_time = simulation_.GetTime();
      std::ignore = co_await (simulation_.GetRandom().DrawBool(0.5)
                                  ? session.RemovePath(path)
                                  : session.RenamePath(path, path + "~", /*can_replace=*/true));
      co_return;
    }
    auto handle = co_await session.Open({.path = path, .disposition = proto::OpenRequest::CREATE});
    const auto removal_time = document.removal_time;
    if (const auto file = find_file()) {
      document.removal_time.reset();
      if (removal_time && simulation_.GetTime() < *removal_time + files::RemovedEntries::kWindow &&
          (file->metadata.mode & kNonOwnerBits) != 0) {
        cluster_.ReportViolation("a save has published a private document: path=" + path);
      }
    }
    if (handle) std::ignore = co_await session.Close(*handle);
  }

  Task<> SaveDocument(ClientSession& session) {
    const std::string content = fmt::format("<version {}>", ++save_count_);
    const std::string temporary_path = fmt::format("documents/{}.tmp", save_count_);
    auto handle = co_await session.Open(
        {.path = temporary_path, .share = 0, .disposition = proto::OpenRequest::CREATE});
    if (!handle) co_return;
    const Status write_status = co_await session.Write(*handle, 0, content);
    if (co_await session.Close(*handle) != Status::kSuccess || write_status != Status::kSuccess) {
      co_return;
    }

    const Duration rename_time = simulation_.GetTime();
    const bool is_renamed =
        co_await ReplaceDocument(content, session.RenamePath(temporary_path, kDocumentPath, true));
    if (!is_renamed && co_await session.RemovePath(temporary_path) != Status::kSuccess) co_return;
    removed_paths_.push_back(temporary_path);
    // After a power loss, which ends the session, the name is stored until its intent's replay.
    const auto has_temporary_name = [&] {
      return !session.IsLost() && simulation_.GetVolume().FindInode(GetStoragePath(temporary_path));
    };
    // After a storage error, a node opens a rename's file to determine its name, and the deletion
    // is pending until that close. A name that remains fails the liveness check.
    if (!is_renamed && cluster_.GetShareFaults().HasErrorSince(rename_time)) {
      while (has_temporary_name()) co_await SleepFor(session.GetScheduler(), 100ms);
    }
    if (has_temporary_name()) {
      cluster_.ReportViolation("a renamed or deleted name exists: path=" + temporary_path);
    }
  }

  // Only the rename saves the data, so it must not succeed if that was lost.
  Task<> RenameOpenDocument(ClientSession& session) {
    const std::string content = fmt::format("<version {}>", ++save_count_);
    auto handle = co_await session.Open({.path = fmt::format("documents/{}.tmp", save_count_),
                                         .access = kAllAccess,
                                         .share = kReadAccess | kDeleteAccess,
                                         .disposition = proto::OpenRequest::CREATE});
    if (!handle) co_return;
    if (co_await session.Write(*handle, 0, content) == Status::kSuccess) {
      co_await ReplaceDocument(content,
                               session.Rename(*handle, kDocumentPath, /*can_replace=*/true));
    }
    std::ignore = co_await session.Close(*handle);
  }

  // Returns whether `rename`, of a file with `content`, succeeded.
  Task<bool> ReplaceDocument(const std::string& content, Task<Status> rename) {
    const Duration request_time = simulation_.GetTime();
    confirmation_times_[content] = kNever;
    if (co_await rename != Status::kSuccess) co_return false;
    confirmation_times_[content] = simulation_.GetTime();
    latest_save_time_ = std::max(latest_save_time_, request_time);
    co_return true;
  }

  Task<> ReadDocument(ClientSession& session) {
    const Duration latest_save_time = latest_save_time_;
    auto handle = co_await session.Open({.path = kDocumentPath, .access = kReadAccess});
    if (!handle) {
      if (!session.IsLost() && handle.error() != Status::kRetry &&
          !IsStorageError(handle.error())) {
        cluster_.ReportViolation(
            fmt::format("a document cannot be opened: status={}", GetStatusName(handle.error())));
      }
      co_return;
    }
    co_await session.SleepForThinkTime();
    if (const auto content = co_await session.Read(*handle, 0, 100);
        content || content.error() == Status::kEndOfFile) {
      const auto version = confirmation_times_.find(content.value_or(""));
      if (version == confirmation_times_.end() || version->second < latest_save_time) {
        cluster_.ReportViolation(fmt::format("a document is incomplete or superseded: content={:?}",
                                             content.value_or("")));
      }
    }
    std::ignore = co_await session.Close(*handle);
  }

  Cluster& cluster_;
  Simulation& simulation_;
  int save_count_ = 0;
  std::vector<std::string> removed_paths_;
  std::array<PrivateDocument, kPrivateDocumentCount> private_documents_;
  std::size_t next_private_index_ = 0;
  std::map<std::string, Duration> confirmation_times_;  // Of each content's rename.
  Duration latest_save_time_{};  // The latest request time of a confirmed rename.
};

}  // namespace

std::unique_ptr<Workload> CreateDocumentWorkload(Cluster& cluster) {
  return std::make_unique<DocumentWorkload>(cluster);
}

}  // namespace godwit::simulation
