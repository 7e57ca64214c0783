#pragma once

#include <cstdint>
#include <string>

#include "effects/file_system.h"

// An incarnation's lease file has two blocks: the counter, which only its owner writes, and the
// revocation, which only others write. Each side writes its block and then reads the other's, so
// either a renewal finds the revocation, or the revoker finds that renewal's counter.
//
// These functions block. `file` comes from OpenLeaseFile.
namespace godwit::membership {

std::string GetInitialLeaseFileContent();

// The descriptor bypasses this host's cache, from which a fenced client could go on renewing.
SystemResult<Descriptor> OpenLeaseFile(FileSystem& file_system, Descriptor directory,
                                       const std::string& name);

SystemResult<bool> IsLeaseRevoked(FileSystem& file_system, Descriptor file);

// Writes `counter`, and returns whether the lease is revoked.
SystemResult<bool> WriteLeaseCounter(FileSystem& file_system, Descriptor file,
                                     std::uint64_t counter);

SystemResult<> RevokeLease(FileSystem& file_system, Descriptor file);

// Can block for minutes if the owner's host is silent and not fenced.
SystemResult<std::uint64_t> ReadLeaseCounter(FileSystem& file_system, Descriptor file);

// Returns whether `error` means that the mount was fenced or has lost its FUSE server, so that no
// later call on the descriptor can succeed.
bool IsMountLost(std::errc error);

}  // namespace godwit::membership
