// The `godwit acl` commands that work directly on the storage.

#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "file_store/descriptor_signature.h"
#include "file_store/metadata.h"
#include "file_store/stored_permissions.h"
#include "platform/storage/descriptor_key_file.h"
#include "platform/storage/linux_file_system.h"

namespace godwit::cli {
namespace {

using files::ExtendedAttributes;

// Returns true if it has changed `file`.
using FileUpdate = SystemResult<bool> (*)(const ExtendedAttributes& file);

struct AclStorageArguments {
  std::string directory;
  std::optional<std::string> cluster_directory;
};

tl::unexpected<Error> FailUpdate(const std::string& path, std::errc error) {
  if (error == files::kMissingKeyError)
    return FailUsage(fmt::format(
        "the descriptor of {:?} needs a signature; expected --cluster-directory", path));
  errno = static_cast<int>(error);
  return FailSystemCall("change the descriptor of", path);
}

class StorageTreeUpdater {
 public:
  StorageTreeUpdater(FileSystem& file_system, FileUpdate update)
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

CommandResult UpdateDescriptors(const AclStorageArguments& arguments, FileUpdate update,
                                std::string_view report_prefix) {
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  if (file_system->GetUserId() != 0) return FailUsage("this command must run as root");
  static std::optional<platform::DescriptorKeyFile> key_file;
  if (arguments.cluster_directory) {
    files::SetDescriptorKeySource(&key_file.emplace(
        std::filesystem::absolute(*arguments.cluster_directory), /*can_create=*/false));
    if (const auto loaded = key_file->GetKey(*file_system); !loaded) {
      errno = static_cast<int>(loaded.error());
      return FailSystemCall("read the descriptor key in", *arguments.cluster_directory);
    }
  }
  const std::string& directory = arguments.directory;
  const auto opened = file_system->OpenRoot(std::filesystem::absolute(directory));
  if (!opened) return FailUpdate(directory, opened.error());
  const ScopedDescriptor root(*file_system, *opened);
  StorageTreeUpdater updater(*file_system, update);
  updater.UpdateTree(*root, directory);
  return updater.PrintSummary(report_prefix);
}

CommandResult AdoptDescriptors(const AclStorageArguments& arguments) {
  return UpdateDescriptors(arguments, files::AdoptDescriptor, "Adopted");
}

CommandResult RestrictTraversal(const AclStorageArguments& arguments) {
  return UpdateDescriptors(arguments, files::RestrictStoredTraversal, "Changed");
}

void AddArguments(Command command, AclStorageArguments& arguments) {
  command.AddRequired("DIRECTORY", arguments.directory,
                      "A directory on this host; everything below it is included");
  command.AddOption("--cluster-directory DIRECTORY", arguments.cluster_directory,
                    "The nodes' cluster.directory, whose key signs the ACLs on NFS");
}

}  // namespace

void AddAclStorageCommands(Command acl) {
  Command adopt = acl.AddCommand(
      "adopt", "Make a daemon that runs as root trust the ACLs that an unprivileged one stored",
      "sudo godwit acl adopt /mnt/storage/cad");
  AddArguments(adopt, adopt.SetLocalAction(AdoptDescriptors));

  Command restrict = acl.AddCommand(
      "restrict-traversal", "Keep directories from passing the right to traverse on to files",
      "sudo godwit acl restrict-traversal /mnt/storage/cad");
  AddArguments(restrict, restrict.SetLocalAction(RestrictTraversal));
}

}  // namespace godwit::cli
