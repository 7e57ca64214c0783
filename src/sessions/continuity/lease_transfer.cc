#include "sessions/continuity/lease_transfer.h"

#include "base/progress.h"
#include "effects/concurrent_tasks.h"
#include "files/directories/directory_leases.h"
#include "files/handles/handle.h"
#include "records/leases/lease_moves.h"
#include "records/leases/lease_revocation.h"

namespace godwit::sessions {

using records::LeaseTable;

LeaseTransfer::Leases LeaseTransfer::BeginExport(std::span<const SessionPointer> sessions) {
  Leases leases;
  boost::unordered_flat_map<const records::LeaseEntry*, Leases::Entry*> entries;
  for (const SessionPointer& session : sessions) {
    for (const auto& [id, open] : session->GetHandles().GetEntries()) {
      CountBulkStep();
      const records::HandleClaim& claim = GetDataClaim(*open.handle);
      if (claim.lease == nullptr) continue;
      Leases::Entry*& entry = entries[claim.lease];
      if (entry == nullptr) {
        entry = leases.add_entries();
        LeaseTable::SetProvisional(claim, true);
        records::ExportLease(table_, claim, *entry->mutable_state());
      }
      Leases::Handle& handle = *entry->add_handles();
      handle.set_session_id(ToInteger(session->GetId()));
      handle.set_handle_id(ToInteger(id));
    }
  }
  return leases;
}

void LeaseTransfer::CancelExport(const Leases& leases) {
  for (const Leases::Entry& entry : leases.entries())
    LeaseTable::SetProvisional(GetClaim(entry.handles(0)), false);
}

Task<> LeaseTransfer::BreakContendedLeases(const Leases& leases,
                                           std::vector<std::uint32_t> indexes) {
  for (const std::uint32_t index : indexes) {
    sessions_.GetEnvironment().counters.Increment("handover.contended_leases");
    co_await records::BreakContendedLease(
        table_, GetClaim(leases.entries(static_cast<int>(index)).handles(0)));
  }
}

void LeaseTransfer::FinishExport(Leases& leases) {
  for (Leases::Entry& entry : *leases.mutable_entries()) {
    CountBulkStep();
    const records::HandleClaim& claim = GetClaim(entry.handles(0));
    records::SendDeferredBreak(table_, claim);
    entry.clear_state();
    records::ExportLease(table_, claim, *entry.mutable_state());
    const files::Handle& open = GetHandle(entry.handles(0));
    if (open.is_directory && !open.stream &&
        HasAny(claim.lease->lease.GetEnforcedCaching(), records::Caching::kRead))
      sessions_.GetFiles().GetDirectoryLeases().ExportLease(claim.file->key,
                                                            *entry.mutable_registration());
  }
}

void LeaseTransfer::Import(const Leases& leases) {
  for (const Leases::Entry& entry : leases.entries()) {
    CountBulkStep();
    std::vector<records::LeaseHandle> handles;
    for (const Leases::Handle& handle : entry.handles())
      handles.push_back({&GetClaim(handle), handle.handle_id()});
    records::ImportLiveLease(table_, handles, entry.state());
  }
}

Task<std::vector<std::uint32_t>> LeaseTransfer::Adopt(const Leases& leases) {
  std::vector<Task<bool>> adoptions;
  for (const Leases::Entry& entry : leases.entries())
    adoptions.push_back(records::AdoptLiveLease(table_, GetClaim(entry.handles(0))));
  const std::vector<bool> contention_flags =
      co_await RunConcurrently(sessions_.GetEnvironment().scheduler, std::move(adoptions));
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < contention_flags.size(); ++index) {
    if (contention_flags[index]) indexes.push_back(index);
  }
  co_return indexes;
}

void LeaseTransfer::CompleteImport(const Leases& leases) {
  for (const Leases::Entry& entry : leases.entries()) {
    const records::HandleClaim& claim = GetClaim(entry.handles(0));
    records::CompleteLiveLease(table_, claim, entry.state());
    if (entry.has_registration())
      sessions_.GetFiles().GetDirectoryLeases().ImportLease(claim.file->key, entry.registration());
  }
}

records::HandleClaim& LeaseTransfer::GetClaim(const Leases::Handle& handle) const {
  return GetDataClaim(GetHandle(handle));
}

const files::Handle& LeaseTransfer::GetHandle(const Leases::Handle& handle) const {
  Session& session = *sessions_.FindSession(SessionId{handle.session_id()});
  return *session.GetHandles().GetEntry(HandleId{handle.handle_id()}).handle;
}

}  // namespace godwit::sessions
