#pragma once

// The requests with which Linux continues to use a handle after its reconnection or replacement.

#include <span>

#include "frontend/smb/exchange.h"

namespace godwit::frontend::smb {

// Linux sends a FLUSH or LOCK without awaiting the reconnection of its handle, and repeats one that
// a disconnection has interrupted. Returns true for such a request, whose ID is an earlier
// session's.
bool PrecedesReconnection(const Exchange& exchange, const FileId& file_id);
// Returns the ID that the handle has in this session, or `file_id` if it is not reconnected.
Task<FileId> WaitForReconnection(const Exchange& exchange, FileId file_id);
// Returns true if such a LOCK has taken effect on the earlier connection, or if a replacement's
// lock repeats one that a break has made the client send with the lost handle's ID. Linux awaits
// each answer, and otherwise requests no lock that it knows its handle to have.
bool HasAppliedLocks(const Exchange& exchange, const FileId& file_id,
                     std::span<const files::LockElement> elements);

// After a replacement, Linux sends the lost handle's locks again, and ignores the answer. Only a
// failing descriptor tells the program that another client may have had one in between. These two
// enclose a LOCK. If it is such a one, a refusal closes the handle. A grant keeps excluding others.
Task<> BeginLockChange(const Exchange& exchange);
Task<> EndLockChange(const Exchange& exchange, Status status);
// Returns true if the request uses the file's data under such a granted lock.
bool UsesInterruptedLock(const Exchange& exchange);

}  // namespace godwit::frontend::smb
