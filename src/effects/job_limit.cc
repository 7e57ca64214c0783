#include "effects/job_limit.h"

#include <algorithm>

#include <boost/container_hash/hash.hpp>

#include "effects/scheduler.h"

namespace godwit {
namespace {

// Never returns zero.
std::uint64_t HashOnVolume(std::uint32_t file_system_id, const auto& value) {
  // A seed is only added to the value, so as one, `file_system_id` would make nearby inodes
  // collide.
  std::size_t hash = 0;
  boost::hash_combine(hash, file_system_id);
  boost::hash_combine(hash, value);
  return hash | 1;
}

std::uint64_t GetVolumeKey(std::uint32_t file_system_id) {
  return std::uint64_t{file_system_id} + 1;
}

void ResumeTask(std::coroutine_handle<> task, Scheduler* scheduler) {
  scheduler != nullptr ? scheduler->Post(task) : task.resume();
}

}  // namespace

JobKey MakeVolumeJobKey(std::uint32_t file_system_id) {
  return {.volume = GetVolumeKey(file_system_id)};
}

JobKey MakeClusterDirectoryJobKey() { return {.volume = UINT64_MAX}; }

JobKey MakeFileJobKey(std::uint32_t file_system_id, std::uint64_t inode) {
  return {.file = HashOnVolume(file_system_id, inode), .volume = GetVolumeKey(file_system_id)};
}

JobKey MakeDirectoryJobKey(std::uint32_t file_system_id, std::uint64_t inode) {
  return {.directory = HashOnVolume(file_system_id, inode), .volume = GetVolumeKey(file_system_id)};
}

JobKey MakePathJobKey(std::uint32_t file_system_id, std::string_view path) {
  const std::string_view parent = path.substr(0, path.rfind('/') + 1);
  return {HashOnVolume(file_system_id, path), HashOnVolume(file_system_id, parent),
          GetVolumeKey(file_system_id)};
}

void JobLimit::Awaiter::await_suspend(std::coroutine_handle<> caller) {
  task = caller;
  limit.queues_[key].push_back(*this);
}

void JobLimit::Release(std::uint64_t key, Scheduler* scheduler) {
  if (key == 0) return;
  const auto entry = task_counts_.find(key);
  const std::size_t remaining_count = --entry->second;
  if (remaining_count == 0) task_counts_.erase(entry);
  if (remaining_count < max_count_) return;
  const auto queue = queues_.find(key);
  if (queue == queues_.end() || queue->second.empty()) return;  // Its tasks were destroyed.
  const std::coroutine_handle<> task = queue->second.front().task;
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  ResumeTask(task, scheduler);
}

bool VolumeJobLimit::Awaiter::await_ready() {
  if (key == 0) return true;
  Volume& volume = limit.volumes_[key];
  return volume.queue.empty() && limit.TryAdmit(volume);
}

void VolumeJobLimit::Awaiter::await_suspend(std::coroutine_handle<> caller) {
  task = caller;
  limit.volumes_.at(key).queue.push_back(*this);
}

void VolumeJobLimit::Release(std::uint64_t key, Scheduler* scheduler) {
  if (key == 0) return;
  --volumes_.at(key).job_count;
  --job_count_;
  for (auto& [volume_key, volume] : volumes_) {
    while (!volume.queue.empty() && TryAdmit(volume)) {
      const std::coroutine_handle<> task = volume.queue.front().task;
      volume.queue.pop_front();
      ResumeTask(task, scheduler);
    }
  }
}

bool VolumeJobLimit::TryAdmit(Volume& volume) {
  const std::size_t free_count = thread_count_ - std::min(job_count_, thread_count_);
  if (volume.job_count > 0 && volume.job_count >= 3 * free_count) return false;
  ++volume.job_count;
  ++job_count_;
  return true;
}

}  // namespace godwit
