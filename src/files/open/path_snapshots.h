#pragma once

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "file_store/location.h"
#include "files/handles/handle.h"

namespace godwit::files {

class ActivityProfiler;
class PathResolver;
class RecoveryGate;

// What an open without data access, queries of its handle and its close would have returned.
struct PathSnapshot {
  FileInfo info;
  HandleInfo handle;
  AccessMask maximal_access = AccessMask::kNone;  // If OpenOptions::needs_maximal_access.
};

// Answers an open without effect, the queries of its handle and its close, from one lookup.
class PathSnapshots {
 public:
  PathSnapshots(Environment environment, Storage& storage, records::LockService& locks,
                RecoveryGate& gate, ActivityProfiler& profiler, PathResolver& resolver)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        gate_(gate),
        profiler_(profiler),
        resolver_(resolver) {}

  // See FileService::TakeSnapshot.
  Task<Result<PathSnapshot>> TakeSnapshot(const Tree& tree, std::string_view path,
                                          const OpenOptions& options);

 private:
  Task<bool> IsUndeleted(const Tree& tree, Location& location);

  Environment environment_;
  Storage& storage_;
  records::LockService& locks_;
  RecoveryGate& gate_;
  ActivityProfiler& profiler_;
  PathResolver& resolver_;
};

}  // namespace godwit::files
