#pragma once

#include "records/leases/lease_table.h"

// Takes caching from the leases of this node's clients.
namespace godwit::records {

// What one operation takes from other clients' leases.
struct Revocation {
  Caching revoked = Caching::kNone;
  // A lease that has none of this is left alone. Unless it is kRead, the operation waits.
  Caching cause = Caching::kNone;
  // If present, so is a lease none of whose handles conflicts with this mode.
  std::optional<locking::ShareMode> mode;
  std::optional<LeaseKey> own_key;
  locking::EntryId own_handle{};  // Its oplock is broken only if that has just read caching.
  bool is_for_oplocks = false;
  // Its cause is a restored lock, which is no conflict with a disconnected handle.
  bool is_for_restoration = false;
};

// Returns true if `revocation` takes something from the lease.
bool MustRevoke(const LeaseEntry& entry, const Revocation& revocation);

// Returns true if `revocation` concerns a lease.
bool HasLeaseConflict(const LeaseTable& table, const RecordKey& key, const Revocation& revocation);
// Completes when the clients are notified. `is_remote` also keeps the claim from covering new
// leases. A break of read caching follows the end of a break that is in progress, or supersedes
// that after kMaxReadBreakDelay.
Task<> RevokeLeases(LeaseTable& table, RecordKey key, Revocation revocation, bool is_remote);
Task<> StartBreaks(LeaseTable& table, RecordKey key, Revocation revocation, bool is_remote);
// Completes when the leases that RevokeLeases has notified are acknowledged, closed or timed out.
Task<> WaitForAcknowledgements(LeaseTable& table, RecordKey key, Revocation revocation);
// Ends the caching of the directory's leases, except `spared_lease` and those that are arriving.
// It waits for nothing, because a directory's lease has no backup. With `is_change`, each broken
// lease counts towards IsContended.
void BreakDirectoryLeases(LeaseTable& table, const RecordKey& key, LeaseTag spared_lease,
                          bool is_change);
// A break would close the lease's disconnected handles. Instead, handle caching stays until their
// reconnection, and shows each conflict. Returns false unless it has that, and no other handle.
bool RetainOnlyHandleCaching(LeaseTable& table, LeaseEntry& entry);
void ScheduleReadBreak(LeaseTable& table, LeaseEntry& entry);
// At the source: sends a break of read caching that waits for the end of another break.
void SendDeferredBreak(LeaseTable& table, const HandleClaim& handle);

}  // namespace godwit::records
