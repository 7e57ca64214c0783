#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr std::uint32_t kTagSize = 6;

class NameWorkload final : public Workload {
 public:
  explicit NameWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
    Volume& volume = cluster.GetSimulation().GetVolume();
    volume.CreateDirectories(GetStoragePath("names/first"));
    parent_ = volume.FindInode(GetStoragePath("names"));
    directory_ = volume.FindInode(GetStoragePath("names/first"));
  }

  Task<> RunIteration(ClientSession& session) override {
    if (random_.DrawBool(0.6)) {
      co_await UseFile(session);
    } else if (random_.DrawBool(0.4)) {
      std::ignore = co_await session.RemovePath(DrawPath());
    } else if (random_.DrawBool(0.6)) {
      const std::string path = DrawPath();
      std::ignore = co_await session.RenamePath(path, DrawPath(), /*can_replace=*/true);
    } else {
      const char* new_path = random_.DrawOneOf({"names/first", "names/second"});
      std::ignore =
          co_await session.RenamePath(GetDirectoryPath(), new_path, /*can_replace=*/false);
    }
  }

  // A leaked handle, name lock or delete-pending state would keep a name from being deleted.
  Task<> CheckFinalState(ClientSession& session) override {
    CheckNamesAreUnique();
    for (const auto& [name, inode] : Inode::Entries(directory_->entries)) {
      const Status status = co_await session.RemovePath(GetDirectoryPath() + "/" + name);
      if (status != Status::kSuccess || directory_->entries.contains(name)) {
        cluster_.ReportViolation(fmt::format("the final deletion failed: name={} status={}", name,
                                             GetStatusName(status)));
      }
    }
  }

 private:
  std::string GetDirectoryPath() const { return "names/" + parent_->entries.begin()->first; }
  std::string DrawPath() {
    return GetDirectoryPath() + random_.DrawOneOf({"/a", "/A", "/b", "/B", "/c"});
  }

  Task<> UseFile(ClientSession& session) {
    const std::uint32_t share = random_.DrawBool(0.8) ? kAllAccess : kReadAccess;
    auto handle =
        co_await session.Open({.path = DrawPath(),
                               .access = kAllAccess,
                               .share = share,
                               .disposition = random_.DrawOneOf(
                                   {proto::OpenRequest::CREATE, proto::OpenRequest::OPEN_IF}),
                               .delete_on_close = random_.DrawBool(0.3)});
    if (!handle) co_return;
    const std::string directory_path = GetDirectoryPath();
    const std::uint64_t offset = kTagSize * tag_count_++;
    const std::string tag = fmt::format("{:{}}", offset, kTagSize);
    const bool is_written = co_await session.Write(*handle, offset, tag) == Status::kSuccess;
    if (random_.DrawBool(0.4)) {
      const bool can_replace = random_.DrawBool(0.5);
      std::ignore = co_await session.Rename(*handle, DrawPath(), can_replace);
    }
    co_await session.SleepForThinkTime();

    const auto content = co_await session.Read(*handle, offset, kTagSize);
    CheckNamesAreUnique();
    if (!session.IsLost()) {
      // ClientSession requires a cause for a storage error.
      const bool has_failed = !content && IsStorageError(content.error());
      if (is_written && content != tag && !has_failed && !session.MayHaveLostWrite()) {
        cluster_.ReportViolation(
            fmt::format("a handle does not read its own write: offset={} content={:?}", offset,
                        content.value_or("")));
      }
      // A file that shares delete access can be replaced, and then has only a hidden name.
      const auto hidden =
          cluster_.GetSimulation().GetVolume().FindInode(GetStoragePath(".godwit:links"));
      const std::uint64_t file_id = handle->open->file_id;
      const bool is_replaced = share == kAllAccess && hidden && HasName(*hidden, file_id);
      if (!is_replaced && !session.GetConnection().IsNodeDead() &&
          (!HasName(*directory_, file_id) || GetDirectoryPath() != directory_path)) {
        cluster_.ReportViolation(
            fmt::format("an open file was unlinked, or its directory renamed: file={}", file_id));
      }
    }
    std::ignore = co_await session.Close(*handle);
  }

  static bool HasName(const Inode& directory, std::uint64_t file_id) {
    return std::ranges::any_of(directory.entries, [&](const auto& entry) {
      return entry.second->metadata.inode == file_id;
    });
  }

  void CheckNamesAreUnique() {
    std::set<std::string> names;
    for (const auto& [name, inode] : directory_->entries) {
      if (!names.insert(absl::AsciiStrToUpper(name)).second) {
        cluster_.ReportViolation("two names differ only in case: name=" + name);
      }
    }
  }

  Cluster& cluster_;
  Random& random_;
  std::shared_ptr<const Inode> parent_;
  std::shared_ptr<const Inode> directory_;
  std::uint64_t tag_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateNameWorkload(Cluster& cluster) {
  return std::make_unique<NameWorkload>(cluster);
}

}  // namespace godwit::simulation
