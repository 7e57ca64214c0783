#pragma once

#include "files/open/open_attempt.h"

namespace godwit::files {

class ActivityProfiler;
class DirectorySyncer;
class ModificationClaims;
class RemovedEntries;
class TunnelCache;

// Creates a file or directory, and opens it.
class FileCreator {
 public:
  struct Services {
    Environment environment;
    const NameTransaction::Services& transactions;
    const RetryConditions& retries;
    ActivityProfiler& profiler;
    DescriptorCloser& closer;
    ModificationClaims& modifications;
    TunnelCache& tunnels;
    RemovedEntries& removed_entries;
    DirectorySyncer& directory_syncer;
  };

  explicit FileCreator(Services services) : services_(services) {}

  // Requires: the entry is absent. If the disposition can create it, the attempt has acquired its
  // `creation`.
  Task<Result<OpenResult>> CreateFile(OpenAttempt& attempt);

 private:
  class Creation;

  Services services_;
};

}  // namespace godwit::files
