#include "namespace/intents/recovery_gate.h"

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
  return AddBlock(paths_, {FoldName(path), {&step, std::string(path)}});
}

records::ScopedLock RecoveryGate::BlockAncestors(const Step& step, std::string_view path) {
  return AddBlock(paths_,
                  {FoldName(path), {&step, std::string(path), /*concerns_only_ancestors=*/true}});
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
  if (paths_.empty()) return nullptr;
  const std::string folded_path = FoldName(path);
  for (auto entry = paths_.lower_bound(folded_path);
       entry != paths_.end() && entry->first.starts_with(folded_path); ++entry) {
    const auto& [blocked_path, block] = *entry;
    if (scope == Scope::kEntry && blocked_path != folded_path) break;
    const bool is_in_scope =
        scope == Scope::kSubtree
            ? IsAtOrBelow(blocked_path, folded_path)
            : !block.concerns_only_ancestors &&
                  (scope == Scope::kEntry || GetParentPath(blocked_path) == folded_path);
    if (is_in_scope) return block.step;
  }
  return nullptr;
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
