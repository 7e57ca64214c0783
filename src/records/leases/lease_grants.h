#pragma once

#include "records/leases/lease_table.h"

// Decides which caching an open gets, among the handles of this node.
namespace godwit::records {

// Precedes the open's operation, so that the request for the claim shares its batch.
void PrepareLeaseGrant(LeaseTable& table, HandleClaim& handle, const LeaseRequest& request,
                       bool is_delegated);
Task<> WaitForCachingClaim(LeaseTable& table, RecordKey key);
// Decides on the request of the handle's open. The caller answers the client without suspending,
// so no notification precedes the answer. Returns nullopt if the handle gets no lease.
std::optional<LeaseState> GrantLease(LeaseTable& table, LeaseHandle handle,
                                     const LeaseRequest& request);
// Returns true if the handle's lease can write, and another client's change would send it no break.
bool CanWatchChanges(LeaseTable& table, const HandleClaim& handle);
// These two renew FileLease::WatchChanges, with WaitForCachingClaim between them. The first
// requires CanWatchChanges.
void PrepareWatch(LeaseTable& table, HandleClaim& handle);
void StartWatch(LeaseTable& table, HandleClaim& handle);
// Returns true if the open must first break the write caching of its own lease. Linux applies each
// response to all handles of the file, and without a break would not send its locks and pages.
bool MustBreakOwnLease(const LeaseTable& table, const LeaseRequest& request);
// Returns true if the handle's client could have cached writes after an immediate GrantLease.
// The lost lease that `request` replaces does not count.
bool WouldCacheWrites(LeaseTable& table, const HandleClaim& handle, const LeaseRequest& request);
// Returns true if GrantLease could add write caching to an existing lease, once it has no backup.
bool MayGainWriteCaching(const LeaseTable& table, const HandleClaim& handle,
                         const LeaseRequest& request);
// Returns this node's caching entry if that excludes other nodes' writes, and if the handle's
// client may cache reads or has just asked to.
HandleClaim* FindReadCachingClaim(const LeaseTable& table, const HandleClaim& handle);
// Returns the key that the handle's open requests, while that is in progress and truncates.
std::optional<LeaseKey> FindTruncationKey(const LeaseTable& table, const HandleClaim& handle);
// Returns true if that key's lease has outdated writes, so that those after the open would fail.
bool IsOutdatedTruncation(const LeaseTable& table, const HandleClaim& handle);
void NoteLockRequest(LeaseTable& table, const RecordKey& key);
// The opens in progress may have read the file's size before the change that `changer` has made.
void NoteCompletedChange(LeaseTable& table, FileClaims& claims, locking::EntryId changer);

}  // namespace godwit::records
