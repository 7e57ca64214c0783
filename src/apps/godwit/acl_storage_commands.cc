// The `godwit acl` commands that work directly on the storage.

#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "file_store/metadata.h"
#include "file_store/stored_permissions.h"
#include "platform/storage/linux_file_system.h"

namespace godwit::cli {
namespace {

using files::ExtendedAttributes;

// Returns true if it has changed `file`.
using FileUpdate = SystemResult<bool> (*)(const ExtendedAttributes& file);

tl::unexpected<Error> FailUpdate(const std::string& path, std::errc error) {
  errno = static_cast<int>(error);
  return FailSystemCall("change the descriptor of", path);
}

class TreeUpdater {
 public:
  TreeUpdater(FileSystem& file_system, FileUpdate update)
      : file_system_(file_system), update_(update) {}

  // Updates `file` after everything below it, and continues after a failure. Each entry is opened
  // relative to its parent, so a user who replaces one by a symbolic link cannot redirect the walk.
  void UpdateTree(Descriptor file, const std::string& path) {
    const auto attributes = ExtendedAttributes::List(file_system_, file);
    if (!attributes) return ReportFailure(path, attributes.error());
    if (files::IsDirectory(attributes->GetMetadata())) {
      const auto entries = file_system_.ListDirectory(file);
      if (!entries) return ReportFailure(path, entries.error());
      for (const DirectoryEntry& entry : *entries) {
        UpdateEntry(*attributes, entry.name, path + '/' + entry.name);
      }
    }
    const auto is_changed = update_(*attributes);
    if (!is_changed) return ReportFailure(path, is_changed.error());
    if (!*is_changed) return;
    ++changed_count_;
    const auto synced =
        file_system_.OpenFile(file, "", OpenMode::kRead).and_then([&](Descriptor opened) {
          return file_system_.SyncFile(*ScopedDescriptor(file_system_, opened));
        });
    if (!synced) ReportFailure(path, synced.error());
  }

  CommandResult PrintSummary(std::string_view prefix) const {
    fmt::print("{} {} descriptors\n", prefix, changed_count_);
    if (failure_count_ == 0) return {};
    return FailLocally(
        fmt::format("failure_count={}, of which read_only_count={} are on read-only volumes",
                    failure_count_, read_only_count_));
  }

 private:
  void UpdateEntry(const ExtendedAttributes& parent, const std::string& name,
                   const std::string& path) {
    const auto metadata = file_system_.GetMetadataAt(parent.GetFile(), name);
    if (!metadata) return ReportFailure(path, metadata.error());
    if (metadata->type != FileType::kRegular && !files::IsDirectory(*metadata)) return;
    const auto opened = file_system_.OpenFile(parent.GetFile(), name, OpenMode::kRead);
    if (!opened) return ReportFailure(path, opened.error());
    const ScopedDescriptor child(file_system_, *opened);
    UpdateTree(*child, path);
  }

  void ReportFailure(const std::string& path, std::errc error) {
    ++failure_count_;
    if (error == std::errc::read_only_file_system) ++read_only_count_;
    PrintDiagnostic("godwit: {}\n", DescribeError(FailUpdate(path, error).value()));
  }

  FileSystem& file_system_;
  FileUpdate update_;
  std::size_t changed_count_ = 0;
  std::size_t failure_count_ = 0;
  std::size_t read_only_count_ = 0;
};

CommandResult UpdateDescriptors(const std::string& directory, FileUpdate update,
                                std::string_view report_prefix) {
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  if (file_system->GetUserId() != 0) return FailUsage("this command must run as root");
  const auto opened = file_system->OpenRoot(std::filesystem::absolute(directory));
  if (!opened) return FailUpdate(directory, opened.error());
  const ScopedDescriptor root(*file_system, *opened);
  TreeUpdater updater(*file_system, update);
  updater.UpdateTree(*root, directory);
  return updater.PrintSummary(report_prefix);
}

CommandResult AdoptDescriptors(const std::string& directory) {
  return UpdateDescriptors(directory, files::AdoptDescriptor, "Adopted");
}

CommandResult RestrictTraversal(const std::string& directory) {
  return UpdateDescriptors(directory, files::RestrictStoredTraversal, "Changed");
}

}  // namespace

void AddAclStorageCommands(Command acl) {
  constexpr char kDirectoryHelp[] = "A directory on this host; everything below it is included";
  Command adopt = acl.AddCommand(
      "adopt", "Make a daemon that runs as root trust the ACLs that an unprivileged one stored",
      "sudo godwit acl adopt /mnt/storage/cad");
  adopt.AddRequired("DIRECTORY", adopt.SetLocalAction(AdoptDescriptors), kDirectoryHelp);

  Command restrict = acl.AddCommand(
      "restrict-traversal", "Keep directories from passing the right to traverse on to files",
      "sudo godwit acl restrict-traversal /mnt/storage/cad");
  restrict.AddRequired("DIRECTORY", restrict.SetLocalAction(RestrictTraversal), kDirectoryHelp);
}

}  // namespace godwit::cli
