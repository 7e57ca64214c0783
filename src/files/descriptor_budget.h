#pragma once

#include <coroutine>
#include <cstddef>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"

namespace godwit::files {

// Bounds the descriptors that stay open between storage jobs: those of operations in progress,
// cached ones, and those that await their close. An operation waits for its share in FIFO order.
class DescriptorBudget {
 public:
  // The right of one operation to hold `descriptor_count` descriptors. To exclude deadlock, it is
  // revocable while its holder waits for a name lock, a barrier or another permit, and is not
  // acquired by an operation that has pinned a cached descriptor.
  class Permit : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    struct Awaiter {
      bool await_ready() { return permit.TryAcquire(); }
      void await_suspend(std::coroutine_handle<> caller) { permit.Enqueue(caller); }
      void await_resume() {}

      Permit& permit;
    };

    // `close_descriptors`, if any, runs when the permit is revoked.
    Permit(DescriptorBudget& budget, std::size_t descriptor_count,
           Callback close_descriptors = nullptr)
        : budget_(budget),
          descriptor_count_(descriptor_count),
          close_descriptors_(std::move(close_descriptors)) {}
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() { Release(); }

    // Completes when the permit is held and not revocable.
    [[nodiscard]] Awaiter Acquire() { return {*this}; }
    // Precedes a wait for other nodes. Until the next Acquire, the permit is revoked if that wait
    // is long and other operations need descriptors.
    void AllowRevocation();

   private:
    friend class DescriptorBudget;

    bool TryAcquire();
    void Enqueue(std::coroutine_handle<> task);
    void Release();

    DescriptorBudget& budget_;
    std::size_t descriptor_count_;
    Callback close_descriptors_;
    std::coroutine_handle<> task_;
    bool is_held_ = false;
    bool is_overdue_ = false;  // It was already revocable at the latest scan.
  };

  DescriptorBudget(Environment environment, std::size_t capacity)
      : environment_(environment), capacity_(capacity), revocation_timer_(environment.scheduler) {}

  // These count descriptors that have outlived their permit.
  void AddUsage(std::size_t descriptor_count) { used_count_ += descriptor_count; }
  void RemoveUsage(std::size_t descriptor_count);

  void SetCapacity(std::size_t capacity) {
    capacity_ = capacity;
    RemoveUsage(0);
  }

  bool HasWaiters() const { return !waiting_permits_.empty(); }
  bool IsExceeded() const { return used_count_ > capacity_; }

 private:
  using PermitList = boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>>;

  bool TryGrant(Permit& permit);
  void RevokeOverduePermits();

  Environment environment_;
  std::size_t capacity_;
  std::size_t used_count_ = 0;
  PermitList waiting_permits_;
  PermitList revocable_permits_;  // Overdue ones first.
  Timer revocation_timer_;
};

}  // namespace godwit::files
