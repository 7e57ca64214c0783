#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "access/identity_map.h"
#include "access/token.h"
#include "effects/volume_id.h"

namespace godwit::files {

struct TreeOptions {
  // Absolute, without symbolic links, and equal on every node. Shares may overlap.
  std::string root_path;
  std::uint32_t file_system_id = 0;
  bool is_read_only = false;               // Modifications fail with kAccessDenied.
  std::optional<Credentials> credentials;  // nullopt selects the daemon's own.
  VolumeIdentity volume;

  friend bool operator==(const TreeOptions&, const TreeOptions&) = default;
};

struct ShareRoot;

// One caller's access to one share. Handles keep it alive. References are copied and released on
// the event loop only, and do not outlive the FileService.
struct Tree : boost::intrusive_ref_counter<Tree, boost::thread_unsafe_counter> {
  TreeOptions options;
  std::shared_ptr<const ShareRoot> root;
  access::TokenPointer token;  // Never null.
  const access::IdentityMap* identities = nullptr;
};

using TreePointer = boost::intrusive_ptr<const Tree>;

}  // namespace godwit::files
