#include "apps/godwit/migration/parent_directories.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "access/posix_acl.h"
#include "file_store/extended_attributes.h"

namespace godwit::cli::migration {
namespace {

bool IsClosedDirectory(const std::filesystem::path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) return false;
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size =
      getxattr(directory.c_str(), files::kAccessAclKey, value.data(), value.size());
  value.resize(std::max<ssize_t>(size, 0));
  const access::PosixAcl acl =
      access::DecodePosixAcl(value).value_or(access::PosixAcl::FromMode(status.st_mode));
  constexpr mode_t kTraverseBits = S_IXGRP | S_IXOTH;
  return (acl.GetConservativeMode() & kTraverseBits) != kTraverseBits;
}

}  // namespace

std::optional<std::filesystem::path> FindClosedParent(const std::filesystem::path& path) {
  std::error_code error;
  for (const std::filesystem::path& form : {path, std::filesystem::canonical(path, error)}) {
    std::filesystem::path parent;
    for (const std::filesystem::path& name : form) {
      if (!name.empty() && IsClosedDirectory(parent)) return parent;
      parent /= name;
    }
  }
  return std::nullopt;
}

}  // namespace godwit::cli::migration
