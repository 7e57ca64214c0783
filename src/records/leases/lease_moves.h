#pragma once

#include "records/leases/lease_table.h"

// Moves leases between nodes.
namespace godwit::records {

// Returns false if another node's lease conflicts with a handle of this node.
bool CanImportLease(const LeaseTable& table, const RecordKey& key, const LeaseState& state);
// Adds a handle of another node to the lease of `sibling`, which can be null, or to this node's
// lease with that key, or to a new and provisional one. Requires: CanImportLease.
void ImportLease(LeaseTable& table, LeaseHandle handle, const LeaseState& state,
                 const HandleClaim* sibling);
// Adds an imported lease to this node's caching entry, beside that of its previous node. Returns
// false if the record conflicts with it, or has done so since that node's death.
Task<bool> AdoptCaching(LeaseTable& table, HandleClaim& handle);
// RemoveHandle for one whose lease may continue on another node.
void RemoveMovedHandle(LeaseTable& table, HandleClaim& handle);

// These move a lease with its connection, in this order.
// tests/model/live_lease.pml has the rules.
//
// The source goes on breaking the lease for as long as it has the connection, and then passes its
// state on. The destination has added it to its caching entry by then, so each later conflict
// waits there. Both nodes keep the handles open and unused meanwhile.

// At the source, after SetProvisional, and again as its last step.
void ExportLease(const LeaseTable& table, const HandleClaim& handle,
                 proto::handover::LiveLease& message);
// At the destination. `handles` are imported, and have no lease.
void ImportLiveLease(LeaseTable& table, std::span<const LeaseHandle> handles,
                     const proto::handover::LiveLease& message);
// At the destination, before the adoption of the handles. Returns true if an earlier change of
// the file may still need a break, which would reach only the source.
Task<bool> AdoptLiveLease(LeaseTable& table, const HandleClaim& handle);
// At the source, for such a lease.
Task<> BreakContendedLease(LeaseTable& table, const HandleClaim& handle);
// At the destination, once that has the connection.
void CompleteLiveLease(LeaseTable& table, const HandleClaim& handle,
                       const proto::handover::LiveLease& message);

}  // namespace godwit::records
