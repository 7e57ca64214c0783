#include "namespace/intents/recovery_gate.h"

#include <algorithm>

#include "file_store/names.h"

namespace godwit::files {

template <typename Blocks>
records::ScopedLock RecoveryGate::AddBlock(Blocks& blocks, Blocks::value_type block) {
  return records::ScopedLock(
      [this, &blocks, position = blocks.insert(blocks.end(), std::move(block))] {
        blocks.erase(position);
        progress_.NotifyAll();
      });
}

records::ScopedLock RecoveryGate::BlockAllPaths(const Step& step) {
  return AddBlock(global_steps_, &step);
}

records::ScopedLock RecoveryGate::BlockPath(const Step& step, std::string_view path) {
  return AddBlock(folded_paths_, {FoldName(path), &step});
}

records::ScopedLock RecoveryGate::BlockAncestors(const Step& step, std::string_view path) {
  return AddBlock(folded_descendants_, {FoldName(path), &step});
}

records::ScopedLock RecoveryGate::BlockFile(const Step& step, records::RecordKey file) {
  return AddBlock(files_, {file, &step});
}

void RecoveryGate::RefuseWaiters(Step& step, Time time) {
  step.refusal_time = time;
  progress_.NotifyAll();
}

Task<Status> RecoveryGate::WaitForGlobalBlocks() {
  return WaitForSteps([this] { return global_steps_.empty() ? nullptr : global_steps_.front(); });
}

Task<Status> RecoveryGate::WaitForPath(std::string path, Scope scope) {
  return WaitForSteps([this, path = std::move(path), scope] { return FindStep(path, scope); });
}

Task<Status> RecoveryGate::WaitForFile(records::RecordKey file) {
  return WaitForSteps([this, file] { return FindStep(file); });
}

const RecoveryGate::Step* RecoveryGate::FindStep(std::string_view path, Scope scope) const {
  if (!global_steps_.empty()) return global_steps_.front();
  if (folded_paths_.empty() && folded_descendants_.empty()) return nullptr;
  const std::string folded_path = FoldName(path);
  const auto is_in_scope = [&](const auto& block) {
    const std::string& blocked_path = block.first;
    return scope == Scope::kChildren ? GetParentPath(blocked_path) == folded_path
                                     : IsAtOrBelow(blocked_path, folded_path);
  };
  auto block = scope == Scope::kEntry ? folded_paths_.find(folded_path)
                                      : std::ranges::find_if(folded_paths_, is_in_scope);
  if (block != folded_paths_.end()) return block->second;
  if (scope != Scope::kSubtree) return nullptr;
  block = std::ranges::find_if(folded_descendants_, is_in_scope);
  return block == folded_descendants_.end() ? nullptr : block->second;
}

const RecoveryGate::Step* RecoveryGate::FindStep(records::RecordKey file) const {
  if (!global_steps_.empty()) return global_steps_.front();
  const auto block = files_.find(file);
  return block == files_.end() ? nullptr : block->second;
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
