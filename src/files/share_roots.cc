#include "files/share_roots.h"

#include <algorithm>

#include "files/names.h"

namespace godwit::files {

Task<SystemResult<std::shared_ptr<const ShareRoot>>> ShareRoots::OpenRoot(std::string path) {
  OwnedDescriptor descriptor;
  const auto metadata = co_await storage_.Run([&](FileSystem& file_system) {
    return file_system.OpenRoot(ToSystemPath(path)).and_then([&](Descriptor opened) {
      descriptor = OwnedDescriptor(closer_, opened);
      return file_system.GetMetadata(opened);
    });
  });
  if (!metadata) co_return Fail(metadata.error());

  std::shared_ptr<const ShareRoot> root = roots_[path].lock();
  if (!root || root->device != metadata->device || root->inode != metadata->inode) {
    root = std::make_shared<const ShareRoot>(
        ShareRoot{path, std::move(descriptor), metadata->device, metadata->inode});
    roots_[path] = root;
    std::erase_if(roots_, [](const auto& entry) { return entry.second.expired(); });
  }
  co_return root;
}

bool ShareRoots::HasRootAtOrBelow(std::string_view directory) const {
  return std::ranges::any_of(roots_, [directory](const auto& entry) {
    return !entry.second.expired() && IsAtOrBelow(entry.first, directory);
  });
}

}  // namespace godwit::files
