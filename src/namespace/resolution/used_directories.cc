#include "namespace/resolution/used_directories.h"

#include <algorithm>
#include <ranges>
#include <span>

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include "file_store/names.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// For one to two times this long after its last use, a silent node delays a directory's rename.
constexpr Duration kIdleTime = 5s;
// A check of all locks at once would stop the loop for milliseconds; see journal/processor-time.md.
constexpr std::size_t kIdleCheckBatchSize = 64;
constexpr Duration kIdleCheckBatchInterval = 1ms;

using Level = std::pair<records::RecordKey, std::string_view>;
using Levels = absl::InlinedVector<Level, 16>;

Levels ListLevels(std::uint32_t file_system_id, std::string_view path,
                  std::span<const std::uint64_t> ancestors) {
  Levels levels;
  for (const std::uint64_t inode : ancestors | std::views::reverse) {
    levels.emplace_back(records::MakeFileKey(file_system_id, inode), path);
    path = GetParentPath(path);
  }
  return levels;
}

Levels ListLevels(const Directory& directory) {
  return ListLevels(directory.file_system_id, directory.path, directory.ancestors);
}

std::uint64_t HashLevels(const Directory& directory) {
  const std::span ancestors(directory.ancestors.data(), directory.ancestors.size());
  return XXH3_64bits_withSeed(directory.path.data(), directory.path.size(),
                              XXH3_64bits(ancestors.data(), ancestors.size_bytes()));
}

}  // namespace

records::ScopedLock UsedDirectories::PinPath(std::string path, PathUse use) {
  return records::ScopedLock(
      [this, position = pins_.emplace(std::move(path), use)] { pins_.erase(position); });
}

void UsedDirectories::PinRoot(const std::shared_ptr<const ShareRoot>& root,
                              std::uint32_t file_system_id, const Ancestors& ancestors) {
  const Levels levels = ListLevels(file_system_id, root->path, ancestors);
  roots_[root] = std::vector<Key>(levels.begin(), levels.end());
}

Task<bool> UsedDirectories::LockDirectories(std::uint32_t file_system_id, std::string path,
                                            Ancestors ancestors, bool can_wait) {
  const Levels levels = ListLevels(file_system_id, path, ancestors);
  while (true) {
    bool has_all_locks = true;
    for (const Level& level : levels) {
      const Use& use = FindOrLock(level);
      if (use.is_blocked && !can_wait) co_return false;
      has_all_locks &= use.lock.IsHeld();
    }
    if (has_all_locks) co_return true;
    co_await grant_.Wait();
  }
}

Task<> UsedDirectories::LockParents(std::uint32_t file_system_id, const locking::LinkName& name) {
  co_await LockDirectories(file_system_id, std::string(GetParentPath(name.path)), name.ancestors);
}

void UsedDirectories::StartLocking(const Directory& directory) {
  if (IsKnownAsVerified(directory) || GetRecallDelay(directory) > Duration()) return;
  for (const Level& level : ListLevels(directory)) FindOrLock(level);
}

bool UsedDirectories::IsVerified(const Directory& directory) {
  if (IsKnownAsVerified(directory)) return true;
  const bool is_verified = std::ranges::all_of(
      ListLevels(directory), [this](const Level& level) { return FindOrLock(level).is_verified; });
  if (is_verified) verified_directories_[directory.GetKey()] = HashLevels(directory);
  return is_verified;
}

bool UsedDirectories::IsKnownAsVerified(const Directory& directory) const {
  const auto entry = verified_directories_.find(directory.GetKey());
  return entry != verified_directories_.end() && entry->second == HashLevels(directory);
}

void UsedDirectories::MarkVerified(const Directory& directory) {
  for (const Level& level : ListLevels(directory)) FindLevel(level)->is_verified = true;
}

std::vector<std::string> UsedDirectories::ListPaths(records::RecordKey directory) const {
  std::vector<std::string> paths;
  for (auto entry = uses_.lower_bound(Level(directory, ""));
       entry != uses_.end() && entry->first.first == directory; ++entry) {
    paths.push_back(entry->first.second);
  }
  return paths;
}

PathUse UsedDirectories::RecallDirectory(records::RecordKey directory, Duration delay) {
  verified_directories_.clear();
  PathUse result = PathUse::kNone;
  for (const std::string& path : ListPaths(directory)) {
    const auto entry = uses_.find(Level(directory, path));
    const PathUse use = FindUse(entry->first, entry->second);
    if (use == PathUse::kNone) EraseUse(entry);
    result = std::max(result, use);
  }
  if (result != PathUse::kOpen)
    recall_deadlines_[directory] = environment_.scheduler.GetTime() + delay;
  return result;
}

