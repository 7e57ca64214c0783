#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/task.h"
#include "effects/wait_queue.h"
#include "records/lock_service.h"

namespace godwit::files {

// Delays this node's requests for the paths whose interrupted changes NameRecovery has not yet
// completed. All paths are absolute, and compared without case.
class RecoveryGate {
 public:
  // The blocked paths that concern a request for a path.
  enum class Scope : std::uint8_t {
    kEntry,     // That path.
    kChildren,  // Those in that directory.
    kSubtree,   // That path, and those below it.
  };

  explicit RecoveryGate(Scheduler& scheduler) : release_(scheduler) {}

  records::ScopedLock BlockAllPaths();
  records::ScopedLock BlockPath(std::string_view path);

  bool IsBlocked(std::string_view path, Scope scope = Scope::kEntry) const;
  // Waits until only single paths are blocked.
  Task<> WaitForGlobalBlocks();
  // Requires: the caller holds no name lock.
  Task<> WaitForPath(std::string path, Scope scope = Scope::kEntry);

 private:
  std::size_t global_block_count_ = 0;
  std::multiset<std::string> folded_paths_;
  WaitQueue release_;
};

}  // namespace godwit::files
