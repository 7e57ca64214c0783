#pragma once

#include <algorithm>
#include <variant>

#include <boost/intrusive/list.hpp>

#include "effects/wait_queue.h"
#include "records/leases/lease_types.h"
#include "sessions/ids.h"

namespace godwit::frontend::smb {

// One node's changes in progress that can come from a client's cache. Linux acknowledges a break
// without awaiting their responses, so the acknowledgement takes effect only after them, on any
// connection. A lease that is outdated at any time during a change thus is so at its commit point.
class CachedWrites {
 public:
  // A lease's key, or the handle of an oplock.
  using Owner = std::variant<records::LeaseKey, sessions::HandleId>;

  static Owner GetOwner(const records::LeaseState& lease, sessions::HandleId handle_id) {
    return lease.key ? Owner(*lease.key) : handle_id;
  }

  class Write : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Write(CachedWrites& writes, const Owner& owner)
        : writes_(writes), owner_(owner), index_(writes.next_index_++) {
      writes_.list_.push_back(*this);
    }
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;
    ~Write() { writes_.completion_.NotifyAll(); }

   private:
    friend CachedWrites;

    CachedWrites& writes_;
    const Owner owner_;
    const std::uint64_t index_;
  };

  explicit CachedWrites(Scheduler& scheduler) : completion_(scheduler) {}

  bool HasWrite(const Owner& owner) const {
    return std::ranges::any_of(list_,
                               [&owner](const Write& write) { return write.owner_ == owner; });
  }

  Task<> WaitForEarlierWrites(Owner owner) {
    const auto is_awaited = [&owner, end_index = next_index_](const Write& write) {
      return write.index_ < end_index && write.owner_ == owner;
    };
    while (std::ranges::any_of(list_, is_awaited)) co_await completion_.Wait();
  }

 private:
  boost::intrusive::list<Write, boost::intrusive::constant_time_size<false>> list_;
  std::uint64_t next_index_ = 0;
  WaitQueue completion_;
};

}  // namespace godwit::frontend::smb
