#pragma once

#include <map>
#include <memory>
#include <string>

#include "files/owned_descriptor.h"
#include "files/tree.h"

namespace godwit::files {

struct ShareRoot {
  std::string path;  // Absolute and normalized, so "/" is "".
  OwnedDescriptor descriptor;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
};

// The root directories of the connected trees. All trees of one share use one descriptor.
class ShareRoots {
 public:
  ShareRoots(Storage& storage, DescriptorCloser& closer) : storage_(storage), closer_(closer) {}

  // Opens `path` each time, since an administrator may have replaced the directory.
  Task<SystemResult<std::shared_ptr<const ShareRoot>>> OpenRoot(std::string path);

  bool HasRootAtOrBelow(std::string_view directory) const;

 private:
  Storage& storage_;
  DescriptorCloser& closer_;
  std::map<std::string, std::weak_ptr<const ShareRoot>> roots_;
};

}  // namespace godwit::files
