#pragma once

// Emulates a failed writeback: a write succeeds and has no effect, and one later call on the same
// open file description reports ENOSPC.

#include <cstdint>

namespace godwit::fault {

enum class LossReport : std::uint8_t {
  kSync,
  // As on ceph-fuse: the next fsync(), or close() of any duplicate, only starts the writeback. The
  // close() after that reports its failure.
  kClose,
};

// Returns false if a write to `file` cannot be lost silently: it is synchronous, or `file` is not
// in the recorder's directory.
bool RecordLostWrite(int file, LossReport report);

// Returns whether this fsync() or close() reports a loss.
bool TakeLostWrite(int file, LossReport call);

}  // namespace godwit::fault
