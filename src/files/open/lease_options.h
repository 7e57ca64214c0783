#pragma once

#include "file_store/types.h"
#include "files/open/open_rules.h"

namespace godwit::files {

// Returns how an open with the granted `options.access` affects a file's leases.
inline records::LeaseOptions MakeLeaseOptions(const OpenOptions& options) {
  using enum AccessMask;
  using records::OpenIntent;
  // A lease covers only the unnamed stream (MS-FSA 2.1.1.5).
  if (options.is_for_stream) return {.wait = options.break_wait};
  const AccessMask access =
      options.access & ~(kReadAttributes | kWriteAttributes | kSynchronize | kBackupIntent);
  OpenIntent intent = access == kNone ? OpenIntent::kAttributes : OpenIntent::kData;
  if (access == kReadPermissions) intent = OpenIntent::kPermissions;
  if (IsTruncating(options.disposition)) intent = OpenIntent::kTruncation;
  return {intent, options.lease, options.break_wait};
}

}  // namespace godwit::files
