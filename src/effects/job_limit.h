#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string_view>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace godwit {

class Scheduler;

// Identifies what the storage can block a job on. Each member is a hash, or zero for none. Keys
// that collide only share a limit.
struct JobKey {
  std::uint64_t file = 0;
  std::uint64_t directory = 0;
  std::uint64_t volume = 0;
};

// For a job of which clients cannot cause many at once.
JobKey MakeVolumeJobKey(std::uint32_t file_system_id);
// For a job on the cluster directory of which clients can cause many at once.
JobKey MakeClusterDirectoryJobKey();
// For a job on one open file or directory.
JobKey MakeFileJobKey(std::uint32_t file_system_id, std::uint64_t inode);
// For a job on several entries of one directory.
JobKey MakeDirectoryJobKey(std::uint32_t file_system_id, std::uint64_t inode);
// For a job that looks up `path`, whose names are separated by '/'.
JobKey MakePathJobKey(std::uint32_t file_system_id, std::string_view path);

// Admits at most `max_count` tasks per key, in FIFO order. The key zero has no limit.
class JobLimit {
 public:
  struct Awaiter : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Awaiter(JobLimit& owner, std::uint64_t awaited_key) : limit(owner), key(awaited_key) {}

    bool await_ready() { return key == 0 || ++limit.task_counts_[key] <= limit.max_count_; }
    void await_suspend(std::coroutine_handle<> caller);
    void await_resume() {}

    JobLimit& limit;
    std::uint64_t key;
    std::coroutine_handle<> task;
  };

  explicit JobLimit(std::size_t max_count) : max_count_(max_count) {}

  [[nodiscard]] Awaiter Acquire(std::uint64_t key) { return {*this, key}; }
  // Resumes the next task of `key`: through `scheduler`, or else inside this call.
  void Release(std::uint64_t key, Scheduler* scheduler = nullptr);

 private:
  using Queue = boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>>;

  const std::size_t max_count_;
  boost::unordered_flat_map<std::uint64_t, std::size_t> task_counts_;  // Admitted and waiting.
  std::map<std::uint64_t, Queue> queues_;
};

// Divides threads among volumes. One takes at most three quarters of those that the others leave,
// so blocked volumes leave some for the others and for jobs without a key. Each volume's tasks are
// admitted in FIFO order. The key zero has no limit.
class VolumeJobLimit {
 public:
  struct Awaiter : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Awaiter(VolumeJobLimit& owner, std::uint64_t awaited_key) : limit(owner), key(awaited_key) {}

    bool await_ready();
    void await_suspend(std::coroutine_handle<> caller);
    void await_resume() {}

    VolumeJobLimit& limit;
    std::uint64_t key;
    std::coroutine_handle<> task;
  };

  explicit VolumeJobLimit(std::size_t thread_count) : thread_count_(thread_count) {}

  [[nodiscard]] Awaiter Acquire(std::uint64_t key) { return {*this, key}; }
  // Resumes the tasks that this admits: through `scheduler`, or else inside this call.
  void Release(std::uint64_t key, Scheduler* scheduler = nullptr);

 private:
  struct Volume {
    std::size_t job_count = 0;
    boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> queue;
  };

  bool TryAdmit(Volume& volume);

  const std::size_t thread_count_;
  std::size_t job_count_ = 0;
  std::map<std::uint64_t, Volume> volumes_;  // Never erased.
};

}  // namespace godwit
