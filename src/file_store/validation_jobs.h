#pragma once

// Compares what a lookup has found with the storage. Each function runs inside a Storage job, fails
// with kRetry if the entry has another file by now, and requires that the parent is open.

#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// What is compared besides the metadata.
struct Checks {
  bool name = false;        // For a descriptor that this job has not opened by the name.
  bool descriptor = false;  // The security descriptor, for which the change time usually stands.
  bool posix_acl = false;   // Likewise.
};

struct CheckResult {
  FileMetadata metadata;
  bool has_same_permissions = true;
};

Status VerifyName(FileSystem& file_system, const Location& location,
                  Coherence coherence = Coherence::kEnforced);

// Makes its calls on the entry's open `file` at once.
Result<CheckResult> CheckFile(FileSystem& file_system, const Location& location, Descriptor file,
                              Checks checks);

// Sets `location.descriptor` to a descriptor that the tree's user has opened, and checks that file.
// It starts from `location.lookup_descriptor`, if that is open.
Result<CheckResult> OpenAndCheckFile(FileSystem& file_system, DescriptorCloser& closer,
                                     const Tree& tree, OpenMode mode, Checks checks,
                                     Location& location);

// Returns true if `result` confirms the permissions and attributes of `location`. Makes no call.
bool ConfirmsAttributes(const CheckResult& result, const Location& location);

// Replaces the metadata, permissions and attributes of `location` with those of its descriptor.
Status RereadFile(FileSystem& file_system, KeySet expected_keys, Location& location);

}  // namespace godwit::files
