#include "namespace/intents/recovery_gate.h"

#include <vector>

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
                                             std::string path, const Ancestors& ancestors) {
  std::vector<decltype(tree_ancestors_)::iterator> positions;
  for (const std::uint64_t inode : ancestors)
    positions.push_back(tree_ancestors_.emplace(std::pair(file_system_id, inode), &step));
  return records::ScopedLock([this, positions = std::move(positions),
                              path_position = tree_paths_.emplace(std::move(path), &step)] {
    for (const auto position : positions) tree_ancestors_.erase(position);
    tree_paths_.erase(path_position);
    progress_.NotifyAll();
  });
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
  if (tree_paths_.empty()) return nullptr;
  auto block = tree_paths_.find(path);
  if (block == tree_paths_.end()) block = tree_paths_.lower_bound(std::string(path) + '/');
  if (block != tree_paths_.end() && IsAtOrBelow(block->first, path)) return block->second;
  const auto ancestor = tree_ancestors_.find({directory.file_system_id, directory.inode});
  return ancestor == tree_ancestors_.end() ? nullptr : ancestor->second;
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
