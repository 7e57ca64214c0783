#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/task.h"
#include "effects/wait_queue.h"
#include "file_store/location.h"
#include "records/lock_service.h"

namespace godwit::files {

// Marks what is *in doubt* on this node, because NameRecovery has not yet completed an interrupted
// change of it: entries, files and listings, by keys that are equal in all mounts. A request checks
// its mark after a grant, and waits without its entry locks.
class RecoveryGate {
 public:
  // The step of NameRecovery that some blocks wait for. It outlives them.
  struct Step {
    std::optional<Time> refusal_time;
  };

  // No entry has this name.
  static records::RecordKey GetListingKey(const Directory& directory) {
    return directory.GetNameKey("/entries");
  }

  explicit RecoveryGate(Scheduler& scheduler) : scheduler_(scheduler), progress_(scheduler) {}

  records::ScopedLock BlockAll(const Step& step);
  records::ScopedLock BlockKey(const Step& step, records::RecordKey key);
  // Marks the trees that contain the absolute `path`. Its `ancestors` cover other mounts, but can
  // be incomplete.
  records::ScopedLock BlockTrees(const Step& step, std::uint32_t file_system_id, std::string path,
                                 const Ancestors& ancestors);

  // Fails the waits for `step` that began before `time`, when a failed attempt of it did.
  void RefuseWaiters(Step& step, Time time);

  bool IsBlocked(records::RecordKey key) const { return FindStep(key) != nullptr; }
  bool IsTreeBlocked(records::RecordKey directory, std::string_view path) const {
    return FindStep(directory, path) != nullptr;
  }

  // These fail with kUnexpectedIoError. The first waits only for BlockAll.
  Task<Status> WaitForGlobalBlocks();
  Task<Status> WaitForKey(records::RecordKey key);
  Task<Status> WaitForTree(records::RecordKey directory, std::string path);

 private:
  template <typename Blocks>
  records::ScopedLock AddBlock(Blocks& blocks, Blocks::value_type block);
  // Both return one of the blocking steps, or null.
  const Step* FindStep(records::RecordKey key) const;
  const Step* FindStep(records::RecordKey directory, std::string_view path) const;
  Task<Status> WaitForSteps(Function<const Step*()> find_step);

  Scheduler& scheduler_;
  std::list<const Step*> global_steps_;
  std::multimap<records::RecordKey, const Step*> keys_;
  // Each BlockTrees has its path in the first, and each of its ancestors in the second.
  std::multimap<std::string, const Step*, std::less<>> tree_paths_;
  std::multimap<std::pair<std::uint32_t, std::uint64_t>, const Step*> tree_ancestors_;
  WaitQueue progress_;
};

}  // namespace godwit::files
