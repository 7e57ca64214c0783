#include "sessions/recycle_bin.h"

#include <set>

#include <absl/time/time.h>
#include <fmt/format.h>

#include "access/access_check.h"
#include "file_store/access_rules.h"
#include "file_store/blocked_names.h"
#include "file_store/names.h"
#include "files/handles/handle.h"
#include "sessions/private_directories.h"

namespace godwit::sessions {
namespace {

using access::DescriptorParts;
using access::SecurityDescriptor;
using files::JoinPath;
using enum files::AccessMask;

constexpr char kDateFormat[] = "%Y-%m-%d";
constexpr files::AccessMask kListingRights = kFileRead | kExecute;

std::string FormatDate(WallTime time) {
  return absl::FormatTime(kDateFormat, absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

bool IsEarlierDate(const std::string& name, const std::string& date) {
  absl::Time time;
  return name.size() == date.size() && name < date &&
         absl::ParseTime(kDateFormat, name, &time, nullptr);
}

// Cuts no UTF-8 sequence.
std::string_view Truncate(std::string_view text, std::size_t size) {
  if (text.size() <= size) return text;
  while (size > 0 && (text[size] & 0xC0) == 0x80) --size;
  return text.substr(0, size);
}

// A name can be reused, and the UID cannot.
std::string GetUserDirectoryName(const User& user, std::uint32_t uid) {
  const std::string name = fmt::format("{}-{}", user.name.substr(user.name.find('\\') + 1), uid);
  return files::IsValidName(name) ? name : fmt::to_string(uid);
}

// Keeps the extension, with which a desktop opens the file.
std::string MakeUniqueName(std::string_view name, std::uint64_t file_id) {
  const std::size_t period_index = std::min(name.rfind('.'), name.size());
  return fmt::format("{}~{:x}{}", Truncate(name.substr(0, period_index), 200), file_id,
                     Truncate(name.substr(period_index), 32));
}

access::DescriptorUpdate MakeBinDescriptor() {
  return {DescriptorParts::kOwner | DescriptorParts::kDacl,
          {.control = SecurityDescriptor::kDaclProtected,
           .owner = access::MakeUnixSid({access::UnixIdType::kUser, 0}),
           .dacl = access::Acl{{.access = kListingRights, .sid = access::kEveryoneSid}}}};
}

class Expiry {
 public:
  Expiry(files::FileService& files, const files::Tree& tree, WallTime date)
      : files_(files), tree_(tree), date_(FormatDate(date)) {}

  Task<Status> ExpireBin(std::string directory) {
    const std::string bin_path = JoinPath(directory, files::kRecycleBinName);
    for (const files::ListEntry& user : co_await ListEntries(bin_path)) {
      if (!IsDirectory(user)) continue;
      const std::string user_path = JoinPath(bin_path, user.name);
      for (const files::ListEntry& date : co_await ListEntries(user_path)) {
        if (IsDirectory(date) && IsEarlierDate(date.name, date_))
          co_await DeleteTree(JoinPath(user_path, date.name), directory);
      }
    }
    co_return status_;
  }

 private:
  static bool IsDirectory(const files::ListEntry& entry) {
    return entry.info.is_directory && !entry.is_symbolic_link;
  }

  void RecordStatus(Status status) {
    if (status_ == Status::kSuccess && status != Status::kObjectNameNotFound &&
        status != Status::kObjectPathNotFound && status != Status::kNotADirectory) {
      status_ = status;
    }
  }

  Task<std::vector<files::ListEntry>> ListEntries(std::string path) {
    auto entries = co_await ListAllEntries(files_, tree_, std::move(path));
    if (!entries) RecordStatus(entries.error());
    co_return std::move(entries).value_or(std::vector<files::ListEntry>());
  }

  // `path` is a copy of the directory at `original_path`. The copies lead to the bins below, so
  // those expire first.
  Task<> DeleteTree(std::string path, std::string original_path) {
    for (const files::ListEntry& entry : co_await ListEntries(path)) {
      const std::string entry_path = JoinPath(path, entry.name);
      if (!IsDirectory(entry)) {
        RecordStatus(co_await DeleteEntry(entry_path));
        continue;
      }
      const std::string original = JoinPath(original_path, entry.name);
      if (visited_paths_.insert(original).second) std::ignore = co_await ExpireBin(original);
      co_await DeleteTree(entry_path, original);
    }
    RecordStatus(co_await DeleteEntry(path));
  }

  // The read-only attribute of a file with another link is not the bin's to clear.
  Task<Status> DeleteEntry(const std::string& path) {
    const Status status = co_await files_.DeletePath(tree_, path);
    if (status != Status::kCannotDelete) co_return status;
    const auto opened = co_await files_.Open(tree_, path, {.access = kWriteAttributes});
    if (!opened) co_return opened.error();
    if (opened->info.is_directory || opened->info.link_count == 1)
      std::ignore = co_await files_.SetAttributes(*opened->handle, {.is_read_only = false});
    std::ignore = co_await files_.Close(*opened->handle);
    co_return co_await files_.DeletePath(tree_, path);
  }

  files::FileService& files_;
  const files::Tree& tree_;
  const std::string date_;
  std::set<std::string> visited_paths_;
  Status status_ = Status::kSuccess;
};

}  // namespace

RecycleBin::RecycleBin(const SessionState& session, files::FileService& files,
                       const files::Tree& tree)
    : session_(session), files_(files), tree_(tree), privileged_tree_(MakePrivilegedTree(tree)) {}

Task<Status> RecycleBin::AddFile(HandleFinder find_handle) {
  files::Handle& handle = *find_handle();
  files::HandleInfo file = files_.GetHandleInfo(handle);
  if (!CanRemoveName(handle) || handle.is_directory || handle.stream || handle.is_special_file ||
      handle.has_created_file || file.is_delete_pending || files::IsInRecycleBin(file.path)) {
    co_return Status::kSuccess;
  }
  const auto info = co_await files_.QueryInfo(handle);
  if (!info) co_return info.error();
  if (info->is_read_only) co_return Status::kCannotDelete;
  // It has been moved out of the user's home directory.
  if (file.path.starts_with("../")) file.path = std::string(files::GetLastName(file.path));
  file.path.insert(0, "./");

  // No link leaves a volume or a project's quota, which therefore has a bin of its own.
  Status status = Status::kNotSameDevice;
  for (std::size_t size = 1; status == Status::kNotSameDevice && size != std::string::npos;
       size = file.path.find('/', size + 1)) {
    status = co_await AddToBin(find_handle, file, size);
  }
  if (status == Status::kSuccess) session_.environment.counters.Increment("files.recycled");
  if (status == Status::kSuccess || status == Status::kWithdrawn || status == Status::kFileClosed)
    co_return status;
  // The file has no name that a deletion could remove.
  if (status == Status::kObjectNameNotFound ||
      (find_handle() != nullptr && files_.GetHandleInfo(*find_handle()).is_delete_pending)) {
    co_return Status::kSuccess;
  }
  session_.environment.logger.warn("cannot put path={:?} into the recycle bin of {:?}: {}",
                                   file.path, tree_.options.root_path, GetStatusName(status));
  // Only a deletion can free the volume.
  co_return status == Status::kDiskFull ? Status::kSuccess : status;
}

Task<Status> RecycleBin::DeletePath(std::string_view path) {
  while (true) {
    const auto opened =
        co_await files_.Open(tree_, path, {.access = kDelete, .session = session_.id});
    if (!opened) co_return opened.error();
    opened->handle->is_bound_to_name = true;
    const auto find_handle = [&] { return opened->handle; };
    Status status = co_await AddFile(find_handle);
    if (status == Status::kSuccess)
      status = co_await files_.SetDeletePending(*opened->handle, true);
    const Status close_status = co_await files_.Close(*opened->handle);
    if (status != Status::kFileClosed) co_return status == Status::kSuccess ? close_status : status;
  }
}

// Uses the bin of the directory whose path is the first `prefix_size` bytes of the file's.
Task<Status> RecycleBin::AddToBin(HandleFinder find_handle, const files::HandleInfo& file,
                                  std::size_t prefix_size) {
  const auto date_path = co_await PrepareDateDirectory(
      JoinPath(file.path.substr(0, prefix_size), files::kRecycleBinName));
  if (!date_path) co_return date_path.error();
  const std::string path = *date_path + file.path.substr(prefix_size);
  const std::string unique_name = MakeUniqueName(files::GetLastName(path), file.file_id);
  Status status =
      co_await CopyDirectories(*date_path, files::GetParentPath(file.path), prefix_size);
  if (status == Status::kSuccess) status = co_await LinkFile(find_handle, file.file_id, path);
  if (status == Status::kObjectNameCollision) {
    status = co_await LinkFile(find_handle, file.file_id,
                               JoinPath(files::GetParentPath(path), unique_name));
  }
  // The path is too long, or a file has the name of one of its directories.
  if (status == Status::kObjectPathNotFound || status == Status::kNotADirectory ||
      status == Status::kObjectNameInvalid) {
    status = co_await LinkFile(find_handle, file.file_id, JoinPath(*date_path, unique_name));
  }
  co_return status;
}

Task<Result<std::string>> RecycleBin::PrepareDateDirectory(const std::string& bin_path) {
  const files::Tree& tree = *privileged_tree_;
  const std::string user_path =
      JoinPath(bin_path, GetUserDirectoryName(session_.user, tree.token->GetOptions().uid));
  const std::string date_path =
      JoinPath(user_path, FormatDate(session_.environment.scheduler.GetWallTime()));
  access::DescriptorUpdate descriptor = MakePrivateDescriptor(tree_);
  // The copies of directories must inherit nothing.
  descriptor.values.control &= ~SecurityDescriptor::kDaclAutoInherited;
  const auto is_own = [&](const SecurityDescriptor& current) {
    return current.owner && tree_.token->HasSid(*current.owner);
  };
  Status status = co_await PrepareDirectory(files_, tree, user_path, descriptor, is_own);
  if (status == Status::kObjectPathNotFound) {
    const access::DescriptorUpdate bin_descriptor = MakeBinDescriptor();
    status = co_await CreateDirectoryIfAbsent(files_, tree, bin_path, &bin_descriptor);
    if (status == Status::kSuccess)
      status = co_await PrepareDirectory(files_, tree, user_path, descriptor, is_own);
  }
  if (status == Status::kSuccess && !co_await files_.StatPath(tree, date_path))
    status = co_await CreateDirectoryIfAbsent(files_, tree, date_path, nullptr);
  // For the caller, that status would concern the deleted file.
  if (status == Status::kObjectNameNotFound) status = Status::kUnexpectedIoError;
  if (status != Status::kSuccess) co_return Fail(status);
  co_return date_path;
}

// Creates the directories of `path` after its prefix, with their permissions, so that a tree can be
// restored by one move. One that the user cannot list becomes the user's own instead.
Task<Status> RecycleBin::CopyDirectories(const std::string& destination, std::string_view path,
                                         std::size_t prefix_size) {
  const files::Tree& tree = *privileged_tree_;
  const std::string copy_path = destination + std::string(path.substr(prefix_size));
  if (path.size() == prefix_size || co_await files_.StatPath(tree, copy_path))
    co_return Status::kSuccess;
  const Status status =
      co_await CopyDirectories(destination, files::GetParentPath(path), prefix_size);
  if (status != Status::kSuccess) co_return status;
  const auto original = co_await files_.QueryPathDescriptor(tree, path);
  if (original == Fail(Status::kWithdrawn)) co_return Status::kWithdrawn;
  access::DescriptorUpdate descriptor = MakePrivateDescriptor(tree_);
  if (original && HasAll(access::GetGrantedAccess(*tree_.token, **original), kListingRights)) {
    descriptor = {DescriptorParts::kOwner | DescriptorParts::kGroup | DescriptorParts::kDacl,
                  **original};
    if (descriptor.values.HasControl(SecurityDescriptor::kDaclAutoInherited))
      descriptor.values.control |= SecurityDescriptor::kDaclAutoInheritRequired;
  } else {
    descriptor.values.dacl->front().access = kFileAll;
  }
  co_return co_await CreateDirectoryIfAbsent(files_, tree, copy_path, &descriptor);
}

// Succeeds if an earlier attempt has added that link.
Task<Status> RecycleBin::LinkFile(HandleFinder find_handle, std::uint64_t file_id,
                                  const std::string& path) {
  if (find_handle() == nullptr) co_return Status::kFileClosed;
  const Status status = co_await files_.CreateHardLink(*find_handle(), path, /*can_replace=*/false,
                                                       privileged_tree_.get());
  if (status != Status::kObjectNameCollision) co_return status;
  const auto existing = co_await files_.StatPath(*privileged_tree_, path);
  co_return existing && existing->file_id == file_id ? Status::kSuccess : status;
}

Task<Status> ExpireDeletedFiles(files::FileService& files, const files::Tree& tree,
                                std::string directory, WallTime date) {
  co_return co_await Expiry(files, tree, date).ExpireBin(std::move(directory));
}

Task<Result<std::vector<files::ListEntry>>> ListAllEntries(files::FileService& files,
                                                           const files::Tree& tree,
                                                           std::string path) {
  std::vector<files::ListEntry> entries;
  for (std::string cursor;;) {
    auto page = co_await files.ListPath(tree, path, {.cursor = cursor});
    if (!page) co_return Fail(page.error());
    if (!page->is_last) cursor = page->GetCursorAfter(page->entries.back());
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (page->is_last) co_return entries;
  }
}

}  // namespace godwit::sessions