Duration UsedDirectories::GetRecallDelay(const Directory& directory) {
  if (recall_deadlines_.empty()) return {};
  const Time now = environment_.scheduler.GetTime();
  std::erase_if(recall_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  Time deadline = now;
  for (const auto& [key, path] : ListLevels(directory)) {
    const auto entry = recall_deadlines_.find(key);
    if (entry != recall_deadlines_.end()) deadline = std::max(deadline, entry->second);
  }
  return deadline - now;
}

UsedDirectories::Use* UsedDirectories::FindLevel(const Level& level) {
  const auto newest = newest_uses_.find(level.first);
  if (newest != newest_uses_.end() && newest->second->first.second == level.second)
    return &newest->second->second;
  const auto entry = uses_.find(level);
  return entry == uses_.end() ? nullptr : &entry->second;
}

UsedDirectories::Uses::iterator UsedDirectories::EraseUse(Uses::iterator entry) {
  newest_uses_.erase(entry->first.first);
  return uses_.erase(entry);
}

UsedDirectories::Use& UsedDirectories::FindOrLock(const Level& level) {
  Use* use = FindLevel(level);
  if (use == nullptr) {
    Uses::value_type& entry = *uses_.try_emplace(Key(level)).first;
    newest_uses_[level.first] = &entry;
    use = &entry.second;
    tasks_.Spawn(AcquireLock(level.first, *use));
    if (!idle_timer_.IsPending()) idle_timer_.Start(kIdleTime, [this] { ReleaseIdleLocks(); });
  }
  use->is_recent = true;
  return *use;
}

// A path has many directories, so two nodes that fail together would otherwise block nearly all.
Task<> UsedDirectories::AcquireLock(records::RecordKey directory, Use& use) {
  const names::LockRequest request{
      .key = kUseLock, .mode = names::LockMode::kShared, .ignores_unbounded_nodes = true};
  use.lock = (co_await names_.TryLock({directory}, request)).value().lock;
  if (!use.lock.IsHeld()) {
    environment_.counters.Increment("files.use_lock_waits");
    use.is_blocked = true;
    grant_.NotifyAll();
    auto grants = co_await names_.LockEntries({directory}, std::vector(1, request), Duration());
    use.lock = std::move(grants.value().front().lock);
    use.is_blocked = false;
  }
  environment_.counters.Increment("files.use_locks");
  grant_.NotifyAll();
}

PathUse UsedDirectories::FindUse(const Key& key, const Use& use) {
  const auto& [directory, path] = key;
  std::erase_if(roots_, [](const auto& root) { return root.first.expired(); });
  const auto has_key = [&key](const auto& root) {
    return std::ranges::count(root.second, key) != 0;
  };
  if (std::ranges::any_of(roots_, has_key)) return PathUse::kOpen;
  PathUse result = handles_.FindUseBelow(path, directory.inode);
  // A deletion that this node restores has no handle.
  if (!use.lock.IsHeld() || gate_.IsTreeBlocked(directory, path))
    result = std::max(result, PathUse::kClosing);
  for (auto pin = pins_.lower_bound(JoinPath(path, ""));
       pin != pins_.end() && IsBelow(pin->first, path); ++pin) {
    result = std::max(result, pin->second);
  }
  return result;
}

void UsedDirectories::ReleaseIdleLocks(const Key& first_key) {
  verified_directories_.clear();
  auto entry = uses_.lower_bound(first_key);
  for (std::size_t count = 0; count < kIdleCheckBatchSize && entry != uses_.end(); ++count) {
    auto& [key, use] = *entry;
    const bool is_idle =
        !std::exchange(use.is_recent, false) && FindUse(key, use) == PathUse::kNone;
    entry = is_idle ? EraseUse(entry) : std::next(entry);
  }
  if (entry != uses_.end()) {
    idle_timer_.Start(kIdleCheckBatchInterval,
                      [this, key = entry->first] { ReleaseIdleLocks(key); });
  } else if (!uses_.empty()) {
    idle_timer_.Start(kIdleTime, [this] { ReleaseIdleLocks(); });
  }
}

}  // namespace godwit::files
