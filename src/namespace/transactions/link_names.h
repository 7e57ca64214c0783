#pragma once

// The candidate names in a link's state. A rename lists all of them before its storage calls, and
// keeps one afterwards. If it cannot, because its node dies, another node does.

#include <vector>

#include "file_store/location.h"
#include "files/handles/handle.h"

namespace godwit::files {

struct Context;
class FileService;

// Requires: the entry exists.
locking::LinkName GetLinkName(const Location& location);

// A link that has several candidate names. It does not refer to any handle.
struct AmbiguousLink {
  TreePointer tree;
  std::string opened_path;
  FileIdentity identity;
  bool is_directory = false;
  std::vector<locking::LinkName> names;
};

// Returns those of this node's handles, each once.
std::vector<AmbiguousLink> ListAmbiguousLinks(const Context& context);

// Waits for a rename in progress, and keeps only the name that the link has on the storage. After a
// failure the caller repeats it with the same, possibly updated `link`.
Task<Status> ResolveLinkNames(FileService& service, Context& context, AmbiguousLink& link);

}  // namespace godwit::files
