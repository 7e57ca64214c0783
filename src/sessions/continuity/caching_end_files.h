#pragma once

// A stopping node stores its WriteCachingEnds in the cluster directory, because no other node may
// remain to remember them. These functions run inside a Storage job.

#include <string>

#include "base/ids.h"
#include "effects/file_system.h"
#include "godwit/proto/durable.pb.h"

namespace godwit::sessions {

// Adds `ends` to the file of `node`, which keeps the newest entries.
SystemResult<> WriteCachingEndFile(FileSystem& file_system, const std::string& cluster_directory,
                                   NodeId node, const proto::durable::WriteCachingEnds& ends);

// Returns the entries of all nodes' files, except those of a file that is incomplete.
SystemResult<proto::durable::WriteCachingEnds> ReadCachingEndFiles(
    FileSystem& file_system, const std::string& cluster_directory);

}  // namespace godwit::sessions
