#include "simulation/cluster/cache_model.h"

#include "base/parse_integer.h"

namespace godwit::simulation {

using locking::Caching;

bool ClientCache::IsProtected(Duration now) const {
  constexpr Duration kBreakTimeout = 35s;
  return daemon != nullptr && daemon->GetProcess().IsRunning() &&
         daemon->GetHistory().death_time == kNever && now - kBreakTimeout < break_time;
}

std::vector<ClientCache*> CacheModel::ListLockHolders(const ClientCache& excluded) {
  std::vector<ClientCache*> holders;
  for (ClientCache& cache : caches_) {
    if (cache.lock_offset && &cache != &excluded) holders.push_back(&cache);
  }
  return holders;
}

std::size_t CacheModel::StartWrite(const ClientCache* writer, bool is_cached) {
  writes_.push_back({writer, is_cached, GetTime()});
  return writes_.size() - 1;
}

void CacheModel::CompleteWrite(std::size_t index) {
  Write& write = writes_[index];
  write.end_time = std::exchange(write.is_cached, false) ? write.start_time : GetTime();
  for (const ClientCache& cache : caches_) {
    if (&cache == write.writer || !cache.IsProtected(GetTime())) continue;
    // Nobody waits for a client that has been notified, even if that was about its handle.
    if (!HasAny(cache.caching, Caching::kRead) || cache.break_time != kNever) continue;
    if (cache.grant_time < write.start_time) {
      cluster_.ReportViolation(
          fmt::format("a change broke no read lease: path={} write={}", path_, index));
    }
    CheckCache(cache);
  }
}

std::string CacheModel::EncodeValue(std::size_t index) { return fmt::format("{:08}", index); }

std::optional<std::size_t> CacheModel::CheckRead(std::string_view data, Duration start_time) {
  const auto index = ParseInteger<std::size_t>(data);
  if (index) CheckValue(*index, start_time, "read");
  return index;
}

void CacheModel::CheckCache(const ClientCache& cache) {
  if (cache.value && cache.break_time == kNever && cache.IsProtected(GetTime())) {
    CheckValue(*cache.value, GetTime(), "cached read");
  }
}

void CacheModel::CheckOpen(const ClientCache* opener, Duration request_time) {
  last_open_time_ = std::max(last_open_time_, request_time);
  for (const ClientCache& cache : caches_) {
    if (&cache != opener && HasAny(cache.caching, Caching::kWrite) &&
        cache.IsProtected(GetTime()) && (opener != nullptr || cache.grant_time < request_time)) {
      cluster_.ReportViolation(fmt::format("an open broke no write lease: path={}", path_));
    }
  }
}

records::ScopedLock CacheModel::TrackRequest(ClientCache& cache) {
  ++cache.request_count;
  return records::ScopedLock([this, &cache] {
    --cache.request_count;
    cache.request_end_time = GetTime();
  });
}

bool CacheModel::HasOtherRequestSince(const ClientCache& cache, Duration time) const {
  return std::ranges::any_of(caches_, [&](const ClientCache& other) {
    return &other != &cache && (other.request_count > 0 || other.request_end_time >= time);
  });
}

bool CacheModel::HasLockRestorationSince(const ClientCache& cache, Duration time) const {
  return std::ranges::any_of(caches_, [&](const ClientCache& other) {
    const auto can_have_orphaned_handle = [&](Daemon& daemon) {
      const Duration death_time = daemon.GetHistory().death_time;
      return death_time != kNever && other.grant_time <= death_time &&
             death_time <= other.lock_reconnection_end_time;
    };
    return &other != &cache && other.lock_reconnection_end_time >= time &&
           std::ranges::any_of(cluster_.GetDaemons(), can_have_orphaned_handle);
  });
}

void CacheModel::CheckLock(const ClientCache& cache) {
  if (cache.is_lock_bypassed && cache.IsProtected(GetTime()))
    cluster_.ReportViolation(fmt::format("a read has bypassed a handle's lock: path={}", path_));
}

void CacheModel::CheckLostCache(const ClientCache& cache, Duration time) {
  for (const Write& write : writes_) {
    if (write.writer != &cache && write.start_time > cache.grant_time && write.end_time < time)
      cluster_.ReportViolation(fmt::format("a lost cache could replace a save: path={}", path_));
  }
}

void CacheModel::CheckRestoredCache(const ClientCache& cache, Duration loss_time) {
  CheckLock(cache);
  if (HasAny(cache.caching, Caching::kWrite) && last_open_time_ > loss_time) {
    cluster_.ReportViolation(
        fmt::format("a write lease was restored after another open: path={}", path_));
  }
  CheckCache(cache);
}

Duration CacheModel::GetEndTime(const Write& write) const {
  return write.is_cached && write.writer->IsProtected(GetTime()) ? write.start_time
                                                                 : write.end_time;
}

void CacheModel::CheckValue(std::size_t index, Duration time, std::string_view reader) {
  const Duration end_time = GetEndTime(writes_.at(index));
  for (std::size_t later = index + 1; later < writes_.size(); ++later) {
    if (writes_[later].start_time > end_time && GetEndTime(writes_[later]) < time) {
      return cluster_.ReportViolation(
          fmt::format("a {} is stale: path={} actual={} expected={}", reader, path_, index, later));
    }
  }
}

}  // namespace godwit::simulation
