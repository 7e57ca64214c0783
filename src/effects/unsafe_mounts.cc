#include "effects/unsafe_mounts.h"

#include <fmt/format.h>

namespace godwit {
namespace {

bool HasOption(const MountInfo& mount, std::string_view option) {
  return fmt::format(",{},", mount.options).find(fmt::format(",{},", option)) != std::string::npos;
}

}  // namespace

std::optional<std::string> FindMountDefect(FileSystem& file_system, Descriptor directory,
                                           const MountInfo& mount) {
  // An abandoned write can still land after a later one.
  if (mount.type.starts_with("nfs") && (HasOption(mount, "soft") || HasOption(mount, "softerr"))) {
    return fmt::format("its mount has options={:?}, and so can abandon a write; expected \"hard\"",
                       mount.options);
  }
  if (mount.type != "fuse.glusterfs") return std::nullopt;
  const auto layout =
      file_system.ReadExtendedAttribute(directory, "", "trusted.glusterfs.pathinfo");
  if (!layout || layout->find("<DISTRIBUTE:") == std::string::npos) return std::nullopt;
  return "it is on a distributed GlusterFS volume, where two hosts can create one name and an "
         "absent brick hides files; expected a single brick or replica set";
}

}  // namespace godwit
