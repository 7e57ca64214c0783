#pragma once

// Defects in which a node caches what it has read about a tree's files, and ignores the other
// nodes' changes. Each function takes the result of a system call, and returns the one that the
// daemon sees.

#include <span>

#include <sys/stat.h>
#include <sys/types.h>

namespace godwit::fault {

// The defects cached-absence, cached-size and cached-time, for statx().
int ApplyMetadataCache(int directory, const char* name, struct statx& metadata, int result);

// The defect cached-data, for pread().
ssize_t ApplyDataCache(int file, off_t offset, std::span<char> buffer, ssize_t result);

}  // namespace godwit::fault
