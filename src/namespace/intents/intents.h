#pragma once

// An *intent* is a small file in the cluster directory that describes a pending deletion, or a
// rename that takes several storage calls. It lets any node complete that change after any number
// of failures; see NameRecovery. The functions with a FileSystem run inside a Storage job.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "effects/file_system.h"
#include "godwit/proto/files.pb.h"
#include "records/record_key.h"

namespace godwit::files {

records::RecordKey GetFileKey(const proto::Intent& intent);

// Depends on the file, the `name_hash`, and whether it is that of a rename or of a stream.
std::string GetIntentName(const proto::Intent& intent);

// These two are durable when they succeed. RemoveIntent also succeeds if the intent is absent.
SystemResult<> WriteIntent(FileSystem& file_system, const std::string& cluster_directory,
                           const proto::Intent& intent);
SystemResult<> RemoveIntent(FileSystem& file_system, const std::string& cluster_directory,
                            const proto::Intent& intent);

// Each node has a *reserve* of preallocated files for the intents of its renames. Such an intent is
// a second link of one, so its removal frees no space and makes that file available again.
SystemResult<> CreateIntentReserve(FileSystem& file_system, const std::string& cluster_directory,
                                   NodeId node);
// Follows a WriteIntent that has found the volume full. Fails with no_space_on_device if every file
// of the reserve is in use.
SystemResult<> WriteIntentToReserve(FileSystem& file_system, const std::string& cluster_directory,
                                    NodeId node, const proto::Intent& intent);

// Fails unless the storage confirms that the directory of the intents exists.
SystemResult<> CheckIntentDirectory(FileSystem& file_system, const std::string& cluster_directory);

// Returns the stored intent that has the name of `intent`, unless its write has not completed.
// Nothing has relied on that one.
SystemResult<std::optional<proto::Intent>> ReadIntent(FileSystem& file_system,
                                                      const std::string& cluster_directory,
                                                      const proto::Intent& intent);

struct IntentList {
  std::vector<proto::Intent> intents;
  SystemResult<> result;  // After an error, `intents` has those that could be read.
};

// A deletion has only the fields of its name, because there can be too many to read them all.
IntentList ListIntents(FileSystem& file_system, const std::string& cluster_directory);

}  // namespace godwit::files
