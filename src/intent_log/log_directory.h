#pragma once

// The directory of all incarnations' logs. The functions with a FileSystem run inside a Storage
// job.

#include <set>
#include <string>
#include <vector>

#include "cluster_log/view.h"
#include "effects/file_system.h"
#include "intent_log/intent.h"

namespace godwit::intent_log {

// `generation` is that of a view with `writer` as a member.
std::string FormatLogName(Member writer, Generation generation);

// Returns true if `view` shows that the writer of that log can no longer write.
bool IsDeadLog(const std::string& name, const cluster_log::View& view);

// Opens the directory, which it creates durably if it is absent.
SystemResult<ScopedDescriptor> CreateLogDirectory(FileSystem& file_system,
                                                  const std::string& cluster_directory);

SystemResult<ScopedDescriptor> OpenLogFile(FileSystem& file_system,
                                           const std::string& cluster_directory,
                                           const std::string& name, OpenMode mode);

// Returns a snapshot of each log that is dead in `view`, and an empty one for those of
// `known_names`. What it returns is durable, also the absence of a known log.
SystemResult<wire::DeadLogs> ReadDeadLogs(FileSystem& file_system,
                                          const std::string& cluster_directory,
                                          const cluster_log::View& view,
                                          const std::set<std::string>& known_names);

// Also succeeds if the log is absent.
SystemResult<> RemoveLogFile(FileSystem& file_system, const std::string& cluster_directory,
                             const std::string& name);

// Ends every stored intent of `kind`. Requires: no node is running.
SystemResult<> EndStoredIntents(FileSystem& file_system, const std::string& cluster_directory,
                                IntentKind kind);

}  // namespace godwit::intent_log
