#include "files/recovery_gate.h"

#include <algorithm>

#include "files/names.h"

namespace godwit::files {

records::ScopedLock RecoveryGate::BlockAllPaths() {
  ++global_block_count_;
  return records::ScopedLock([this] {
    --global_block_count_;
    release_.NotifyAll();
  });
}

template <typename Key>
records::ScopedLock RecoveryGate::AddBlock(std::multiset<Key>& blocks, Key key) {
  return records::ScopedLock([this, &blocks, position = blocks.insert(std::move(key))] {
    blocks.erase(position);
    release_.NotifyAll();
  });
}

records::ScopedLock RecoveryGate::BlockPath(std::string_view path) {
  return AddBlock(folded_paths_, FoldName(path));
}

records::ScopedLock RecoveryGate::BlockAncestors(std::string_view path) {
  return AddBlock(folded_descendants_, FoldName(path));
}

records::ScopedLock RecoveryGate::BlockFile(records::RecordKey file) {
  return AddBlock(files_, file);
}

bool RecoveryGate::IsBlocked(std::string_view path, Scope scope) const {
  if (global_block_count_ > 0) return true;
  if (folded_paths_.empty() && folded_descendants_.empty()) return false;
  const std::string folded_path = FoldName(path);
  if (scope == Scope::kEntry) return folded_paths_.contains(folded_path);
  const auto is_in_scope = [&](const std::string& blocked_path) {
    return scope == Scope::kChildren
               ? GetParentPath(blocked_path) == folded_path
               : blocked_path.empty() || IsAtOrBelow(blocked_path, folded_path);
  };
  return std::ranges::any_of(folded_paths_, is_in_scope) ||
         (scope == Scope::kSubtree && std::ranges::any_of(folded_descendants_, is_in_scope));
}

Task<> RecoveryGate::WaitForGlobalBlocks() {
  while (global_block_count_ > 0) co_await release_.Wait();
}

Task<> RecoveryGate::WaitForPath(std::string path, Scope scope) {
  while (IsBlocked(path, scope)) co_await release_.Wait();
}

Task<> RecoveryGate::WaitForFile(records::RecordKey file) {
  while (IsFileBlocked(file)) co_await release_.Wait();
}

}  // namespace godwit::files
