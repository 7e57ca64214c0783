#include "volumes/copy_detector.h"

#include <map>
#include <string>

#include "records/origin/claim_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxSampleCount = 16;

}  // namespace

Task<bool> IsOnCopiedVolume(Storage& storage, const HandleTable& handles, const ShareRoot& root,
                            const ShareDirectory& directory) {
  // A local file system keeps its device number while a descriptor of it is open.
  if (root.mount.info.is_local || root.inode != directory.metadata.inode) co_return true;

  // The roots of two volumes often have the same inode number, so the open files decide. A program
  // that bypasses the cluster can have replaced some of them.
  std::map<std::string, std::uint64_t> inodes;
  handles.VisitHandles([&](const Handle& handle) {
    if (inodes.size() < kMaxSampleCount && handle.tree->root.get() == &root && !handle.is_opening &&
        handle.claim->file->links.empty() && handle.identity.inode != root.inode) {
      inodes.emplace(handle.opened_path.get() + 1, handle.identity.inode);
    }
  });
  co_return co_await storage.Run(MakePathJobKey(0, root.path), [&](FileSystem& file_system) {
    bool has_other_inode = false;
    for (const auto& [path, inode] : inodes) {
      const auto metadata = file_system.OpenFile(*directory.descriptor, path, OpenMode::kPath)
                                .and_then([&](Descriptor opened) {
                                  const ScopedDescriptor file(file_system, opened);
                                  return file_system.GetMetadata(*file);
                                });
      if (metadata && metadata->inode == inode) return false;
      has_other_inode |= metadata.has_value();
    }
    return has_other_inode;
  });
}

}  // namespace godwit::files
