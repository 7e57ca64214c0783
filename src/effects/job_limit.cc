#include "effects/job_limit.h"

#include <boost/container_hash/hash.hpp>

namespace godwit {
namespace {

// Never returns zero.
std::uint64_t HashOnVolume(std::uint32_t file_system_id, const auto& value) {
  std::size_t hash = file_system_id;
  boost::hash_combine(hash, value);
  return hash | 1;
}

}  // namespace

JobKey MakeFileJobKey(std::uint32_t file_system_id, std::uint64_t inode) {
  return {.file = HashOnVolume(file_system_id, inode)};
}

JobKey MakeDirectoryJobKey(std::uint32_t file_system_id, std::uint64_t inode) {
  return {.directory = HashOnVolume(file_system_id, inode)};
}

JobKey MakePathJobKey(std::uint32_t file_system_id, std::string_view path) {
  const std::string_view parent = path.substr(0, path.rfind('/') + 1);
  return {HashOnVolume(file_system_id, path), HashOnVolume(file_system_id, parent)};
}

void JobLimit::Awaiter::await_suspend(std::coroutine_handle<> caller) {
  task = caller;
  limit.queues_[key].push_back(*this);
}

void JobLimit::Release(std::uint64_t key) {
  if (key == 0) return;
  const auto entry = task_counts_.find(key);
  const std::size_t remaining_count = --entry->second;
  if (remaining_count == 0) task_counts_.erase(entry);
  if (remaining_count < max_count_) return;
  const auto queue = queues_.find(key);
  const std::coroutine_handle<> task = queue->second.front().task;
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  task.resume();
}

}  // namespace godwit
