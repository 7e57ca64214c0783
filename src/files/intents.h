#pragma once

// An *intent* is a small file in the cluster directory that describes a pending deletion, or a
// rename that takes several storage calls. It lets any node complete that change after any number
// of failures; see NameRecovery. The functions with a FileSystem run inside a Storage job.

#include <string>
#include <string_view>
#include <vector>

#include "effects/file_system.h"
#include "godwit/proto/files.pb.h"
#include "records/record_key.h"

namespace godwit::files {

records::RecordKey GetFileKey(const proto::Intent& intent);

// Depends on the file, the `name_hash`, and whether the intent is that of a rename.
std::string GetIntentName(const proto::Intent& intent);

// These two are durable when they succeed. RemoveIntent also succeeds if the intent is absent.
SystemResult<> WriteIntent(FileSystem& file_system, const std::string& cluster_directory,
                           const proto::Intent& intent);
SystemResult<> RemoveIntent(FileSystem& file_system, const std::string& cluster_directory,
                            const proto::Intent& intent);

// Returns false if `intent` has been removed or replaced.
SystemResult<bool> HasIntent(FileSystem& file_system, const std::string& cluster_directory,
                             const proto::Intent& intent);

struct IntentList {
  std::vector<proto::Intent> intents;
  SystemResult<> result;  // After an error, `intents` has those that could be read.
};

// Skips a file whose write has not completed. Nothing has relied on that one.
IntentList ListIntents(FileSystem& file_system, const std::string& cluster_directory);

}  // namespace godwit::files
