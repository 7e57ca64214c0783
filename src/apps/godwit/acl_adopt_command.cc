// `godwit acl adopt`, which works directly on the storage.

#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "files/metadata.h"
#include "files/stored_permissions.h"
#include "platform/storage/linux_file_system.h"

namespace godwit::cli {
namespace {

tl::unexpected<Error> FailAdoption(const std::string& path, std::errc error) {
  errno = static_cast<int>(error);
  return FailSystemCall("adopt the descriptor of", path);
}

// Returns the number of descriptors that it adopted in and below `file`. Each entry is opened
// relative to its parent, so a user who replaces one by a symbolic link cannot redirect the walk.
Result<std::size_t, Error> AdoptTree(FileSystem& file_system, Descriptor file,
                                     const std::string& path) {
  const auto attributes = files::ExtendedAttributes::List(file_system, file);
  const auto is_adopted = attributes.and_then(files::AdoptDescriptor);
  if (!is_adopted) return FailAdoption(path, is_adopted.error());
  std::size_t adopted_count = *is_adopted ? 1 : 0;
  if (!files::IsDirectory(attributes->GetMetadata())) return adopted_count;

  const auto entries = file_system.ListDirectory(file);
  if (!entries) return FailAdoption(path, entries.error());
  for (const DirectoryEntry& entry : *entries) {
    const std::string child_path = path + '/' + entry.name;
    const auto metadata = file_system.GetMetadataAt(file, entry.name);
    if (!metadata) return FailAdoption(child_path, metadata.error());
    if (metadata->type != FileType::kRegular && !files::IsDirectory(*metadata)) continue;
    const auto opened = file_system.OpenFile(file, entry.name, OpenMode::kRead);
    if (!opened) return FailAdoption(child_path, opened.error());
    const ScopedDescriptor child(file_system, *opened);
    const auto child_count = AdoptTree(file_system, *child, child_path);
    if (!child_count) return child_count;
    adopted_count += *child_count;
  }
  return adopted_count;
}

CommandResult AdoptDescriptors(const std::string& directory) {
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  if (file_system->GetUserId() != 0) return FailUsage("acl adopt must run as root");
  const auto opened = file_system->OpenRoot(std::filesystem::absolute(directory));
  if (!opened) return FailAdoption(directory, opened.error());
  const ScopedDescriptor root(*file_system, *opened);
  return AdoptTree(*file_system, *root, directory).map([](std::size_t adopted_count) {
    fmt::print("Adopted {} descriptors\n", adopted_count);
  });
}

}  // namespace

void AddAclAdoptCommand(Command acl) {
  Command adopt = acl.AddCommand(
      "adopt", "Make a daemon that runs as root trust the ACLs that an unprivileged one stored",
      "sudo godwit acl adopt /mnt/storage/cad");
  adopt.AddRequired("DIRECTORY", adopt.SetLocalAction(AdoptDescriptors),
                    "A directory on this host; everything below it is included");
}

}  // namespace godwit::cli
