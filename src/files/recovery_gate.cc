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

records::ScopedLock RecoveryGate::BlockPath(std::string_view path) {
  return records::ScopedLock([this, position = folded_paths_.insert(FoldName(path))] {
    folded_paths_.erase(position);
    release_.NotifyAll();
  });
}

bool RecoveryGate::IsBlocked(std::string_view path, Scope scope) const {
  if (global_block_count_ > 0) return true;
  if (folded_paths_.empty()) return false;
  const std::string folded_path = FoldName(path);
  if (scope == Scope::kEntry) return folded_paths_.contains(folded_path);
  return std::ranges::any_of(folded_paths_, [&](const std::string& blocked_path) {
    return scope == Scope::kChildren ? GetParentPath(blocked_path) == folded_path
                                     : IsAtOrBelow(blocked_path, folded_path);
  });
}

Task<> RecoveryGate::WaitForGlobalBlocks() {
  while (global_block_count_ > 0) co_await release_.Wait();
}

Task<> RecoveryGate::WaitForPath(std::string path, Scope scope) {
  while (IsBlocked(path, scope)) co_await release_.Wait();
}

}  // namespace godwit::files
