#pragma once

// Release 0.3.0 stored each intent in a file of the directory `intents`. That directory counts as a
// dead log with this name, until its intents have ended. The functions run inside a Storage job.

#include <optional>
#include <string>

#include "effects/file_system.h"
#include "intent_log/intent.h"

namespace godwit::intent_log {

inline constexpr char kLegacyLogName[] = "intents";

// An intent's key is its file's name, and its payload that file's content.
SystemResult<LogContent> ReadLegacyIntents(FileSystem& file_system, Descriptor cluster_directory);

// Also removes the files that were preallocated for them.
SystemResult<> RemoveLegacyIntents(FileSystem& file_system, Descriptor cluster_directory);

}  // namespace godwit::intent_log
