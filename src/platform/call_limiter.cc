#include "platform/call_limiter.h"

#include <utility>

namespace godwit::platform {

void CallLimiter::RunClose(FileId id, Callback close) {
  std::unique_lock lock(mutex_);
  const auto entry = files_.find(id);
  if (entry != files_.end() && deferred_close_count_ < max_deferred_close_count_) {
    ++deferred_close_count_;
    entry->second->deferred_closes.push_back(std::move(close));
    return;
  }
  lock.unlock();
  const std::shared_ptr<File> file = AddCaller(id);
  file->calls.RunWithPermit([&] {
    RunCall(std::ref(close));
    RemoveCaller(id, *file);
  });
}

std::shared_ptr<CallLimiter::File> CallLimiter::AddCaller(FileId id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<File>& file = files_[id];
  if (!file) file = std::make_shared<File>();
  ++file->caller_count;
  return file;
}

void CallLimiter::RemoveCaller(FileId id, File& file) {
  std::unique_lock lock(mutex_);
  // Closes that are deferred meanwhile are left to the next caller, if there is one.
  do {
    std::vector<Callback> closes = std::exchange(file.deferred_closes, {});
    lock.unlock();
    for (Callback& close : closes) RunCall(std::ref(close));
    lock.lock();
    deferred_close_count_ -= closes.size();
  } while (file.caller_count == 1 && !file.deferred_closes.empty());
  if (--file.caller_count == 0) files_.erase(id);
}

}  // namespace godwit::platform
