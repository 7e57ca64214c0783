#pragma once

// The control codes for files and directories (MS-FSCC 2.3).

#include <string>
#include <string_view>

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// One IOCTL on the chain's handle.
struct FileControl {
  Exchange& exchange;
  std::string_view input;
  std::size_t max_output_size = 0;
  std::string output;  // If it is not empty, the response has it whatever the status is.
};

// Requires: the chain's handle is open, and is no pipe.
Task<Status> ExecuteFileControl(std::uint32_t control_code, FileControl& control);

// Server-side copy (MS-SMB2 3.3.5.15.5 and 3.3.5.15.6).
Status RequestResumeKey(FileControl& control);
Task<Status> CopyChunks(FileControl& control, bool needs_readable_target);

// For a request that changes the data or size of its handle's file. It calls this at its arrival,
// and keeps the result until its end.
std::optional<CachedWrites::Write> TrackCachedWrite(const Exchange& exchange);

// Waits for the earlier server-side copies to the request's handle that overlap `range`, and for
// the earlier overlapping callers. The caller then starts its change without suspending.
Task<> WaitForCopies(const Exchange& exchange, locking::ByteRange range);

}  // namespace godwit::frontend::smb
