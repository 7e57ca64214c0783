#include "platform/storage/call_limiter.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "platform/runtime/clock.h"
#include "platform/storage/server_threads.h"

namespace godwit::platform {
namespace {

// For the cluster's files, the lease, and the calls on names and attributes.
constexpr std::size_t kReservedThreadCount = 3;
// A file with an older call may be blocked.
constexpr Duration kMaxUnblockedCallAge = 100ms;
// A busy host lowers a measurement's result, so it is repeated, at intervals that double. Its burst
// delays other calls, so that needs this many further waits too.
constexpr std::size_t kWaitsPerMeasurement = 200;
constexpr Duration kMinMeasurementInterval = 1s;
constexpr Duration kMaxMeasurementInterval = 600s;
constexpr std::size_t kSufficientThreadCount = kMaxServerThreadCount * 3 / 4;

}  // namespace

// The storage can withhold the audit segment that a failed host was writing, as any share's file.
CallLimiter::FileKind CallLimiter::GetFileKind(std::string_view path) const {
  const bool is_cluster = !cluster_directory_.empty() && path.starts_with(cluster_directory_ + '/');
  return is_cluster && !path.ends_with("/audit") ? FileKind::kCluster : FileKind::kShare;
}

void CallLimiter::StartMeasurement() {
  const std::lock_guard lock(mutex_);
  RequestMeasurement();
}

void CallLimiter::RaiseThreadCount(std::size_t thread_count) {
  const std::lock_guard lock(mutex_);
  for (std::size_t count = thread_count_ / 2; count < thread_count / 2; ++count) {
    file_calls_.AddPermit();
    share_file_calls_.AddPermit();
  }
  thread_count_ = std::max(thread_count_, thread_count);
  for (auto& [id, file] : files_) StartWaitingCalls(file);
}

void CallLimiter::RunClose(FileId id, Callback close) {
  Lock lock(mutex_);
  if (!CanOpenOrClose(id) && deferred_close_count_ < max_deferred_close_count_) {
    ++deferred_close_count_;
    files_.at(id).deferred_closes.push_back(std::move(close));
    return;
  }
  const CallPosition position = BeginFileCall(id, std::move(lock));
  RunCall(std::move(close));
  EndFileCall(position);
}

bool CallLimiter::TryRunOpen(FileId id, Callback open) {
  Lock lock(mutex_);
  if (!CanOpenOrClose(id)) return false;
  const CallPosition position = BeginFileCall(id, std::move(lock));
  RunCall(std::move(open));
  EndFileCall(position);
  return true;
}

void CallLimiter::DeferOpen(Descriptor file, OpenMode mode, IoMode io_mode) {
  const std::lock_guard lock(mutex_);
  deferred_opens_[file] = std::make_shared<DeferredOpen>(mode, io_mode);
}

SystemResult<> CallLimiter::FinishDeferredOpen(
    Descriptor file, absl::FunctionRef<SystemResult<>(OpenMode, IoMode)> open) {
  Lock lock(mutex_);
  const auto entry = deferred_opens_.find(file);
  if (entry == deferred_opens_.end()) return {};
  const std::shared_ptr<DeferredOpen> deferred = entry->second;
  lock.unlock();
  const std::lock_guard open_lock(deferred->mutex);
  if (deferred->is_finished) return {};
  return open(deferred->mode, deferred->io_mode).map([&] {
    deferred->is_finished = true;
    RemoveDeferredOpen(file);
  });
}

void CallLimiter::RemoveDeferredOpen(Descriptor file) {
  const std::lock_guard lock(mutex_);
  deferred_opens_.erase(file);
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

CallLimiter::CallPosition CallLimiter::BeginFileCall(FileId id, Lock lock) {
  const auto entry = files_.try_emplace(id).first;
  File& file = entry->second;
  const auto call = file.waiting_calls.emplace(file.waiting_calls.end());
  StartWaitingCalls(file);
  if (!file.waiting_calls.empty() || !share_file_calls_.HasFreePermit()) RequestMeasurement();
  if (!file.waiting_calls.empty()) {
    ThreadSignal wakeup;
    call->wakeup = &wakeup;
    lock.unlock();
    wakeup.Wait();
  }
  return {entry, call};
}

void CallLimiter::EndFileCall(CallPosition position) {
  Lock lock(mutex_);
  File& file = position.file->second;
  if (!position.call->is_primary) {
    --additional_call_count_;
    if (--file.additional_call_count == 0) --concurrent_file_count_;
  }
  file.running_calls.erase(position.call);
  if (file.running_calls.empty()) RunDeferredCloses(file, lock);
  StartWaitingCalls(file);
  if (file.running_calls.empty()) files_.erase(position.file);
}

bool CallLimiter::CanStartCall(const File& file) const {
  if (file.is_closing) return false;
  if (file.running_calls.empty()) return true;
  // They would otherwise wait for as long as the file is busy.
  if (!file.deferred_closes.empty()) return false;
  if (file.running_calls.size() == file.additional_call_count) return true;
  // Each file leaves as many as it may take, for the files that become busy after it has blocked.
  const std::size_t max_count = thread_count_ / 2 - kReservedThreadCount;
  const std::size_t file_count = concurrent_file_count_ + (file.additional_call_count == 0 ? 1 : 0);
  return additional_call_count_ < max_count &&
         file.additional_call_count < std::max<std::size_t>(max_count / (file_count + 1), 2);
}

// With few threads, an open or close that blocks would take too large a part of them.
bool CallLimiter::CanOpenOrClose(FileId id) const {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return true;
  const File& file = entry->second;
  return thread_count_ > kDefaultThreadCount && file.waiting_calls.empty() && CanStartCall(file) &&
         ReadBootClock() - file.running_calls.front().start_time < kMaxUnblockedCallAge;
}

void CallLimiter::StartWaitingCalls(File& file) {
  while (!file.waiting_calls.empty() && CanStartCall(file)) {
    Call& call = file.waiting_calls.front();
    call.start_time = ReadBootClock();
    call.is_primary = file.running_calls.size() == file.additional_call_count;
    if (!call.is_primary) {
      ++additional_call_count_;
      if (file.additional_call_count++ == 0) ++concurrent_file_count_;
    }
    file.running_calls.splice(file.running_calls.end(), file.waiting_calls,
                              file.waiting_calls.begin());
    if (call.wakeup != nullptr) std::exchange(call.wakeup, nullptr)->Notify();
  }
}

// No sync may overlap them, since it would miss a loss that one of them has yet to record.
void CallLimiter::RunDeferredCloses(File& file, Lock& lock) {
  file.is_closing = true;
  while (!file.deferred_closes.empty()) {
    std::vector<Callback> closes = std::exchange(file.deferred_closes, {});
    lock.unlock();
    for (Callback& close : closes) RunCall(std::move(close));
    lock.lock();
    deferred_close_count_ -= closes.size();
    // The next call runs those that were deferred meanwhile.
    if (!file.waiting_calls.empty()) break;
  }
  file.is_closing = false;
}

void CallLimiter::RequestMeasurement() {
  if (!measure_server_ || thread_count_ >= kSufficientThreadCount) return;
  const Time now = ReadBootClock();
  if (now < next_measurement_time_) return;
  if (required_wait_count_ > 0) {
    --required_wait_count_;
    return;
  }
  next_measurement_time_ = Time::max();
  try {
    // The previous one has released `mutex_` for the last time.
    measurement_ = std::jthread([this] { RunMeasurement(); });
  } catch (const std::system_error&) {
    next_measurement_time_ = now + kMinMeasurementInterval;  // At the system's thread limit.
  }
}

void CallLimiter::RunMeasurement() {
  const std::optional<std::size_t> thread_count = measure_server_();
  if (thread_count) RaiseThreadCount(*thread_count);
  const std::lock_guard lock(mutex_);
  measurement_interval_ = std::clamp(thread_count ? 2 * measurement_interval_ : Duration::zero(),
                                     kMinMeasurementInterval, kMaxMeasurementInterval);
  next_measurement_time_ = ReadBootClock() + measurement_interval_;
  if (thread_count) required_wait_count_ = kWaitsPerMeasurement;
}

}  // namespace godwit::platform
