// The `godwit acl` commands that work directly on the storage.

#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "files/metadata.h"
#include "files/stored_permissions.h"
#include "platform/storage/linux_file_system.h"

namespace godwit::cli {
namespace {

using files::ExtendedAttributes;

// Returns true if it has changed `file`. `parent` is null for the root of the walk.
using FileUpdate = SystemResult<bool> (*)(const ExtendedAttributes& file,
                                          const ExtendedAttributes* parent);

tl::unexpected<Error> FailUpdate(const std::string& path, std::errc error) {
  errno = static_cast<int>(error);
  return FailSystemCall("change the descriptor of", path);
}

// Returns the number of changed files in and below `file`, which it updates last. Each entry is
// opened relative to its parent, so a user who replaces one by a symbolic link cannot redirect the
// walk.
Result<std::size_t, Error> UpdateTree(FileSystem& file_system, Descriptor file,
                                      const std::string& path, const ExtendedAttributes* parent,
                                      FileUpdate update) {
  const auto attributes = ExtendedAttributes::List(file_system, file);
  if (!attributes) return FailUpdate(path, attributes.error());
  SystemResult<std::vector<DirectoryEntry>> entries;
  if (files::IsDirectory(attributes->GetMetadata())) entries = file_system.ListDirectory(file);
  if (!entries) return FailUpdate(path, entries.error());
  std::size_t changed_count = 0;
  for (const DirectoryEntry& entry : *entries) {
    const std::string child_path = path + '/' + entry.name;
    const auto metadata = file_system.GetMetadataAt(file, entry.name);
    if (!metadata) return FailUpdate(child_path, metadata.error());
    if (metadata->type != FileType::kRegular && !files::IsDirectory(*metadata)) continue;
    const auto opened = file_system.OpenFile(file, entry.name, OpenMode::kRead);
    if (!opened) return FailUpdate(child_path, opened.error());
    const ScopedDescriptor child(file_system, *opened);
    const auto child_count = UpdateTree(file_system, *child, child_path, &*attributes, update);
    if (!child_count) return child_count;
    changed_count += *child_count;
  }
  const auto is_changed = update(*attributes, parent);
  if (!is_changed) return FailUpdate(path, is_changed.error());
  return changed_count + (*is_changed ? 1 : 0);
}

CommandResult UpdateDescriptors(const std::string& directory, FileUpdate update,
                                std::string_view report_prefix) {
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  if (file_system->GetUserId() != 0) return FailUsage("this command must run as root");
  const auto opened = file_system->OpenRoot(std::filesystem::absolute(directory));
  if (!opened) return FailUpdate(directory, opened.error());
  const ScopedDescriptor root(*file_system, *opened);
  return UpdateTree(*file_system, *root, directory, nullptr, update).map([&](std::size_t count) {
    fmt::print("{} {} descriptors\n", report_prefix, count);
  });
}

CommandResult AdoptDescriptors(const std::string& directory) {
  const auto adopt = [](const ExtendedAttributes& file, const ExtendedAttributes* /*parent*/) {
    return files::AdoptDescriptor(file);
  };
  return UpdateDescriptors(directory, adopt, "Adopted");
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
