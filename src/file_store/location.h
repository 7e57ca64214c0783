#pragma once

#include <cerrno>
#include <optional>
#include <string>

#include "file_store/metadata.h"
#include "file_store/names.h"
#include "file_store/owned_descriptor.h"
#include "file_store/stored_attributes.h"
#include "file_store/stored_permissions.h"
#include "records/directories/types.h"
#include "records/record_key.h"

namespace godwit::files {

// Network storage reports this for a descriptor or cached name whose file another host has removed.
inline constexpr std::errc kStaleFileError{ESTALE};

inline bool IsRemovalError(std::errc error) {
  return error == std::errc::no_such_file_or_directory || error == kStaleFileError;
}

constexpr bool AccessesData(std::optional<OpenMode> mode) {
  return mode.value_or(OpenMode::kPath) != OpenMode::kPath;
}

using locking::Ancestors;

// What the directories of a path leave one user of the rights that a file's own permissions grant.
// ApplyDescendantLimit and Traversal compute it, and GetEntryAccess applies it.
struct PathLimit {
  AccessMask directory_access = AccessMask::kFileAll;  // To the last directory itself.
  AccessMask entry_access = AccessMask::kFileAll;      // To every entry below it.
  // To the entries of other owners, apart from what chosen entries grant or pass on.
  AccessMask inheriting_file_access = AccessMask::kFileAll;
  AccessMask inheriting_directory_access = AccessMask::kFileAll;
  // The user may not traverse the nearest directory with a stored descriptor.
  bool is_bypassing = false;
};

// A directory on a request's path. Its times can be older than the request.
struct Directory {
  records::RecordKey GetKey() const { return records::MakeFileKey(file_system_id, metadata.inode); }
  names::DirectoryId GetId() const { return {GetKey(), metadata.birth_time}; }

  records::RecordKey GetNameKey(std::string_view name) const {
    return records::MakeNameKey(file_system_id, metadata.inode,
                                locking::NameHash{HashName(name, metadata.inode)});
  }

  // Returns the parts that say which directory this is.
  Directory CopyAddress() const {
    return {.file_system_id = file_system_id,
            .metadata = metadata,
            .path = path,
            .ancestors = ancestors};
  }

  std::uint32_t file_system_id = 0;
  OwnedDescriptor descriptor;  // In any mode. See PathResolver::OpenDirectory.
  FileMetadata metadata;
  std::optional<FilePermissions> permissions;
  // The storage does not let the user change it, and it has no descriptor that overrides that.
  bool is_write_refused = false;
  PathLimit limit;
  std::string path;                       // Absolute and as stored.
  std::size_t recycle_bin_path_size = 0;  // Of the bin that it is, or is in. Zero if there is none.
  Ancestors ancestors;                    // From the share's root, and including this directory.
};

// A directory has one link. A constant hash lets a node address it without knowing its parent.
inline constexpr locking::NameHash kDirectoryLinkHash{};

// A directory entry, which need not exist. A share's root is its own parent.
struct Location {
  static constexpr std::size_t kDescriptorCount = 2;

  void CloseDescriptors() {
    parent.descriptor = {};
    descriptor = {};
    lookup_descriptor = {};
  }

  bool IsReadOnly() const {
    return attributes && ToFileInfo(metadata.value(), *attributes).is_read_only;
  }

  std::string GetName() const { return std::string(GetLastName(path)); }

  locking::NameHash GetNameHash() const {
    return locking::NameHash{HashName(GetLastName(path), parent.metadata.inode)};
  }

  // Returns the hash by which `file`'s record knows a link with this name.
  locking::NameHash GetLinkHash(const FileMetadata& file) const {
    return IsDirectory(file) ? kDirectoryLinkHash : GetNameHash();
  }

  records::RecordKey GetNameKey() const { return parent.GetNameKey(GetLastName(path)); }

  // Requires: the entry exists.
  records::RecordKey GetFileKey() const {
    return records::MakeFileKey(parent.file_system_id, metadata->inode);
  }

  std::string path;  // Absolute and as stored. Only its last name can be a symbolic link.
  Directory parent;
  std::optional<FileMetadata> metadata;  // Absent if the entry is.
  OwnedDescriptor descriptor;            // While it is open, the inode number is not reused.
  bool is_root = false;
  bool is_symbolic_link_target = false;  // The requested path's last name is a symbolic link.
  bool is_parent_empty = false;          // The entry is absent, and no other one is known.

  // PathResolver sets these if the entry exists.
  std::optional<FilePermissions> permissions;
  std::optional<StoredAttributes> attributes;
  names::Stamp stamp;  // Of the lookup in the parent's record, if there was one.
  Time read_time;      // See EntryValue.
  bool has_unchecked_permissions = false;  // See EntryValue.
  bool is_undeleted = false;
  OwnedDescriptor lookup_descriptor;  // See ResolveOptions::keeps_descriptor.
};

}  // namespace godwit::files
