#pragma once

#include <memory>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "effects/scheduler.h"
#include "file_store/stored_attributes.h"
#include "file_store/stored_permissions.h"
#include "records/directories/types.h"

namespace godwit::files {

// What a directory's record caches of an entry. It depends on neither the user nor the host, so
// `metadata` has no device.
struct EntryValue {
  FileMetadata metadata;
  StoredAttributes attributes;
  std::shared_ptr<const FilePermissions> permissions;  // Null if they were not read.
  std::string link_target;                             // Of a symbolic link.
  Time read_time;  // When its oldest part was read from the storage.
  // A rename or its creator's write has given it a later change time, which therefore does not
  // prove the permissions.
  bool has_unchecked_permissions = false;
  // The lookup's answer says that the link is not delete-pending. It is not cached.
  bool is_undeleted = false;
};

// Returns false if the entry can change without a claim on its name: through another hard link, or
// on another volume.
bool IsCacheable(const FileMetadata& file);

// Returns true if `file` had changed so shortly before `read_time` that a later change can keep its
// change time. Such times are coarse, and on CephFS a host whose clock is behind leaves them as
// they are.
bool CanChangeTimeHideChange(const FileMetadata& file, Time read_time, const Scheduler& scheduler);

// Requires: access::CanEncode(*permissions.descriptor).
std::string EncodePermissions(const FilePermissions& permissions);
FilePermissions DecodePermissions(const std::string& encoding);

names::Value EncodeEntryValue(const EntryValue& value);

// Decodes each distinct set of permissions once: a tree of millions of files has few.
class EntryDecoder {
 public:
  EntryValue DecodeValue(const names::Value& value);

 private:
  std::shared_ptr<const FilePermissions> InternPermissions(const std::string& encoding);

  absl::flat_hash_map<std::string, std::shared_ptr<const FilePermissions>> permissions_;
  std::size_t byte_count_ = 0;
};

}  // namespace godwit::files
