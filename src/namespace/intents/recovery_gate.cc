#include "namespace/intents/recovery_gate.h"

#include <algorithm>

namespace godwit::files {

template <typename Blocks>
records::ScopedLock RecoveryGate::AddBlock(Blocks& blocks, Blocks::value_type block) {
  return records::ScopedLock(
      [this, &blocks, position = blocks.insert(blocks.end(), std::move(block))] {
        blocks.erase(position);
        progress_.NotifyAll();
      });
}

records::ScopedLock RecoveryGate::BlockAll(const Step& step) {
  return AddBlock(global_steps_, &step);
}

records::ScopedLock RecoveryGate::BlockKey(const Step& step, records::RecordKey key) {
  return AddBlock(keys_, {key, &step});
}

records::ScopedLock RecoveryGate::BlockTrees(const Step& step, std::uint32_t file_system_id,
                                             std::string path, Ancestors ancestors) {
  return AddBlock(trees_, {&step, file_system_id, std::move(path), std::move(ancestors)});
}

void RecoveryGate::RefuseWaiters(Step& step, Time time) {
  step.refusal_time = time;
  progress_.NotifyAll();
}

Task<Status> RecoveryGate::WaitForGlobalBlocks() {
  return WaitForSteps([this] { return global_steps_.empty() ? nullptr : global_steps_.front(); });
}

Task<Status> RecoveryGate::WaitForKey(records::RecordKey key) {
  return WaitForSteps([this, key] { return FindStep(key); });
}

Task<Status> RecoveryGate::WaitForTree(records::RecordKey directory, std::string path) {
  return WaitForSteps(
      [this, directory, path = std::move(path)] { return FindStep(directory, path); });
}

const RecoveryGate::Step* RecoveryGate::FindStep(records::RecordKey key) const {
  if (!global_steps_.empty()) return global_steps_.front();
  const auto block = keys_.find(key);
  return block == keys_.end() ? nullptr : block->second;
}

const RecoveryGate::Step* RecoveryGate::FindStep(records::RecordKey directory,
                                                 std::string_view path) const {
  if (!global_steps_.empty()) return global_steps_.front();
  const auto block = std::ranges::find_if(trees_, [&](const TreeBlock& tree) {
    return IsAtOrBelow(tree.path, path) ||
           (tree.file_system_id == directory.file_system_id &&
            std::ranges::count(tree.ancestors, directory.inode) != 0);
  });
  return block == trees_.end() ? nullptr : block->step;
}

Task<Status> RecoveryGate::WaitForSteps(Function<const Step*()> find_step) {
  const Time start_time = scheduler_.GetTime();
  while (const Step* step = find_step()) {
    if (step->refusal_time >= start_time) co_return Status::kUnexpectedIoError;
    co_await progress_.Wait();
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::files
