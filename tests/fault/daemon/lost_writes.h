#pragma once

// Emulates a failed writeback: a write succeeds and has no effect, and one later call on the same
// open file description reports ENOSPC.

namespace godwit::fault {

// As ceph-fuse does, kClose reports the loss to the close() of any duplicate, and not to fsync().
enum class LossReport : int { kSync = 1, kClose = 2 };

// Returns false if a write to `file` cannot be lost silently: it is synchronous, or `file` is not
// in the recorder's directory.
bool RecordLostWrite(int file, LossReport report);

// Returns true once for the losses that were recorded with `report`.
bool TakeLostWrite(int file, LossReport report);

}  // namespace godwit::fault
