#include "node/recycle_bin_expiry.h"

#include <fmt/format.h>

#include "file_store/recycle_bin_index.h"
#include "namespace/recycling/recycle_bin.h"
#include "volumes/share_roots.h"

namespace godwit::node {
namespace {

using files::GetLastName;
using files::GetParentPath;
using files::JoinPath;

bool IsDirectory(const files::ListEntry& entry) {
  return entry.info.is_directory && !entry.is_symbolic_link;
}

bool IsAbsence(Status status) {
  return status == Status::kObjectNameNotFound || status == Status::kObjectPathNotFound ||
         status == Status::kNotADirectory;
}

}  // namespace

std::string RecycleBinExpiry::GetClientPath(std::string_view path) const {
  return files::EscapeName(path.substr(std::min(path.size(), tree_.root->path.size() + 1)));
}

void RecycleBinExpiry::RecordStatus(std::string_view path, Status status) {
  // A repeated search would be refused too.
  if (is_searching_ && (status == Status::kAccessDenied || status == Status::kObjectNameInvalid))
    return;
  // The expiry of another share can be deleting the same file.
  if (result_ && status != Status::kSuccess && status != Status::kDeletePending &&
      !IsAbsence(status))
    result_ = Fail(fmt::format("path={:?}: {}", path, GetStatusName(status)));
}

Task<std::vector<files::ListEntry>> RecycleBinExpiry::ListEntries(const std::string& path) {
  const std::string client_path = GetClientPath(path);
  std::vector<files::ListEntry> entries;
  for (std::string cursor;;) {
    auto page = co_await services_.files.ListPath(tree_, client_path, {.cursor = cursor});
    if (!page) {
      RecordStatus(path, page.error());
      co_return entries;
    }
    if (!page->is_last) cursor = page->GetCursorAfter(page->entries.back());
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (page->is_last) co_return entries;
  }
}

Task<std::vector<std::string>> RecycleBinExpiry::ListDirectories(const std::string& path) {
  std::vector<std::string> paths;
  for (const files::ListEntry& entry : co_await ListEntries(path)) {
    if (IsDirectory(entry)) paths.push_back(JoinPath(path, entry.name));
  }
  co_return paths;
}

Task<std::vector<std::string>> RecycleBinExpiry::ListDateDirectories(const std::string& user_path) {
  std::vector<std::string> paths;
  if (files::ParseUserDirectoryName(GetLastName(user_path)))
    paths = co_await ListDirectories(user_path);
  std::erase_if(paths, [](const std::string& path) {
    return !files::IsDateDirectoryName(GetLastName(path));
  });
  co_return paths;
}

// The handle has the directory's volume and stored path.
Task<Status> RecycleBinExpiry::ApplyToDirectory(
    const std::string& path, Function<Task<Status>(const files::Handle&)> apply) {
  const std::string client_path = GetClientPath(path);
  const auto opened =
      co_await services_.files.Open(tree_, client_path, {.kind = files::FileKind::kDirectory});
  if (!opened) co_return opened.error();
  const files::Handle& directory = *opened->handle;
  const bool has_followed_link =
      files::FoldName(path) !=
      files::FoldName(directory.tree->root->path + directory.opened_path.get());
  Status status = Status::kNotADirectory;
  if (!has_followed_link) status = co_await apply(directory);
  std::ignore = co_await services_.files.Close(*opened->handle);
  co_return status;
}

// Fails with kAccessDenied if the directory is not the server's.
Task<Status> RecycleBinExpiry::RepairDirectory(const std::string& bin_path,
                                               const std::string& path) {
  const records::ScopedLock lock = co_await services_.files.GetRecycleBin().LockBin(bin_path);
  const Status status = co_await ApplyToDirectory(bin_path, [&](const files::Handle& bin) {
    return services_.files.GetRecycleBin().RepairDirectory(
        bin, std::string_view(path).substr(bin_path.size()));
  });
  if (status != Status::kAccessDenied) RecordStatus(path, status);
  co_return status;
}

Task<> RecycleBinExpiry::UpdateIndex(const std::string& path, bool is_listed) {
  const auto update = is_listed ? files::AddToBinIndex : files::RemoveFromBinIndex;
  const SystemResult<> updated = co_await services_.storage.Run([&](FileSystem& file_system) {
    return update(file_system, services_.cluster_directory, path);
  });
  RecordStatus(services_.cluster_directory, files::ToStatus(updated));
}

Task<Status> RecycleBinExpiry::DeleteEntry(const std::string& path) {
  return files::DeleteBinEntry(services_.files, tree_, GetClientPath(path));
}

Task<> RecycleBinExpiry::DeleteTree(const std::string& path) {
  for (const files::ListEntry& entry : co_await ListEntries(path)) {
    const std::string entry_path = JoinPath(path, entry.name);
    if (IsDirectory(entry)) {
      co_await DeleteTree(entry_path);
    } else {
      RecordStatus(entry_path, co_await DeleteEntry(entry_path));
    }
  }
  RecordStatus(path, co_await DeleteEntry(path));
}

// Returns false if the bin is absent.
Task<bool> RecycleBinExpiry::ExpireBin(std::string bin_path, bool is_inner) {
  const Status status = co_await RepairDirectory(bin_path, bin_path);
  if (status != Status::kSuccess) co_return !IsAbsence(status);
  const std::uint32_t days = files::GetRetentionDays(shares_, GetParentPath(bin_path), is_inner);
  const std::string oldest_date = files::FormatDateDirectoryName(now_ - std::chrono::days(days));
  for (const std::string& user_path : co_await ListDirectories(bin_path)) {
    const std::vector<std::string> date_paths = co_await ListDateDirectories(user_path);
    if (date_paths.empty() || co_await RepairDirectory(bin_path, user_path) != Status::kSuccess)
      continue;
    for (const std::string& path : date_paths) {
      if (days > 0 && GetLastName(path) < oldest_date) {
        co_await DeleteTree(path);
      } else {
        std::ignore = co_await RepairDirectory(bin_path, path);
      }
    }
  }
  if (is_inner) co_await RemoveEmptyBin(bin_path);
  co_return true;
}

// The directory of a quota can be deleted only without its bin.
Task<> RecycleBinExpiry::RemoveEmptyBin(const std::string& bin_path) {
  const records::ScopedLock lock = co_await services_.files.GetRecycleBin().LockBin(bin_path);
  for (const std::string& path : co_await ListDirectories(bin_path)) {
    if (files::ParseUserDirectoryName(GetLastName(path)) && (co_await ListEntries(path)).empty())
      std::ignore = co_await DeleteEntry(path);
  }
  if (!(co_await ListEntries(bin_path)).empty() ||
      co_await DeleteEntry(bin_path) != Status::kSuccess) {
    co_return;
  }
  co_await UpdateIndex(bin_path, /*is_listed=*/false);
  // A deletion can have created it again.
  const std::string client_path = GetClientPath(bin_path);
  if (co_await services_.files.StatPath(tree_, client_path))
    co_await UpdateIndex(bin_path, /*is_listed=*/true);
}

// A node of release 0.4.0 that died in a mkdir has left a directory that nobody can enter. An
// empty one stays incomplete, because only then does the next deletion adopt it.
Task<> RecycleBinExpiry::RepairCopies(const std::string& bin_path, const std::string& path) {
  const auto position = files::ParseRecycleBinPath(path.substr(bin_path.size()));
  if (!position) co_return;
  const std::vector<files::ListEntry> entries = co_await ListEntries(path);
  if (position->level == files::RecycleBinPath::Level::kEntry && !entries.empty())
    std::ignore = co_await RepairDirectory(bin_path, path);
  for (const files::ListEntry& entry : entries) {
    if (IsDirectory(entry)) co_await RepairCopies(bin_path, JoinPath(path, entry.name));
  }
}

// Returns false for a directory of that name that another server has left.
Task<bool> RecycleBinExpiry::HasDateDirectory(const std::string& bin_path) {
  for (const std::string& user_path : co_await ListDirectories(bin_path)) {
    if (!(co_await ListDateDirectories(user_path)).empty()) co_return true;
  }
  co_return false;
}

// Finds the inner bins that release 0.4.0 has created, and those whose directories were renamed.
Task<> RecycleBinExpiry::SearchBins(const std::string& path) {
  for (const std::string& child_path : co_await ListDirectories(path)) {
    if (tree_.root->IsInSnapshots(child_path)) continue;
    if (!files::IsRecycleBinName(GetLastName(child_path))) {
      co_await SearchBins(child_path);
      continue;
    }
    Result<bool> is_inner = indexed_paths_.contains(child_path);
    if (is_inner == false && !share_.HasTopDirectory(path)) {
      const bool has_date_directory = co_await HasDateDirectory(child_path);
      const auto check_directory = [&](const files::Handle& directory) -> Task<Status> {
        files::RecycleBin& bin = services_.files.GetRecycleBin();
        // A bin that its users have emptied still has its marker.
        is_inner = true;
        if (!has_date_directory) is_inner = co_await bin.IsInBin(*directory.tree, child_path);
        if (is_inner == true) is_inner = co_await bin.CanHaveInnerBin(directory);
        co_return is_inner ? Status::kSuccess : is_inner.error();
      };
      RecordStatus(path, co_await ApplyToDirectory(path, check_directory));
      if (is_inner == true) {
        co_await UpdateIndex(child_path, /*is_listed=*/true);
        co_await ExpireBin(child_path, /*is_inner=*/true);
      }
    }
    if (is_inner == true || share_.HasTopDirectory(path))
      co_await RepairCopies(child_path, child_path);
  }
}

Task<Result<void, std::string>> RecycleBinExpiry::ExpireBins() {
  const std::string root_path = tree_.root->path;
  auto index = co_await services_.storage.Run([&](FileSystem& file_system) {
    return files::ReadBinIndex(file_system, services_.cluster_directory);
  });
  if (!index) {
    co_return Fail(
        fmt::format("cannot read the index of recycle bins in cluster_directory={:?}: {}",
                    services_.cluster_directory, std::make_error_code(index.error()).message()));
  }
  indexed_paths_ = *std::move(index);

  std::vector<std::string> top_paths;
  if (share_.has_home_directories) top_paths = co_await ListDirectories(root_path);
  top_paths.push_back(root_path);
  for (const std::string& path : top_paths) {
    const std::string bin_path = JoinPath(path, files::kRecycleBinName);
    if (!indexed_paths_.contains(bin_path)) co_await ExpireBin(bin_path, /*is_inner=*/false);
  }
  std::vector<std::string> stale_paths;
  for (const std::string& path : indexed_paths_) {
    if (files::IsBelow(path, root_path) && files::IsRecycleBinName(GetLastName(path)) &&
        !co_await ExpireBin(path, /*is_inner=*/true)) {
      stale_paths.push_back(path);
    }
  }

  const std::string search_path = JoinPath(root_path, "");
  if (stale_paths.empty() && indexed_paths_.contains(search_path)) co_return result_;
  const auto expiry_result = std::exchange(result_, {});
  is_searching_ = true;
  co_await SearchBins(root_path);
  is_searching_ = false;
  if (result_) {
    co_await UpdateIndex(search_path, /*is_listed=*/true);
    for (const std::string& path : stale_paths) co_await UpdateIndex(path, /*is_listed=*/false);
  }
  co_return expiry_result ? result_ : expiry_result;
}

}  // namespace godwit::node
