#pragma once

// The DOS attributes and the creation time, which POSIX metadata cannot hold. They are stored in
// Samba's format, if they differ from the defaults; docs/permissions.md has the details. The
// functions with an ExtendedAttributes run inside a Storage job, with the daemon's credentials.

#include <optional>

#include "access/dos_attribute.h"
#include "file_store/explicit_time.h"
#include "file_store/extended_attributes.h"
#include "file_store/metadata.h"
#include "records/record_key.h"

namespace godwit::files {

struct StoredAttributes {
  std::optional<access::DosAttribute> value;
  // The modification time, as a FILETIME, at which the archive attribute was absent. Any other one
  // implies that attribute, so that a write need not set it.
  std::optional<std::uint64_t> archived_time;
  std::optional<ExplicitTime> explicit_time;
  bool has_read_only_mode = false;  // It lacks the owner's write bit, and has no descriptor.
  bool has_cache_owners = false;    // See cache_owner_format.h.
  bool has_streams = false;  // A cached value can lack a later one, but none that is being deleted.
};

SystemResult<StoredAttributes> ReadStoredAttributes(const ExtendedAttributes& file);

FileInfo ToFileInfo(const FileMetadata& metadata, const StoredAttributes& attributes);
SystemResult<FileInfo> ReadFileInfo(const ExtendedAttributes& file);

// Every change of a file's stored attributes or permissions reads the previous ones, so it holds
// the name lock with this key.
records::RecordKey GetAttributeLockKey(records::RecordKey file_key);

// Returns true if `update` concerns UpdateStoredAttributes.
bool ChangesStoredAttributes(const AttributeUpdate& update);

// Returns the new attributes. Storage without extended attributes keeps the read-only attribute in
// the mode, and refuses any other change with operation_not_supported.
SystemResult<StoredAttributes> UpdateStoredAttributes(const ExtendedAttributes& file,
                                                      const AttributeUpdate& update,
                                                      bool is_new_file = false);

// Precedes a change of the mode: moves a read-only attribute from there to the stored attributes.
SystemResult<> PreserveReadOnlyAttribute(const ExtendedAttributes& file);

// Returns true for a file without the archive attribute.
bool IsArchived(const FileInfo& info);

// Without a birth time, a creation time that is not stored follows the modification time.
bool IsCreationTimeDerived(const FileMetadata& metadata, const StoredAttributes& attributes);

// Precedes a change of the modification time: stores what is derived from it, which is the archive
// attribute and possibly the creation time. Returns true if it has written an attribute.
// Requires: the caller holds the attribute lock, or the file has a birth time.
SystemResult<bool> PreserveDerivedAttributes(const ExtendedAttributes& file);

// For a change that leaves the modification time. Both return true if they have written an
// attribute. The second makes fewer calls, and requires that the file's modifications are tracked.
SystemResult<bool> SetArchiveAttribute(const ExtendedAttributes& file);
SystemResult<bool> SetTrackedArchiveAttribute(FileSystem& file_system, Descriptor file);

// Returns true if PrepareDataChange must precede a change of the file's data.
bool DependsOnModificationTime(const FileMetadata& metadata, const StoredAttributes& attributes);
// Stores a creation time that follows the modification time. If Samba has cleared the archive
// attribute, makes the next change set it again. Requires: the caller holds the attribute lock.
SystemResult<> PrepareDataChange(const ExtendedAttributes& file);

}  // namespace godwit::files
