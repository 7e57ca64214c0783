#pragma once

#include <coroutine>
#include <cstddef>

#include <boost/intrusive/list.hpp>

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"

namespace godwit::files {

// Bounds the descriptors that stay open between storage jobs: those of operations in progress,
// cached ones, and those that await their close. An operation waits for its share in FIFO order.
// Files, directories and volumes have the same limits on permits as on storage jobs, so that those
// that the storage blocks leave permits to the others.
class DescriptorBudget {
 public:
  // The right of one operation to hold `descriptor_count` descriptors. To exclude deadlock, it is
  // revocable while its holder waits for an entry lock, a use lock or another permit, and is not
  // acquired by an operation that has pinned a cached descriptor.
  class Permit : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `key` is that of the operation's jobs.
    Permit(DescriptorBudget& budget, std::size_t descriptor_count, JobKey key = {})
        : Permit(budget, descriptor_count, [key] { return key; }, nullptr) {}
    // `get_key` runs at each acquisition, and `close_descriptors` when the permit is revoked.
    Permit(DescriptorBudget& budget, std::size_t descriptor_count, Function<JobKey()> get_key,
           Callback close_descriptors)
        : budget_(budget),
          descriptor_count_(descriptor_count),
          get_key_(std::move(get_key)),
          close_descriptors_(std::move(close_descriptors)) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() { Release(); }

    // Completes when the permit is held and not revocable.
    Task<> Acquire();
    // Precedes a wait for other nodes. Until the next Acquire, the permit is revoked if that wait
    // is long and other operations need descriptors.
    void AllowRevocation();

   private:
    friend class DescriptorBudget;

    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> caller) {
        permit.task_ = caller;
        permit.budget_.waiting_permits_.push_back(permit);
      }

      Permit& permit;
    };

    void Release();

    DescriptorBudget& budget_;
    std::size_t descriptor_count_;
    Function<JobKey()> get_key_;
    Callback close_descriptors_;
    JobKey key_;  // While it is held.
    std::coroutine_handle<> task_;
    bool is_held_ = false;
    bool is_overdue_ = false;  // It was already revocable at the latest scan.
  };

  // `capacity` includes `operation_count`, the part that cached descriptors leave to the permits.
  DescriptorBudget(Environment environment, std::size_t capacity, std::size_t operation_count)
      : environment_(environment),
        capacity_(capacity),
        operation_count_(operation_count),
        volume_limit_(operation_count / kMaxPermitSize),
        revocation_timer_(environment.scheduler) {}

  // These count descriptors that have outlived their permit.
  void AddUsage(std::size_t descriptor_count) { used_count_ += descriptor_count; }
  void RemoveUsage(std::size_t descriptor_count);
  // Returns true if those take a considerable part of the permits' descriptors. They do once many
  // are pinned by blocked calls, or await a blocked close.
  bool IsOperationShareReduced() const;

  void SetCapacity(std::size_t capacity) {
    capacity_ = capacity;
    RemoveUsage(0);
  }

  bool HasWaiters() const { return acquiring_count_ > 0; }
  bool IsExceeded() const { return used_count_ > capacity_; }

 private:
  using PermitList = boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>>;

  static constexpr std::size_t kMaxPermitSize = 2;

  bool TryGrant(Permit& permit);
  void RevokeOverduePermits();

  Environment environment_;
  std::size_t capacity_;
  const std::size_t operation_count_;
  std::size_t used_count_ = 0;
  std::size_t permitted_count_ = 0;  // The part of `used_count_` that permits hold.
  std::size_t acquiring_count_ = 0;  // Of the permits that wait for a limit or for descriptors.
  JobLimit file_limit_{Storage::kMaxJobsPerFile};
  JobLimit directory_limit_{Storage::kMaxJobsPerDirectory};
  VolumeJobLimit volume_limit_;
  PermitList waiting_permits_;
  PermitList revocable_permits_;  // Overdue ones first.
  Timer revocation_timer_;
};

}  // namespace godwit::files
