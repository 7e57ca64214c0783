#include "namespace/recycling/inner_bin_mover.h"

#include <ranges>

#include "files/file_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {

std::string InnerBinMover::GetClientPath(const std::string& path) const {
  return EscapeName(path.substr(tree_.root->path.size() + 1));
}

// Takes each page in descending order, so that the latest day's file keeps its name.
Task<Status> InnerBinMover::RemoveDirectory(const std::string& path, EntryRemover remove_entry) {
  const std::string client_path = GetClientPath(path);
  for (bool is_last = false; !is_last;) {
    const auto page = co_await files_.ListPath(tree_, client_path, {});
    if (!page) co_return page.error();
    for (const ListEntry& entry : std::views::reverse(page->entries)) {
      const std::string entry_path = JoinPath(path, entry.name);
      const Status status = co_await remove_entry(entry_path, entry);
      if (status != Status::kSuccess) co_return status;
    }
    is_last = page->is_last;
  }
  co_return co_await DeleteBinEntry(files_, tree_, client_path);
}

Task<Status> InnerBinMover::MoveFile(const std::string& path, const ListEntry& entry,
                                     const std::string& parent_path) {
  const std::string old_path = GetClientPath(path);
  Status status = Status::kObjectNameCollision;
  for (int collision_count = 0; status == Status::kObjectNameCollision; ++collision_count) {
    const std::string new_path = GetClientPath(
        JoinPath(parent_path, MakeRecycledName(entry.name, entry.info.file_id, collision_count)));
    status = co_await files_.RenamePath(tree_, old_path, new_path, /*can_replace=*/false);
    if (status != Status::kNotSameDevice) continue;
    if (entry.info.is_read_only) co_return Status::kCannotDelete;  // It would keep both links.
    // CephFS lets a link cross a quota's boundary, but no rename.
    status = co_await files_.LinkPath(tree_, old_path, new_path, /*can_replace=*/false);
    if (status == Status::kSuccess) status = co_await files_.DeletePath(tree_, old_path);
  }
  co_return status;
}

// No directory can leave a quota, so it gets a copy.
Task<Status> InnerBinMover::MoveSubdirectory(const std::string& path,
                                             const std::string& parent_path) {
  auto original = co_await directories_.LookUpPath(tree_, path);
  if (!original) co_return original.error();
  if (!original->metadata || !IsDirectory(*original->metadata)) co_return Status::kRetry;
  auto copy = co_await directories_.PrepareCopy(tree_, parent_path, *original, target_.uid(),
                                                BinDirectories::CopyState::kComplete);
  if (!copy) co_return copy.error();
  original->CloseDescriptors();
  copy->CloseDescriptors();
  co_return co_await MoveEntries(original->path, copy->path);
}

Task<Status> InnerBinMover::MoveEntries(const std::string& path, const std::string& copy_path) {
  const auto move_entry = [&](const std::string& entry_path, const ListEntry& entry) {
    return entry.info.is_directory && !entry.is_symbolic_link
               ? MoveSubdirectory(entry_path, copy_path)
               : MoveFile(entry_path, entry, copy_path);
  };
  co_return co_await RemoveDirectory(path, move_entry);
}

// The entries go into today's copy of the directory, so that one move restores the tree.
Task<Status> InnerBinMover::MoveDateDirectory(const std::string& path) {
  const auto move_entries = [&](RecycleBin::Destination& destination) {
    return MoveEntries(path, destination.location.path);
  };
  co_return co_await bins_.UseCopy(tree_, target_, directory_, move_entries);
}

Task<Status> InnerBinMover::MoveUserDirectory(const std::string& path, const ListEntry& entry) {
  const std::optional<std::uint32_t> uid = ParseUserDirectoryName(entry.name);
  if (!uid || entry.is_symbolic_link) co_return Status::kDirectoryNotEmpty;
  const std::size_t name_size = entry.name.rfind('-');
  target_.set_uid(*uid);
  target_.set_user_name(name_size == std::string::npos ? "" : entry.name.substr(0, name_size));
  const auto move_date = [this](const std::string& date_path,
                                const ListEntry& date) -> Task<Status> {
    if (!IsDateDirectoryName(date.name) || date.is_symbolic_link)
      co_return Status::kDirectoryNotEmpty;
    co_return co_await MoveDateDirectory(date_path);
  };
  co_return co_await RemoveDirectory(path, move_date);
}

Task<Status> InnerBinMover::MoveBin() {
  const std::string path = GetClientPath(directory_.path);
  const auto page = co_await files_.ListPath(tree_, path, {.max_entry_count = 2});
  if (!page) co_return page.error();
  if (page->entries.empty()) co_return Status::kSuccess;  // The expiry has just removed it.
  if (page->entries.size() != 1 || !IsRecycleBinName(page->entries.front().name))
    co_return Status::kDirectoryNotEmpty;
  const std::string bin_path = JoinPath(directory_.path, page->entries.front().name);
  co_return co_await RemoveDirectory(bin_path,
                                     std::bind_front(&InnerBinMover::MoveUserDirectory, this));
}

}  // namespace godwit::files
