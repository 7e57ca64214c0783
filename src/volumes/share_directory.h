#pragma once

#include <string>

#include "effects/volume_id.h"
#include "file_store/owned_descriptor.h"

namespace godwit::files {

// Says where a share is, equally on every node.
struct ShareAddress {
  std::string path;  // Absolute and normalized, so "/" is "".
  std::uint32_t file_system_id = 0;
  VolumeIdentity volume;

  friend bool operator==(const ShareAddress&, const ShareAddress&) = default;
};

// Why this node cannot serve a share.
struct ShareError {
  std::string message;
  Status status = Status::kBadNetworkName;  // Another one if a storage call has failed.
};

template <typename Value>
using ShareResult = Result<Value, ShareError>;

ShareError ToShareError(std::errc error);

// What this node has at a share's path at one moment.
struct ShareDirectory {
  OwnedDescriptor descriptor;
  FileMetadata metadata;
};

// Fails if the directory cannot be opened, or is not on the share's volume.
Task<ShareResult<ShareDirectory>> OpenShareDirectory(Storage& storage, DescriptorCloser& closer,
                                                     const ShareAddress& address);

}  // namespace godwit::files
