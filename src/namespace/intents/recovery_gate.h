#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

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

  // The step of NameRecovery that some blocks wait for. It outlives them.
  struct Step {
    std::optional<Time> refusal_time;
  };

  explicit RecoveryGate(Scheduler& scheduler) : scheduler_(scheduler), progress_(scheduler) {}

  records::ScopedLock BlockAllPaths(const Step& step);
  records::ScopedLock BlockPath(const Step& step, std::string_view path);
  // Concerns only Scope::kSubtree.
  records::ScopedLock BlockAncestors(const Step& step, std::string_view path);
  records::ScopedLock BlockFile(const Step& step, records::RecordKey file);

  // Fails the waits for `step` that began before `time`, when a failed attempt of it did.
  void RefuseWaiters(Step& step, Time time);

  bool IsBlocked(std::string_view path, Scope scope = Scope::kEntry) const {
    return FindStep(path, scope) != nullptr;
  }
  bool IsFileBlocked(records::RecordKey file) const { return FindStep(file) != nullptr; }
  void VisitPaths(absl::FunctionRef<void(std::string_view path)> visitor) const {
    for (const auto& [folded_path, block] : paths_) visitor(block.path);
  }

  // These fail with kUnexpectedIoError. The first waits until only single paths are blocked.
  Task<Status> WaitForGlobalBlocks();
  // Requires: the caller holds no name lock.
  Task<Status> WaitForPath(std::string path, Scope scope = Scope::kEntry);
  Task<Status> WaitForFile(records::RecordKey file);

 private:
  struct PathBlock {
    const Step* step = nullptr;
    std::string path;
    bool concerns_only_ancestors = false;
  };

  template <typename Blocks>
  records::ScopedLock AddBlock(Blocks& blocks, Blocks::value_type block);
  // Both return one of the blocking steps, or null.
  const Step* FindStep(std::string_view path, Scope scope) const;
  const Step* FindStep(records::RecordKey file) const;
  Task<Status> WaitForSteps(Function<const Step*()> find_step);

  Scheduler& scheduler_;
  std::list<const Step*> global_steps_;
  std::multimap<std::string, PathBlock> paths_;  // By the folded path.
  std::multimap<records::RecordKey, const Step*> files_;
  WaitQueue progress_;
};

}  // namespace godwit::files
