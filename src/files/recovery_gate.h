#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/task.h"
#include "effects/wait_queue.h"
#include "records/lock_service.h"

namespace godwit::files {

// Delays this node's requests for the paths and files whose interrupted changes NameRecovery has
// not yet completed. All paths are absolute, and compared without case.
class RecoveryGate {
 public:
  // The blocked paths that concern a request for a path.
  enum class Scope : std::uint8_t {
    kEntry,     // That path.
    kChildren,  // Those in that directory.
    kSubtree,   // That path, and those below it, also of BlockAncestors.
  };

  explicit RecoveryGate(Scheduler& scheduler) : release_(scheduler) {}

  records::ScopedLock BlockAllPaths();
  records::ScopedLock BlockPath(std::string_view path);
  // Concerns only Scope::kSubtree. An empty `path` is below every directory.
  records::ScopedLock BlockAncestors(std::string_view path);
  records::ScopedLock BlockFile(records::RecordKey file);

  bool IsBlocked(std::string_view path, Scope scope = Scope::kEntry) const;
  bool IsFileBlocked(records::RecordKey file) const {
    return global_block_count_ > 0 || files_.contains(file);
  }
  // Waits until only single paths are blocked.
  Task<> WaitForGlobalBlocks();
  // Requires: the caller holds no name lock.
  Task<> WaitForPath(std::string path, Scope scope = Scope::kEntry);
  Task<> WaitForFile(records::RecordKey file);

 private:
  template <typename Key>
  records::ScopedLock AddBlock(std::multiset<Key>& blocks, Key key);

  std::size_t global_block_count_ = 0;
  std::multiset<std::string> folded_paths_;
  std::multiset<std::string> folded_descendants_;
  std::multiset<records::RecordKey> files_;
  WaitQueue release_;
};

}  // namespace godwit::files
