#pragma once

#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "files/file_service.h"
#include "files/handles/handle.h"
#include "godwit/proto/durable.pb.h"
#include "records/leases/lease_table.h"
#include "sessions/handle_extension.h"
#include "sessions/ids.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

// A handle that outlives its connection, or whose create can be replayed.
//
// Without a connection it delays nobody: it has handle caching, so every conflicting request breaks
// its lease, and that closes it. Only write caching protects its locks in this way.
struct DurableHandle {
  enum class Phase : std::uint8_t {
    kConnected,
    kBusy,  // One task owns it, and ends with DurableTable::Settle or Connect.
    kDisconnected,
  };

  HandleId GetId() const { return HandleId{state.id()}; }
  std::optional<records::LeaseState> GetLease() const {
    return records::LeaseTable::GetState(*claim);
  }
  // Returns true if its client attempts a reconnection. Requires: it is open on this node.
  bool WillReconnect() const {
    return (state.timeout() != 0 || state.is_always_reconnected()) && !is_discarded &&
           !handle->stream;
  }
  // Returns true if its client follows a failed reconnection with a new open, through which it
  // sends what it has cached.
  bool MayResendCachedWrites() const {
    return state.is_always_reconnected() && claim->lease != nullptr &&
           HasAny(claim->open.mode.access, locking::Access::kWrite);
  }
  // Returns its lease's key if it MayResendCachedWrites, and the client may have such writes.
  std::optional<records::LeaseKey> FindCachingKey() const;
  // Returns true if it would be kept, were its connection lost now.
  bool IsRestorable() const;
  // Returns false if only a forced drain keeps it. Requires: it has a lease.
  bool HasDurableLease() const {
    return state.timeout() != 0 && HasAny(GetLease()->caching, records::Caching::kHandle);
  }
  bool HasRequests() const {
    return handle != nullptr && (handle->call_count > 0 || claim->pending_request_count > 0 ||
                                 running_lock_request_count > 0);
  }
  // Copies what has changed in `handle` to `state`.
  void UpdateState(const files::FileService& files);
  // Returns `state` for another node.
  proto::durable::Handle ExportState(Time now) const;
  // Returns true if the path or the fixed time has changed since UpdateState.
  bool IsStateOutdated(const files::FileService& files) const;
  std::optional<FileTime> GetFixedModificationTime() const;

  proto::durable::Handle state;
  files::Handle* handle = nullptr;  // Null unless it is open on this node.
  records::HandleClaim* claim =
      nullptr;  // The handle's, or a placeholder. Null once it is removed.
  Phase phase = Phase::kConnected;
  bool is_discarded = false;
  // This host's cache may have acknowledged writes, so no backup may restore the handle.
  bool has_volatile_writes = false;
  // The handle cannot reconnect until these have stored their sequence numbers, or are undone.
  int running_lock_request_count = 0;
  // Those of them whose effect on the locks may be ahead of `state.lock_sequences`.
  int unsequenced_request_count = 0;

  std::vector<NodeId> backup_nodes;  // Those that may have a copy. The last has the current one.
  int withdrawal_count = 0;          // In progress.
  bool had_write_caching = false;
  std::optional<NodeId> caching_end_node;  // See BackupSender::StoreCachingEnd.

  // These exist while it has no connection.
  Time reconnection_deadline;  // See proto::durable::Handle::is_reconnection_awaited.
  std::unique_ptr<Timer> timeout;
  std::unique_ptr<HandleExtension> extension;
  std::unique_ptr<ResourceCharge> charge;
};

using DurableHandlePointer = std::shared_ptr<DurableHandle>;
using HandleFilter = absl::FunctionRef<bool(const proto::durable::Handle&)>;

// Sets all but `message.handles`. Requires: the handle has a lease.
void EncodeLease(const DurableHandle& handle, proto::durable::Lease& message);
records::LeaseState DecodeLease(const proto::durable::Lease& message);
// The same as DurableHandle::FindCachingKey, for one handle of `lease`.
std::optional<records::LeaseKey> FindCachingKey(const proto::durable::Lease& lease,
                                                const proto::durable::Handle& state);

locking::ShareMode GetShareMode(const proto::durable::Handle& state);

// Returns true if the death of this host can lose the writes that `handle` has acknowledged.
bool CanLoseWrites(const files::Handle& handle);

}  // namespace godwit::sessions
