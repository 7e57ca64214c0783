#include "platform/storage/call_limiter.h"

#include <utility>

namespace godwit::platform {

// The storage can withhold the audit segment that a failed host was writing, as any share's file.
CallLimiter::FileKind CallLimiter::GetFileKind(std::string_view path) const {
  const bool is_cluster = !cluster_directory_.empty() && path.starts_with(cluster_directory_ + '/');
  return is_cluster && !path.ends_with("/audit") ? FileKind::kCluster : FileKind::kShare;
}

void CallLimiter::RunClose(FileId id, Callback close) {
  std::unique_lock lock(mutex_);
  const auto entry = files_.find(id);
  if (entry != files_.end() && deferred_close_count_ < max_deferred_close_count_) {
    ++deferred_close_count_;
    entry->second.deferred_closes.push_back(std::move(close));
    return;
  }
  BeginFileCall(id, std::move(lock));
  RunCall(std::move(close));
  EndFileCall(id);
}

bool CallLimiter::TryRunOpen(FileId id, Callback open) {
  std::unique_lock lock(mutex_);
  if (files_.contains(id)) return false;
  BeginFileCall(id, std::move(lock));
  RunCall(std::move(open));
  EndFileCall(id);
  return true;
}

void CallLimiter::DeferOpen(Descriptor file, DeferredOpen open) {
  const std::lock_guard lock(mutex_);
  deferred_opens_[file] = open;
}

std::optional<CallLimiter::DeferredOpen> CallLimiter::ExtractDeferredOpen(Descriptor file) {
  const std::lock_guard lock(mutex_);
  const auto entry = deferred_opens_.extract(file);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

void CallLimiter::AddUnsyncedDescriptor(Descriptor file, FileId id) {
  const std::lock_guard lock(mutex_);
  unsynced_descriptors_[file] = id;
}

bool CallLimiter::RemoveUnsyncedDescriptor(Descriptor file) {
  const std::lock_guard lock(mutex_);
  return unsynced_descriptors_.erase(file) != 0;
}

void CallLimiter::AddCloseError(FileId id, std::errc error) {
  const std::lock_guard lock(mutex_);
  for (const auto& [file, file_id] : unsynced_descriptors_) {
    if (file_id == id) close_errors_.try_emplace(file, error);
  }
}

SystemResult<> CallLimiter::ExtractCloseError(Descriptor file) {
  const std::lock_guard lock(mutex_);
  const auto entry = close_errors_.extract(file);
  if (entry) return Fail(entry.mapped());
  return {};
}

void CallLimiter::BeginFileCall(FileId id, std::unique_lock<std::mutex> lock) {
  const auto [entry, is_first] = files_.try_emplace(id);
  if (!is_first) entry->second.waiters.Wait(lock);
}

void CallLimiter::EndFileCall(FileId id) {
  std::unique_lock lock(mutex_);
  File& file = files_.at(id);
  while (!file.deferred_closes.empty()) {
    std::vector<Callback> closes = std::exchange(file.deferred_closes, {});
    lock.unlock();
    for (Callback& close : closes) RunCall(std::move(close));
    lock.lock();
    deferred_close_count_ -= closes.size();
    if (!file.waiters.IsEmpty()) break;  // The next call runs those that were deferred meanwhile.
  }
  if (file.waiters.IsEmpty()) {
    files_.erase(id);
  } else {
    file.waiters.NotifyOne();
  }
}

}  // namespace godwit::platform
